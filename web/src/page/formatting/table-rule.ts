/**
 * The rule for every key, cut, paste, drop and replacement in a table, typed or suggested: **an edit changes
 * the words in cells, or adds or removes whole rows.** So nothing that it leaves changes its row or its column, except
 * in a row that is longer than all the others, which the user must be able to mend.
 *
 * `table-rule.test.ts` checks random edits against a grid that knows nothing of tabs.
 */
import type { Line, Text } from "@codemirror/state";
import type { Span } from "../../laptop";
import type { Range } from "../anchored-range";
import { atFullWidth, pastedCells } from "./pasted-cells";
import {
  type CellSelection,
  cellAt,
  cellsOf,
  endOf,
  isBlank,
  isRow,
  type ParagraphStyles,
  rowBeside,
  tableAround,
  tabs,
  widthOf,
} from "./table";

const NOT_IN_ONE_TABLE = "Cells go into one table. Select only cells of it, or paste outside it.";
const ONLY_TABS = "A cell cannot hold a tab. Press the Tab key to go to the next cell.";
const ONLY_ROWS_MOVE =
  "Only words, or whole rows, can be dragged. Cut those cells, and paste them.";

/** Text in place of a range. */
export interface Edit extends Range {
  readonly text: string;
  /** From the start of `text`, if it brings its own formatting. */
  readonly spans?: readonly Span[] | undefined;
  /** How far into `text` the caret is left. */
  readonly caret?: number;
}

/**
 * What to do in place of one action's edits, or why it is refused. Undefined if they keep the rule.
 *
 * @param edits in order, by positions in `doc`
 */
export function keepingCells(
  doc: Text,
  styles: ParagraphStyles,
  edits: readonly Edit[],
  selection: CellSelection | undefined,
): { edits: Edit[]; caret: number } | string | undefined {
  const caret = edits.length === 1 && selection?.from === selection?.to ? selection : undefined;
  const fitted = edits.flatMap<Edit | string>((edit) => fittedEdit(doc, styles, edit, caret));
  if (!fitted.every((each) => typeof each !== "string"))
    return fitted.find((each) => typeof each === "string");
  if (fitted.length === edits.length && fitted.every((each, index) => each === edits[index]))
    return undefined;
  const made = fitted.filter(({ from, to, text }) => from < to || text !== "");
  if (made.some(({ from }, index) => from < (made[index - 1]?.to ?? 0))) return ONLY_ROWS_MOVE;

  const last =
    fitted.find((each) => each.caret !== undefined) ??
    fitted.find(({ text }) => text !== "") ??
    (fitted[0] as Edit);
  const grown = fitted
    .slice(0, fitted.indexOf(last))
    .reduce((sum, each) => sum + each.text.length - (each.to - each.from), 0);
  return { edits: made, caret: last.from + grown + (last.caret ?? last.text.length) };
}

/** An empty row below another, with the caret in its first cell. */
export function rowBelow(row: Line, width: number): Edit {
  return { from: endOf(row), to: endOf(row), text: `\n${tabs(width - 1)}`, caret: 1 };
}

/** Gives at least one edit, which may be empty. One that keeps the rule is given back itself. */
function fittedEdit(
  doc: Text,
  styles: ParagraphStyles,
  edit: Edit,
  caret: CellSelection | undefined,
): Edit[] | string {
  const { from, to, text } = edit;
  const [first, last] = [doc.lineAt(from), doc.lineAt(to)];
  const isAtCaret = caret !== undefined && (caret.to === from || caret.to === to);
  const column = isAtCaret ? caret.column : undefined;
  const isWords = !/[\t\n]/.test(text);
  const isInOneCell = first.from === last.from && !doc.sliceString(from, to).includes("\t");
  if (isWords && isInOneCell && column === undefined) return [edit];
  const isEverything = to - from === doc.length && !isAtCaret && !isInOneCell;
  if (isEverything || !(isRow(styles, first) || isRow(styles, last))) return [atFullWidth(edit)];

  if (isAtCaret && text === "") return [deletedAtCaret(doc, styles, edit, caret)];
  if (!isRow(styles, first)) return replacedWords(doc, styles, atFullWidth(edit));
  const table = tableAround(doc, styles, first);
  const width = widthOf(table);
  if (text === "\n" && !edit.spans?.length) return [entered(doc, table, first, edit)];
  if (text === "\t" && table.length === 1 && from === endOf(first) && from === to) return [edit];
  // A spreadsheet's empty cells come with their formatting.
  if (/^\t+$/.test(text) && !edit.spans?.length) return ONLY_TABS;
  if (!isWords) {
    const end = to === last.from && first.from === from && from < to ? doc.lineAt(to - 1) : last;
    return areRows(doc, styles, first, end)
      ? pastedCells(doc, styles, { ...edit, to: Math.min(to, endOf(end)) }, column, width)
      : NOT_IN_ONE_TABLE;
  }
  if (column === undefined) return replacedWords(doc, styles, edit);
  const before = tabs(column + 1 - cellsOf(first).length);
  const padding = (words: string) => ({ from: endOf(first), to: endOf(first), text: words });
  return [padding(before), { ...edit, ...padding(text), caret: text.length }].concat(
    padding(tabs(width - column - 1)),
  );
}

