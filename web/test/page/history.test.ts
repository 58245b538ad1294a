import fc from "fast-check";
import { expect, test } from "vitest";
import { restoration } from "../../src/page/history/restoration";
import { type Run, Timeline } from "../../src/page/history/timeline";
import { Author, Replica } from "../../src/text";

const AUTHORS = ["ana", "ben"].map((user) => Author.of(user, "0000000000000001"));
const place = fc.nat(1000);
const splices = fc.array(
  fc.record({
    at: place,
    cut: fc.nat(6),
    text: fc.string({ unit: fc.constantFrom("a", "b", "\n", "😀"), minLength: 1 }),
  }),
  { minLength: 1, maxLength: 12 },
);

/** A position in `text` that splits no character. */
function position(text: string, drawn: number): number {
  const characters = [...text];
  return characters.slice(0, drawn % (characters.length + 1)).join("").length;
}

/** Two people take turns a minute apart, so that each splice is a burst and a revision. */
function written(turns: { at: number; cut: number; text: string }[]) {
  const replica = new Replica();
  const drafts = turns.map(({ at, cut, text }, turn) => {
    const author = AUTHORS[turn % 2] as Author;
    const from = position(replica.text(), at);
    const to = from + position(replica.text(from), cut);
    if (from < to) replica.delete(author, from, to, 60 * turn);
    replica.insert(author, from, text, 60 * turn);
    return replica.text();
  });
  const story = storyOf(replica);
  return { story, drafts, timeline: new Timeline(story) };
}

function storyOf(replica: Replica) {
  return {
    length: replica.length,
    stretches: replica.stretches.bind(replica),
    positionOf: replica.positionOf.bind(replica),
    fieldChanges: replica.fieldChanges.bind(replica),
  };
}

function textOf(runs: Run[], without?: Run["change"]): string {
  return runs.map(({ text, change }) => (without && change === without ? "" : text)).join("");
}

test("each revision shows the story as it was before and after", () => {
  fc.assert(
    fc.property(splices, (turns) => {
      const { drafts, timeline } = written(turns);
      expect(timeline.revisions.length).toBe(drafts.length);
      drafts.forEach((draft, index) => {
        expect(textOf(timeline.runsAt(index), "cut")).toBe(draft);
        expect(textOf(timeline.runsAt(index), "added")).toBe(drafts[index - 1] ?? "");
      });
    }),
  );
});

test("each put of a script is a revision, however soon the next follows", () => {
  const replica = new Replica();
  const put = (nonce: string) => Author.of("robot", nonce.padStart(16, "0"));
  replica.insert(put("1"), 0, "12 seats", 0);
  replica.delete(put("2"), 0, 2, 1);
  replica.insert(put("2"), 0, "14", 1);

  const timeline = new Timeline(storyOf(replica));

  expect([0, 1].map((index) => textOf(timeline.runsAt(index), "cut"))).toEqual([
    "12 seats",
    "14 seats",
  ]);
});

test("a restored passage reads as it was selected, and nothing outside it changes", () => {
  fc.assert(
    fc.property(splices, place, place, place, (turns, revision, one, other) => {
      const { story, drafts, timeline } = written(turns);
      const runs = timeline.runsAt(revision % drafts.length);
      const ends = [position(textOf(runs), one), position(textOf(runs), other)];
      const [start, end] = [Math.min(...ends), Math.max(...ends)];

      const { changes, from, to } = restoration(story, runs, start, end);

      const now = drafts.at(-1) as string;
      const restored = changes.reduceRight(
        (text, change) => text.slice(0, change.from) + change.insert + text.slice(change.to),
        now,
      );
      expect(restored).toBe(now.slice(0, from) + textOf(runs).slice(start, end) + now.slice(to));
    }),
    { numRuns: 1000 },
  );
});
