import fc from "fast-check";
import { expect, test } from "vitest";
import type { Deed } from "../../src/laptop";
import { type Restoration, restoration } from "../../src/page/history/restore-passage";
import { type Run, Timeline } from "../../src/page/history/timeline";
import { Author, Replica, type Section } from "../../src/text";

const AUTHORS = ["ana", "ben"].map((user) => Author.of(user, "0000000000000001"));
const EVERYTHING = { has: () => true };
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
    replica,
    section: (name: Section) => ({
      length: replica.lengthOf(name),
      stretches: (from: number, to: number) => replica.stretches(from, to, name),
      text: () => replica.textOf(name, 0, replica.lengthOf(name)),
    }),
    length: replica.length,
    stretches: (from: number, to: number) => replica.stretches(from, to),
    text: () => replica.text(),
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

test("words that their writer took back at once are in no version, but can be shown", () => {
  const [replica, author] = [new Replica(), AUTHORS[0] as Author];
  replica.insert(author, 0, "Vera said", 0);
  replica.delete(author, 0, 4, 18);
  replica.insert(author, 0, "A source", 18);

  const timeline = new Timeline(storyOf(replica));

  expect(timeline.revisions).toMatchObject([{ takenBack: 4 }]);
  expect(textOf(timeline.runsAt(0))).toBe("A source said");
  expect(textOf(timeline.runsAt(0, "body", true), "added")).toBe("Vera");
  expect(textOf(timeline.runsAt(0, "body", true), "cut")).toBe("A source said");
});

function changed(text: string, { changes }: Restoration): string {
  return changes.reduceRight(
    (text, { from, to, insert }) => text.slice(0, from) + insert + text.slice(to),
    text,
  );
}

test("a restored version is exactly that version", () => {
  fc.assert(
    fc.property(splices, place, (turns, revision) => {
      const { story, drafts, timeline } = written(turns);
      const runs = timeline.runsAt(revision % drafts.length);

      expect(changed(drafts.at(-1) as string, restoration(story, EVERYTHING, runs))).toBe(
        drafts[revision % drafts.length],
      );
    }),
    { numRuns: 1000 },
  );
});

test("a restored passage has its letters back in order, and no new paragraph and nothing outside it is lost", () => {
  fc.assert(
    fc.property(splices, place, place, place, (turns, revision, one, other) => {
      const { story, drafts, timeline } = written(turns);
      const runs = timeline.runsAt(revision % drafts.length);
      const ends = [position(textOf(runs), one), position(textOf(runs), other)];
      const [start, end] = [Math.min(...ends), Math.max(...ends)];
      const struckOut = runs.map(({ text, change }) =>
        change === "cut" ? "#".repeat(text.length) : text,
      );
      const passage = struckOut.join("").slice(start, end).replaceAll("#", "");

      const restored = restoration(story, EVERYTHING, runs, start, end);

      const now = drafts.at(-1) as string;
      const [before, after] = [now.slice(0, restored.from), now.slice(restored.to)];
      const result = changed(now, restored);
      const middle = result.slice(before.length, result.length - after.length);
      expect(before + middle + after).toBe(result);
      // The turn that typed each unit of the text, worked out from the splices alone.
      const born: number[] = [];
      turns.forEach(({ at, text }, turn) => {
        const [was = "", is = ""] = [drafts[turn - 1], drafts[turn]];
        born.splice(
          position(was, at),
          was.length + text.length - is.length,
          ...Array(text.length).fill(turn),
        );
      });
      const newParagraphs = [...now.matchAll(/.+/g)]
        .filter(
          ({ 0: line, index }) => restored.from <= index && index + line.length <= restored.to,
        )
        .filter(({ 0: line, index }) =>
          born.slice(index, index + line.length).every((turn) => turn > revision % drafts.length),
        )
        .map(([line]) => line);
      const letters = (text: string) => [...text.replaceAll("\n", "")];
      expect(result.split("\n")).toEqual(expect.arrayContaining(newParagraphs));
      expect(letters(middle).sort()).toEqual(letters(passage + newParagraphs.join("")).sort());
      expect(
        [...middle].reduce((rest, it) => (rest[0] === it ? rest.slice(1) : rest), [...passage]),
      ).toEqual([]);
    }),
    { numRuns: 1000 },
  );
});

