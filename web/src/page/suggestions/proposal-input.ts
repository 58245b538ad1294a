import {
  deleteCharBackwardStrict,
  deleteCharForward,
  deleteGroupBackward,
  deleteGroupForward,
} from "@codemirror/commands";
import {
  type EditorState,
  type Extension,
  findClusterBreak,
  Prec,
  type Transaction,
} from "@codemirror/state";
import { type Command, Direction, EditorView, type KeyBinding, keymap } from "@codemirror/view";
import type { Range } from "../anchored-range";
import { comesOffByKey } from "../formatting/commands";
import { copyOf, putOnClipboard } from "../formatting/formatted-copy";
import { tableKeys } from "../formatting/table-keys";
import { endOf } from "../formatting/table-rule";
import { draft } from "./draft";
import { offsetAt } from "./drawn-change";
import type { Proposal } from "./proposal";
import { selecting, selectingAcross, wantedRange } from "./proposal-view";

/**
 * Lets the keys, the pointer and the clipboard reach the user's own suggested words, which the editor
 * takes for a decoration. Away from those, each does as usual.
 *
 * @param proposalIn gives undefined while Suggest is off
 * @param replace edits a wanted range
 * @param unstyle takes the style off the paragraph that starts at a wanted position, or refuses
 */
export function proposalInput(
  proposalIn: (state: EditorState) => Proposal | undefined,
  replace: (range: Range, text: string, userEvent: string) => void,
  unstyle: (at: number) => void,
): Extension {
  const remove = (range: Range) => replace(range, "", "delete");
  const selected = ({ state }: EditorView) => {
    const proposal = proposalIn(state);
    const range = proposal && wantedRange(proposal, state);
    return range && { proposal, ...range };
  };

  const deleting = (command: Command) => (view: EditorView) => {
    const here = view.state.selection.main.empty && selected(view);
    if (!here) return false;
    const range = deletedBy(command, here.proposal, here);
    if (!here.proposal.touches(range)) return false;
    if (range.from < range.to) remove(range);
    return true;
  };

  const stepping =
    (isRight: boolean, extending: boolean, step = byCharacter) =>
    (view: EditorView) => {
      const [{ main }, own] = [view.state.selection, view.state.field(draft)];
      const here = (main.empty || extending || own?.isReversed) && selected(view);
      if (!here) return false;
      const { proposal, from, to } = here;
      const isForward = isRight === (view.textDirectionAt(main.head) === Direction.LTR);
      const { anchor, head } = endsOf(here, view.state);
      let next = step(proposal, head, isForward);
      if (!extending && from < to) next = isForward ? to : from;
      const passed = { from: Math.min(head, next), to: Math.max(head, next) };
      if (next < 0 || next > proposal.doc.length || !proposal.touches(passed)) return false;
      const [left, reached] = [proposal.placeOf(head), proposal.placeOf(next)];
      const leavesStruckWords = left.change && left.change.from < left.change.to && !isForward;
      // The editor's own step knows of CRLF, and of words that run the other way.
      if (step === byCharacter && !reached.change && !leavesStruckWords) return false;
      view.dispatch(selectingAcross(proposal, extending ? anchor : next, next));
      return true;
    };

  const toTextEdge = (isEnd: boolean) => (view: EditorView) => {
    const proposal = proposalIn(view.state);
    const at = proposal && isEnd ? proposal.doc.length : 0;
    if (!proposal?.touches({ from: at, to: at })) return false;
    view.dispatch(selecting(proposal, at));
    return true;
  };

  /** The editor's own Up and Down pass all the suggested lines at once. */
  const toNextLine = (isDown: boolean) => (view: EditorView) => {
    const { main } = view.state.selection;
    const here = main.empty && selected(view);
    if (!here) return false;
    const { proposal, to } = here;
    const line = proposal.doc.lineAt(to);
    const lineBreak = isDown ? line.to : line.from - 1;
    const { change, offset = 0 } = proposal.placeOf(lineBreak);
    if (change?.text[offset] !== "\n") return false;
    const reached = proposal.wanted(view.moveVertically(main, isDown).head, isDown ? 1 : -1);
    if (reached !== undefined && line.from <= reached && reached <= line.to) return false;
    const next = proposal.doc.lineAt(lineBreak + Number(isDown));
    const column = findClusterBreak(next.text, Math.min(to - line.from + 1, next.length), false);
    view.dispatch(
      selecting(proposal, to - line.from < next.length ? next.from + column : endOf(next)),
    );
    return true;
  };

  /** The editor's own Home and End pass a suggested line break, and stop on the wrong side of new words at a paragraph's edge. */
  const toEdge =
    (isForward: boolean, extending = false) =>
    (view: EditorView) => {
      const proposal = proposalIn(view.state);
      const { head } = view.moveToLineBoundary(view.state.selection.main, isForward);
      const here = !extending && view.state.selection.main.empty && selected(view);
      if (here) {
        const end = here.proposal.doc.lineAt(here.to)[isForward ? "to" : "from"];
        const reached = here.proposal.wanted(head, isForward ? 1 : -1) ?? end;
        if (isForward ? end < reached : reached < end) {
          view.dispatch(selecting(here.proposal, end));
          return true;
        }
      }
      const change = proposal?.changes.find(({ to }) => to === head);
      if (!proposal || !change) return false;
      const [words, own] = [proposal.rangeOf(change), view.state.field(draft)];
      const edge = words[isForward ? "to" : "from"];
      if (extending && own?.to !== head) return false;
      view.dispatch(selecting(proposal, extending && own ? words.from + own.anchor : edge, edge));
      return true;
    };

  const mousedown = (
    { target, button, detail, shiftKey, clientX, clientY }: MouseEvent,
    view: EditorView,
  ) => {
    const words = target instanceof Element && target.closest<HTMLElement>("ins.suggested");
    const proposal = words && button === 0 && proposalIn(view.state);
    if (!proposal) return false;
    const change = proposal.changes.find(({ to }) => to === view.posAtDOM(words));
    if (!change) return false;
    const all = proposal.rangeOf(change);
    const at = all.from + offsetAt(words, clientX, clientY);
    const wider = detail > 2 ? all : detail === 2 && proposal.state(at).wordAt(at);
    const { from, to } = wider || { from: at, to: at };
    const extended = shiftKey && selected(view);
    view.focus();
    view.dispatch(
      selectingAcross(proposal, extended ? endsOf(extended, view.state).anchor : from, to),
    );
    return true;
  };

  const copy = ({ clipboardData, type }: ClipboardEvent, view: EditorView) => {
    const here = selected(view);
    if (!here || !clipboardData || !here.proposal.touches(here)) return false;
    if (here.from === here.to) return false;
    putOnClipboard(clipboardData, copyOf(here.proposal, here.proposal.doc, here));
    if (type === "copy") return true;
    if (view.state.selection.main.empty) remove(here);
    else view.dispatch(view.state.replaceSelection(""), { userEvent: "delete.cut" });
    return true;
  };

  const inTable = tableKeys(
    (view) => {
      const here = selected(view);
      if (!here) return undefined;
      const { doc } = here.proposal;
      const { from, to } = doc.lineAt(here.to);
      return here.proposal.paragraphStyle(from, to) === "row" ? { ...here, doc } : undefined;
    },
    (view, { at, insert }) => {
      if (insert) replace({ from: at, to: at }, insert, "input");
      else view.dispatch(selecting(proposalIn(view.state) as Proposal, at));
    },
  );

  const makePlain = (mustBeEmpty: boolean) => (view: EditorView) => {
    const here = selected(view);
    if (!here || here.from < here.to) return false;
    const line = here.proposal.doc.lineAt(here.to);
    const { from, to } = line;
    if (from < here.to || (mustBeEmpty && from < to)) return false;
    if (!comesOffByKey(here.proposal.paragraphStyle(from, to), line)) return false;
    unstyle(from);
    return true;
  };

  /** Turns a reversed selection round, so that Shift and this key go on to move the end that the user last moved. */
  const fromAnchor = (key: string): KeyBinding => ({
    key: `Shift-${key}`,
    run(view) {
      const { anchor, head } = view.state.selection.main;
      const here = view.state.field(draft)?.isReversed && selected(view);
      if (here)
        view.dispatch({
          ...selecting(here.proposal, endsOf(here, view.state).anchor),
          selection: { anchor: head, head: anchor },
        });
      return false;
    },
  });

  const backspace = deleting(deleteCharBackwardStrict);
  return Prec.high([
    keymap.of([
      ...inTable,
      { key: "Backspace", run: makePlain(false) },
      { key: "Enter", run: makePlain(true) },
      { key: "Backspace", run: backspace, shift: backspace },
      { key: "Delete", run: deleting(deleteCharForward) },
      { key: "Mod-Backspace", mac: "Alt-Backspace", run: deleting(deleteGroupBackward) },
      { key: "Mod-Delete", mac: "Alt-Delete", run: deleting(deleteGroupForward) },
      { key: "ArrowLeft", run: stepping(false, false), shift: stepping(false, true) },
      { key: "ArrowRight", run: stepping(true, false), shift: stepping(true, true) },
      ...["Home", "End", "Mod-Home", "Mod-End", "ArrowUp", "ArrowDown", "PageUp", "PageDown"].map(
        fromAnchor,
      ),
      { key: "ArrowUp", run: toNextLine(false) },
      { key: "ArrowDown", run: toNextLine(true) },
      { key: "Mod-Home", run: toTextEdge(false) },
      { key: "Mod-End", run: toTextEdge(true) },
      { mac: "Cmd-ArrowUp", run: toTextEdge(false) },
      { mac: "Cmd-ArrowDown", run: toTextEdge(true) },
      { key: "Home", run: toEdge(false), shift: toEdge(false, true) },
      { key: "End", run: toEdge(true), shift: toEdge(true, true) },
      ...["ArrowLeft", "ArrowRight"].map((arrow, index) => ({
        key: `Mod-${arrow}`,
        mac: `Alt-${arrow}`,
        run: stepping(index > 0, false, byWord),
        shift: stepping(index > 0, true, byWord),
      })),
      ...["", "Mod-", "Alt-"]
        .flatMap((held) => [`${held}ArrowLeft`, `${held}ArrowRight`])
        .map(fromAnchor),
    ]),
    EditorView.domEventHandlers({ mousedown, copy, cut: copy }),
  ]);
}

