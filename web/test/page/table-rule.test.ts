import { Text } from "@codemirror/state";
import fc from "fast-check";
import { expect, test } from "vitest";
import { ON, type Span } from "../../src/laptop";
import { copyOf } from "../../src/page/formatting/formatted-copy";
import type { Styles } from "../../src/page/formatting/patches";
import type { CellSelection } from "../../src/page/formatting/table";
import { keepingCells } from "../../src/page/formatting/table-rule";
import { asShown, type Grid, gridIn, rangeOf, withBlock } from "./support/grid-model";
import { CLIPBOARDS, expectCellsKept, freshLetters } from "./support/table-oracle";

const ROWS: Styles = { count: 1, paragraphStyle: () => "row", inlineSpans: () => [] };
const docOf = (text: string) => Text.of(text.split("\n"));

/** The text and the caret after an edit, or why it is refused. */
function edited(
  before: string,
  selection: CellSelection,
  text: string,
  { range = selection, spans = undefined as readonly Span[] | undefined, styles = ROWS } = {},
) {
  const edit = { from: range.from, to: range.to, text, spans };
  const kept = keepingCells(docOf(before), styles, [edit], selection);
  if (typeof kept === "string") return { after: before, caret: selection.to, refusal: kept };
  const after = (kept?.edits ?? [edit]).reduceRight(
    (all, each) => all.slice(0, each.from) + each.text + all.slice(each.to),
    before,
  );
  return { after, caret: kept?.caret ?? edit.from + text.length, refusal: undefined };
}

/** The table after a paste over what is in square brackets, or why that is refused. A bar is a tab. */
function pasted(table: string, clipboard: string): string {
  const before = table.replace(/[[\]]/g, "").replaceAll("|", "\t");
  const selection = { from: table.indexOf("["), to: table.indexOf("]") - 1 };
  const { after, refusal } = edited(before, selection, clipboard.replaceAll("|", "\t"));
  return refusal ?? after.replaceAll("\t", "|");
}

const shapes = (rows: number, columns: number, leastColumns = 1) =>
  fc.array(
    fc.array(fc.constantFrom("", "x", "xx"), { minLength: leastColumns, maxLength: columns }),
    { minLength: 1, maxLength: rows },
  );
const lineEnds = fc.constantFrom("\n", "\r\n");

/** A table, perhaps with short rows, and one of the cells that its grid shows. */
const pointed = fc
  .tuple(shapes(4, 5, 2), lineEnds, fc.nat(), fc.nat())
  .map(([shape, lineEnd, down, across]) => {
    const fresh = freshLetters();
    const text = fresh(shape.map((cells) => cells.join("|")).join(lineEnd));
    const grid = gridIn(text);
    const cell = { row: down % grid.length, column: across % (asShown(grid)[0]?.length ?? 0) };
    return { text, grid, cell, range: rangeOf(grid, cell, lineEnd) };
  });

test("a key goes into the cell that has the caret, also if its row lacks that, and nowhere else", () => {
  const property = fc.property(pointed, ({ text, grid, cell, range }) => {
    const { after, caret } = edited(text, range, "7");

    expect(asShown(gridIn(after))).toEqual(withBlock(grid, cell, [["7"]]));
    expect(after[caret - 1]).toBe("7");
    if (range.column) expect(gridIn(after)[cell.row]).toEqual(asShown(gridIn(after))[cell.row]);
  });
  fc.assert(property, { numRuns: 10_000 });
});