/** A delete key stays in its cell, or in its paragraph beside a table. It may take an empty paragraph. */
function deletedAtCaret(
  doc: Text,
  styles: ParagraphStyles,
  edit: Edit,
  caret: CellSelection,
): Edit {
  const at = caret.to;
  const own = doc.lineAt(at);
  const nothing = { from: at, to: at, text: "" };
  if (caret.column !== undefined) return nothing;
  const isEmpty = (line: Line) => line.from === endOf(line);
  const other = doc.lineAt(at === edit.from ? edit.to : edit.from);
  if (isEmpty(own)) {
    // The caret must not end up in a cell, where the next key would join a figure.
    const next = own.number < doc.lines && doc.line(own.number + 1);
    const mayGo = next && (!isRow(styles, next) || at === edit.from);
    return mayGo ? { from: own.from, to: next.from, text: "" } : nothing;
  }
  if (isEmpty(other) && Math.abs(other.number - own.number) === 1 && isRow(styles, own)) {
    if (at === own.from || at === endOf(own)) return edit;
  }
  const surplus = isRow(styles, own) && surplusCell(doc, styles, own, at, edit);
  if (surplus) return { ...surplus, text: "" };
  const room = isRow(styles, own) ? cellAt(own, at) : { from: own.from, to: endOf(own) };
  return { from: Math.max(room.from, edit.from), to: Math.min(room.to, edit.to), text: "" };
}

/**
 * A merge can leave a row with more cells than any other. A delete key then takes an empty cell out of it:
 * the caret's, or the one that the key points at. This gives the tab that goes.
 */
function surplusCell(
  doc: Text,
  styles: ParagraphStyles,
  row: Line,
  at: number,
  key: Range,
): Range | undefined {
  const isEmpty = ({ from, to }: Range) => from === to;
  const beside = key.from < at ? at - 1 : at + 1;
  const pointsAtTab = doc.sliceString(Math.min(at, beside), Math.max(at, beside)) === "\t";
  const cell = [cellAt(row, at), ...(pointsAtTab ? [cellAt(row, beside)] : [])].find(isEmpty);
  const others = cell ? tableAround(doc, styles, row).filter((each) => each !== row) : [];
  if (!cell || others.length === 0 || widthOf([row]) <= Math.max(2, widthOf(others)))
    return undefined;
  // The tab after it goes, so that a Backspace that is held down stops at the start of the next cell.
  const from = cell.to < endOf(row) ? cell.to : cell.from - 1;
  return { from, to: from + 1 };
}

/** Enter adds a row. It leaves the table at its very start, and from a last row that is empty. */
function entered(doc: Text, table: readonly Line[], row: Line, { from, to }: Range): Edit {
  if (to === table[0]?.from && !isBlank(row)) return { from, to, text: "\n", spans: [], caret: 0 };
  if (table.length > 1 && row === table.at(-1) && isBlank(row))
    return { from: endOf(doc.line(row.number - 1)), to: endOf(row), text: "\n", spans: [] };
  return rowBelow(row, widthOf(table));
}

/** Removes the rows that are selected with their line breaks, and otherwise empties cells. */
function replacedWords(doc: Text, styles: ParagraphStyles, edit: Edit): Edit[] {
  const { from, to, text } = edit;
  const [first, last] = [doc.lineAt(from), doc.lineAt(to)];
  if (text === "" && from === first.from && to === last.from) return [edit];
  const wordsIn = (row: Line) =>
    cellsOf(row)
      .map((cell) => ({ from: Math.max(from, cell.from), to: Math.min(to, cell.to) }))
      .filter((part) => part.from <= part.to);
  const parts: Range[] = [];
  if (areRows(doc, styles, first, last)) {
    for (let number = first.number; number <= last.number; number++)
      parts.push(...wordsIn(doc.line(number)));
  } else {
    const keepsFirst = isRow(styles, first) && (from > first.from || text !== "");
    const keepsLast = isRow(styles, last) && to < endOf(last);
    const start = keepsFirst ? first.to + 1 : from;
    const end = keepsLast ? endOf(doc.line(last.number - 1)) : to;
    if (keepsFirst) parts.push(...wordsIn(first));
    parts.push({ from: start, to: end });
    if (keepsLast) parts.push(...wordsIn(last));
  }
  return parts.map((part, index) => (index === 0 ? { ...edit, ...part } : { ...part, text: "" }));
}

function areRows(doc: Text, styles: ParagraphStyles, first: Line, last: Line): boolean {
  let row = isRow(styles, first) ? first : undefined;
  while (row && row.number < last.number) row = rowBeside(doc, styles, row, 1);
  return row !== undefined;
}
