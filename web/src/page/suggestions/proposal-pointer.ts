import { type Extension, Prec } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { draft } from "./draft";
import { offsetAt } from "./drawn-change";
import type { Proposal } from "./proposal";
import { type ProposalIn, selectingAcross, selectionKind, wantedSelection } from "./proposal-view";

/** A hand moves this far during a click. */
const TREMOR_PIXELS = 3;

/** Lets a click, or either end of a sweep, fall inside the user's own suggested words. */
export function proposalPointer(proposalIn: ProposalIn): Extension {
  /** @param isAlone whether the editor has been kept from following this sweep itself */
  const followSweep = (view: EditorView, press: MouseEvent, start: Pointed, isAlone: boolean) => {
    const sweep = new AbortController();
    let hasMoved = false;
    const onMove = (event: MouseEvent) => {
      const { state } = view;
      const proposal = proposalIn(state);
      if (!proposal || event.buttons === 0) return sweep.abort();
      hasMoved ||= Math.hypot(event.x - press.x, event.y - press.y) > TREMOR_PIXELS;
      if (!hasMoved) return;
      const anchor =
        state.field(selectionKind) === "exact"
          ? wantedSelection(proposal, state)?.anchor
          : wantedAt(proposal, state.selection.main.anchor, start.offset);
      const { wanted: head, isInWords } = pointedAt(view, proposal, event);
      if (anchor === undefined || head === undefined) return;
      if (!isAlone && !start.isInWords && !isInWords) return;
      event.stopPropagation();
      view.dispatch(selectingAcross(proposal, anchor, head));
    };
    const options = { capture: true, signal: sweep.signal };
    addEventListener("mousemove", onMove, options);
    for (const type of ["mouseup", "dragstart", "beforeinput"])
      addEventListener(type, () => sweep.abort(), options);
  };

  const mousedown = (press: MouseEvent, view: EditorView) => {
    const [{ button, detail, shiftKey }, { state }] = [press, view];
    const proposal = button === 0 && proposalIn(state);
    if (!proposal) return false;
    const start = pointedAt(view, proposal, press);
    const { at, wanted, isOnWords } = start;
    if (wanted === undefined) return false;
    const { change } = proposal.placeOf(wanted);
    const extended = shiftKey && (change || state.field(draft)) && wantedSelection(proposal, state);
    if (!isOnWords && !extended) {
      const { main } = state.selection;
      const mayBeDrag = !main.empty && main.from <= at && at <= main.to;
      if (detail === 1 && !shiftKey && !mayBeDrag) followSweep(view, press, start, false);
      return false;
    }
    const wider =
      isOnWords &&
      change &&
      (detail > 2
        ? proposal.rangeOf(change)
        : detail === 2 && proposal.state(wanted).wordAt(wanted));
    const { from, to } = wider || { from: wanted, to: wanted };
    view.focus();
    view.dispatch(selectingAcross(proposal, extended ? extended.anchor : from, to));
    if (!wider) followSweep(view, press, start, true);
    return true;
  };

  return Prec.high(EditorView.domEventHandlers({ mousedown }));
}

/** Where the pointer is: in the body, in any new words of the user's there, and as a wanted position. */
interface Pointed {
  readonly at: number;
  readonly offset: number;
  readonly wanted: number | undefined;
  readonly isOnWords: boolean;
  /** It may also be beside them, but not on their struck-out words, which the editor selects itself. */
  readonly isInWords: boolean;
}

export function pointedAt(
  view: EditorView,
  proposal: Proposal,
  { x, y }: { x: number; y: number },
): Pointed {
  const words = view.root.elementFromPoint(x, y)?.closest(".cm-content ins.suggested");
  const at = words ? view.posAtDOM(words) : view.posAtCoords({ x, y }, false);
  const change = proposal.changes.find(({ to }) => to === at);
  const offset = change ? offsetAt(view, change, x, y) : 0;
  const isOnWords = !!(words && change);
  const isInWords = isOnWords || offset > 0 || change?.from === at;
  return { at, offset, wanted: wantedAt(proposal, at, offset), isOnWords, isInWords };
}

function wantedAt(proposal: Proposal, at: number, offset: number): number | undefined {
  const change = proposal.changes.find(({ to }) => to === at);
  return change
    ? proposal.rangeOf(change).from + Math.min(offset, change.text.length)
    : proposal.wanted(at, -1);
}
