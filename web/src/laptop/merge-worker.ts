/** The script of a worker that does one `BulkMerge`, for `mergeInWorker`. */
import { BulkMerge } from "../text/bulk/bulk-merge";
import type { MergeRequest } from "./merger";
import { Protocol } from "./protocol/protocol";

/** Smaller arrays are copied, since handing one over has a fixed cost. */
const LEAST_HANDED_BYTES = 16 << 10;

let merge: BulkMerge | undefined;

addEventListener("message", ({ data }: MessageEvent<MergeRequest>) => {
  if (Array.isArray(data)) merge?.addAll(data);
  else if (data !== "finish") merge = new BulkMerge(data, Protocol.MAX_BATCH_WEIGHT);
  else {
    const outcome = merge?.finish();
    postMessage(outcome, { transfer: [...buffersIn(outcome, new Set())] });
  }
});

postMessage("started");

function buffersIn(value: unknown, found: Set<ArrayBufferLike>): Set<ArrayBufferLike> {
  if (ArrayBuffer.isView(value)) {
    if (value.byteLength >= LEAST_HANDED_BYTES) found.add(value.buffer);
  } else if (value instanceof Object) {
    for (const part of Object.values(value)) buffersIn(part, found);
  }
  return found;
}
