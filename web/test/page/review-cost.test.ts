import { beforeAll, describe, expect, onTestFinished, test, vi } from "vitest";
import type { Story } from "../../src/laptop";
import { CaretSurroundings } from "../../src/page/editor/caret-surroundings";
import { judge, neighboursOf } from "../../src/page/review/clashes";
import { EditRun } from "../../src/page/review/edit-run";
import { SweepReading } from "../../src/page/review/sweep-reading";
import { Author, type Horizon } from "../../src/text";
import { deleteEdit, fieldEdit, insertEdit } from "../../src/text/edit/edit";
import { idRange } from "../../src/text/edit/id";
import { knownBug } from "../known-bug";
import { Reviewer } from "./support/reviewer";

const STAMP = { epochSeconds: 0, saw: [], transactionSteps: 0 };

/** How often `work` reads a piece of the text, or asks who had seen what. */
function costOf({ replica }: Reviewer, work: () => unknown): number {
  const { causalIndex } = replica.history;
  const [{ wereUnaware }, { epochSeconds }] = [replica, causalIndex];
  let cost = 0;
  replica.wereUnaware = (a, b) => {
    cost++;
    return wereUnaware.call(replica, a, b);
  };
  // Each step on each piece that is read is given its time.
  causalIndex.epochSeconds = (burst) => {
    cost++;
    return epochSeconds.call(causalIndex, burst);
  };
  const { read } = SweepReading.prototype;
  SweepReading.prototype.read = function (...args) {
    const before = this.rowsRead;
    const fits = read.apply(this, args);
    cost += this.rowsRead - before;
    return fits;
  };
  work();
  SweepReading.prototype.read = read;
  replica.wereUnaware = wereUnaware;
  causalIndex.epochSeconds = epochSeconds;
  return cost;
}

function costOfCuts(cuts: number): number {
  const [RUNS, LENGTH] = [60, 256];
  const eve = new Reviewer("eve");
  const author = (nonce: number) => Author.of("mallory", String(nonce).padStart(16, "0"));
  const typist = author(0);
  for (let run = 0, step = 0; run < RUNS; run++, step += LENGTH + 1) {
    eve.replica.apply(insertEdit(typist, step, STAMP, undefined, "right", "x".repeat(LENGTH)));
    eve.replica.apply(fieldEdit(typist, step + LENGTH, STAMP, "slug", ""));
  }
  for (let cut = 1; cut <= cuts; cut++) {
    const start = (cut % RUNS) * (LENGTH + 1);
    const target = idRange(typist, start + ((cut * 37) % (LENGTH - 8)), start + LENGTH);
    eve.replica.apply(deleteEdit(author(cut), 0, STAMP, target, false));
  }
  return costOf(eve, () => eve.cards());
}

describe("1,200 overlapping cuts cost a review", () => {
  let cost = 0;
  let cpuSeconds = 0;
  // On full processors this has taken two minutes by the clock.
  beforeAll(() => {
    const before = process.cpuUsage();
    cost = costOfCuts(1_200);
    cpuSeconds = process.cpuUsage(before).user / 1e6;
  }, 600_000);

  test("under two minutes of a processor's time, with the counting", () => {
    expect(cpuSeconds).toBeLessThan(120);
  });

  test("a bounded amount for each deleted character", () => {
    expect(cost / (1_200 * 128)).toBeLessThan(100);
  });

  knownBug("under four times what 300 do", /more cuts/, () => {
    expect(cost, "more cuts").toBeLessThan(4 * costOfCuts(300));
  });
});

/** The costs of reviewing a figure that two writers have often replaced at once, and of one more race. */
function costsOfRaces(races: number): { all: number; oneMore: number } {
  const ana = new Reviewer("ana").rewrite("[|Votes: 100000 now.]");
  const ben = new Reviewer("ben").receive(ana);
  const race = (figure: number) => {
    for (const writer of [ana, ben]) {
      writer.seconds += 11;
      writer.splice("Votes: ".length, writer.text.length - "Votes:  now.".length, `${figure}`);
    }
    ben.receive(ana.receive(ben));
  };
  for (let count = 0; count < races; count++) race(100_000 + count);
  const all = costOf(ana, () => expect(ana.cards()).toHaveLength(1));
  race(7);
  return { all, oneMore: costOf(ana, () => ana.rewrite("Votes[| in]").cards()) };
}

test("a thousand clashes at one figure cost a review, and the next key, no more than their number", () => {
  const [few, many] = [costsOfRaces(250), costsOfRaces(1_000)];

  expect(many.all).toBeLessThan(5 * few.all);
  expect(many.oneMore).toBeLessThan(5 * few.oneMore);
});

const LETTERS = 1_000_000;

