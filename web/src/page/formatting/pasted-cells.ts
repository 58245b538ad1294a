/** Where the cells go that are pasted or dropped into a table. */
import { type Line, Text } from "@codemirror/state";
import { type FormattedText, layerOf, ON, type Span, spansBetween } from "../../laptop";
import type { Range } from "../anchored-range";
import {
  cellsOf,
  columnAt,
  endOf,
  isBlank,
  type ParagraphStyles,
  rowBeside,
  tabs,
  widthOf,
} from "./table";
import type { Edit } from "./table-rule";

/**
 * In our own copy of several lines, the value of each row that has its first cell. Such a copy runs
 * in reading order, where a spreadsheet's is a block.
 */
export const FROM_FIRST_CELL = "first";

/** The value of each row of a `rectangle`. Any other row in a paste is from our own copy. */
const OF_RECTANGLE = "rectangle";

export const NO_PARAGRAPHS =
  "A cell cannot hold paragraphs. Paste them outside the table, or copy only their words.";
const MAY_BE_PARAGRAPHS =
  "Those lines may be paragraphs, so they replace no other cells. Empty the cells first, or copy from a spreadsheet.";
const OTHER_SHAPE =
  "Those cells do not have the shape of the selection. Click the first cell that they should fill.";
const TOO_WIDE =
  "Those cells reach past the last column. Paste further left, or add columns first.";
const NOT_ONLY_CELLS = "That is a table with other paragraphs. Paste it outside this table.";
const OTHER_COLUMN = "Those cells run on into the next row, so they fit only in their own column.";

const NOTHING: FormattedText = { text: "", spans: [] };

/** Cells as a text to paste, with a line break after each row. */
export function rectangle(rows: readonly FormattedText[][]): FormattedText {
  const { text, spans } = joined(
    rows.flatMap((cells) => [
      ...cells.flatMap((cell, at) => (at > 0 ? ["\t", cell] : [cell])),
      "\n",
    ]),
  );
  const lines = linesOf(text.slice(0, -1)).map(
    ({ from, to }): Span => ({ from, to: to + 1, style: "row", value: OF_RECTANGLE }),
  );
  return { text, spans: spans.filter(({ style }) => layerOf(style) !== "paragraph").concat(lines) };
}

/**
 * Cell (r, c) of a paste replaces exactly the cell that is r rows and c columns from the selection's first, or the
 * paste is refused. Whole rows are the exception, if they are our own copy or whole rows are selected: they take the
 * place of the rows that are selected or empty, and the rest are added.
 *
 * @param edit its range is in one table
 * @param missing the caret's column, if its row lacks that
 */
export function pastedCells(
  doc: Text,
  styles: ParagraphStyles,
  edit: Edit,
  missing: number | undefined,
  width: number,
): Edit[] | string {
  const { from, to, text, spans = [] } = edit;
  const lines = linesOf(text.replace(/\n$/, ""));
  const kinds = rowKinds(text, spans);
  if (kinds.size > 0 && lines.some((line) => !isBlank(line) && !kinds.has(line.number)))
    return NOT_ONLY_CELLS;
  const inline = spans.filter(({ style }) => layerOf(style) !== "paragraph");
  const put = (range: Range, parts: (FormattedText | string)[]): Edit => {
    const whole = joined(parts);
    return { ...range, ...whole, spans: edit.spans && whole.spans };
  };

  const [first, last, ownWidth] = [doc.lineAt(from), doc.lineAt(to), widthOf(lines)];
  const endsInRow = !text.endsWith("\n") && widthOf(lines.slice(-1)) < ownWidth;
  const runsOn = [...kinds.values()].includes(true) && (!kinds.get(1) || endsInRow);
  const block = lines.map((line, index) => {
    const cells = cellsOf(line).map((cell) => ({
      text: text.slice(cell.from, cell.to),
      spans: spansBetween(inline, cell.from, cell.to, 0),
    }));
    const isPartOfRow = runsOn && (index === 0 || (index === lines.length - 1 && endsInRow));
    return cells.concat(Array(isPartOfRow ? 0 : ownWidth - cells.length).fill(NOTHING));
  });

  const selectsCells = /[\t\n]/.test(doc.sliceString(from, to));
  const selectsRows = selectsCells && from === first.from && to === endOf(last);
  const isOwn = kinds.size > 0 && !spans.some(({ value }) => value === OF_RECTANGLE);
  const endsLines = !!kinds.get(1) && text.endsWith("\n");
  const isRows = !runsOn && (endsLines || (ownWidth >= width && (isOwn || selectsRows)));
  const column = isRows ? 0 : (missing ?? columnAt(first, from));
  const isOneCell = !isRows && block.length === 1 && ownWidth === 1;
  if (isOneCell && from < to && !selectsCells)
    return [put({ from, to }, block[0] as FormattedText[])];
  const startOf = (index: number) => (runsOn && index > 0 ? 0 : column);
  if (runsOn && column + widthOf(lines.slice(0, 1)) !== width) return OTHER_COLUMN;
  const selectsTable =
    selectsRows && !rowBeside(doc, styles, first, -1) && !rowBeside(doc, styles, last, 1);
  const fullWidth = isRows && selectsTable ? Math.max(width, ownWidth) : width;
  const overflows = (cells: FormattedText[], index: number) =>
    cells.slice(fullWidth - startOf(index)).some((cell) => cell.text !== "");
  if (block.some(overflows)) return TOO_WIDE;
  const endsWithSelection =
    first.number + block.length - 1 === last.number &&
    Math.min(startOf(block.length - 1) + (block.at(-1)?.length ?? 0), widthOf([last])) ===
      columnAt(last, to) + 1;
  if (selectsCells && !isRows && !endsWithSelection) return OTHER_SHAPE;
  // Bare text says nothing of its source. A line of it with words and no tab may be a cell, or a paragraph.
  const mayBeProse =
    kinds.size === 0 &&
    !selectsCells &&
    lines.some((line) => /\p{L}/u.test(line.text) && !line.text.includes("\t"));

  const isFree = (row: Line) => isBlank(row) || (from < to && from <= row.from && endOf(row) <= to);
  const edits: Edit[] = [];
  let [placed, above, caretIndex] = [0, first, -1];
  for (let row: Line | undefined = first; row; row = rowBeside(doc, styles, row, 1)) {
    const isNext = row === first || above.number === row.number - 1;
    const brought = isNext && (!isRows || isFree(row)) ? block[placed] : undefined;
    if (!brought && row.from > to) break;
    const cells = cellsOf(row);
    const wordsFor = (index: number) => brought?.[index - startOf(placed)];
    for (const [index, cell] of cells.entries()) {
      const words = wordsFor(index);
      const selected = { from: Math.max(from, cell.from), to: Math.min(to, cell.to) };
      if (words && mayBeProse && placed > 0 && cell.from < cell.to) return MAY_BE_PARAGRAPHS;
      if (words) caretIndex = edits.push(put(cell, [words])) - 1;
      else if (selected.from < selected.to && isRows && placed > 0)
        edits.push({ ...selected, text: "" });
    }
    if (!brought && placed === 0) break;
    if (!brought) continue;
    for (let index = cells.length; index < fullWidth; index++) {
      const end = { from: endOf(row), to: endOf(row) };
      edits.push(put(end, ["\t", wordsFor(index) ?? NOTHING]));
      if (wordsFor(index)) caretIndex = edits.length - 1;
    }
    above = row;
    placed++;
  }

  if (placed < block.length) {
    const rows = block
      .slice(placed)
      .map((cells, index) =>
        Array.from({ length: fullWidth }, (_, at) => [
          at > 0 ? "\t" : "",
          cells[at - startOf(placed + index)] ?? NOTHING,
        ]).flat(),
      );
    const isAbove = placed === 0 && to === first.from;
    const at = isAbove ? first.from : endOf(above);
    const parts = rows.flatMap((row) => (isAbove ? [...row, "\n"] : ["\n", ...row]));
    const added = put({ from: at, to: at }, parts);
    caretIndex = edits.findLastIndex((each) => each.to <= at) + 1;
    edits.splice(caretIndex, 0, added);
  }
  return edits.map((each, index) =>
    index === caretIndex ? { ...each, caret: each.text.length } : each,
  );
}

