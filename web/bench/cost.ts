/**
 * The editor's half of `quillhouse fuzz`. Each line on stdin is one story, as batches in base64 with
 * spaces between them. The answer is a line with the nanoseconds of CPU that it took, and the bytes
 * that an open window then keeps.
 */
import { createInterface } from "node:readline";
import { Timeline } from "../src/page/history/timeline";
import { decodeBatch, type Replica } from "../src/text";
import { Reviewer } from "../test/page/support/reviewer";

const MAX_BATCH_WEIGHT = 1 << 20;
/** The page reviews in the background, and some floods take it hours: see the known issues. */
const REVIEW_MILLIS = 2_000;

function receive(batches: Uint8Array[], isWatched: boolean): Reviewer {
  const window = new Reviewer("eve");
  for (const batch of batches) {
    for (const edit of decodeBatch(batch, MAX_BATCH_WEIGHT)) {
      window.replica.apply(edit, isWatched ? [] : undefined);
    }
  }
  return window;
}

/** One window follows the edits as they come. Another opens, reviews, types and shows History. */
function work(batches: Uint8Array[]): Replica {
  const watched = receive(batches, true).text;
  const window = receive(batches, false);
  const { replica } = window;
  if (window.text !== watched) throw new Error("two replicas of the same edits differ");
  const reviewUntil = performance.now() + REVIEW_MILLIS;
  while (!window.review.isFinished && performance.now() < reviewUntil) window.review.step();
  window.splice(0, 0, "x");
  replica.history.lostFields();
  new Timeline({
    replica,
    fieldChanges: () => replica.fieldChanges(),
    section: (name) => ({
      length: replica.lengthOf(name),
      stretches: (from, to) => replica.stretches(from, to, name),
    }),
  }).runsAt(0);
  return replica;
}

function keptBytes(): number {
  // A typed array's memory is freed only by the collection after the one that finds it dead.
  gc?.();
  gc?.();
  const { heapUsed, arrayBuffers } = process.memoryUsage();
  return heapUsed + arrayBuffers;
}

function measure(line: string): string {
  const batches = line.split(" ").map((batch) => new Uint8Array(Buffer.from(batch, "base64")));
  const keptBefore = keptBytes();
  const cpuBefore = process.cpuUsage();
  const replica = work(batches);
  const { user, system } = process.cpuUsage(cpuBefore);
  const kept = keptBytes() - keptBefore;
  // Using it here keeps it alive until it has been measured.
  replica.checkInvariants();
  return `${1000 * (user + system)} ${kept}`;
}

for await (const line of createInterface({ input: process.stdin })) console.log(measure(line));
