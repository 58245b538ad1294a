import {
  EditorSelection,
  type EditorState,
  StateEffect,
  StateField,
  Transaction,
  type TransactionSpec,
} from "@codemirror/state";
import { type CellSelection, columnAt, endOf } from "./table";

const enterMissing = StateEffect.define<number>();

/**
 * The caret's column, while it is in a cell that its row is too short to have. CodeMirror's own caret
 * is then at the row's end. Pointing changes no story, so the row is padded only by the first key.
 */
export const missingColumn = StateField.define<number | undefined>({
  create: () => undefined,
  update(column, transaction) {
    const entered = columnEnteredBy(transaction);
    if (entered !== undefined || column === undefined) return entered;
    const { selection, docChanged } = transaction;
    return (selection || docChanged) && !transaction.annotation(Transaction.remote)
      ? undefined
      : column;
  },
});

export function columnEnteredBy({ effects }: Transaction): number | undefined {
  return effects.find((effect) => effect.is(enterMissing))?.value;
}

export function cellSelection(state: EditorState): CellSelection {
  const { from, to } = state.selection.main;
  const [column, row] = [state.field(missingColumn, false), state.doc.lineAt(to)];
  const isMissing = column !== undefined && to === endOf(row) && column > columnAt(row, to);
  return { from, to, column: isMissing ? column : undefined };
}

export function missingCellEffects({ column }: CellSelection): StateEffect<unknown>[] {
  return column === undefined ? [] : [enterMissing.of(column)];
}

export function selectingCell(cell: CellSelection, userEvent = "select"): TransactionSpec {
  return {
    selection: EditorSelection.single(cell.from, cell.to),
    effects: missingCellEffects(cell),
    scrollIntoView: true,
    userEvent,
  };
}