test("a delete key changes only the caret's cell, however far it reaches, and the caret stays there", () => {
  const reaches = fc.integer({ min: -6, max: 6 });
  const property = fc.property(pointed, fc.boolean(), reaches, (table, isAtEnd, reach) => {
    const { text, grid, cell, range } = table;
    const at = isAtEnd ? range.to : range.from;
    const far = Math.max(0, Math.min(text.length, at + reach));
    const deleted = { from: Math.min(at, far), to: Math.max(at, far) };

    const { after, caret } = edited(text, { ...range, from: at, to: at }, "", { range: deleted });

    const own = grid[cell.row] as string[];
    if (grid.every((cells) => cells === own || cells.length < own.length) && after !== text) {
      const withoutOne = (index: number) => grid.with(cell.row, own.toSpliced(index, 1));
      const mended = [-1, 0, 1].map((way) => cell.column + way).filter((at) => own[at] === "");
      if (gridIn(after)[cell.row]?.length !== own.length)
        return void expect(mended.map(withoutOne)).toContainEqual(gridIn(after));
    }
    const words = grid[cell.row]?.[cell.column] ?? "";
    const left = [...words].filter((each) => !text.slice(deleted.from, deleted.to).includes(each));
    expect(asShown(gridIn(after))).toEqual(withBlock(grid, cell, [[left.join("")]]));
    expect(caret).toBeGreaterThanOrEqual(range.from);
    expect(caret).toBeLessThanOrEqual(range.from + left.length);
  });
  fc.assert(property, { numRuns: 10_000 });
});

test("a pasted block fills exactly its rectangle, as in a spreadsheet, or is refused past the last column", () => {
  const property = fc.property(pointed, shapes(3, 4), ({ text, grid, cell, range }, shape) => {
    const block: Grid = shape.map((cells, row) => cells.map((it, at) => it && `${row}${at}`));
    const clipboard = block.map((cells) => `${cells.join("\t")}\n`).join("");
    fc.pre(clipboard !== "\n");

    const { after, refusal } = edited(text, { ...range, from: range.to }, clipboard);

    expect(refusal ? undefined : asShown(gridIn(after))).toEqual(
      withBlock(grid, cell, asShown(block)),
    );
  });
  fc.assert(property, { numRuns: 20_000 });
});

test.each([
  ["A|B|C\n|[]Lib|4|13", "A|B|C\nLib|4|13"],
  ["A|B|C\n[]|Lib|4|13", "A|B|C\nLib|4|13"],
  ["A|B|C\nLib|4|[]|13", "A|B|C\nLib|4|13"],
  ["A|B|C\nLib|4|13|[]", "A|B|C\nLib|4|13"],
  ["A|B|C\nLib|4|[]13|8", "A|B|C\nLib|4|13|8"],
  ["A|B|C\nLib|[]|13", "A|B|C\nLib||13"],
])("in %j, Backspace removes only an empty cell of a row that is too long", (table, wanted) => {
  const at = table.indexOf("[");
  const before = table.replace("[]", "").replaceAll("|", "\t");

  const { after } = edited(before, { from: at, to: at }, "", { range: { from: at - 1, to: at } });

  expect(after.replaceAll("\t", "|")).toBe(wanted);
});

test("no edit of any selection joins two cells, splits a row or shifts a column", () => {
  const property = fc.property(
    pointed,
    fc.tuple(fc.nat(99), fc.nat(20)),
    fc.constantFrom("", "\n", "|", "\nx", "x\n\n", ...CLIPBOARDS),
    ({ text: before }, [start, length], shape) => {
      const outsideCrlf = (at: number) => at - Number(before[at - 1] === "\r");
      const from = outsideCrlf(start % (before.length + 1));
      const to = outsideCrlf(Math.min(before.length, from + length));
      const text = shape.replace(/x/g, (_, at) => "ABCDEFGHIJ"[at] as string).replaceAll("|", "\t");

      const { after, caret, refusal } = edited(before, { from, to }, text);

      if (refusal) return void expect(["", "x", "\n"]).not.toContain(shape);
      // A single cell takes the place of the words that are selected in one.
      const isWords = shape === "x\n" && from < to;
      expectCellsKept(before, after, isWords ? "" : text);
      const lettersOf = (words: string) => words.replace(/\s/g, "");
      if (shape === "" || shape === "x")
        expect(lettersOf(after)).toBe(lettersOf(before.slice(0, from) + text + before.slice(to)));
      else expect(after.replace(/[^A-J]/g, "")).toBe(lettersOf(text));
      expect(after).not.toMatch(/\r(?!\n)/);
      expect(caret).toBeLessThanOrEqual(after.length);
    },
  );
  fc.assert(property, { numRuns: 30_000 });
});

