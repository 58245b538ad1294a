import { StateEffect, StateField, Transaction } from "@codemirror/state";
import { Decoration, EditorView } from "@codemirror/view";

/** Tints the words that the page has opened at, until the user does anything. */
export function tint({ from, to }: { from: number; to: number }): StateEffect<unknown> {
  const field = StateField.define({
    create: () => Decoration.set(Decoration.mark({ class: "cm-searchMatch" }).range(from, to)),
    update: (marks, transaction) =>
      transaction.annotation(Transaction.userEvent)
        ? Decoration.none
        : marks.map(transaction.changes),
    provide: (field) => EditorView.decorations.from(field),
  });
  return StateEffect.appendConfig.of(field);
}
