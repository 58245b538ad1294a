import { StateEffect, StateField, Transaction } from "@codemirror/state";
import { Decoration, EditorView } from "@codemirror/view";
import { drawn } from "./drawn-change";
import type { OwnChange } from "./proposal";
import type { SuggestedChange } from "./suggested-change";

/**
 * The user's own suggestion that their selection is in. The editor's selection is anchored at its `to`,
 * and `anchor` and `head` go on from there, into its new words. `head` counts if that selection is empty.
 */
export interface Draft extends SuggestedChange {
  readonly anchor: number;
  readonly head: number;
  /** The user began at the far end of the editor's selection, so this is the end that moves. */
  readonly isReversed?: boolean;
  /** Another of the user's suggestions, if the selection's far end is so far into its new words. */
  readonly far?: (OwnChange & { readonly offset: number }) | undefined;
}

export const setDraft = StateEffect.define<Draft | undefined>();

export const draft = StateField.define<Draft | undefined>({
  create: () => undefined,
  update(old, transaction) {
    const { changes, effects, selection, docChanged } = transaction;
    const set = effects.find((effect) => effect.is(setDraft));
    if (set || !old) return set?.value;
    if (transaction.isUserEvent("select.pointer")) return undefined;
    if (!transaction.annotation(Transaction.remote)) {
      if (docChanged || (selection && (old.isReversed || selection.main.anchor !== old.to)))
        return undefined;
      const isGivenUp = selection?.main.empty && !transaction.startState.selection.main.empty;
      return isGivenUp ? { ...old, head: old.anchor } : old;
    }
    const { anchor, head } = transaction.newSelection.main;
    const moved = <Change extends SuggestedChange>(change: Change, to: number): Change => ({
      ...change,
      from: Math.min(to, changes.mapPos(change.from, 1)),
      to,
    });
    return { ...moved(old, anchor), far: old.far && moved(old.far, head) };
  },
  provide: (field) =>
    EditorView.decorations.compute([field, "selection"], (state) => {
      const [own, { main }] = [state.field(field), state.selection];
      if (!own) return Decoration.none;
      const { anchor, far } = own;
      const head = main.empty ? own.head : main.head < main.anchor ? 0 : own.text.length;
      const near = drawn(state.doc, own, {
        chosen: { from: Math.min(anchor, head), to: Math.max(anchor, head) },
      });
      if (!far) return Decoration.set(near, true);
      const chosen =
        far.to < own.to ? { from: far.offset, to: far.text.length } : { from: 0, to: far.offset };
      return Decoration.set(near.concat(drawn(state.doc, far, { chosen })), true);
    }),
});
