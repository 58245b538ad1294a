/**
 * The rule for restoring a passage in a table: words return to their own cells, and a row returns whole
 * and in line with the others. A restore that cannot do that is refused.
 */
import type { Range } from "../review/sentences";

/** A column's command changes every row, so this many on each side of a passage show whether there was one. */
const ROWS_COMPARED = 20;
/** Stands for each character that a version shows struck out. */
export const STRUCK_OUT = "\0";

type Change = Range & { insert: string };

/** An earlier text of the story, beside the present one. */
export interface Versions {
  readonly old: string;
  readonly present: string;
  /** Where an old character stands now. Undefined if it is deleted. */
  placeOf(at: number): number | undefined;
}

/**
 * A selection of the old text, with the rest of any deleted row that it starts or ends in. Undefined if it
 * starts or ends in a cell whose column is gone.
 */
export function withWholeRows({ old, placeOf }: Versions, selected: Range): Range | undefined {
  const isGone = (at: number) => placeOf(at) === undefined;
  const isRowGone = (row: Range) => {
    const tabs = tabsIn(old, row);
    return tabs.length > 0 && tabs.every(isGone);
  };
  let { from, to } = selected;
  const gone = [lineAt(old, from), lineAt(old, to - 1)].filter(isRowGone);
  for (const row of gone) [from, to] = [Math.min(from, row.from), Math.max(to, row.to)];
  for (const row of [lineAt(old, from), lineAt(old, to - 1)]) {
    const tabs = tabsIn(old, row);
    const edges = [tabs.findLast((tab) => tab < from), tabs.find((tab) => tab >= to)];
    if (edges.some((tab) => tab !== undefined && isGone(tab))) return undefined;
  }
  // Each run of deleted rows comes back with one of the two line breaks around it.
  for (let { from: start, to: end } of gone) {
    while (start > from && isRowGone(lineAt(old, start - 1))) start = lineAt(old, start - 1).from;
    while (end + 1 < to && isRowGone(lineAt(old, end + 1))) end = lineAt(old, end + 1).to;
    const breaks = [end, start - 1].filter((at) => old[at] === "\n" && isGone(at));
    const [own] = breaks;
    if (own !== undefined && !breaks.some((at) => from <= at && at < to))
      [from, to] = [Math.min(from, own), Math.max(to, own + 1)];
  }
  return { from, to };
}

/**
 * Whether the changes that restore a passage would join, split or shift cells. A row whose tabs or line
 * breaks they change must be left as it was. If the columns have changed since, so must its whole table.
 */
export function breaksRows(
  versions: Versions,
  passage: Range,
  changes: readonly Change[],
): boolean {
  const { present } = versions;
  const { result, reshaped } = applied(present, changes, ({ from, to, insert }) =>
    /[\t\n]/.test(present.slice(from, to) + insert),
  );
  if (reshaped.length === 0) return false;
  const oldLines = new Set(versions.old.replaceAll(STRUCK_OUT, "").split("\n"));
  const hasNewColumns = [passage.from, passage.to - 1]
    .flatMap((at) => rowsAround(versions.old, at, ROWS_COMPARED))
    .some((row) => hasOtherTabs(versions, row));
  const presentLines = new Set(hasNewColumns ? [] : present.split("\n"));
  const isSound = ({ from, to }: Range) => {
    const line = result.slice(from, to);
    return oldLines.has(line) || presentLines.has(line);
  };
  const reach = hasNewColumns ? ROWS_COMPARED : 0;
  return reshaped.some(({ from, to }) =>
    [from, to].some((at) => !rowsAround(result, at, reach).every(isSound)),
  );
}

/**
 * Whether the changes that restore a whole version would change a table in which they spare
 * somebody's later words. Those could end up in another column, or joined to a neighbour.
 */
export function mixesRows(old: string, present: string, changes: readonly Change[]): boolean {
  const isInRow = (at: number) => tabsIn(present, lineAt(present, at)).length > 0;
  const { result, reshaped } = applied(
    present,
    changes,
    ({ from, to, insert }) => isInRow(from) || (present.slice(from, to) + insert).includes("\t"),
  );
  if (reshaped.length === 0) return false;
  const oldLines = new Set(old.split("\n"));
  const isSpared = ({ from, to }: Range) => !oldLines.has(result.slice(from, to));
  return reshaped.some(({ from, to }) =>
    [from, to].some((at) =>
      [lineAt(result, at), ...rowsAround(result, at, ROWS_COMPARED)].some(isSpared),
    ),
  );
}

/** The text after the changes, and where those lie in it that `reshapes` picks. */
function applied(
  present: string,
  changes: readonly Change[],
  reshapes: (change: Change) => boolean,
) {
  let [result, done] = ["", 0];
  const reshaped: Range[] = [];
  for (const change of changes) {
    const { from, to, insert } = change;
    result += present.slice(done, from);
    if (reshapes(change)) reshaped.push({ from: result.length, to: result.length + insert.length });
    result += insert;
    done = to;
  }
  return { result: result + present.slice(done), reshaped };
}

export function endOfCell(text: string, at: number): number {
  return at + text.slice(at, lineAt(text, at).to).search(/\t|\r?$/);
}

/** Whether an old row is still there, but has lost or gained a tab. */
function hasOtherTabs({ old, present, placeOf }: Versions, row: Range): boolean {
  const places = tabsIn(old, row).map(placeOf);
  const standing = places.find((at) => at !== undefined);
  return standing !== undefined && `${tabsIn(present, lineAt(present, standing))}` !== `${places}`;
}

/** The line at a position if it has tabs, and up to `reach` such lines on each side of it. */
function rowsAround(text: string, at: number, reach: number): Range[] {
  const isRow = (line: Range) => text.slice(line.from, line.to).includes("\t");
  const own = lineAt(text, at);
  const rows = isRow(own) ? [own] : [];
  for (const way of [-1, 1])
    for (let [line, count] = [own, 0]; count < reach; count++) {
      const next = way < 0 ? line.from - 1 : line.to + 1;
      if (next < 0 || next > text.length) break;
      line = lineAt(text, next);
      if (!isRow(line)) break;
      rows.push(line);
    }
  return rows;
}

function tabsIn(text: string, { from, to }: Range): number[] {
  return [...text.slice(from, to).matchAll(/\t/g)].map(({ index }) => from + index);
}

function lineAt(text: string, at: number): Range {
  const end = text.indexOf("\n", at);
  return { from: at > 0 ? text.lastIndexOf("\n", at - 1) + 1 : 0, to: end < 0 ? text.length : end };
}
