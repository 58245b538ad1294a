import { expect, test } from "vitest";
import { Author } from "../../src/text";
import { deleteEdit, fieldEdit, insertEdit } from "../../src/text/edit/edit";
import { idRange } from "../../src/text/edit/id";
import { knownBug } from "../known-bug";
import { Reviewer } from "./support/reviewer";

const STAMP = { epochSeconds: 0, saw: [], transactionSteps: 0 };
const [RUNS, LENGTH] = [60, 256];

/** How often a review asks who had seen what, of a text that one user has cut `cuts` times. */
function questionsFor(cuts: number): number {
  const { replica, story, marks } = new Reviewer("eve");
  const author = (nonce: number) => Author.of("mallory", String(nonce).padStart(16, "0"));
  const typist = author(0);
  for (let run = 0, step = 0; run < RUNS; run++, step += LENGTH + 1) {
    replica.apply(insertEdit(typist, step, STAMP, undefined, "right", "x".repeat(LENGTH)));
    replica.apply(fieldEdit(typist, step + LENGTH, STAMP, "slug", ""));
  }
  for (let cut = 1; cut <= cuts; cut++) {
    const start = (cut % RUNS) * (LENGTH + 1);
    const target = idRange(typist, start + ((cut * 37) % (LENGTH - 8)), start + LENGTH);
    replica.apply(deleteEdit(author(cut), 0, STAMP, target, false));
  }
  let questions = 0;
  const { concurrent } = story;
  story.concurrent = (a, b) => {
    questions++;
    return concurrent(a, b);
  };
  while (!marks.scan.finished) marks.scan.step();
  return questions;
}

test("overlapping cuts that all look like moves cost a review no more than their number", () => {
  expect(questionsFor(1_200)).toBeLessThan(4 * questionsFor(300));
});

knownBug("a step of a review reads few of the pieces hidden at one place", /in one step/, () => {
  const { replica, story, marks } = new Reviewer("eve").rewrite("[|The jury is out.]");
  const [mallory, letters] = [Author.of("mallory", "0000000000000001"), 20_000];
  for (let step = 0; step < letters; step++) {
    replica.apply(insertEdit(mallory, step, step ? undefined : STAMP, undefined, "right", "x"));
  }
  replica.apply(deleteEdit(mallory, letters, STAMP, idRange(mallory, 0, letters), false));
  let read = 0;
  const { stretches } = story;
  story.stretches = (from, to) => {
    const found = stretches(from, to);
    read += found.length;
    return found;
  };
  while (!marks.scan.finished) {
    read = 0;
    marks.scan.step();
    expect(read, "pieces read in one step").toBeLessThan(letters / 2);
  }
});
