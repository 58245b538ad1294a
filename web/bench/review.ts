/**
 * Times the review after backlogs, with no page: `web/run review [REPORTERS [KEYS [CHARACTERS [SEED]]]]`.
 * Each case's cards are first checked, at a hundredth of the size, against judging every edit by itself.
 */
import { deepStrictEqual } from "node:assert";
import { PassageReview, passageAround } from "../src/page/review/passage-review";
import { Author, type Edit, Replica } from "../src/text";
import { summaryByEveryEdit } from "../test/page/support/every-edit";
import { Reviewer } from "../test/page/support/reviewer";
import { Writing } from "../test/page/support/writing";
import { beginBulkMerge } from "../test/text/support/bulk";

const [reporters = 50, keys = 40_000, characters = 2_000_000, seed = 1] = process.argv
  .slice(2)
  .map(Number);
const SCREEN = 3_000;
const KEYS_A_SECOND = 4.5;

interface Case {
  readonly name: string;
  /** What ends each of a paragraph's first three sentences. */
  readonly stop: string;
  readonly mostKeysInOnePlace: number;
}

const CASES: Case[] = [
  { name: "scattered, no stops", stop: " ", mostKeysInOnePlace: 1 },
  { name: "scattered", stop: ". ", mostKeysInOnePlace: 1 },
  { name: "as people type", stop: ". ", mostKeysInOnePlace: 22 },
];

function draft(writing: Writing, stop: string, length: number): string {
  const words = () => Array.from({ length: 10 }, () => writing.word()).join(" ");
  let text = "";
  for (let count = 1; text.length < length; count++)
    text += `${writing.sentence().slice(0, -1)} ${words()}${count % 4 ? stop : "\n"}`;
  return text;
}

/** A tenth of its bursts are deletes. */
function backlog(story: Replica, user: string, writing: Writing, of: Case, count: number): Edit[] {
  const replica = Replica.of(structuredClone(story.image("with its order")));
  const author = Author.of(user, "0000000000000001");
  const letters = draft(writing, of.stop, count + 1);
  for (let key = 0; key < count; ) {
    let at = writing.below(replica.length);
    const deletes = writing.below(10) === 0;
    for (let left = 1 + writing.below(of.mostKeysInOnePlace); left > 0 && key < count; left--) {
      const seconds = 2_000 + key++ / KEYS_A_SECOND;
      if (!deletes) replica.insert(author, at++, letters.charAt(key), seconds);
      else if (at > 0) replica.delete(author, --at, at + 1, seconds);
    }
  }
  return replica.history.editsOf(author, 0, Infinity);
}

/** An editor who has reviewed the story, and has just merged the backlogs. */
function editorAfter(of: Case, scale: number): Reviewer {
  const writing = new Writing(seed);
  const editor = new Reviewer("editor");
  editor.splice(0, 0, draft(writing, of.stop, characters * scale));
  editor.cards();
  const backlogs = Array.from({ length: reporters }, (_, index) =>
    backlog(editor.replica, `reporter-${index}`, writing, of, keys * scale),
  );
  beginBulkMerge(editor.replica, backlogs)();
  return editor;
}

for (const each of CASES) {
  const small = editorAfter(each, 0.01);
  deepStrictEqual(small.summary(), summaryByEveryEdit(small));
  const { replica, review } = editorAfter(each, 1);
  const from = replica.length >> 1;
  const screen = new PassageReview(review, () => [
    passageAround(replica, { section: "body", from, to: from + SCREEN }, 512),
  ]);
  const began = performance.now();
  let [screenMillis, longestMillis] = [0, 0];
  while (!review.isFinished) {
    const start = performance.now();
    if (!screen.step()) review.step();
    longestMillis = Math.max(longestMillis, performance.now() - start);
    if (screenMillis === 0 && screen.isDone) screenMillis = performance.now() - began;
  }
  const seconds = ((performance.now() - began) / 1_000).toFixed(1);
  console.log(
    `${each.name}: the screen ${screenMillis.toFixed()} ms, all ${seconds} s,`,
    `the longest step ${longestMillis.toFixed()} ms, ${review.all("unchecked").length} cards`,
  );
}
