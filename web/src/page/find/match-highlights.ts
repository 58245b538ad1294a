import { type Extension, StateEffect, StateField } from "@codemirror/state";
import { Decoration, EditorView } from "@codemirror/view";
import type { Query } from "./query";

const MATCH = Decoration.mark({ class: "cm-searchMatch" });
const SELECTED = Decoration.mark({ class: "cm-searchMatch cm-searchMatch-selected" });

/** Says what the find bar looks for, or with null that it is closed. */
export const setQuery = StateEffect.define<Query | null>();

export const shownQuery = StateField.define<Query | null>({
  create: () => null,
  update: (query, { effects }) =>
    effects.reduce((last, effect) => (effect.is(setQuery) ? effect.value : last), query),
});

/** Tints the matches that are on screen. */
export const matchHighlights: Extension = [
  shownQuery,
  EditorView.decorations.of(({ state, visibleRanges }) => {
    const query = state.field(shownQuery);
    if (!query) return Decoration.none;
    const { main } = state.selection;
    return Decoration.set(
      visibleRanges
        .flatMap(({ from, to }) => [...query.matches(state.doc, from, to)])
        .map(({ from, to }) =>
          (from === main.from && to === main.to ? SELECTED : MATCH).range(from, to),
        ),
    );
  }),
];
