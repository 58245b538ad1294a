import {
  EditorSelection,
  EditorState,
  type Extension,
  Prec,
  Transaction,
  type TransactionSpec,
} from "@codemirror/state";
import { EditorView, keymap } from "@codemirror/view";
import { type Story, spansBetween } from "../../laptop";
import { alreadyChosen, chosenBefore } from "../editor/exact-deletes";
import { selectedLooks } from "./commands";
import { formattedAs } from "./edit-plan";
import { asMoved } from "./formatted-copy";
import { tableKeys } from "./table-keys";
import { type Edit, keepingCells } from "./table-rule";
import { tableUndo } from "./table-undo";

/** Keeps keys in the cell that the user pointed at, and each figure in its own cell and row. */
export function tableInput(story: Story, onRefused: (reason: string) => void): Extension {
  const keys = tableKeys(
    ({ state }) => {
      const { from, to } = state.selection.main;
      return selectedLooks(story, state).paragraph === "row"
        ? { doc: state.doc, from, to }
        : undefined;
    },
    (view, { at, insert = "" }) =>
      view.dispatch({
        changes: { from: at, insert },
        selection: { anchor: at + insert.length },
        scrollIntoView: true,
        userEvent: insert ? "input" : "select",
      }),
  );

  /** CodeMirror takes the far half of an empty cell for the start of the next. */
  const moveVertically = (isDown: boolean) => (view: EditorView) => {
    const { main } = view.state.selection;
    if (!main.empty || story.formatting.count === 0) return false;
    const { head, goalColumn = 0 } = view.moveVertically(main, isDown);
    const x = view.contentDOM.getBoundingClientRect().left + goalColumn;
    for (const gap of view.contentDOM.querySelectorAll(".cell-gap")) {
      const { left, right } = gap.getBoundingClientRect();
      if (x < left + 1 || x > right - 1 || view.posAtDOM(gap) !== head - 1) continue;
      const caret = EditorSelection.cursor(head - 1, 1, undefined, goalColumn);
      view.dispatch({
        selection: EditorSelection.create([caret]),
        scrollIntoView: true,
        userEvent: "select",
      });
      return true;
    }
    return false;
  };

  const keepCells = (transaction: Transaction): TransactionSpec | TransactionSpec[] => {
    const { doc, selection } = transaction.startState;
    const userEvent = transaction.annotation(Transaction.userEvent);
    // Keep, the restores and a sign-off's clean-up make just the change that the user has been shown.
    const isExact = transaction.annotation(alreadyChosen) && !transaction.isUserEvent("delete.cut");
    if (!transaction.docChanged || !userEvent || isExact) return transaction;
    const kept = keepingCells(doc, story.formatting, editsOf(story, transaction), selection.main);
    if (!kept) return transaction;
    if (typeof kept === "string") {
      onRefused(kept);
      return [];
    }
    const styled = kept.edits.find(({ text }) => text !== "");
    const start = kept.caret - (styled?.text.length ?? 0);
    const isUnseen = transaction.annotation(chosenBefore);
    return {
      changes: kept.edits.map(({ from, to, text }) => ({ from, to, insert: text })),
      selection: { anchor: kept.caret },
      scrollIntoView: true,
      // A move's formatting would be taken from its first delete, which may now be only a part.
      userEvent: userEvent.replace(/^move/, "input"),
      annotations: [
        styled?.spans && formattedAs.of({ spans: spansBetween(styled.spans, 0, Infinity, start) }),
        isUnseen && chosenBefore.of(isUnseen),
      ].filter((each) => each !== undefined),
    };
  };

  return [
    // It runs last, on what is really to change. An edit that has become a suggestion has met the rule there.
    Prec.highest(EditorState.transactionFilter.of(keepCells)),
    tableUndo(story),
    EditorView.domEventObservers({
      // An input method replaces the selection in the DOM, and would lose its place if tabs came back.
      compositionstart(_, view) {
        const { state } = view;
        const { from, to } = state.selection.main;
        const typed = [{ from, to, text: "x" }];
        if (!state.readOnly && keepingCells(state.doc, story.formatting, typed, undefined))
          view.dispatch({
            changes: { from, to: to - Number(state.doc.lineAt(to).from === to) },
            selection: { anchor: from },
            userEvent: "delete.selection",
          });
      },
    }),
    keymap.of([
      ...keys,
      { key: "ArrowDown", run: moveVertically(true) },
      { key: "ArrowUp", run: moveVertically(false) },
    ]),
    // A press on the tab after a cell is a press at that cell's end, and a double click does not select it.
    EditorView.mouseSelectionStyle.of((view, press) => {
      const gapAt = ({ clientX, clientY }: MouseEvent) =>
        view.root.elementFromPoint(clientX, clientY)?.closest(".cell-gap");
      const pressed = press.button === 0 && press.detail < 3 && !press.shiftKey && gapAt(press);
      if (!pressed) return null;
      let anchor = view.posAtDOM(pressed);
      return {
        update({ changes }) {
          anchor = changes.mapPos(anchor);
        },
        get(event) {
          const gap = gapAt(event);
          const head = gap ? view.posAtDOM(gap) : view.posAtCoords(event, false);
          return EditorSelection.single(anchor, head);
        },
      };
    }),
  ];
}

function editsOf({ formatting }: Story, transaction: Transaction): Edit[] {
  const given = transaction.annotation(formattedAs)?.spans;
  const edits: Edit[] = [];
  transaction.changes.iterChanges((from, to, start, end, text) =>
    edits.push({
      from,
      to,
      text: String(text),
      spans: given && spansBetween(given, start, end, 0),
    }),
  );
  return transaction.isUserEvent("move")
    ? asMoved(formatting, transaction.startState.doc, edits)
    : edits;
}
