import {
  EditorSelection,
  type EditorState,
  type SelectionRange,
  StateField,
  Transaction,
  type TransactionSpec,
} from "@codemirror/state";
import type { Range } from "../anchored-range";
import type { Looks } from "../formatting/edit-plan";
import { setPending } from "../formatting/kept-formatting";
import { draft, setDraft } from "./draft";
import type { Proposal } from "./proposal";

/** Gives undefined while Suggest is off. */
export type ProposalIn = (state: EditorState) => Proposal | undefined;

/**
 * What the user meant to select, which decides whether it has the suggested words at its ends. An exact
 * selection was made by wanted positions.
 */
export const selectionKind = StateField.define<"exact" | "match" | "word" | "stretch">({
  create: () => "stretch",
  update(kind, transaction) {
    const { selection, newDoc } = transaction;
    if (!selection || transaction.annotation(Transaction.remote)) return kind;
    if (transaction.effects.some((effect) => effect.is(setDraft))) return "exact";
    if (transaction.isUserEvent("select.search")) return "match";
    if (!transaction.isUserEvent("select.pointer")) return "stretch";
    const { from, to } = selection.main;
    const isWord =
      to - from < newDoc.lineAt(from).length && !/\s/.test(newDoc.sliceString(from, to));
    return isWord ? "word" : "stretch";
  },
});

/**
 * The wanted position of the selection's end that faces one `way`. It takes in the new words there that end
 * its paragraph, or else those letters that end its word.
 */
function wantedEnd(
  proposal: Proposal,
  state: EditorState,
  at: number,
  way: -1 | 1,
): number | undefined {
  const inner = proposal.wanted(at, way < 0 ? 1 : -1);
  const kind = state.field(selectionKind);
  const isAtInsertion = proposal.changes.some(({ from, to }) => from === at && to === at);
  if (inner === undefined || !isAtInsertion || kind === "match") return inner;
  const end = way < 0 ? "from" : "to";
  if (kind === "stretch" && state.doc.lineAt(at)[end] === at)
    return proposal.doc.lineAt(inner)[end];
  const word = proposal.state(inner).wordAt(inner);
  const isInWord = word && word.from < inner && inner < word.to && state.wordAt(at)?.[end] === at;
  return isInWord ? word[end] : inner;
}

/**
 * The wanted range for one of the body, or for the selection, which may reach into new words. Undefined
 * if it has only a part of some struck-out words, so that nobody can tell which new words are meant.
 */
export function wantedRange(
  proposal: Proposal,
  state: EditorState,
  range: Range = state.selection.main,
): Range | undefined {
  const [{ main }, own] = [state.selection, state.field(draft)];
  let from = proposal.wanted(range.from, 1);
  let to = proposal.wanted(range.to, range.from < range.to ? -1 : 1);
  const isSelection = range.from === main.from && range.to === main.to;
  if (isSelection && !main.empty) {
    from = wantedEnd(proposal, state, range.from, -1);
    to = wantedEnd(proposal, state, range.to, 1);
  } else if (own && main.from <= range.from && range.to <= main.to && !main.empty) {
    // A colleague's new words have split the selection. Its outer parts still end where it does.
    const whole = wantedRange(proposal, state);
    if (range.from === main.from) from = whole?.from;
    if (range.to === main.from) to = whole?.from;
    if (range.to === main.to) to = whole?.to;
  }
  if (range.from === 0 && range.to === state.doc.length && state.field(selectionKind) !== "exact")
    return { from: 0, to: proposal.doc.length };
  const change = own && proposal.changes.find((each) => each.to === own.to);
  if (change && isSelection) {
    const start = proposal.rangeOf(change).from;
    const head = main.empty ? own.head : own.anchor;
    if (main.anchor === main.from) from = start + Math.min(own.anchor, head);
    if (main.anchor === main.to) to = start + Math.max(own.anchor, head);
    const far = own.far && proposal.changes.find((each) => each.to === own.far?.to);
    if (far && own.far) {
      const end = proposal.rangeOf(far).from + own.far.offset;
      if (far.to < own.to) from = end;
      else to = end;
    }
  }
  return from === undefined || to === undefined || to < from ? undefined : { from, to };
}

/** The selection, by wanted positions. The user began at `anchor`, and moves `head`. */
export interface WantedSelection extends Range {
  readonly proposal: Proposal;
  readonly anchor: number;
  readonly head: number;
}

export function wantedSelection(
  proposal: Proposal | undefined,
  state: EditorState,
): WantedSelection | undefined {
  const range = proposal && wantedRange(proposal, state);
  if (!range) return undefined;
  const [{ main }, own] = [state.selection, state.field(draft)];
  const isBackward = main.empty
    ? own && own.head < own.anchor
    : main.head < main.anchor !== !!own?.isReversed;
  const [anchor, head] = isBackward ? [range.to, range.from] : [range.from, range.to];
  return { ...range, proposal, anchor, head };
}

/** Puts the caret at a wanted position, or selects up to `head` in the same new words. */
export function selecting(
  proposal: Proposal,
  anchor: number,
  head = anchor,
  pending: Looks = {},
): TransactionSpec {
  const { at, change, offset = 0 } = proposal.placeOf(anchor);
  const own = change && { ...change, anchor: offset, head: offset + head - anchor };
  return {
    selection: { anchor: at },
    effects: [setDraft.of(own), setPending.of(pending)],
    userEvent: "select",
    scrollIntoView: true,
  };
}

/**
 * Selects between two wanted positions.
 *
 * @param moved the editor's own motion to `head`, which has the side of a wrap and the column to keep
 */
export function selectingAcross(
  proposal: Proposal,
  anchor: number,
  head: number,
  moved?: SelectionRange,
): TransactionSpec {
  const [start, { at, change, offset = 0 }] = [proposal.placeOf(anchor), proposal.placeOf(head)];
  if (!change) {
    const range = EditorSelection.range(start.at, at, moved?.goalColumn, undefined, moved?.assoc);
    return { ...selecting(proposal, anchor), selection: EditorSelection.create([range]) };
  }
  if (start.change === change) return selecting(proposal, anchor, head);
  const far = start.change && { ...start.change, offset: start.offset ?? 0 };
  return {
    ...selecting(proposal, head),
    selection: { anchor: at, head: start.at },
    effects: [
      setDraft.of({ ...change, anchor: offset, head: offset, isReversed: true, far }),
      setPending.of({}),
    ],
  };
}
