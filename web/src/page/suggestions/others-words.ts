/**
 * A key or a selection on suggested words never acts on the story's own characters. These are the words
 * that the user cannot edit: a colleague's, or their own while Suggest is off.
 */
import { EditorState, type Extension, Prec, type Transaction } from "@codemirror/state";
import { Direction, EditorView, keymap } from "@codemirror/view";
import { isEdit } from "../editor/undo";
import { OTHERS_WORDS } from "./drawn-change";
import { othersWordsAt, setSide, shownSuggestions } from "./shown-suggestions";

export function othersWords(user: string, onRefused: (reason: string) => void): Extension {
  /** Where the last press was, if that was before some new words. */
  let pressedBefore: number | undefined;

  const refuse = (state: EditorState, at: number) => {
    const writer = othersWordsAt(state, at)?.user;
    onRefused(
      writer === user
        ? "Those words are your suggestion. Switch Suggest on to change them."
        : `Those words are ${writer ?? "a colleague"}’s suggestion, and not the story’s. Accept or reject it, or put the caret before them.`,
    );
    return [];
  };

  const filter = (transaction: Transaction) => {
    const { startState: state, changes } = transaction;
    const { side, suggester, changes: shown } = state.field(shownSuggestions);
    const { anchor, from, to, empty } = state.selection.main;
    if (side === "on" && changes.empty && isEdit(transaction)) return refuse(state, anchor);
    if (!isAtCaret(transaction) || !changes.touchesRange(from, to)) return transaction;
    let met = side === "on" ? anchor : undefined;
    changes.iterChanges((start, end, _start, _end, text) => {
      // What is typed after them would be saved without them. A new paragraph does not go on from them.
      if (side && !suggester && text.line(1).length > 0) met = anchor;
      if (!empty || start === end) return;
      const isPassed = (at: number) =>
        at === anchor ? (side ? at === end : at === start) : start < at && at < end;
      met ??= shown.find(({ to: at }) => isPassed(at) && othersWordsAt(state, at))?.to;
    });
    return met === undefined ? transaction : refuse(state, met);
  };

  /** The words take one press of an arrow, as a letter would. */
  const step = (isRight: boolean) => (view: EditorView) => {
    const { state } = view;
    const { head, empty } = state.selection.main;
    const isForward = isRight === (view.textDirectionAt(head) === Direction.LTR);
    const { side } = state.field(shownSuggestions);
    if (!empty || !othersWordsAt(state, head) || (isForward ? side === "after" : !side))
      return false;
    view.dispatch({
      selection: { anchor: head },
      effects: setSide.of(isForward ? "after" : "before"),
      userEvent: "select",
    });
    return true;
  };

  /** Other keymaps would take a paragraph's style off, or pass to the cell before. */
  const backspace = ({ state }: EditorView) => {
    const { side } = state.field(shownSuggestions);
    if (side) refuse(state, state.selection.main.anchor);
    return !!side;
  };

  const mousedown = (press: MouseEvent, view: EditorView) => {
    const words = press.target instanceof Element && press.target.closest(OTHERS_WORDS);
    pressedBefore = words ? undefined : placeIfBeforeWords(view, press);
    if (!words || press.button !== 0 || press.shiftKey) return false;
    view.focus();
    view.dispatch({
      selection: { anchor: view.posAtDOM(words) },
      effects: setSide.of("on"),
      userEvent: "select.pointer",
    });
    return true;
  };

  return [
    EditorState.transactionFilter.of(filter),
    EditorState.transactionExtender.of((transaction) => {
      const { head, empty } = transaction.newSelection.main;
      const isBefore = transaction.isUserEvent("select.pointer") && empty && head === pressedBefore;
      return isBefore ? { effects: setSide.of("before") } : null;
    }),
    Prec.highest([
      keymap.of([
        { key: "ArrowLeft", run: step(false) },
        { key: "ArrowRight", run: step(true) },
        { key: "Backspace", run: backspace, shift: backspace },
      ]),
      EditorView.domEventHandlers({ mousedown }),
    ]),
  ];
}

/** Replace all, Keep, a restore and a drop name their own places. */
function isAtCaret(transaction: Transaction): boolean {
  const is = (event: string) => transaction.isUserEvent(event);
  const hasOwnPlace = ["input.replace.all", "input.resolve", "input.drop"].some(is);
  return (is("input") || is("delete")) && !hasOwnPlace;
}

function placeIfBeforeWords(view: EditorView, { x, y }: MouseEvent): number | undefined {
  const all = view.contentDOM.querySelectorAll(OTHERS_WORDS);
  const at = all.length > 0 ? view.posAtCoords({ x, y }, false) : undefined;
  const box = [...all].find((words) => view.posAtDOM(words) === at)?.getClientRects()[0];
  if (at === undefined || !box) return undefined;
  const isAhead = view.textDirectionAt(at) === Direction.LTR ? x <= box.left : x >= box.right;
  return y < box.top || (y <= box.bottom && isAhead) ? at : undefined;
}