/** Pads the short rows of each table that an edit brings. An edit that has none is given back itself. */
export function atFullWidth(edit: Edit): Edit {
  const { text, spans = [] } = edit;
  const kinds = rowKinds(text, spans);
  if (kinds.size < 2) return edit;
  const lines = linesOf(text);
  const tables: Line[][] = [];
  for (const line of lines)
    if (kinds.has(line.number) && kinds.has(line.number - 1)) tables.at(-1)?.push(line);
    else tables.push([line]);
  const padding = tables.flatMap((rows) => {
    const width = widthOf(rows);
    return rows.map((row) => width - widthOf([row]));
  });
  if (padding.every((count) => count === 0)) return edit;
  let sum = 0;
  const before = padding.map((count) => {
    sum += count;
    return sum - count;
  });
  const doc = Text.of(text.split("\n"));
  // Our own copy that begins in the middle of a row lacks that row's first cells, and not its last.
  const isPaddedFirst = kinds.get(1) === false && kinds.get(2) === true;
  if (isPaddedFirst) before[0] = padding[0] as number;
  const moved = (at: number) => at + (before[doc.lineAt(at).number - 1] as number);
  const padded = ({ text }: Line, index: number) =>
    index === 0 && isPaddedFirst
      ? tabs(padding[0] as number) + text
      : text + tabs(padding[index] as number);
  return {
    ...edit,
    text: lines.map(padded).join("\n"),
    spans: spans.map((span) => ({ ...span, from: moved(span.from), to: moved(span.to) })),
  };
}

function linesOf(text: string): Line[] {
  const doc = Text.of(text.split("\n"));
  return Array.from({ length: doc.lines }, (_, index) => doc.line(index + 1));
}

/** By the number of each line that is a row, whether it is known to have its first cell. */
function rowKinds(text: string, spans: readonly Span[]): Map<number, boolean> {
  const rows = spans.filter(({ style }) => style === "row");
  const doc = Text.of(rows.length > 0 ? text.split("\n") : [""]);
  return new Map(
    rows.map(({ from, value }) => [doc.lineAt(from).number, value === FROM_FIRST_CELL]),
  );
}

/** One text of some parts, of which each line is a row or a part of one. */
function joined(parts: readonly (FormattedText | string)[]): FormattedText {
  let text = "";
  const spans: Span[] = [];
  for (const part of parts) {
    if (typeof part !== "string") spans.push(...spansBetween(part.spans, 0, Infinity, text.length));
    text += typeof part === "string" ? part : part.text;
  }
  for (const { from, to } of linesOf(text))
    if (from < to) spans.push({ from, to, style: "row", value: ON });
  return { text, spans };
}
