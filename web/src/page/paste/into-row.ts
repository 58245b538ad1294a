import type { Line } from "@codemirror/state";
import { type FormattedText, spansBetween } from "../../laptop";
import type { Range } from "../anchored-range";
import { endOf } from "../formatting/table-keys";

/** What to paste in place of a range of a table's row, so that it stays whole. Undefined if it cannot. */
export function fittedToRow(
  pasted: FormattedText,
  row: Line,
  { from, to }: Range,
): FormattedText | undefined {
  // A spreadsheet ends even a single cell with a line break.
  const text = pasted.text.replace(/\n$/, "");
  const fillsFirstCell = from === to && row.text.startsWith("\t") && !/[\t\n]/.test(text);
  if (text === "") return pasted;
  if (to === row.from && !fillsFirstCell)
    return from < to || /\t./.test(text) ? { ...pasted, text: `${text}\n` } : pasted;
  const isAfterLastCell = from === endOf(row) && row.text[from - row.from - 1] !== "\t";
  const isOwnLine = text.includes("\t") || text !== pasted.text;
  if (isOwnLine && isAfterLastCell && !/^[\t\n]/.test(text))
    return { text: `\n${text}`, spans: spansBetween(pasted.spans, 0, text.length, 1) };
  const leavesNoPart = isAfterLastCell || (from === row.from && to === endOf(row));
  return leavesNoPart || !text.includes("\n") ? { ...pasted, text } : undefined;
}
