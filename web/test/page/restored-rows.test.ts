import fc from "fast-check";
import { expect, test } from "vitest";
import { ON } from "../../src/laptop";
import type { TableCommand } from "../../src/page/formatting/table-commands";
import { restoration } from "../../src/page/history/restore-passage";
import { Timeline } from "../../src/page/history/timeline";
import { HeadlessWriter } from "./support/headless-writer";

const TABLE =
  "Party|Votes|Share|Seats\nLabour|12,400|41.2|31\nTory|9,850|32.7|22\nLiberal|4,120|13.7|88";
const TEXT = `Results:\n${TABLE}\nEnds.`.replaceAll("|", "\t");

/** Ana has the table, and can restore a range of how it reads now. Undefined stands for a refusal. */
function withTable() {
  const ana = new HeadlessWriter("ana", (story) => {
    story.insert(0, TEXT);
    story.mark({
      from: TEXT.indexOf("Party"),
      to: TEXT.indexOf("\nEnds"),
      style: "row",
      value: ON,
    });
  });
  const runs = new Timeline(ana.story).runsAt(0);
  const restore = (from: number, to: number, listed = ana.story.version()) => {
    const { changes, breaksTable, splitsRewrite } = restoration(ana.story, listed, runs, from, to);
    if (breaksTable || splitsRewrite) return undefined;
    ana.dispatch({ changes, filter: false });
    return ana.text();
  };
  const restoreWords = (words: string) =>
    restore(TEXT.indexOf(words), TEXT.indexOf(words) + words.length);
  return { ana, restore, restoreWords };
}

test.each([
  ["Tory", "9,850\t32"],
  ["Tory", "22"],
  ["Party", "Votes"],
  ["Liberal", "Liberal"],
])("a part of the deleted row %s, such as %j, brings back the whole row", (row, part) => {
  const { ana, restoreWords } = withTable();
  ana.command(row, "Delete the row");

  expect(restoreWords(part)).toBe(TEXT);
});

test("a selection that ends in the first of two deleted rows brings back one line break with it", () => {
  const { ana, restoreWords } = withTable();
  for (const row of ["Liberal", "Tory"]) ana.command(row, "Delete the row");

  expect(restoreWords("31\nTory")).toBe(TEXT.replace(/\nLiberal.*/, ""));
});

test("a cleared cell gets its own figure back, also after a row or a column was added beside it", () => {
  const { ana, restoreWords } = withTable();
  for (const cell of ["32.7", "22"]) ana.replace(cell, "");
  ana.command("Tory", "Add a row below");
  ana.command("Share", "Add a column after");

  expect(restoreWords("22")).toContain("Tory\t9,850\t\t\t22\n\t\t\t\t\n");
  expect(restoreWords("32.7")).toContain("Tory\t9,850\t32.7\t\t22\n");
});

test("a deleted column comes back with the whole table, and not by one cell", () => {
  const { ana, restoreWords } = withTable();
  ana.command("Votes", "Delete the column");

  expect(restoreWords("9,850")).toBeUndefined();
  expect(restoreWords(TABLE.replaceAll("|", "\t"))).toBe(TEXT);
});

test("a version that was restored while History was open is not restored a second time", () => {
  const { ana, restore } = withTable();
  ana.command("Tory", "Delete the row");
  ana.replace("12,400", "13,001");
  const listed = ana.story.version();
  restore(0, Infinity);

  expect(restore(0, Infinity, listed)).toBe(TEXT);
});

test("no restore of any selection, after any changes to a table, puts a figure in another row or column", () => {
  const deed = fc.constantFrom<TableCommand | "clear" | "change">(
    "Add a row above",
    "Add a row below",
    "Add a column before",
    "Add a column after",
    "Delete the row",
    "Delete the column",
    "clear",
    "change",
  );
  const old = TABLE.split("\n").map((row) => row.split("|"));
  const cells = old.flat();
  const bounds = [...TEXT.matchAll(/[^\t\n]+/g)].map(({ index, 0: words }) => [
    index,
    index + words.length,
  ]);
  const deeds = fc.array(fc.tuple(deed, fc.constantFrom(...cells)), { minLength: 1, maxLength: 2 });
  let made = 0;
  const property = fc.property(deeds, fc.nat(bounds.length - 1), fc.nat(8), (done, first, more) => {
    const { ana, restore } = withTable();
    for (const [name, cell] of done) {
      if (!ana.text().includes(cell)) continue;
      if (name === "clear" || name === "change") ana.replace(cell, name === "clear" ? "" : "x");
      else ana.command(cell, name);
    }

    const text = restore(
      bounds[first]?.[0] ?? 0,
      (bounds[first + more] ?? bounds.at(-1))?.[1] ?? 0,
    );

    if (text === undefined) return;
    made++;
    const lines = text.split("\n");
    const rows = lines.slice(1, -1).map((row) => row.split("\t"));
    expect([lines[0], lines.at(-1), new Set(rows.map(({ length }) => length)).size], text).toEqual([
      "Results:",
      "Ends.",
      1,
    ]);
    const columns = rows[0]?.map((_, column) => rows.map((row) => row[column] as string)) ?? [];
    const homes = (words: string[], homeOf: (index: number) => number) =>
      new Set(
        words
          .filter((each) => /[^x]/.test(each))
          .map((each) => (cells.includes(each) ? homeOf(cells.indexOf(each)) : expect.fail(text))),
      );
    for (const [groups, homeOf] of [
      [rows, (index: number) => index >> 2],
      [columns, (index: number) => index & 3],
    ] as const) {
      const all = groups.flatMap((words) => [...homes(words, homeOf)]);
      expect(
        groups.every((words) => homes(words, homeOf).size < 2),
        text,
      ).toBe(true);
      expect(new Set(all).size, text).toBe(all.length);
    }
  });
  fc.assert(property, { numRuns: 3_000 });
  expect(made).toBeGreaterThan(1_500);
});
