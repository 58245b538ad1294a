import {
  CharCategory,
  EditorSelection,
  type EditorState,
  type Extension,
  findClusterBreak,
  Prec,
  type SelectionRange,
} from "@codemirror/state";
import { Direction, type EditorView, type KeyBinding, keymap } from "@codemirror/view";
import { endOf } from "../formatting/table";
import { draft } from "./draft";
import type { Proposal } from "./proposal";
import { edgeInBody, edgeInWords, inNextRow } from "./proposal-rows";
import {
  type ProposalIn,
  selecting,
  selectingAcross,
  type WantedSelection,
  wantedSelection,
} from "./proposal-view";

/**
 * The keys that move the caret or select. To the editor, all of a suggestion's new words are one position.
 * So a motion that begins or ends in the user's own is made by wanted positions, and the rest are left to it.
 */
export function proposalMotion(proposalIn: ProposalIn): Extension {
  const selected = ({ state }: EditorView) => wantedSelection(proposalIn(state), state);

  const stepping =
    (isRight: boolean, extending: boolean, step = byCharacter) =>
    (view: EditorView) => {
      const [{ main }, own] = [view.state.selection, view.state.field(draft)];
      const here = (main.empty || extending || own?.isReversed) && selected(view);
      if (!here) return false;
      const { proposal, from, to, anchor, head } = here;
      const isForward = isRight === (view.textDirectionAt(main.head) === Direction.LTR);
      let next = Math.max(0, Math.min(proposal.doc.length, step(proposal, head, isForward)));
      if (!extending && from < to) next = isForward ? to : from;
      const passed = { from: Math.min(head, next), to: Math.max(head, next) };
      if (!proposal.touches(passed)) return false;
      const [left, reached] = [proposal.placeOf(head), proposal.placeOf(next)];
      const leavesStruckWords = left.change && left.change.from < left.change.to;
      // The editor's own step knows of words that run the other way.
      if (step === byCharacter && !reached.change && !leavesStruckWords && !extending) return false;
      view.dispatch(selectingAcross(proposal, extending ? anchor : next, next));
      return true;
    };

  const toTextEdge = (isEnd: boolean, extending: boolean) => (view: EditorView) => {
    const proposal = proposalIn(view.state);
    const at = proposal && isEnd ? proposal.doc.length : 0;
    if (extending) return extend(view, selected(view), at);
    if (!proposal?.touches({ from: at, to: at })) return false;
    view.dispatch(selecting(proposal, at));
    return true;
  };

  /** Up and Down go no further than the next wanted paragraph. */
  const toNextLine = (isDown: boolean, extending: boolean) => (view: EditorView) => {
    const here = (extending || view.state.selection.main.empty) && selected(view);
    if (!here) return false;
    const { proposal, head } = here;
    const inRow = inNextRow(view, proposal, head, isDown);
    if (inRow !== undefined) {
      view.dispatch(selectingAcross(proposal, extending ? here.anchor : inRow, inRow));
      return true;
    }
    const { doc } = proposal;
    const line = doc.lineAt(head);
    const lineBreak = isDown ? line.to : line.from - 1;
    const { change, offset = 0 } = proposal.placeOf(lineBreak);
    const isSuggested = change?.text[offset] === "\n";
    if (!isSuggested && !extending) return false;
    const moved = view.moveVertically(movingEnd(view.state), isDown);
    const reached = furthest(proposal, moved.head, isDown);
    const passed = Math.abs(doc.lineAt(reached).number - line.number);
    if (passed === 0 || lineBreak < 0 || lineBreak === doc.length)
      return extending && extend(view, here, reached, moved);
    if (passed === 1 && !isSuggested && !proposal.placeOf(reached).change)
      return extend(view, here, reached, moved);
    const next = doc.lineAt(lineBreak + Number(isDown));
    const column = findClusterBreak(next.text, Math.min(head - line.from + 1, next.length), false);
    const inColumn = head - line.from < next.length ? next.from + column : endOf(next);
    // The paragraph above may have several lines.
    const at = isDown ? inColumn : Math.max(inColumn, reached);
    view.dispatch(selectingAcross(proposal, extending ? here.anchor : at, at));
    return true;
  };

  /** Home and End stay in the wanted paragraph, and pass the new words at a line's edge. */
  const toEdge = (isForward: boolean, extending: boolean) => (view: EditorView) => {
    const proposal = proposalIn(view.state);
    if (!proposal) return false;
    const [here, start] = [wantedSelection(proposal, view.state), movingEnd(view.state)];
    const { moved, hasPassedBreak } = edgeInBody(view, proposal, start, isForward);
    const head = here?.head ?? furthest(proposal, start.head, false);
    const reached =
      edgeInWords(view, proposal, head, isForward) ?? furthest(proposal, moved.head, isForward);
    const line = proposal.doc.lineAt(head);
    const [first, last] = isForward ? [head, endOf(line)] : [line.from, head];
    const at = Math.max(first, Math.min(last, reached));
    if (extending && !(hasPassedBreak && here)) return extend(view, here, at, moved);
    const isAsUsual = !hasPassedBreak && !proposal.placeOf(at).change;
    if (isAsUsual && !view.state.field(draft)?.isReversed) return false;
    view.dispatch(selectingAcross(proposal, extending && here ? here.anchor : at, at, moved));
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
          ...selecting(here.proposal, here.anchor),
          selection: { anchor: head, head: anchor },
        });
      return false;
    },
  });

  const toSide: typeof toEdge = (isRight, extending) => (view) => {
    const direction = view.textDirectionAt(movingEnd(view.state).head);
    return toEdge(isRight === (direction === Direction.LTR), extending)(view);
  };
  const byWords: typeof toEdge = (isRight, extending) => stepping(isRight, extending, byWord);

  const bindings = [false, true].flatMap((isOn): KeyBinding[] => {
    const [side, vertical, edge] = isOn
      ? ["ArrowRight", "ArrowDown", "End"]
      : ["ArrowLeft", "ArrowUp", "Home"];
    const by = (motion: typeof toEdge) => ({ run: motion(isOn, false), shift: motion(isOn, true) });
    return [
      { key: side, ...by(stepping) },
      { key: `Mod-${side}`, mac: `Alt-${side}`, ...by(byWords) },
      { key: vertical, ...by(toNextLine) },
      { key: edge, ...by(toEdge) },
      { mac: `Cmd-${side}`, ...by(toSide) },
      { key: `Mod-${edge}`, ...by(toTextEdge) },
      { mac: `Cmd-${vertical}`, ...by(toTextEdge) },
      fromAnchor(isOn ? "PageDown" : "PageUp"),
    ];
  });
  return Prec.high(keymap.of(bindings));
}

