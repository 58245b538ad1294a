/** The commands for rows and columns. Nothing else adds or removes a tab in a table. */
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

/** The caret's cell, in its whole table. */
interface Place {
  readonly rows: readonly Line[];
  readonly row: Line;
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
  "Delete the row": ({ rows, row, column }) => {
    const [above, below] = [-1, 1].map((way) => rows[rows.indexOf(row) + way]);
    const range = below
      ? { from: row.from, to: below.from }
      : { from: above ? endOf(above) : row.from, to: endOf(row) };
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
      if (column > 0) return { from: cell.from - 1, to: cell.to, text: "" };
      return cells.length > 1
        ? { from: cell.from, to: cell.to + 1, text: "" }
        : { ...cell, text: tabs(width - 2) };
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
  const { from, column: missing } = cellSelection(state);
  const row = doc.lineAt(from);
  if (!isRow(styles, row)) return "Put the caret in a table first.";
  const rows = tableAround(doc, styles, row, Infinity);
  const { edits, down, column } = TABLE_COMMANDS[name]({
    rows,
    row,
    column: missing ?? columnAt(row, from),
    width: widthOf(rows),
  });
  if (edits.some((each) => hasUnreadChange(state, each))) return CHANGED;
  const changes = state.changes(edits.map(({ from, to, text }) => ({ from, to, insert: text })));
  const cell = selectionOf(changes.apply(doc).line(row.number + down), column);
  return {
    changes,
    selection: { anchor: cell.to },
    scrollIntoView: true,
    userEvent: "input.table",
    annotations: [alreadyChosen.of(true), isolateHistory.of("full")],
  };
}
