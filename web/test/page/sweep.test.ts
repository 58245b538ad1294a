import { expect, onTestFinished, test, vi } from "vitest";
import type { Pacing } from "../../src/page/review/clash-search";
import { EditRun } from "../../src/page/review/edit-run";
import { PassageReview, passageAround } from "../../src/page/review/passage-review";
import { beginBulkMerge } from "../text/support/bulk";
import { pages } from "../text/support/random-writers";
import { summaryByEveryEdit } from "./support/every-edit";
import { Reviewer } from "./support/reviewer";
import { type Draft, draftOf, takeTurn } from "./support/turns";
import { Writing } from "./support/writing";

const SEED = Number(process.env.SEED);
/** For a long run: `TIMES=100 web/run test page/sweep --testTimeout 0`. */
const TIMES = Number(process.env.TIMES ?? 1);

const ALWAYS_SWEEPS: Pacing = { mostLooks: () => 0, leastEra: 1 };
const NEVER_SWEEPS: Pacing = { mostLooks: () => Infinity, manyNeighbours: 1 };

interface Shape extends Draft {
  readonly writers: number;
  readonly turns: number;
  /** One turn in so many begins with a colleague's edits. */
  readonly hearsEvery: number;
  /** Whether each writer has first typed thousands of steps elsewhere. */
  readonly areBusy?: boolean;
}

function reviewer(user: string, pacing: Pacing): Reviewer {
  return new Reviewer(user, 400, undefined, pacing);
}

test.each<Shape & { stories: number; are: string }>([
  {
    are: "short",
    stories: 150,
    writers: 3,
    turns: 14,
    sentences: 6,
    hearsEvery: 3,
    ends: [". ", ".\n", '?" ', "。"],
  },
  {
    are: "crowded",
    stories: 6,
    writers: 8,
    turns: 160,
    sentences: 20,
    hearsEvery: 12,
    ends: [". ", ". ", " ", "\n"],
  },
  {
    are: "typed live",
    stories: 10,
    writers: 3,
    turns: 200,
    sentences: 4,
    hearsEvery: 1,
    ends: [". ", "\n"],
  },
  {
    are: "one long sentence",
    stories: 6,
    writers: 4,
    turns: 60,
    sentences: 120,
    hearsEvery: 8,
    ends: [" "],
  },
  {
    are: "by busy writers",
    stories: 4,
    writers: 4,
    turns: 160,
    sentences: 30,
    hearsEvery: 40,
    ends: [". ", "\n"],
    areBusy: true,
  },
])(
  "a sweep has the cards of judging every edit by itself, in stories that are $are",
  ({ stories, ...shape }) => {
    let cards = 0;
    for (let seed = SEED; seed < SEED + stories * TIMES; seed++) {
      const writing = new Writing(seed);
      const first = draftOf(writing, shape);
      const writers = Array.from({ length: shape.writers }, (_, index) =>
        new Reviewer(`u${index}`, writing.pick([0, 400])).receive(first),
      );
      for (const writer of shape.areBusy ? writers : []) {
        const { replica, author } = first;
        const own = writer.replica;
        own.insert(writer.author, 0, "n".repeat(1_900 + writing.below(300)), 0, "note");
        first.receive(writer);
        replica.delete(author, 0, replica.lengthOf("note"), 0, "note");
        for (const each of writers) each.receive(first);
      }
      const pacings = [ALWAYS_SWEEPS, { mostLooks: () => 3 }, NEVER_SWEEPS];
      const followers = pacings.map((pacing) => reviewer("follower", pacing));
      for (let turn = 0; turn < shape.turns; turn++) {
        const writer = writing.pick(writers);
        if (writing.below(shape.hearsEvery) === 0) writer.receive(writing.pick(writers));
        takeTurn(writing, writer, writers);
        for (const follower of followers.filter(() => writing.below(shape.turns / 7) < 1)) {
          const heard = writing.pick(writers);
          if (writing.below(3) > 0) follower.receive(heard);
          else beginBulkMerge(follower.replica, pages(heard.replica, 500))();
          for (let steps = writing.pick([3, 30, 3_000]); steps > 0; steps--) follower.review.step();
        }
      }
      const late = reviewer("late", ALWAYS_SWEEPS).receive(...writers);
      const expected = summaryByEveryEdit(late);

      expect(late.summary(), `seed ${seed}, at once`).toEqual(expected);
      for (const follower of followers)
        expect(follower.receive(...writers).summary(), `seed ${seed}, in parts`).toEqual(expected);
      cards += expected.length;
    }
    expect(cards).toBeGreaterThanOrEqual(stories);
  },
);

