/**
 * Draws the open suggestions in the body, and knows on which side of their new words the caret is.
 * To the editor both sides are one position, so `others-words.ts` asks here what a key was aimed at.
 */
import { type EditorState, StateEffect, StateField, Transaction } from "@codemirror/state";
import { Decoration, type DecorationSet, EditorView } from "@codemirror/view";
import { rememberScreen } from "../editor/aimed-press";
import { redraw } from "../editor/unreported-selection";
import { draft, setDraft } from "./draft";
import { drawn } from "./drawn-change";
import type { SuggestedChange } from "./suggested-change";

export interface ShownChange extends SuggestedChange {
  readonly user: string;
}

/** A selection that was made after some new words, or on them, and not before them. */
export type Side = "after" | "on";

interface Shown {
  readonly changes: readonly ShownChange[];
  /** The user, while Suggest is on. Keys then reach their own words. */
  readonly suggester: string | undefined;
  /** Of the selection's anchor. */
  readonly side: Side | undefined;
  readonly decorations: DecorationSet;
}

const show = StateEffect.define<readonly ShownChange[]>();
export const setSuggester = StateEffect.define<string | undefined>();
/** For a selection whose maker knows better than the rule in `sideAfter`. */
export const setSide = StateEffect.define<Side | "before">();

export const NOTHING_SHOWN: Shown = {
  changes: [],
  suggester: undefined,
  side: undefined,
  decorations: Decoration.none,
};

export const shownSuggestions = StateField.define<Shown>({
  create: () => NOTHING_SHOWN,
  update(old, transaction) {
    const { effects, changes, newDoc, newSelection } = transaction;
    const replaced = effects.find((effect) => effect.is(show));
    const switched = effects.find((effect) => effect.is(setSuggester));
    const mapped = changes.empty
      ? old.changes
      : old.changes.map((each) => {
          const to = changes.mapPos(each.to, -1);
          return { ...each, from: Math.min(to, changes.mapPos(each.from, 1)), to };
        });
    const now = {
      ...old,
      changes: replaced?.value ?? mapped,
      suggester: switched ? switched.value : old.suggester,
    };
    const side = sideAfter(transaction, old, now);
    const own = transaction.state.field(draft);
    const isDraftMoved = own?.to !== transaction.startState.field(draft)?.to;
    const isSame =
      !replaced &&
      !switched &&
      !isDraftMoved &&
      side === old.side &&
      !(side && transaction.selection);
    if (isSame) return { ...now, decorations: old.decorations.map(changes) };

    const { anchor } = newSelection.main;
    const isOwn = ({ user }: ShownChange) => user === now.suggester;
    const taken = new Set([own, ...now.changes.filter(isOwn)].map((each) => each?.text && each.to));
    const all = now.changes.flatMap((change) => {
      if (isOwn(change)) return drawn(newDoc, change, {});
      const [isHere, isRival] = [change.to === anchor, taken.has(change.to)];
      if (change.text) taken.add(change.to);
      const chosen = isHere && side === "on" ? { from: 0, to: change.text.length } : undefined;
      return drawn(newDoc, change, {
        by: change.user,
        isBeforeCaret: isHere && !!side,
        isRival,
        chosen,
      });
    });
    return { ...now, side, decorations: Decoration.set(all, true) };
  },
  provide: (field) => EditorView.decorations.from(field, ({ decorations }) => decorations),
});

/**
 * A caret that is put at some new words is after them. One that was there first, or has typed its way
 * there, is before them. A selection that is made back from after them is on them.
 */
function sideAfter(transaction: Transaction, old: Shown, now: Shown): Side | undefined {
  const { effects, selection, docChanged, startState } = transaction;
  const { anchor, head, empty } = transaction.newSelection.main;
  const given = effects.find((effect) => effect.is(setSide))?.value;
  if (given) return given === "before" ? undefined : given;
  const ifWords = (shown: Shown) => (wordsAt(shown, anchor) ? "after" : undefined);
  if (now.suggester !== old.suggester)
    return old.side ?? (empty && startState.field(draft)?.text ? "after" : ifWords(now));
  if (transaction.annotation(Transaction.remote) || !(selection || docChanged))
    return old.side === "after" ? ifWords(now) : old.side;
  if (effects.some((effect) => effect.is(setDraft) && effect.value)) return undefined;
  if (!empty)
    return old.side && anchor === startState.selection.main.anchor && head < anchor
      ? "on"
      : undefined;
  if (docChanged) return transaction.isUserEvent("delete.backward") ? ifWords(old) : undefined;
  return transaction.isUserEvent("select") ? ifWords(now) : undefined;
}

/** New words at a position that the user's keys cannot reach. The user's own there would come first. */
function wordsAt({ changes, suggester }: Shown, at: number): ShownChange | undefined {
  const here = changes.filter(({ to, text }) => to === at && text !== "");
  return here.some(({ user }) => user === suggester) ? undefined : here[0];
}

export function othersWordsAt(state: EditorState, at: number): ShownChange | undefined {
  return state.field(draft)?.to === at ? undefined : wordsAt(state.field(shownSuggestions), at);
}

export function showSuggestions(view: EditorView, changes: readonly ShownChange[]): void {
  const spelled = (all: readonly ShownChange[]) =>
    JSON.stringify(all.map(({ from, to, text, spans, user }) => [from, to, text, spans, user]));
  if (spelled(changes) === spelled(view.state.field(shownSuggestions).changes)) return;
  rememberScreen(view);
  redraw(view, { effects: show.of(changes) });
}
