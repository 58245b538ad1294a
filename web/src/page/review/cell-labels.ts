import { Annotation, type Line, type Text, type Transaction } from "@codemirror/state";
import type { Author, IdRange, Story } from "../../laptop";
import { cellsOf, columnAt, isRow } from "../formatting/table";
import type { Range } from "./sentences";
import { stepsOn } from "./steps";

/** A table's headings may stand under this many rows that have only a title. The node's `TableCrossings` has the same rule. */
const MOST_TITLES = 2;

/** What the story had when an edit was chosen. */
export interface Basis {
  /** An author's first step that came later. */
  firstLater(author: Author): number;
  /** A passage that the edit sets right, so that no change in it matters. */
  readonly restored?: Range;
}

/** On an edit that brings back part of an earlier version. */
export const restoredFrom = Annotation.define<Basis>();

/**
 * A cell's *labels* say what its figure means: the heading of its column, the first cell of its row, and any other words
 * there. A paste or a script can give a row or a column other labels while all its tabs stay, so a figure that was chosen
 * earlier lands under them with no sign. This gives the changes since then to the labels of the cells that an edit writes.
 *
 * @param mayRelabel whether an edit of the headings also asks for the changes to all the cells under them
 */
export function changesToLabels(
  story: Story,
  { changes, startState: { doc } }: Transaction,
  { firstLater, restored }: Basis,
  mayRelabel: boolean,
): IdRange[] {
  if (story.sectionName !== "body") return [];
  const labels = new Map<string, Range & { hasEnds: boolean }>();
  /** @param hasEnds whether what was deleted at its two ends counts, as a first or a last column is */
  const add = ({ from, to }: Range, hasEnds = false) => {
    const parts = restored
      ? [
          { from, to: Math.min(to, restored.from) },
          { from: Math.max(from, restored.to), to },
        ].filter((part) => part.from < part.to)
      : [{ from, to }];
    for (const part of parts) labels.set(`${part.from} ${part.to}`, { ...part, hasEnds });
  };
  let table: Range & { headings: Line[] } = { from: -1, to: -1, headings: [] };
  changes.iterChanges((from, to, _from, _to, inserted) => {
    const isOfCells = /[\t\n]/.test(doc.sliceString(from, to) + inserted);
    const row = [from, to, ...(isOfCells ? [Math.max(0, from - 1)] : [])]
      .map((at) => doc.lineAt(at))
      .find((line) => isRow(story.formatting, line));
    if (!row) return;
    if (row.from > table.to) table = tableAt(story, doc, row);
    if (mayRelabel && table.headings.some((it) => it.from === row.from) && from < row.to)
      add(table);
    const column = columnAt(row, from);
    for (const heading of table.headings) {
      const cell = cellsOf(heading)[column];
      if (isOfCells) add(heading, true);
      else if (cell && heading.from !== row.from) add(cell);
    }
    for (const [index, cell] of isOfCells ? [] : cellsOf(row).entries())
      if (index !== column && (index === 0 || /\p{L}/u.test(doc.sliceString(cell.from, cell.to))))
        add(cell);
  });
  return [...labels].flatMap(([, { hasEnds, ...range }]) =>
    stepsOn(story, range, firstLater, hasEnds),
  );
}

function tableAt(story: Story, doc: Text, row: Line): Range & { headings: Line[] } {
  const endOfTable = (way: 1 | -1) => {
    let line = row;
    for (let number = row.number + way; 1 <= number && number <= doc.lines; number += way) {
      const next = doc.line(number);
      // A style costs more to look up than a tab.
      if (!next.text.includes("\t") && !isRow(story.formatting, next)) break;
      line = next;
    }
    return line;
  };
  const [first, last] = [endOfTable(-1), endOfTable(1)];
  const top = Array.from(
    { length: Math.min(MOST_TITLES, last.number - first.number) + 1 },
    (_, at) => doc.line(first.number + at),
  );
  const titles = top.findIndex(({ text }) => /\S.*\t.*\S/.test(text));
  return { from: first.from, to: last.to, headings: top.slice(0, Math.max(0, titles) + 1) };
}
