import { expect, test } from "vitest";
import { ON } from "../../src/laptop";
import { knownBug } from "../known-bug";
import { HeadlessWriter } from "./support/headless-writer";
import { mergedTable } from "./support/table-desk";

const TABLE = "Party|Votes|Seats\nLab|12,400|31\nCon|9,850|22\nLib|4,120|8";

type Deed = (writer: HeadlessWriter) => unknown;

/** What two unaware deeds give, with the writers' names in each order. */
function merged(shown: string, one: Deed, other: Deed, isPasted = false): string[] {
  const text = shown.replaceAll("|", "\t");
  return [
    [one, other],
    [other, one],
  ].map(([anas, bens]) => {
    const cleo = new HeadlessWriter("cleo", (story) => {
      if (isPasted) return;
      story.insert(0, text);
      if (text.includes("\t")) story.mark({ from: 0, to: text.length, style: "row", value: ON });
    });
    if (isPasted) cleo.pasteTable(text);
    const [ana, ben] = [new HeadlessWriter("ana", cleo), new HeadlessWriter("ben", cleo)];
    anas?.(ana);
    bens?.(ben);
    ana.receive(ben);
    return ana.text().replaceAll("\t", "|");
  });
}

const deletingCon: Deed = (it) => it.command("Con", "Delete the row");
const addingRef: Deed = (it) => it.command("Con", "Add a row below", "Ref");
const addingColumn: Deed = (it) => it.command("Votes", "Add a column after");
const correctingLib: Deed = (it) => it.replace("4,120", "4,100");

const MERGES: [string, Deed, Deed, RegExp][] = [
  [
    "a deleted row and a new column move no other row",
    deletingCon,
    addingColumn,
    /^Lib\|4,120\|\|8$/m,
  ],
  [
    "a row that is added below a deleted one stays whole",
    deletingCon,
    addingRef,
    /31\nRef\|\|\nLib/,
  ],
  [
    "a digit stays out of a new row of a script's table",
    (it) => it.typeAfter("22", "5"),
    addingRef,
    /\|225\nRef\|\|\n/,
  ],
  [
    "a digit stays out of a new column of a script's table",
    (it) => it.typeAfter("850", "5"),
    addingColumn,
    /8505\|\|22/,
  ],
  ["a new row gets a new column", addingRef, addingColumn, /^Ref\|\|\|$/m],
  [
    "a correction in a deleted row joins no other figure",
    (it) => it.command("Lib", "Delete the row"),
    correctingLib,
    /\|22$/m,
  ],
  [
    "a correction in a deleted column joins no other figure",
    (it) => it.command("Votes", "Delete the column"),
    correctingLib,
    /^Lib\|/m,
  ],
  [
    "two deleted columns leave no empty one",
    (it) => it.command("Party", "Delete the column"),
    (it) => it.command("Votes", "Delete the column"),
    /^Seats\n/,
  ],
  [
    "two deleted rows leave no blank paragraph",
    deletingCon,
    (it) => it.command("Lib", "Delete the row"),
    /31$/,
  ],
  ["the same correction is made once", correctingLib, correctingLib, /\|4,100\|/],
];

for (const [name, one, other, wanted] of MERGES)
  knownBug(name, /the merged text/, () => {
    for (const text of merged(TABLE, one, other)) expect(text, "the merged text").toMatch(wanted);
  });

test.each<[string, Deed, string]>([
  ["22", addingRef, TABLE.replace("22", "225\nRef||")],
  ["850", addingColumn, "Party|Votes||Seats\nLab|12,400||31\nCon|9,8505||22\nLib|4,120||8"],
])(
  "in a table that the page made, a digit after %s stays out of a new cell",
  (end, adding, wanted) => {
    expect(merged(TABLE, (it) => it.typeAfter(end, "5"), adding, true)).toEqual([wanted, wanted]);
  },
);

test("the tombstones in the page's tables make no merge worse than in a script's", () => {
  const WORST_LAST = ["right", "obvious", "plausible"];
  const gains = Array.from({ length: 600 }, (_, index) => {
    const seed = Number(process.env.SEED) + index;
    const [own, scripts] = [mergedTable(seed, "page"), mergedTable(seed, "script")];
    return WORST_LAST.indexOf(scripts.verdict) - WORST_LAST.indexOf(own.verdict);
  });

  expect(gains.flatMap((gain, index) => (gain < 0 ? index : []))).toEqual([]);
  expect(Math.max(...gains)).toBeGreaterThan(0);
});

test("an undo of a deleted row that is refused quotes that row, and not the next", () => {
  const text = TABLE.replaceAll("|", "\t");
  const cleo = new HeadlessWriter("cleo", () => {});
  cleo.pasteTable(text);
  const [ana, ben] = [new HeadlessWriter("ana", cleo), new HeadlessWriter("ben", cleo)];
  deletingCon(ana);
  ben.typeAfter("22", "5");
  ana.receive(ben);

  ana.reverse("undo");

  expect(ana.notice()).toContain("“Con 9,850 22”");
});

knownBug("a word at a paragraph's end stays out of a new paragraph", /the merged text/, () => {
  const texts = merged(
    "Ten dead\nMore soon",
    (it) => it.typeAfter("dead", ", police say"),
    (it) => it.typeAfter("dead", "\nFive hurt"),
  );

  for (const text of texts) expect(text, "the merged text").toMatch(/^Ten dead, police say$/m);
});
