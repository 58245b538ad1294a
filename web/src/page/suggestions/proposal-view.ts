import type { EditorState, TransactionSpec } from "@codemirror/state";
import type { Range } from "../anchored-range";
import type { Looks } from "../formatting/edit-plan";
import { draft, setDraft } from "./draft";
import type { Proposal } from "./proposal";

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
  if (range.from === 0 && range.to === state.doc.length)
    return { from: 0, to: proposal.doc.length };
  const change = own && proposal.changes.find((each) => each.to === own.to);
  if (change && range.from === main.from && range.to === main.to) {
    const start = proposal.rangeOf(change).from;
    const head = main.empty ? own.head : own.anchor;
    if (main.anchor === main.from) from = start + Math.min(own.anchor, head);
    if (main.anchor === main.to) to = start + Math.max(own.anchor, head);
  }
  return from === undefined || to === undefined || to < from ? undefined : { from, to };
}

/** Puts the caret at a wanted position, or selects up to `head` in the same new words. */
export function selecting(
  proposal: Proposal,
  anchor: number,
  head = anchor,
  pending: Looks = {},
): TransactionSpec {
  const { at, change, offset = 0 } = proposal.placeOf(anchor);
  const own = change && { ...change, anchor: offset, head: offset + head - anchor, pending };
  return {
    selection: { anchor: at },
    effects: setDraft.of(own),
    userEvent: "select",
    scrollIntoView: true,
  };
}