test("a selection that reaches beyond a table never joins a row to a paragraph", () => {
  const lines = fc.array(fc.constantFrom("", "pp", "x|x", "|x", "x|"), {
    minLength: 2,
    maxLength: 6,
  });
  const property = fc.property(
    lines,
    fc.nat(),
    fc.nat(15),
    fc.constantFrom("", "7"),
    (shape, start, length, key) => {
      const before = freshLetters()(shape.join("\n"));
      const from = start % (before.length + 1);
      const to = Math.min(before.length, from + length);
      const paragraphStyle = (first: number, last: number) =>
        before.slice(first, last).includes("\t") ? ("row" as const) : undefined;

      const { after } = edited(before, { from, to }, key, { styles: { ...ROWS, paragraphStyle } });

      expect(after.replace(/\s/g, "")).toBe(
        (before.slice(0, from) + key + before.slice(to)).replace(/\s/g, ""),
      );
      for (const line of after.split("\n")) expect(line).toMatch(/^([p7]*|[^p\t]*\t[^p\t]*)$/);
      expectCellsKept(before.replaceAll("p", ""), after.replaceAll("p", ""), "");
    },
  );
  fc.assert(property, { numRuns: 20_000 });
});

test("any cells that were cut, also across rows, can be pasted back", () => {
  const property = fc.property(shapes(4, 4, 2), fc.nat(), fc.nat(), (shape, one, other) => {
    const grid = asShown(gridIn(freshLetters()(shape.map((cells) => cells.join("|")).join("\n"))));
    const before = grid.map((cells) => cells.join("\t")).join("\n");
    const cells = grid.flatMap((row, down) =>
      row.map((_, column) => rangeOf(grid, { row: down, column })),
    );
    const [first, last] = [one, other].map((each) => each % cells.length).sort((a, b) => a - b);
    const selection = { from: cells[first ?? 0]?.from ?? 0, to: cells[last ?? 0]?.to ?? 0 };
    // All of a story, and whole rows with their line breaks, leave no cell to paste into.
    fc.pre(selection.to - selection.from < before.length && before[selection.to - 1] !== "\n");
    const { text, spans } = copyOf(ROWS, docOf(before), selection);
    fc.pre(/[^\n]/.test(text));

    const cut = edited(before, selection, "");
    const back = edited(cut.after, { from: cut.caret, to: cut.caret }, text, { spans });

    expect(back.after).toBe(before);
  });
  fc.assert(property, { numRuns: 10_000 });
});

test.each([
  ["South|210[]|230", "North\n", "South|North|230"],
  ["South|10 %[]|230", "20 %\n", "South|20 %|230"],
  ["South|[]21|230", "7\n", "South|7|230"],
  ["South|[210] seats|230", "7\n", "South|7 seats|230"],
  [
    "South|[210|230]",
    "7\n",
    "Those cells do not have the shape of the selection. Click the first cell that they should fill.",
  ],
])("in %j a spreadsheet's single cell %j joins no figure", (table, cell, wanted) => {
  expect(pasted(table, cell)).toBe(wanted);
});

test("a copy that begins in the middle of a row keeps its columns when it is pasted outside the table", () => {
  const doc = docOf("a\tb\tc\nd\te\tf");
  const edit = { from: 0, to: 0, ...copyOf(ROWS, doc, { from: 4, to: doc.length }) };

  const kept = keepingCells(Text.empty, ROWS, [edit], edit);

  expect(kept).toMatchObject({ edits: [{ text: "\t\tc\nd\te\tf" }] });
});

test("cells that reach past the last column are refused", () => {
  expect(pasted("South|210|[230]", "1|2\n")).toMatch(/^Those cells reach past/);
});

test("a pasted table's short rows are padded, and its formatting stays on its words", () => {
  const spans: Span[] = [
    { from: 0, to: 1, style: "row", value: ON },
    { from: 2, to: 7, style: "row", value: ON },
    { from: 4, to: 5, style: "bold", value: ON },
  ];
  const edit = { from: 0, to: 0, text: "a\nb\tc\td", spans };

  const kept = keepingCells(Text.empty, ROWS, [edit], edit);

  expect(kept).toMatchObject({
    edits: [
      { text: "a\t\t\nb\tc\td", spans: [{ from: 0 }, { from: 4, to: 9 }, { from: 6, to: 7 }] },
    ],
  });
});