test.each([
  [
    "15",
    [
      [6, 1, "2"],
      [8, 0, "0"],
    ],
  ],
  ["15", [[8, 0, "0"]]],
  [
    "15",
    [
      [6, 0, "2"],
      [8, 1, "7"],
    ],
  ],
  [
    "15",
    [
      [8, 0, ",400.5"],
      [6, 0, "-"],
    ],
  ],
  [
    "12,400",
    [
      [6, 0, "1"],
      [10, 1, "5"],
    ],
  ],
  [
    "guilty",
    [
      [6, 0, "un"],
      [14, 0, "ish"],
    ],
  ],
] as const)("a restored %s takes out what has been typed onto its ends: %j", (words, splices) => {
  const { story, drafts, timeline } = written([
    { at: 0, cut: 0, text: `Dead: ${words}, so far.` },
    ...splices.map(([at, cut, text]) => ({ at, cut, text })),
    { at: 0, cut: 0, text: "Update. " },
  ]);

  const restored = restoration(story, EVERYTHING, timeline.runsAt(0), 6, 6 + words.length);

  expect(restored.splitsRewrite).toBe(false);
  expect(changed(drafts.at(-1) as string, restored)).toBe(`Update. Dead: ${words}, so far.`);
});

/** The marks « and » stand around what is selected in the first version, and ‹ and › around what was typed since. */
function restoredAfterTyping(marked: string) {
  const first = marked.replaceAll(/‹.*?›/g, "");
  const turns = [{ at: 0, cut: 0, text: first.replaceAll(/[«»]/g, "") }];
  for (const { index, 1: text = "" } of marked.matchAll(/‹(.*?)›/g))
    turns.push({ at: marked.slice(0, index).replaceAll(/[«»‹›]/g, "").length, cut: 0, text });
  const { story, drafts, timeline } = written(turns);
  const [from, to] = [first.indexOf("«"), first.indexOf("»") - 1];
  const restored = restoration(story, EVERYTHING, timeline.runsAt(0), from, to);
  return restored.splitsRewrite ? "refused" : changed(drafts.at(-1) as string, restored);
}

test.each([
  ["死者は«15人»‹に上ると警察が発表した›。", "死者は15人に上ると警察が発表した。"],
  ["‹未確認の情報では›«死者は15人»。", "未確認の情報では死者は15人。"],
  ["«ตาย»‹ตำรวจกล่าว› ok", "ตายตำรวจกล่าว ok"],
  ["He «did»‹n't› go.", "He did go."],
  ["Dead: «15»‹\u202f000›.", "Dead: 15."],
  ["Dead: «15»‹’000›.", "Dead: 15."],
  ["Dead: «15»‹ 000›.", "refused"],
  ["Dead: ‹2 ›«150».", "refused"],
  ["Dead: «15»,‹000,› they say.", "refused"],
  ["Rate: ‹.›«15».", "Rate: 15."],
  ["Rate: ‹–›«15».", "Rate: 15."],
  ["Net: ‹-›«$15».", "Net: $15."],
  ["Net: ‹-›$«15».", "refused"],
  ["Net: ‹$›«15».", "Net: $15."],
  ["Dead: «15»‹ at least›.", "Dead: 15 at least."],
  ["From ‹10-›«15».", "From 10-15."],
])("a restore leaves whole words, and no figure that nobody wrote: %s", (marked, expected) => {
  expect(restoredAfterTyping(marked)).toBe(expected);
});

