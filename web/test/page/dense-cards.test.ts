/** The review spares itself the judging of some edits where they are dense. That must change no card. */
import { expect, onTestFinished, test, vi } from "vitest";
import type { Pacing } from "../../src/page/review/clash-search";
import { CoveredParagraph } from "../../src/page/review/covered-paragraph";
import { REACHES } from "../../src/page/review/reach";
import { SweepReading } from "../../src/page/review/sweep-reading";
import { summaryByEveryEdit } from "./support/every-edit";
import { Reviewer } from "./support/reviewer";
import { draftOf, takeTurn } from "./support/turns";
import { Writing } from "./support/writing";

const SEED = Number(process.env.SEED);
/** For a long run: `TIMES=100 web/run test dense-cards --testTimeout 0`. */
const TIMES = Number(process.env.TIMES ?? 1);
const SWEEPS: Pacing = { mostLooks: () => 0, leastEra: 1 };

function screen(pacing: Pacing): Reviewer {
  return new Reviewer("screen", 400, undefined, pacing);
}

function writersOf(writing: Writing, first: Reviewer, count: number): Reviewer[] {
  return Array.from({ length: count }, (_, index) =>
    new Reviewer(`u${index}`, writing.pick([0, 400])).receive(first),
  );
}

/** With short reaches, small stories meet all the ways in which one can end. */
function forSeeds(count: number, story: (writing: Writing, name: string) => void): void {
  const real = [...REACHES];
  onTestFinished(() => void Object.assign(REACHES, real));
  for (let seed = SEED; seed < SEED + count * TIMES; seed++) {
    const writing = new Writing(seed);
    Object.assign(REACHES, writing.pick([real, [100, 400], [24, 96]]));
    story(writing, `seed ${seed}`);
  }
}

function typeAnywhere(writing: Writing, writer: Reviewer, keys: string): void {
  const { replica } = writer;
  writer.seconds += 2;
  const at = replica.positionOf(replica.caretAt(writing.below(replica.length + 1))) ?? 0;
  writer.splice(at, 0, writing.pick([...keys]));
}

test("a crowd that deletes a word one by one, while others write beside it, leaves the cards of judging every edit", () => {
  forSeeds(8, (writing, name) => {
    const first = draftOf(writing, { sentences: 3, ends: [". ", "\n", " "] });
    const at = 2 + writing.below(first.text.length - 14);
    const others = [..."abc"].map((user) => new Reviewer(user).receive(first));
    const followers = [{}, { manyNeighbours: 1 }].map(screen);
    const raggedness = writing.pick([1, 2]);
    const rivals = writersOf(writing, first, writing.pick([19, 25, 32]));
    for (const rival of rivals) {
      if (writing.below(4) === 0) rival.receive(writing.pick(others));
      rival.seconds += 5;
      const from = Math.min(at - writing.below(raggedness), rival.text.length - 3);
      rival.splice(from, 2 + writing.below(raggedness), writing.below(8) ? "" : "z");
      for (const other of others) {
        if (writing.below(3) === 0) other.receive(rival);
        if (writing.below(6) > 0) continue;
        typeAnywhere(writing, other, "kk .Z");
        writing.pick(followers).receive(other).cards();
      }
      for (const follower of followers) follower.receive(rival).cards();
    }
    const late = screen(SWEEPS).receive(...others, ...rivals);
    const expected = summaryByEveryEdit(late);

    for (const each of [late, ...followers])
      expect(each.receive(late).summary(), name).toEqual(expected);
  });
});

test("a late delete that has not seen what the rest of its crowd had seen joins the card of that", () => {
  const first = new Reviewer("first").rewrite("[|He did not say so.\nThe end.]");
  const ana = new Reviewer("ana").receive(first).rewrite("say [so.\nThe|that.\nAn]");
  const eve = new Reviewer("eve").receive(ana);
  for (let index = 0; index < 20; index++)
    eve.receive(new Reviewer(`u${index}`).receive(ana).rewrite("did [n|]")).cards();

  eve.receive(new Reviewer("late").receive(first).rewrite("did [n|]"));

  expect(eve.summary()).toEqual(summaryByEveryEdit(eve));
  expect(eve.summary().join()).toContain("ana");
});

test("paragraphs in which everybody has typed everywhere have the cards of judging every edit", () => {
  const covers = vi.spyOn(CoveredParagraph.prototype, "covers");
  onTestFinished(() => covers.mockRestore());
  forSeeds(30, (writing, name) => {
    const ends = writing.pick([["\n"], [". ", "\n", " ", ".\n", " \n ", "\n\n"]]);
    const first = draftOf(writing, { sentences: writing.pick([2, 4, 8]), ends });
    const writers = writersOf(writing, first, writing.pick([3, 6, 12]));
    const follower = screen({ mostLooks: () => writing.pick([0, 0, Infinity]), leastEra: 1 });
    const hearsEvery = writing.pick([5, 30, 1_000]);
    for (let turns = writing.pick([20, 60, 120]); turns > 0; turns--) {
      const writer = writing.pick(writers);
      if (writing.below(hearsEvery) === 0) writer.receive(writing.pick(writers));
      if (writing.below(3) === 0) takeTurn(writing, writer, writers);
      else typeAnywhere(writing, writer, "kkkk  Z.\n");
      if (writing.below(25) === 0) follower.receive(...writers).cards();
    }
    const late = screen(SWEEPS).receive(...writers);
    const expected = summaryByEveryEdit(late);
    for (const each of [late, follower])
      expect(each.receive(late).summary(), name).toEqual(expected);

    late.check(
      true,
      late.cards().filter(() => writing.below(2) === 0),
    );
    expect(late.summary(), `${name}, checked`).toEqual(summaryByEveryEdit(late));
  });
  expect(covers.mock.results.filter(({ value }) => value).length).toBeGreaterThan(100);
});

test("of scattered backlogs, most keys need no reading of their own", () => {
  const writing = new Writing(SEED);
  const first = new Reviewer("first");
  first.splice(0, 0, `${"and so on ".repeat(30)}end\n`.repeat(10));
  const writers = writersOf(writing, first, 30);
  for (const writer of writers)
    for (let key = 0; key < 100; key++) typeAnywhere(writing, writer, "kk ");
  const eve = screen({}).receive(...writers);
  const read = vi.spyOn(SweepReading.prototype, "read");
  onTestFinished(() => read.mockRestore());

  expect(eve.cards().length).toBeGreaterThanOrEqual(10);
  expect(read.mock.calls.length, "readings for 3,000 keys").toBeLessThan(600);
});