/** Moves the selection's head, unless neither end is or was at a suggestion. */
function extend(
  view: EditorView,
  here: WantedSelection | undefined,
  to: number,
  moved?: SelectionRange,
): boolean {
  if (!here || ![here.anchor, here.head, to].some((at) => here.proposal.placeOf(at).change))
    return false;
  view.dispatch(selectingAcross(here.proposal, here.anchor, to, moved));
  return true;
}

/** The editor's selection, with its head at the end that the user moves. */
function movingEnd(state: EditorState): SelectionRange {
  const { main } = state.selection;
  return state.field(draft)?.isReversed ? EditorSelection.range(main.head, main.anchor) : main;
}

/** The wanted position for a motion that ends `at` one in the body. Struck-out words come before their new ones. */
function furthest(proposal: Proposal, at: number, isForward: boolean): number {
  const change = proposal.changes.find(({ from, to }) => from <= at && at <= to);
  if (!change) return proposal.wanted(at, 1) as number;
  return proposal.rangeOf(change)[isForward && at === change.to ? "to" : "from"];
}

type Step = (proposal: Proposal, head: number, isForward: boolean) => number;

const byCharacter: Step = ({ doc }, head, isForward) => {
  const line = doc.lineAt(head);
  const next = line.from + findClusterBreak(line.text, head - line.from, isForward);
  const way = isForward ? 1 : -1;
  const at = next === head ? head + way : next;
  return at > 0 && doc.sliceString(at - 1, at + 1) === "\r\n" ? at + way : at;
};

/** As the editor's own: past any spaces and line breaks, and then a run of letters or of punctuation. */
const byWord: Step = (proposal, head, isForward) => {
  const kindOf = proposal.state(head).charCategorizer(head);
  for (let [at, kind] = [head, CharCategory.Space]; ; ) {
    const next = byCharacter(proposal, at, isForward);
    if (next < 0 || next > proposal.doc.length) return at;
    const passed = kindOf(proposal.doc.sliceString(Math.min(at, next), Math.max(at, next)));
    if (kind !== CharCategory.Space && passed !== kind) return at;
    [at, kind] = [next, passed];
  }
};
