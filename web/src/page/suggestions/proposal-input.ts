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
import { type Command, Direction, EditorView, keymap } from "@codemirror/view";
import type { Range } from "../anchored-range";
import { copyOf, putOnClipboard } from "../formatting/formatted-copy";
import { tableKeys } from "../formatting/table-keys";
import { draft } from "./draft";
import { offsetAt } from "./drawn-change";
import type { Proposal } from "./proposal";
import { selecting, wantedRange } from "./proposal-view";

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
    let range: Range = here;
    const dispatch = ({ changes }: Transaction) =>
      changes.iterChangedRanges((from, to) => {
        const isInCrlf = (at: number) => here.proposal.doc.sliceString(at - 1, at + 1) === "\r\n";
        range = { from: from - Number(isInCrlf(from)), to: to + Number(isInCrlf(to)) };
      });
    // These commands need no more of a view than this.
    command({ state: here.proposal.state(here.from, here.to), dispatch } as EditorView);
    if (!here.proposal.touches(range)) return false;
    remove(range);
    return true;
  };

  const stepping = (isRight: boolean, extending: boolean) => (view: EditorView) => {
    const [{ main }, own] = [view.state.selection, view.state.field(draft)];
    const here = main.empty && selected(view);
    if (!here) return false;
    const { proposal, from, to } = here;
    const isForward = isRight === (view.textDirectionAt(main.head) === Direction.LTR);
    const [anchor, head] = own && own.head < own.anchor ? [to, from] : [from, to];
    const line = proposal.doc.lineAt(head);
    let next = line.from + findClusterBreak(line.text, head - line.from, isForward);
    if (next === head) next += isForward ? 1 : -1;
    if (!extending && from < to) next = isForward ? to : from;
    const [left, reached] = [proposal.placeOf(head).change, proposal.placeOf(next).change];
    const leavesStruckWords = left && left.from < left.to && !isForward && next >= 0;
    if (extending ? !reached || reached !== left : !reached && !leavesStruckWords) return false;
    view.dispatch(selecting(proposal, extending ? anchor : next, next));
    return true;
  };

  /** The editor's own Home and End stop on the wrong side of new words at a paragraph's edge. */
  const toEdge = (isForward: boolean) => (view: EditorView) => {
    const proposal = proposalIn(view.state);
    const { head } = view.moveToLineBoundary(view.state.selection.main, isForward);
    const change = proposal?.changes.find(({ to }) => to === head);
    if (!proposal || !change) return false;
    view.dispatch(selecting(proposal, proposal.rangeOf(change)[isForward ? "to" : "from"]));
    return true;
  };

  const mousedown = (
    { target, button, detail, clientX, clientY }: MouseEvent,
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
    view.focus();
    view.dispatch(selecting(proposal, Math.max(from, all.from), Math.min(to, all.to)));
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
    const { from, to } = here.proposal.doc.lineAt(here.to);
    if (from < here.to || (mustBeEmpty && from < to) || !here.proposal.paragraphStyle(from, to))
      return false;
    unstyle(from);
    return true;
  };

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
      { key: "Home", run: toEdge(false) },
      { key: "End", run: toEdge(true) },
    ]),
    EditorView.domEventHandlers({ mousedown, copy, cut: copy }),
  ]);
}
