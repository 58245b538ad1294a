import { findClusterBreak, StateEffect, StateField, type Text } from "@codemirror/state";
import { Decoration, EditorView } from "@codemirror/view";
import { drawn, type SuggestedChange } from "./suggested-change";

export const setDraft = StateEffect.define<SuggestedChange | undefined>();

/** The suggestion that is being typed. The caret is at its end. */
export const draft = StateField.define<SuggestedChange | undefined>({
  create: () => undefined,
  update(old, { changes, effects }) {
    const set = effects.find((effect) => effect.is(setDraft));
    if (set || !old || changes.empty) return set ? set.value : old;
    const to = changes.mapPos(old.to, -1);
    return { from: Math.min(to, changes.mapPos(old.from, 1)), to, text: old.text };
  },
  provide: (field) =>
    EditorView.decorations.from(field, (change) => Decoration.set(change ? drawn(change) : [])),
});

/** The draft after an edit that goes on from its end, if `edit` does. */
export function extended(
  old: SuggestedChange,
  edit: SuggestedChange,
  doc: Text,
): SuggestedChange | undefined {
  if (edit.from === old.to) return { from: old.from, to: edit.to, text: old.text + edit.text };
  if (edit.to !== old.to || edit.text !== "") return undefined;
  return old.text === "" && edit.from < old.from ? edit : backspaced(old, doc);
}

/** Takes back its last new word, or strikes out one more. */
export function wordBackspaced(old: SuggestedChange, doc: Text): SuggestedChange {
  const withoutLastWord = (text: string) => text.trimEnd().replace(/(?<!\S)\S+$/, "");
  if (old.text) return { ...old, text: withoutLastWord(old.text) };
  const line = doc.lineAt(old.from);
  if (old.from === line.from) return backspaced(old, doc);
  return { ...old, from: line.from + withoutLastWord(doc.sliceString(line.from, old.from)).length };
}

/** Takes back its last new letter, or strikes out one more. */
export function backspaced({ from, to, text }: SuggestedChange, doc: Text): SuggestedChange {
  if (text) return { from, to, text: text.slice(0, findClusterBreak(text, text.length, false)) };
  const line = doc.lineAt(from);
  const start =
    from > line.from ? line.from + findClusterBreak(line.text, from - line.from, false) : from - 1;
  return { from: Math.max(0, start), to, text };
}
