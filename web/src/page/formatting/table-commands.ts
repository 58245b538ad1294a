/** The commands for rows and columns. Nothing else moves a cell to another column, but for the mending of a row that is too long. */
import { isolateHistory } from "@codemirror/commands";
import type { EditorState, Line, TransactionSpec } from "@codemirror/state";
import { alreadyChosen, CHANGED, hasUnreadChange } from "../editor/exact-deletes";
import { refusalOfKeys } from "../editor/lost-caret";
import { vetoOn } from "../editor/story-binding";
import { cellSelection } from "./cell-caret";
import {
  cellsOf,
  columnAt,
  endOf,
  isRow,
  type ParagraphStyles,
  selectionOf,
  tableAround,
  tabs,
  widthOf,
} from "./table";
import { type Edit, rowBelow } from "./table-rule";

const SEVERAL_COLUMNS = "Columns are deleted one at a time. Click in the one that is to go.";
const WOULD_SPLIT =
  "A table of one column cannot have an empty row. Delete or fill such rows first.";

/** The caret's cell, in its whole table. */
interface Place {
  readonly rows: readonly Line[];
  readonly row: Line;
  /** The last of the selected rows. */
  readonly last: Line;
  readonly column: number;
  readonly width: number;
}

/** The edits, and where they leave the caret: so many rows further down, in this column. */
type Command = (place: Place) => { edits: Edit[]; down: number; column: number };

export const TABLE_COMMANDS = {
  "Add a row above": ({ rows, row, width }) => {
    // A colleague's caret sticks to the character before it, so a row goes after the one above.
    const above = rows[rows.indexOf(row) - 1];
    const atTop = { from: row.from, to: row.from, text: `${tabs(width - 1)}\n` };
    return { edits: [above ? rowBelow(above, width) : atTop], down: 0, column: 0 };
  },
  "Add a row below": ({ row, width }) => ({ edits: [rowBelow(row, width)], down: 1, column: 0 }),
  "Add a column before": (place) => addColumn(place, place.column),
  "Add a column after": (place) => addColumn(place, place.column + 1),
  "Delete the row": ({ rows, row, last, column }) => {
    const [above, below] = [rows[rows.indexOf(row) - 1], rows[rows.indexOf(last) + 1]];
    const range = below
      ? { from: row.from, to: below.from }
      : { from: above ? endOf(above) : row.from, to: endOf(last) };
    return { edits: [{ ...range, text: "" }], down: above && !below ? -1 : 0, column };
  },
  "Delete the column": ({ rows, row, column, width }) => {
    if (width === 1) {
      const whole = { from: (rows[0] as Line).from, to: endOf(rows.at(-1) as Line), text: "" };
      return { edits: [whole], down: -rows.indexOf(row), column };
    }
    const edits = rows.flatMap((each) => {
      const cells = cellsOf(each);
      const cell = cells[column];
      if (!cell) return [];
      const range =
        column > 0
          ? { from: cell.from - 1, to: cell.to }
          : { from: cell.from, to: Math.min(cell.to + 1, endOf(each)) };
      // An empty line would end the table.
      const isAll = range.from === each.from && range.to === endOf(each);
      return { ...range, text: isAll ? tabs(width - 2) : "" };
    });
    return { edits, down: 0, column: Math.min(column, width - 2) };
  },
} satisfies Record<string, Command>;

export type TableCommand = keyof typeof TABLE_COMMANDS;

function addColumn({ rows, width }: Place, column: number): ReturnType<Command> {
  const edits = rows.flatMap((row) => {
    const cells = cellsOf(row);
    const at = column === 0 ? row.from : (cells[column - 1]?.to ?? endOf(row));
    const padding = { from: endOf(row), to: endOf(row), text: tabs(width - cells.length) };
    return [{ from: at, to: at, text: "\t" }, padding];
  });
  return { edits, down: 0, column };
}

/** The transaction that does a command at the caret, or why it is refused. */
export function tableCommand(
  name: TableCommand,
  state: EditorState,
  styles: ParagraphStyles,
): TransactionSpec | string {
  const refusal = vetoOn(state) ?? refusalOfKeys(state);
  if (refusal !== undefined) return refusal;
  const { doc } = state;
  const { from, to, column: missing } = cellSelection(state);
  const row = doc.lineAt(from);
  if (!isRow(styles, row)) return "Put the caret in a table first.";
  const rows = tableAround(doc, styles, row, Infinity);
  // A selection that ends where a row starts has nothing of that one.
  const last = rows.findLast((each) => each === row || each.from < to) as Line;
  const hasColumns = columnAt(row, from) !== columnAt(last, Math.min(to, last.to));
  if (name === "Delete the column" && hasColumns) return SEVERAL_COLUMNS;
  const { edits, down, column } = TABLE_COMMANDS[name]({
    rows,
    row,
    last,
    column: missing ?? columnAt(row, from),
    width: widthOf(rows),
  });
  if (edits.some((each) => hasUnreadChange(state, each))) return CHANGED;
  const changes = state.changes(edits.map(({ from, to, text }) => ({ from, to, insert: text })));
  const result = changes.apply(doc);
  const isEmptied = ({ number }: Line) => result.line(number).from === endOf(result.line(number));
  if (
    name === "Delete the column" &&
    result.lines === doc.lines &&
    rows.length > 1 &&
    rows.some(isEmptied)
  )
    return WOULD_SPLIT;
  const cell = selectionOf(result.line(row.number + down), column);
  return {
    changes,
    selection: { anchor: cell.to },
    scrollIntoView: true,
    userEvent: "input.table",
    annotations: [alreadyChosen.of(true), isolateHistory.of("full")],
  };
}