test("a million hidden letters cost little to a review, to a clash beside them, and to a caret", () => {
  const eve = new Reviewer("eve").rewrite("[|Polls have closed. Votes: so far.]");
  const ben = new Reviewer("ben").receive(eve).rewrite("[so far|in all]");
  const [robot, { replica, review }] = [Author.of("robot", "0000000000000001"), eve];
  const caret = "Polls have closed. Votes: ".length;
  replica.insert(robot, caret - 1, " ", 2_000);
  for (let step = 1; step < 2 * LETTERS; step += 2) {
    replica.apply(insertEdit(robot, step, undefined, { author: robot, number: 0 }, "right", "7"));
    replica.apply(deleteEdit(robot, step + 1, undefined, idRange(robot, step, step + 1), false));
  }
  expect(costOf(eve, () => expect(eve.flagged(), "one robot's tally").toEqual([]))).toBeLessThan(
    100,
  );

  // Ben's edits are given a stamp that says that he had the whole tally.
  const saw = [{ author: robot, number: 2 * LETTERS }];
  eve.rewrite("Votes[| cast]");
  for (const edit of ben.replica.history.editsOf(ben.author, 0, Infinity))
    replica.apply({ ...edit, stamp: edit.stamp && { ...edit.stamp, saw } });
  expect(
    costOf(eve, () => eve.cards()),
    "a clash",
  ).toBeLessThan(5_000);
  expect(review.all("unchecked")).toHaveLength(1);
  expect(
    costOf(eve, () => expect(eve.wordings()).toHaveLength(2)),
    "wordings",
  ).toBeLessThan(1_000);

  const story = {
    caretAt: replica.caretAt.bind(replica),
    positionOf: replica.positionOf.bind(replica),
    stretches: (from: number, to: number, isPast: Horizon["isPast"]) =>
      replica.stretches(from, to, "body", isPast),
  };
  const surroundings = new CaretSurroundings(story as unknown as Story, () => false);
  expect(
    costOf(eve, () => surroundings.onPlaced(caret + " cast".length)),
    "a caret",
  ).toBeLessThan(1_000);
});

const MALLORY = Author.of("mallory", "0000000000000001");

/** Somebody who had not seen the story types separate letters at its start, and then hides them. */
function flooded(letters: number): Reviewer {
  const eve = new Reviewer("eve").rewrite("[|The jury is out.]");
  for (let step = 0; step < letters; step++)
    eve.replica.apply(insertEdit(MALLORY, step, step ? undefined : STAMP, undefined, "right", "x"));
  eve.replica.apply(deleteEdit(MALLORY, letters, STAMP, idRange(MALLORY, 0, letters), false));
  return eve;
}

test("a step of a review reads few of the pieces hidden at one place", () => {
  const { replica, annotations } = flooded(20_000);
  const { walk } = replica;
  let pieces = 0;
  replica.walk = (character, way, horizon, visit) =>
    walk.call(replica, character, way, horizon, (each) => ++pieces > 0 && visit(each));

  for (let step = 999; step < 40_000; step += 1_000) {
    for (const work of [neighboursOf, judge]) {
      pieces = 0;
      work(new EditRun(replica, annotations, MALLORY, step));
      expect(pieces, "pieces read in one step").toBeLessThan(10_000);
    }
  }
});

test.each(["before", "while"])(
  "a flood holds up no card of a clash that comes %s it is reviewed",
  (when) => {
    const eve = flooded(30_000).rewrite("[|Polls close at ten. Votes are counted. ]");
    const work = (steps: number) => {
      for (let step = 0; step < steps; step++) eve.review.step();
    };
    if (when === "while") work(100);
    const ben = new Reviewer("ben").receive(eve).rewrite("[ten|nine]");
    eve.receive(new Reviewer("cleo").receive(eve).rewrite("[Polls|Booths]"), ben);
    const isFound = () =>
      eve.review
        .all("unchecked")
        .some(({ steps }) => steps.some(({ author }) => author === ben.author));
    const read = vi.spyOn(EditRun.prototype, "read");
    onTestFinished(() => read.mockRestore());

    while (!isFound() && read.mock.calls.length < 10_000) work(100);

    expect(isFound()).toBe(true);
    expect(eve.review.isFinished).toBe(false);
  },
);

knownBug("a flood of separate letters in one sentence delays cards little", /each letter/, () => {
  const eve = flooded(1_000);

  expect(costOf(eve, () => eve.cards()) / 1_000, "reads for each letter").toBeLessThan(500);
});

/** The cost of reviewing one more person's change to a word that so many have changed. */
function costOfRival(rivals: number, change = "did [not |]"): number {
  const first = new Reviewer("first").rewrite("[|He did not say so.]");
  const [last, ...others] = Array.from({ length: rivals + 1 }, (_, index) =>
    new Reviewer(`rival${index}`).receive(first).rewrite(change),
  );
  const eve = new Reviewer("eve").receive(...others);
  eve.cards();
  return costOf(eve, () => eve.receive(last as Reviewer).cards());
}

test("a rival's delete costs a review no more than the rivals' number", () => {
  expect(costOfRival(80), "one more delete").toBeLessThan(6 * costOfRival(20));
});

test("a crowd's replacements of one word are judged from a table, and not one by one", () => {
  const read = vi.spyOn(EditRun.prototype, "read");
  onTestFinished(() => read.mockRestore());

  costOfRival(80, "did [not|never]");

  expect(read.mock.calls.length, "readings for 81 rivals").toBeLessThan(10);
});
