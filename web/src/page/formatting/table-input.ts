import {
  EditorState,
  type Extension,
  Prec,
  Transaction,
  type TransactionSpec,
} from "@codemirror/state";
import { EditorView, keymap, ViewPlugin } from "@codemirror/view";
import { type Story, spansBetween } from "../../laptop";
import { alreadyChosen, CHANGED, chosenBefore, hasUnreadChange } from "../editor/exact-deletes";
import { refusalOfKeys } from "../editor/lost-caret";
import { vetoOn } from "../editor/story-binding";
import { cellSelection, selectingCell } from "./cell-caret";
import { cellEnds } from "./cell-ends";
import { columnTraces } from "./column-traces";
import { selectedLooks } from "./commands";
import { formattedAs } from "./edit-plan";
import { asMoved } from "./formatted-copy";
import { refusalOfCells } from "./reshaped-tables";
import { cellAt, tableAround, tabs, widthOf } from "./table";
import { tableKeys } from "./table-keys";
import { type Edit, keepingCells } from "./table-rule";

const INPUT_METHOD_KEY = 229;

/** Holds each of the user's edits to the rule for tables. */
export function tableInput(story: Story, onRefused: (reason: string) => void): Extension {
  const keys = tableKeys(
    ({ state }) =>
      selectedLooks(story, state).paragraph === "row"
        ? { ...cellSelection(state), doc: state.doc, styles: story.formatting }
        : undefined,
    (view, { insert, ...cell }) =>
      view.dispatch(
        insert
          ? {
              changes: { from: cell.to, insert },
              selection: { anchor: cell.to + insert.length },
              scrollIntoView: true,
              userEvent: "input",
            }
          : selectingCell(cell),
      ),
  );

  const keepCells = (transaction: Transaction): TransactionSpec | TransactionSpec[] => {
    const { startState: state } = transaction;
    const userEvent = transaction.annotation(Transaction.userEvent);
    // Keep, the restores and a sign-off's clean-up make just the change that the user has been shown.
    const isExact = transaction.annotation(alreadyChosen) && !transaction.isUserEvent("delete.cut");
    if (!transaction.docChanged || !userEvent || isExact) return transaction;
    const asked = editsOf(story, transaction);
    const kept = keepingCells(state.doc, story.formatting, asked, cellSelection(state));
    if (!kept) return transaction;
    // A Mac's Ctrl+T would swap a tab with the letter beside it.
    if (transaction.isUserEvent("move.character")) return [];
    const isUnchosen = (edit: Edit) =>
      !asked.some(({ from, to }) => from <= edit.from && edit.to <= to) &&
      hasUnreadChange(state, edit);
    if (typeof kept === "string" || kept.edits.some(isUnchosen)) {
      onRefused(typeof kept === "string" ? kept : CHANGED);
      return [];
    }
    const refusal = refusalOfCells(state, asked, kept.edits);
    if (refusal) {
      onRefused(refusal);
      return [];
    }
    if (kept.edits.length === 0 && state.selection.main.empty) return [];
    const isUnseen = transaction.annotation(chosenBefore);
    return {
      changes: kept.edits.map(({ from, to, text }) => ({ from, to, insert: text })),
      selection: { anchor: kept.caret },
      scrollIntoView: true,
      // A move's formatting would be taken from its first delete, which may now be only a part.
      userEvent: userEvent.replace(/^move/, "input"),
      annotations: [
        ...(kept.edits.some(({ spans }) => spans) ? [formattingOf(kept.edits)] : []),
        ...(isUnseen ? [chosenBefore.of(isUnseen)] : []),
      ],
    };
  };

  /** An input method writes in the DOM, and would lose its place if tabs came back. So the cells are emptied first. */
  const emptyCells = ({ state, dispatch }: EditorView) => {
    const { from, to } = state.selection.main;
    const typed = [{ from, to, text: "x" }];
    if (state.readOnly || !keepingCells(state.doc, story.formatting, typed, undefined)) return;
    dispatch({
      changes: { from, to: to - Number(state.doc.lineAt(to).from === to) },
      selection: { anchor: from },
      userEvent: "delete.selection",
    });
  };

  /** For the same reason, a cell that the row lacks is made first. Returns whether one was. */
  const makeCell = ({ state, dispatch }: EditorView): boolean => {
    const { to, column } = cellSelection(state);
    if (column === undefined || state.readOnly || vetoOn(state) || refusalOfKeys(state))
      return false;
    const row = state.doc.lineAt(to);
    const own = widthOf([row]);
    dispatch({
      changes: {
        from: to,
        insert: tabs(widthOf(tableAround(state.doc, story.formatting, row)) - own),
      },
      selection: { anchor: to + column + 1 - own },
      userEvent: "input.type",
      annotations: alreadyChosen.of(true),
    });
    return true;
  };

  return [
    // It runs last, on what is really to change. An edit that has become a suggestion has met the rule there.
    Prec.highest(EditorState.transactionFilter.of(keepCells)),
    ViewPlugin.define((view) => {
      // CodeMirror shows no handler an input method's keys.
      const onKey = ({ keyCode, key }: KeyboardEvent) =>
        (keyCode === INPUT_METHOD_KEY || key === "Dead") && makeCell(view);
      view.dom.addEventListener("keydown", onKey, true);
      return { destroy: () => view.dom.removeEventListener("keydown", onKey, true) };
    }),
    EditorView.domEventObservers({
      compositionstart(_, view) {
        emptyCells(view);
        if (!makeCell(view)) return;
        // With no key before it, Chromium has already noted where to put its caret back.
        const { head } = view.state.selection.main;
        const pin = story.caretAt(head);
        setTimeout(() => {
          const at = story.positionOf(pin) ?? 0;
          view.dispatch({ selection: { anchor: cellAt(view.state.doc.lineAt(at), at).to } });
        });
      },
    }),
    keymap.of(keys),
    columnTraces(story),
    cellEnds(story),
  ];
}

function formattingOf(edits: readonly Edit[]) {
  let grown = 0;
  const spans = edits.flatMap(({ from, to, text, spans = [] }) => {
    const start = from + grown;
    grown += text.length - (to - from);
    return spansBetween(spans, 0, Infinity, start);
  });
  return formattedAs.of({ spans });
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
