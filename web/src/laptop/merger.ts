import { type BadBatch, BulkMerge, type Merged, type ReplicaImage } from "../text";
import { Protocol } from "./protocol/protocol";

/** One `BulkMerge`, wherever it runs. */
export interface Merger {
  add(batches: Uint8Array[]): void;
  finish(): void;
  /** Frees what it holds. Nothing is heard of it afterwards. */
  close(): void;
}

/** A worker did not load, or ran out of memory. */
export type MergeOutcome = Merged | BadBatch | "failed";

/** @param base is copied before this returns */
export type StartMerger = (base: ReplicaImage, onDone: (outcome: MergeOutcome) => void) => Merger;

/** What `merge-worker.ts` is sent: the base, then batches, and then the request for the result. */
export type MergeRequest = ReplicaImage | Uint8Array[] | "finish";

/** For a program that has no screen to keep alive. */
export const mergeInThisThread: StartMerger = (base, onDone) => {
  const merge = new BulkMerge(structuredClone(base), Protocol.MAX_BATCH_WEIGHT);
  return {
    add: (batches) => merge.addAll(batches),
    finish: () => onDone(merge.finish()),
    close() {},
  };
};

/** Each merge gets a worker of its own, whose memory goes with it. */
export function mergeInWorker(newWorker: () => Worker): StartMerger {
  return (base, onDone) => {
    const worker = newWorker();
    const send = (request: MergeRequest) => worker.postMessage(request);
    worker.onmessage = ({ data }) => onDone(data);
    worker.onerror = worker.onmessageerror = () => onDone("failed");
    send(base);
    return { add: send, finish: () => send("finish"), close: () => worker.terminate() };
  };
}