test.each([
  ["a row", { at: 26, cut: 0, text: "\nLib\t4,120\t8" }, true],
  ["a cell of the column", { at: 22, cut: 0, text: "2" }, true],
  ["the words above", { at: 0, cut: 0, text: "Final\n\n" }, false],
])("a version's columns are restored unless that would spare %s", (_, late, isRefused) => {
  const { story, timeline } = written([
    { at: 0, cut: 0, text: "Party\tSeats\nLab\t12" },
    { at: 16, cut: 0, text: "99\t" },
    { at: 6, cut: 0, text: "Vote\t" },
    late,
  ]);
  const listed = {
    has: ({ author, step }: Pick<Deed, "author" | "step">) => author !== AUTHORS[1] || step < 3,
  };

  expect(restoration(story, listed, timeline.runsAt(0)).breaksTable).toBe(isRefused);
  expect(restoration(story, EVERYTHING, timeline.runsAt(0)).breaksTable).toBe(false);
});

test("nor are columns that were swapped with no change to a tab", () => {
  const { story, timeline } = written([
    { at: 0, cut: 0, text: "A\tB" },
    { at: 0, cut: 1, text: "B" },
    { at: 2, cut: 1, text: "A" },
    { at: 3, cut: 0, text: "\n2\t1" },
  ]);
  const listed = {
    has: ({ author, step }: Pick<Deed, "author" | "step">) => author !== AUTHORS[1] || step < 2,
  };

  expect(restoration(story, listed, timeline.runsAt(0)).breaksTable).toBe(true);
});

test("a figure is not restored into digits that came after History was opened", () => {
  const { story, timeline } = written([
    { at: 0, cut: 0, text: "Dead: 15." },
    { at: 6, cut: 1, text: "2" },
    { at: 8, cut: 0, text: "0" },
  ]);
  const listed = {
    has: ({ author, step }: Pick<Deed, "author" | "step">) => author !== AUTHORS[0] || step < 9,
  };

  expect(restoration(story, listed, timeline.runsAt(0), 6, 8).splitsRewrite).toBe(true);
});

test("restoring a figure takes out the one that replaced it, and nothing else", () => {
  const { story, drafts, timeline } = written([
    { at: 0, cut: 0, text: "Dead: 12." },
    { at: 6, cut: 2, text: "14" },
    { at: 9, cut: 0, text: " More to come." },
  ]);

  const restored = restoration(story, EVERYTHING, timeline.runsAt(0), 6, 8);

  expect(changed(drafts[2] as string, restored)).toBe("Dead: 12. More to come.");
});

test.each([
  ["a sentence", "One. Two. End.", 5, "New. More. ", "One. Two. New. More. End."],
  ["a paragraph", "One.\nTwo.\nEnd.", 5, "New\n", "One.\nTwo.\nNew\nEnd."],
  ["a figure", "Was: 1200", 4, "1400\nMore to come.", "Was: 1200\nMore to come."],
  ["an opening", "One. Nine died.", 4, "New. Ten", "One. New. Nine died."],
])("%s returns beside the sentences that were written in its place", (_, was, cut, text, is) => {
  const { story, drafts, timeline } = written([
    { at: 0, cut: 0, text: was },
    { at: 5, cut, text },
  ]);

  const restored = restoration(story, EVERYTHING, timeline.runsAt(0), 5, 9);

  expect([changed(drafts[1] as string, restored), restored.splitsRewrite]).toEqual([is, false]);
});

test.each([
  ["One. He denied it.", 5, 2, "Mr. Lee"],
  ["One. Lee denied it.", 5, 0, "Dr. "],
  ["She blamed Kim for it.", 11, 3, "Lt. Gov. Dan Ray"],
  ["She blamed Kim for it.", 11, 3, "J. R. Ewing"],
])("a title or an initial is no new sentence, so %s returns exactly", (was, at, cut, text) => {
  const { story, drafts, timeline } = written([
    { at: 0, cut: 0, text: was },
    { at, cut, text },
  ]);

  const restored = restoration(story, EVERYTHING, timeline.runsAt(0), 0, was.length);

  expect([changed(drafts[1] as string, restored), restored.doubt]).toEqual([was, undefined]);
});

