import { type BadBatch, BulkMerge, type Merged, type ReplicaImage } from "../text";
import { type Clock, systemClock } from "./clock";
import { Protocol } from "./protocol/protocol";

/** How long a worker has to say that its script is running. */
const START_MILLIS = 1_000;

/** One `BulkMerge`, wherever it runs. */
export interface Merger {
  add(batches: Uint8Array[]): void;
  finish(): void;
  /** Frees what it holds. Nothing is heard of it afterwards. */
  close(): void;
}

/** It has "failed" if it threw, as for want of memory. One that was "not begun" may be started again. */
export type MergeOutcome = Merged | BadBatch | "failed" | "not begun";

/** @param base is copied before this returns */
export type StartMerger = (base: ReplicaImage, onDone: (outcome: MergeOutcome) => void) => Merger;

/** What `merge-worker.ts` is sent: the base, then batches, and then the request for the result. */
export type MergeRequest = ReplicaImage | Uint8Array[] | "finish";

/** For a program that has no screen to keep alive, or no worker. */
export const mergeInThisThread: StartMerger = (base, onDone) => {
  const merge = new BulkMerge(structuredClone(base), Protocol.MAX_BATCH_WEIGHT);
  return {
    add: (batches) => merge.addAll(batches),
    finish: () => onDone(merge.finish()),
    close() {},
  };
};

/**
 * Each merge gets a worker of its own, whose memory goes with it. A worker's script comes from the node that
 * served the page, which may have stalled. So once a worker is late, merges are done in this thread until one starts.
 */
export function mergeInWorker(newWorker: () => Worker, clock: Clock = systemClock): StartMerger {
  let workers: "start" | "do not start" | "are being tried" = "start";
  const tryOne = () => {
    const worker = newWorker();
    const end = (found: typeof workers) => {
      workers = found;
      worker.terminate();
    };
    workers = "are being tried";
    worker.onmessage = () => end("start");
    worker.onerror = () => end("do not start");
  };

  return (base, onDone) => {
    if (workers === "do not start") tryOne();
    if (workers !== "start") return mergeInThisThread(base, onDone);
    const worker = newWorker();
    const send = (request: MergeRequest) => worker.postMessage(request);
    const giveUp = () => {
      workers = "do not start";
      onDone("not begun");
    };
    const cancelDeadline = clock.schedule(START_MILLIS, giveUp);
    worker.onerror = giveUp;
    worker.onmessage = () => {
      cancelDeadline();
      worker.onmessage = ({ data }) => onDone(data);
      worker.onerror = worker.onmessageerror = () => onDone("failed");
    };
    send(base);
    const close = () => {
      cancelDeadline();
      worker.terminate();
    };
    return { add: send, finish: () => send("finish"), close };
  };
}
