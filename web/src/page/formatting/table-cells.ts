import type { Line, Range } from "@codemirror/state";
import { Decoration } from "@codemirror/view";

/** A column widens in steps of this many characters, so that most keys move nothing. */
const STEP = 4;
const NARROWEST = 8;
/** A longer cell gets no larger share, and wraps. */
const WIDEST = 20;
/** More than this would be too narrow to read, so the last holds the rest of its row. */
const MAX_COLUMNS = 32;

/**
 * Lines up the columns of some rows, by giving each cell a share of the row's width. The tab after a
 * cell is the gap, and in an empty cell it is as wide as the column.
 */
export function tableCells(lines: readonly Line[]): Range<Decoration>[] {
  const rows = lines.map(({ text }) => text.replace(/\r$/, "").split("\t", MAX_COLUMNS));
  const widths: number[] = [];
  for (const cells of rows)
    cells.forEach(({ length }, column) => {
      widths[column] = Math.max(
        widths[column] ?? NARROWEST,
        Math.min(WIDEST, STEP * Math.ceil((length + 2) / STEP)),
      );
    });
  const total = widths.reduce((sum, width) => sum + width + 1, 0);
  const size = (characters: number) =>
    `min(${Math.floor((9_900 * characters) / total) / 100}cqw, ${characters < WIDEST ? 1.25 * characters : 80}ch)`;
  const box = (kind: string, characters: number) =>
    Decoration.mark({ class: kind, attributes: { style: `--size: ${size(characters)}` } });
  return rows.flatMap((cells, row) => {
    const line = lines[row] as Line;
    let at = line.from;
    return cells.flatMap(({ length }, column) => {
      const [from, width, isLast] = [at, widths[column] as number, column === cells.length - 1];
      at += length + 1;
      const words = length > 0 ? [box("cell", width).range(from, isLast ? line.to : at - 1)] : [];
      return isLast
        ? words
        : [...words, box("cell-gap", length > 0 ? 1 : width + 1).range(at - 1, at)];
    });
  });
}
