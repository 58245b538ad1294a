import { expect, test } from "vitest";
import type { Story } from "../../src/laptop";
import { CaretSurroundings } from "../../src/page/editor/caret-surroundings";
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

/** The same for one edit to a sentence whose figure two writers have often replaced at once. */
function questionsAfter(races: number): number {
  const ana = new Reviewer("ana").rewrite("[|Votes: 100000 now.]");
  const ben = new Reviewer("ben").receive(ana);
  for (let race = 0; race < races; race++) {
    for (const writer of [ana, ben]) {
      writer.seconds += 11;
      writer.splice(
        "Votes: ".length,
        writer.text.length - "Votes:  now.".length,
        `${100_000 + race}`,
      );
    }
    ben.receive(ana.receive(ben));
  }
  ana.marked();
  let questions = 0;
  const { concurrent } = ana.story;
  ana.story.concurrent = (a, b) => {
    questions++;
    return concurrent(a, b);
  };
  ana.rewrite("Votes[| in]").marked();
  return questions;
}

knownBug(
  "four times the clashes at one figure cost a key under eight times as much",
  /questions/,
  () => {
    expect(questionsAfter(200), "questions").toBeLessThan(8 * questionsAfter(50));
  },
);

const LETTERS = 420_000;

/** Hides separate letters at one end of the text. */
function hideLetters({ replica, marks }: Reviewer, letters = LETTERS): void {
  const mallory = Author.of("mallory", "0000000000000001");
  for (let step = 0; step < letters; step++) {
    replica.apply(insertEdit(mallory, step, step ? undefined : STAMP, undefined, "right", "x"));
  }
  replica.apply(deleteEdit(mallory, letters, STAMP, idRange(mallory, 0, letters), false));
  marks.scan.sweep();
}

function countReading({ story }: Reviewer): { pieces: number } {
  const reading = { pieces: 0 };
  const counted = <T>(found: readonly T[]) => {
    reading.pieces += found.length;
    return found;
  };
  const { stretches } = story;
  story.stretches = (from, to) => counted(stretches(from, to));
  return reading;
}

knownBug("a step of a review reads few of the pieces hidden at one place", /in one step/, () => {
  const eve = new Reviewer("eve").rewrite("[|The jury is out.]");
  hideLetters(eve, 20_000);
  const reading = countReading(eve);
  while (!eve.marks.scan.finished) {
    reading.pieces = 0;
    eve.marks.scan.step();
    expect(reading.pieces, "pieces read in one step").toBeLessThan(10_000);
  }
});

test("one robot's tally is not marked, however often it changes", () => {
  const eve = new Reviewer("eve").rewrite("[|Polls have closed. Votes:]");
  const [robot, { replica }] = [Author.of("robot", "0000000000000001"), eve];
  replica.insert(robot, replica.length, " ", 2_000);
  for (let step = 1; step < 420_000; step += 2) {
    replica.apply(insertEdit(robot, step, undefined, { author: robot, number: 0 }, "right", "7"));
    replica.apply(deleteEdit(robot, step + 1, undefined, idRange(robot, step, step + 1), false));
  }
  eve.marks.scan.sweep();

  expect(eve.marked(), "a needless mark").toEqual([]);
});

knownBug("a caret that is put beside hidden pieces reads few of them", /pieces read/, () => {
  const eve = new Reviewer("eve").rewrite("[|The jury is out.]");
  hideLetters(eve);
  let read = 0;
  const stretches = (from: number, to: number) => {
    const found = eve.replica.stretches(from, to);
    read += found.length;
    return found;
  };

  new CaretSurroundings({ ...eve.story, stretches } as unknown as Story, () => false).onPlaced(
    eve.replica.stretches(0, eve.text.length).find(({ length }) => length === 0)?.at ?? 0,
  );

  expect(read, "pieces read").toBeLessThan(LETTERS / 2);
});
