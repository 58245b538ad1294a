/** Promise 27's "every screen has the same cards", in sentences that are too long or too crowded to be read whole. */
import { expect, onTestFinished, test } from "vitest";
import { REACHES } from "../../src/page/review/reach";
import { summaryByEveryEdit } from "./support/every-edit";
import { type Shape, screensOf } from "./support/many-screens";
import { Reviewer } from "./support/reviewer";
import { draftOf } from "./support/turns";
import { Writing } from "./support/writing";

const SEED = Number(process.env.SEED);
/** For a long run: `TIMES=100 web/run test same-cards --testTimeout 0`. */
const TIMES = Number(process.env.TIMES ?? 1);

interface Stories extends Shape {
  readonly are: string;
  readonly stories: number;
  /** In place of the real ones. With short reaches, small stories meet all the ways in which one can end. */
  readonly reaches?: [number, number];
}

test.each<Stories>([
  {
    are: "one long sentence",
    stories: 2,
    writers: 4,
    turns: 20,
    sentences: 60,
    hearsEvery: 3,
    ends: [" "],
  },
  {
    are: "a sentence beyond the longer reach",
    stories: 1,
    writers: 3,
    turns: 6,
    sentences: 400,
    hearsEvery: 3,
    ends: [" "],
  },
  {
    are: "crowded",
    stories: 1,
    writers: 6,
    turns: 36,
    sentences: 6,
    hearsEvery: 10,
    ends: [" ", " ", ". "],
  },
  {
    are: "long for short reaches",
    reaches: [24, 96],
    stories: 25,
    writers: 3,
    turns: 14,
    sentences: 10,
    hearsEvery: 3,
    ends: [" ", " ", " ", ". ", '." '],
  },
  {
    are: "crowded for short reaches",
    reaches: [48, 160],
    stories: 4,
    writers: 5,
    turns: 25,
    sentences: 6,
    hearsEvery: 5,
    ends: [" ", ". ", ".\n"],
  },
  {
    are: "typed live with short reaches",
    reaches: [16, 48],
    stories: 10,
    writers: 3,
    turns: 30,
    sentences: 3,
    hearsEvery: 1,
    ends: [" ", ". "],
  },
  {
    are: "cut by eleven writers at once",
    areRivals: true,
    stories: 2,
    writers: 11,
    turns: 8,
    sentences: 3,
    hearsEvery: 2,
    ends: [". ", ".\n"],
  },
])("every screen has the same cards, in stories that are $are", ({ stories, ...shape }) => {
  const real = [...REACHES];
  Object.assign(REACHES, shape.reaches);
  onTestFinished(() => void Object.assign(REACHES, real));
  let cards = 0;
  for (let seed = SEED; seed < SEED + stories * TIMES; seed++) {
    const screens = screensOf(seed, shape);
    const expected = summaryByEveryEdit(screens.reloaded as Reviewer);

    for (const [name, each] of Object.entries(screens))
      expect(each.summary(), `seed ${seed}, ${name}`).toEqual(expected);
    cards += expected.length;
  }
  expect(cards).toBeGreaterThanOrEqual(stories);
});

test("when twelve people delete the same words, the order of arrival changes no card or wording, and one check closes them everywhere", () => {
  for (let seed = SEED; seed < SEED + 60 * TIMES; seed++) {
    const writing = new Writing(seed);
    const first = draftOf(writing, { sentences: 3, ends: [". "] });
    const contested = 2 + writing.below(first.text.length - 14);
    const writers = Array.from({ length: 12 }, (_, index) => {
      const writer = new Reviewer(`u${index}`).receive(first);
      writer.splice(
        contested - writing.below(3),
        4 + writing.below(6),
        writing.pick(["", "", "z"]),
      );
      writer.seconds += 5;
      if (writing.below(3) === 0) writer.splice(writing.below(writer.text.length), 0, "k");
      return writer;
    });
    const follower = new Reviewer("follower");
    for (const writer of writers) follower.receive(writer).cards();
    const late = new Reviewer("late", 400, undefined, { mostLooks: () => 0 });
    late.receive(...writers.toReversed());
    const wordings = (of: Reviewer) =>
      of.cards().map((card) => of.wordings(card).map(({ users, text }) => [users, text]));

    expect(late.summary(), `seed ${seed}`).toEqual(follower.summary());
    expect(wordings(late), `seed ${seed}`).toEqual(wordings(follower));
    const listed = late.cards().flatMap(({ steps }) => steps.map(({ author }) => author));
    expect(new Set(listed), `seed ${seed}`).toEqual(new Set(writers.map(({ author }) => author)));
    expect(late.receive(follower.check(true)).cards(), `seed ${seed}`).toEqual([]);
  }
});

test("no screen has a needless card after 520 authors who saw nobody", () => {
  const lines = Array.from({ length: 520 }, (_, line) => `Line ${line} is `);
  const sentence = `Polls close ${"and so on ".repeat(45)}at ten.`;
  const first = new Reviewer("first").rewrite(`[|${sentence}\n${lines.join("\n")}\nThe end.]`);
  const many = lines.map((line, at) =>
    new Reviewer(`u${at}`).receive(first).rewrite(`${line}[|x]`),
  );
  const ana = new Reviewer("ana").receive(first).rewrite("Polls [|now ]");
  const ben = new Reviewer("ben").receive(ana).rewrite("The [|very ]");
  const cleo = new Reviewer("cleo").receive(ben).rewrite("at [|about ]");

  expect(new Reviewer("early").receive(cleo, ...many).flagged(), "if they came last").toEqual([]);
  expect(new Reviewer("late").receive(...many, cleo).flagged(), "needless cards").toEqual([]);
});
