import {
  EditorState,
  type Extension,
  Facet,
  Prec,
  StateEffect,
  StateField,
  Transaction,
} from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import type { Range } from "../anchored-range";
import { cellSelection } from "../formatting/cell-caret";
import { crossesReshaping, RESHAPED, reshapings } from "../formatting/reshaped-tables";
import { cellAt, endOf } from "../formatting/table";
import { alreadyChosen } from "./exact-deletes";

const AGAIN = "Click or use an arrow key to place it again.";
const reasonAbout = (what: string) =>
  `A colleague has deleted or moved the ${what} that your caret was in. ${AGAIN}`;
const NEW_COLUMNS = `A colleague has changed the columns beside your caret. ${AGAIN}`;
const NOT_MOVED = `${RESHAPED} Your caret stayed where it was. ${AGAIN}`;

const notMoved = StateEffect.define<null>();

/** Why the caret is no longer where the user put it, if it is not. */
const whyLost = StateField.define<string | undefined>({
  create: () => undefined,
  update(why, transaction) {
    if (transaction.annotation(Transaction.remote)) return why ?? lossBy(transaction);
    if (transaction.effects.some((effect) => effect.is(notMoved))) return NOT_MOVED;
    return transaction.selection ? undefined : why;
  },
});

/** Each may give another reason for which the caret is not where the user meant it to be. */
export const caretDoubt = Facet.define<() => string | undefined>();

export function refusalOfKeys(state: EditorState): string | undefined {
  const doubt = state.facet(caretDoubt).find((ask) => ask());
  return doubt?.() ?? state.field(whyLost, false);
}

/**
 * A caret whose paragraph, row or cell a colleague has taken away takes no key until it is placed again.
 * It has fallen among words that its user never chose. So does one whose move to another cell has been refused.
 */
export function lostCaret(onRefused: (reason: string) => void): Extension {
  const refuses = (state: EditorState) => {
    const why = state.readOnly ? undefined : refusalOfKeys(state);
    if (why !== undefined) onRefused(why);
    return why !== undefined;
  };
  /** Whether a key that goes from cell to cell is being handled. The page moves the caret by itself too. */
  let isStepping = false;
  const onKey = ({ key }: KeyboardEvent, view: EditorView) => {
    if (/^(Arrow|Home|End)/.test(key)) place(view);
    isStepping = /^(Arrow|Home|End|Tab)/.test(key);
    queueMicrotask(() => {
      isStepping = false;
    });
  };
  /** These may leave the caret where it has fallen, and still choose that place. */
  const place = (view: EditorView) => {
    const { selection } = view.state;
    if (refusalOfKeys(view.state)) view.dispatch({ selection, userEvent: "select" });
  };
  return [
    whyLost,
    reshapings,
    // The filter of the lowest precedence runs first.
    Prec.lowest(
      EditorState.transactionFilter.of((transaction) => {
        if (!isStepping || !isStepAcrossReshaping(transaction))
          return isAtCaret(transaction) && refuses(transaction.startState) ? [] : transaction;
        onRefused(NOT_MOVED);
        return { effects: notMoved.of(null) };
      }),
    ),
    Prec.highest(
      EditorView.domEventHandlers({
        // Tab would select a cell of the wrong row, for the next key to replace.
        keydown: ({ key }, { state }) =>
          key === "Tab" &&
          state.doc.lineAt(state.selection.main.head).text.includes("\t") &&
          refuses(state),
      }),
    ),
    EditorView.domEventObservers({
      click: (_, view) => place(view),
      keydown: onKey,
    }),
  ];
}

/** A jump to a far line names no cell by counting. */
function isStepAcrossReshaping(transaction: Transaction): boolean {
  const { startState, selection, docChanged } = transaction;
  const isByKey = transaction.annotation(Transaction.userEvent) === "select";
  if (!selection || docChanged || !isByKey || startState.readOnly) return false;
  const { head } = selection.main;
  const lineOf = (at: number) => startState.doc.lineAt(at).number;
  return (
    Math.abs(lineOf(head) - lineOf(startState.selection.main.head)) <= 1 &&
    crossesReshaping(startState, [{ from: head, to: head }])
  );
}

function isAtCaret(transaction: Transaction): boolean {
  const is = (event: string) => transaction.isUserEvent(event);
  if (!transaction.docChanged || transaction.annotation(alreadyChosen)) return false;
  return is("delete") || (is("input") && !is("input.drop") && !is("input.replace"));
}

function lossBy({ changes, startState, newDoc, newSelection }: Transaction): string | undefined {
  const { doc } = startState;
  const { from, to, column } = cellSelection(startState);
  const [first, last] = [doc.lineAt(from), doc.lineAt(to)];
  const own = { from: first.from, to: from < to && to === last.from ? to - 1 : endOf(last) };
  if (!changes.touchesRange(own.from, own.to)) return undefined;
  const cell = first.from === last.from && first.text.includes("\t") && cellAt(first, from);
  let why: string | undefined;
  changes.iterChanges((start, end, _from, newEnd, inserted) => {
    const covers = (range: Range) => start <= range.from && range.to <= end;
    const [gone, come] = [() => doc.sliceString(start, end), () => inserted.toString()];
    if (covers(own) && end - start > own.to - own.from) {
      const isStillEmpty =
        own.from === own.to && newDoc.lineAt(newSelection.main.head).length === 0;
      if (!isStillEmpty) why = reasonAbout(cell ? "row" : "paragraph");
    } else if (cell && start <= own.to && own.from <= end) {
      // An empty cell is known only by its tabs, so the loss of either counts.
      if (covers(cell) && gone().includes("\t")) why ??= reasonAbout("cell");
      const staysInRow = come().endsWith("\n") && newSelection.main.head === newEnd;
      const isPassed = to === first.from && start === to && come().includes("\t") && !staysInRow;
      if (isPassed || (column !== undefined && /\t/.test(gone() + come().split("\n")[0])))
        why ??= NEW_COLUMNS;
    }
  });
  return why;
}
