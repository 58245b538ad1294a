/** Reads a table's rows and cells from its lines. A table is consecutive rows, with tabs between their cells. */
import type { Line, Text } from "@codemirror/state";
import type { Range } from "../anchored-range";
import type { Styles } from "./patches";

/** A key looks this many rows up and down, which is more than a screen holds. */
const NEAR_ROWS = 100;

export type ParagraphStyles = Pick<Styles, "paragraphStyle">;

/** A selection. With a `column`, it is a caret in that cell of a row that is too short to have it. */
export interface CellSelection extends Range {
  readonly column?: number | undefined;
}

export function endOf(line: Line): number {
  return line.to - Number(line.text.endsWith("\r"));
}

export function isRow(styles: ParagraphStyles, line: Line): boolean {
  return line.from < endOf(line) && styles.paragraphStyle(line.from, line.to) === "row";
}

/** The words of each cell, without the tabs. */
export function cellsOf(row: Line): Range[] {
  let to = row.from - 1;
  return row.text
    .slice(0, endOf(row) - row.from)
    .split("\t")
    .map(({ length }) => {
      to += length + 1;
      return { from: to - length, to };
    });
}

export function columnAt(row: Line, at: number): number {
  return row.text.slice(0, at - row.from).split("\t").length - 1;
}

export function cellAt(row: Line, at: number): Range {
  return cellsOf(row)[columnAt(row, at)] as Range;
}

/** The words of a cell, or the caret for one that the row lacks. */
export function selectionOf(row: Line, column: number): CellSelection {
  return cellsOf(row)[column] ?? { from: endOf(row), to: endOf(row), column };
}

export function isBlank({ text }: Line): boolean {
  return /^[\t\r]*$/.test(text);
}

/** The row just above or below a line, if there is one. */
export function rowBeside(
  doc: Text,
  styles: ParagraphStyles,
  { number }: Line,
  way: -1 | 1,
): Line | undefined {
  const line = 1 <= number + way && number + way <= doc.lines && doc.line(number + way);
  return line && isRow(styles, line) ? line : undefined;
}

/** The rows of a row's table, as far as `reach` rows each way. */
export function tableAround(
  doc: Text,
  styles: ParagraphStyles,
  row: Line,
  reach = NEAR_ROWS,
): Line[] {
  const beyond = (way: -1 | 1) => {
    const rows: Line[] = [];
    for (let next = rowBeside(doc, styles, row, way); next && rows.length < reach; ) {
      rows.push(next);
      next = rowBeside(doc, styles, next, way);
    }
    return rows;
  };
  return [...beyond(-1).reverse(), row, ...beyond(1)];
}

export function widthOf(rows: readonly Pick<Line, "text">[]): number {
  return rows.reduce((most, { text }) => Math.max(most, text.split("\t").length), 1);
}

export function tabs(count: number): string {
  return "\t".repeat(Math.max(0, count));
}