test("after a sweep, edits and checks that come one at a time leave the cards of judging every edit by itself", () => {
  for (let seed = SEED; seed < SEED + 60 * TIMES; seed++) {
    const writing = new Writing(seed);
    const first = draftOf(writing, { sentences: 6, ends: [". ", ".\n"] });
    const writers = [..."abcd"].map((user) => new Reviewer(user).receive(first));
    for (let turn = 0; turn < 12; turn++) takeTurn(writing, writing.pick(writers), writers);
    let pacing = ALWAYS_SWEEPS;
    const manyNeighbours = writing.pick([1, Infinity]);
    const follower = reviewer("follower", {
      manyNeighbours,
      mostLooks: (spans) => pacing.mostLooks?.(spans) ?? 0,
    });
    follower.receive(...writers).cards();
    pacing = NEVER_SWEEPS;

    for (let turn = 0; turn < 10; turn++) {
      const writer = writing.pick(writers);
      if (writing.below(2) === 0) writer.receive(writing.pick([follower, ...writers]));
      if (writing.below(4) === 0) writer.check(writing.below(2) === 0, writer.cards().slice(0, 1));
      takeTurn(writing, writer, writers);
      expect(follower.receive(writer).summary(), `seed ${seed}`).toEqual(
        summaryByEveryEdit(follower),
      );
    }
  }
});

/** Some reporters have each made `keys` scattered keys offline, in a story of `lines` paragraphs. */
function afterBacklogs(reporters: number, keys: number, lines: number): Reviewer {
  const writing = new Writing(SEED);
  const first = draftOf(writing, { sentences: 4 * lines, ends: [". ", ". ", ". ", ".\n"] });
  const desk = new Reviewer("desk").receive(first);
  desk.cards();
  for (let index = 0; index < reporters; index++) {
    const reporter = new Reviewer(`r${index}`).receive(first);
    for (let key = 0; key < keys; key++)
      reporter.splice(writing.below(reporter.replica.length), 0, "k");
    desk.receive(reporter);
  }
  return desk;
}

test("backlogs that meet everywhere are judged from tables, and kept in far fewer records than edits", () => {
  const desk = afterBacklogs(8, 2_500, 200);
  const read = vi.spyOn(EditRun.prototype, "read");
  const asked = vi.spyOn(desk.replica, "wereUnaware");
  onTestFinished(() => void vi.restoreAllMocks());

  const records = desk.cards().reduce((sum, { clashes }) => sum + clashes.size, 0);

  expect(desk.cards().flatMap(({ steps }) => steps).length).toBeGreaterThan(1_000);
  expect(read.mock.calls.length, "edits read by themselves").toBeLessThan(20);
  expect(records, "records").toBeLessThan(1_000);
  expect(asked.mock.calls.length / 20_000, "questions for each edit").toBeLessThan(40);
});

test("a passage is reviewed ahead of a sweep, and is not done until it has the cards that the sweep will give it", () => {
  const desk = afterBacklogs(4, 1_500, 300);
  const { replica, review } = desk;
  const words = {
    section: "body",
    from: replica.length - 3_000,
    to: replica.length - 2_000,
  } as const;
  const drawn = () =>
    review.drawnIn(words, "unchecked").map(([{ from, to, steps }]) => [from, to, steps.length]);
  const passage = new PassageReview(review, () => [passageAround(replica, words, 8_192)]);

  while (!review.isUpToDate) {
    expect(passage.isDone).toBe(false);
    review.stepRound();
  }
  expect([passage.isDone, drawn()]).toEqual([false, []]);
  while (!passage.isDone) expect(passage.step()).toBe(true);

  const ahead = drawn();
  expect(review.drawnIn({ ...words, from: 0, to: 1_000 }, "unchecked")).toEqual([]);
  expect(ahead.length).toBeGreaterThan(0);
  expect(desk.summary()).toEqual(summaryByEveryEdit(desk));
  expect(drawn()).toEqual(ahead);
});

test("a passage's review is not done with a sweep that began after its own was dropped", () => {
  const desk = afterBacklogs(2, 400, 20);
  const { replica, review } = desk;
  const passage = new PassageReview(review, () => [{ first: "body", last: undefined }]);
  while (!review.isUpToDate) review.stepRound();
  while (passage.step());
  const late = new Reviewer("late");
  for (let key = 0; key < 400; key++) late.splice(0, 0, "k");

  beginBulkMerge(replica, pages(late.replica, 500))();
  while (!review.isUpToDate) review.stepRound();

  expect(passage.isDone).toBe(false);
  while (passage.step());
  expect(passage.isDone).toBe(true);
});