/** Which end of the wanted selection the user began at, and which they move. */
function endsOf({ from, to }: Range, state: EditorState): { anchor: number; head: number } {
  const [{ main }, own] = [state.selection, state.field(draft)];
  const isBackward = main.empty
    ? own && own.head < own.anchor
    : main.head < main.anchor !== !!own?.isReversed;
  return isBackward ? { anchor: to, head: from } : { anchor: from, head: to };
}

/** The wanted range that a command would delete. */
function deletedBy(command: Command, proposal: Proposal, selection: Range): Range {
  let range = selection;
  const dispatch = ({ changes }: Transaction) =>
    changes.iterChangedRanges((from, to) => {
      const isInCrlf = (at: number) => proposal.doc.sliceString(at - 1, at + 1) === "\r\n";
      range = { from: from - Number(isInCrlf(from)), to: to + Number(isInCrlf(to)) };
    });
  // These commands need no more of a view than this.
  command({ state: proposal.state(selection.from, selection.to), dispatch } as EditorView);
  return range;
}

type Step = (proposal: Proposal, head: number, isForward: boolean) => number;

const byCharacter: Step = ({ doc }, head, isForward) => {
  const line = doc.lineAt(head);
  const next = line.from + findClusterBreak(line.text, head - line.from, isForward);
  return next === head ? head + (isForward ? 1 : -1) : next;
};

const byWord: Step = (proposal, head, isForward) => {
  const command = isForward ? deleteGroupForward : deleteGroupBackward;
  return deletedBy(command, proposal, { from: head, to: head })[isForward ? "to" : "from"];
};