test.each([
  [
    "He left the U.S. End.",
    16,
    0,
    " Talks failed.",
    "Talks failed.",
    "He left the U.S. Talks failed. End.",
  ],
  ["One. End.", 5, 0, "He left the U.S. ", "He left the U.S.", "One. He left the U.S. End."],
  [
    "He left Peru. End.",
    8,
    5,
    "the U.S. Talks failed.",
    "Talks failed.",
    "He left Peru. Talks failed. End.",
  ],
  ["One. End.", 4, 0, " iPhone sales fell.", "iPhone sales fell.", "One. iPhone sales fell. End."],
])("in %s, words that may be a new sentence can be kept", (was, at, cut, text, sentence, is) => {
  const { story, drafts, timeline } = written([
    { at: 0, cut: 0, text: was },
    { at, cut, text },
  ]);

  const restored = restoration(story, EVERYTHING, timeline.runsAt(0), 0, was.length);

  expect(restored.doubt?.sentences).toEqual([sentence]);
  expect(changed(drafts[1] as string, { ...restored, ...restored.doubt })).toBe(is);
});

test("words that were replaced together are restored only together", () => {
  const { story, drafts, timeline } = written([
    { at: 0, cut: 0, text: "Dead: about 12." },
    { at: 6, cut: 8, text: "exactly 15" },
  ]);
  const restored = (start: number, end: number) =>
    restoration(story, EVERYTHING, timeline.runsAt(0), start, end);

  // These would give "Dead: exactly 1512." and "Dead: about."
  expect(restored(12, 14).splitsRewrite).toBe(true);
  expect(restored(6, 11).splitsRewrite).toBe(true);
  expect(restored(6, 14).splitsRewrite).toBe(false);
  expect(changed(drafts[1] as string, restored(6, 14))).toBe("Dead: about 12.");
});

test("an edit of several bursts is one revision, where it was made and where it arrived", () => {
  const [ana, ben] = AUTHORS as [Author, Author];
  const [maker, reader] = [new Replica(), new Replica()];
  maker.insert(ben, 0, "He is not guilty of any of the charges.", 0);
  maker.transact(ana, 60, () => {
    maker.insert(ana, 0, "Verdict: ", 60);
    maker.delete(ana, 15, 40, 70);
  });
  for (const edit of maker.history.lacking(() => 0, Infinity)) reader.apply(edit);

  expect(maker.history.causalIndex.count).toBe(3);
  for (const replica of [maker, reader]) {
    expect(new Timeline(storyOf(replica)).revisions).toMatchObject([
      { user: "ben" },
      { added: 9, cut: 25 },
    ]);
  }
});

test.each([" ", "\n"])(
  "a lost sentence returns between its changed neighbours, whichever %j went with it",
  (gap) => {
    const sides = [
      [0, 1],
      [1, 0],
    ] as const;
    for (const [cutBefore] of sides)
      for (const [before, after] of [...sides, [0, 0] as const])
        for (const [cut, text] of [
          [0, "Now "],
          [1, "The"],
        ] as const) {
          const replica = new Replica();
          const [ana, ben] = AUTHORS as [Author, Author];
          replica.insert(ana, 0, ["One died.", "Two fled.", "A mayor spoke."].join(gap), 0);
          replica.delete(ben, 10 - cutBefore, 20 - cutBefore, 60);
          if (cut > 0) replica.delete(ben, 10, 11, 120);
          replica.insert(ben, 10, text, 120);
          const [story, now] = [storyOf(replica), replica.text()];

          const restored = restoration(
            story,
            EVERYTHING,
            new Timeline(story).runsAt(0),
            10 - before,
            19 + after,
          );

          expect([changed(now, restored), restored.splitsRewrite]).toEqual([
            now.replace(`died.${gap}`, `died.${gap}Two fled.${gap}`),
            false,
          ]);
        }
  },
);
