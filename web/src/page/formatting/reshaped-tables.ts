/**
 * A key or a paste that goes from one cell to another was aimed at the table as the user last read it. So it
 * is refused if it would cross a row or a column that a colleague has added or removed in the last second.
 */
import { type EditorState, StateField, Transaction } from "@codemirror/state";
import type { Range } from "../anchored-range";
import { READING_MILLIS } from "../review/reading-delay";

export const RESHAPED = "A colleague has just changed the rows or columns there.";

/** Where colleagues have lately added or removed a tab, or a line break beside a row. */
export const reshapings = StateField.define<readonly (Range & { untilMillis: number })[]>({
  create: () => [],
  update(known, transaction) {
    const { changes, startState, newDoc } = transaction;
    // As for a delete, a search shows that its user has looked.
    if (changes.empty) return transaction.isUserEvent("select.search") ? [] : known;
    const now = performance.now();
    const recent = known
      .filter(({ untilMillis }) => now < untilMillis)
      .map(({ from, to, untilMillis }) => ({
        from: changes.mapPos(from, -1),
        to: changes.mapPos(to, 1),
        untilMillis,
      }));
    if (!transaction.annotation(Transaction.remote)) return recent;
    changes.iterChanges((start, end, from, to, inserted) => {
      const text = startState.sliceDoc(start, end) + inserted;
      const isAtRow = () => [from, to].some((at) => newDoc.lineAt(at).text.includes("\t"));
      if (text.includes("\t") || (text.includes("\n") && isAtRow()))
        recent.push({ from, to, untilMillis: now + READING_MILLIS });
    });
    return recent;
  },
});

/** The refusal of a paste that would fill these ranges with cells, if it is to be refused. */
export function refusalOfCells(
  state: EditorState,
  pasted: readonly { text: string }[],
  ranges: readonly Range[],
): string | undefined {
  const isBlock = pasted.some(({ text }) => /[\t\n]./.test(text));
  if (!isBlock || !crossesReshaping(state, ranges)) return undefined;
  return `${RESHAPED} Look at the table, and try again.`;
}

/** Whether the way from a caret in a row to some ranges leaves its cell, and crosses such a place. */
export function crossesReshaping(state: EditorState, ranges: readonly Range[]): boolean {
  const recent = state.field(reshapings, false) ?? [];
  const { head } = state.selection.main;
  if (recent.length === 0 || !state.doc.lineAt(head).text.includes("\t")) return false;
  let [from, to] = [head, head];
  for (const range of ranges) [from, to] = [Math.min(from, range.from), Math.max(to, range.to)];
  const now = performance.now();
  const row = state.doc.lineAt(head);
  // A caret can be in a new row only if its user has seen that.
  const staysInNewRow = (each: Range) =>
    each.from <= row.from && row.to <= each.to && row.from <= from && to <= row.to;
  const isCrossed = (each: Range) => each.from <= to && from <= each.to && !staysInNewRow(each);
  return (
    recent.some((each) => now < each.untilMillis && isCrossed(each)) &&
    /[\t\n]/.test(state.sliceDoc(from, to))
  );
}
