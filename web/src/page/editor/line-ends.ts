import {
  type ChangeSpec,
  EditorSelection,
  EditorState,
  type Extension,
  Prec,
  type Text,
  Transaction,
  type TransactionSpec,
} from "@codemirror/state";
import { Decoration, type DecorationSet, EditorView } from "@codemirror/view";
import { forVisibleLines } from "./visible-lines";

const HIDDEN = Decoration.replace({});

let isPointing = false;
const noteDevice = (event: Event) => {
  isPointing = event.type === "pointerdown";
};

/**
 * Takes a stored CRLF as one line end: the CR is not drawn, and neither a caret nor an edit comes
 * between the two. The text keeps both, since the editor's positions must be the story's.
 */
export const lineEnds: Extension = [
  // Without this CodeMirror folds CRLF into one position.
  EditorState.lineSeparator.of("\n"),
  Prec.high(
    EditorView.decorations.of(
      forVisibleLines(({ to }, doc) => outside(doc, to) < to && HIDDEN.range(to - 1, to)),
    ),
  ),
  EditorView.atomicRanges.of(crlfAheadOfKey),
  EditorView.domEventObservers({ pointerdown: noteDevice, keydown: noteDevice }),
  // The filter of the lowest precedence runs first, so the others see what will really change.
  Prec.lowest([
    EditorState.transactionFilter.of(selectOutside),
    EditorState.transactionFilter.of(editOutside),
  ]),
];

/**
 * Has a key that goes forward from a line's end pass the whole CRLF. CodeMirror would also push a click
 * or ArrowDown past such a range, onto the next line, so it is told of no other.
 */
function crlfAheadOfKey({ state }: EditorView): DecorationSet {
  const { head } = state.selection.main;
  const isAhead = !isPointing && outside(state.doc, head + 1) === head;
  return Decoration.set(isAhead ? HIDDEN.range(head, head + 2) : []);
}

/** The same position, or the one before the CR if it is inside a CRLF. */
function outside(doc: Text, at: number): number {
  return at > 0 && doc.sliceString(at - 1, at + 1) === "\r\n" ? at - 1 : at;
}

function selectOutside(transaction: Transaction): TransactionSpec | TransactionSpec[] {
  if (!transaction.selection) return transaction;
  const { main } = transaction.selection;
  const anchor = outside(transaction.newDoc, main.anchor);
  const head = outside(transaction.newDoc, main.head);
  if (anchor === main.anchor && head === main.head) return transaction;
  const selection = EditorSelection.create([EditorSelection.range(anchor, head, main.goalColumn)]);
  return [transaction, { selection, sequential: true }];
}

/** For the edits that are not made at the selection, such as a drop. */
function editOutside(transaction: Transaction): TransactionSpec {
  const { startState, scrollIntoView } = transaction;
  const userEvent = transaction.annotation(Transaction.userEvent);
  const specs: ChangeSpec[] = [];
  let caret: number | undefined;
  transaction.changes.iterChanges((oldFrom, oldTo, _from, _to, insert) => {
    const [from, to] = [outside(startState.doc, oldFrom), outside(startState.doc, oldTo)];
    if (from < oldFrom || to < oldTo) caret = to;
    specs.push({ from, to, insert });
  });
  if (caret === undefined || userEvent === undefined) return transaction;
  const changes = startState.changes(specs);
  return { changes, selection: { anchor: changes.mapPos(caret, 1) }, scrollIntoView, userEvent };
}
