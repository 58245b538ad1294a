/**
 * The editor's half of `quillhouse fuzz`. Each line on stdin is one story, as batches in base64 with
 * spaces between them. The answer is a line with the nanoseconds of CPU that it took, and the bytes
 * that an open window then keeps.
 */
import { createInterface } from "node:readline";
import { Timeline } from "../src/page/history/timeline";
import { Author, decodeBatch, Replica, type Stretch } from "../src/text";

const MAX_BATCH_WEIGHT = 1 << 20;
/** As in the editor. */
const REACH = 32;
const EVE = Author.of("eve", "0".repeat(16));

function receive(batches: Uint8Array[], isWatched: boolean): Replica {
  const replica = new Replica(REACH);
  for (const batch of batches) {
    for (const edit of decodeBatch(batch, MAX_BATCH_WEIGHT)) {
      replica.apply(edit, isWatched ? [] : undefined);
    }
  }
  return replica;
}

/** One window follows the edits as they come. Another opens, reviews, types and shows History. */
function work(batches: Uint8Array[]): Replica {
  const watched = receive(batches, true).text();
  const replica = receive(batches, false);
  if (replica.text() !== watched) throw new Error("two replicas of the same edits differ");
  while (replica.prepareConcurrency());
  let before: Stretch | undefined;
  for (const stretch of replica.stretches(0, replica.length)) {
    if (before) replica.wereUnaware(before.typedLast, stretch.deleted[0] ?? stretch.typed);
    before = stretch;
  }
  replica.insert(EVE, 0, "x", 0);
  replica.history.lostFields();
  new Timeline({
    fieldChanges: () => replica.fieldChanges(),
    section: (name) => ({
      length: replica.lengthOf(name),
      stretches: (from, to) => replica.stretches(from, to, name),
    }),
  }).runsAt(0);
  return replica;
}

function keptBytes(): number {
  // Typed arrays are given back only by the collection after the one that finds them dead.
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
