import { StateEffect, StateField } from "@codemirror/state";
import { Decoration, type DecorationSet, EditorView } from "@codemirror/view";
import type { Range } from "../anchored-range";
import { redraw } from "../editor/unreported-selection";
import { highlights } from "../review/highlights";

const COMMENTED = Decoration.mark({ class: "commented" });
const CURRENT = Decoration.mark({ class: "current-comment" });

const replace = StateEffect.define<DecorationSet>();

/** The passages that have open comments. A keystroke only shifts them, and looks nothing up. */
export const commentHighlights = StateField.define<DecorationSet>({
  create: () => Decoration.none,
  update: (shown, { changes, effects }) =>
    effects.find((effect) => effect.is(replace))?.value ?? shown.map(changes),
  provide: (field) => EditorView.decorations.from(field),
});

export function highlightComments(view: EditorView, all: Range[], current: Range | undefined) {
  const isSome = ({ from, to }: Range) => from < to;
  const wanted = Decoration.set(
    [
      ...highlights(view, all.filter(isSome), COMMENTED),
      ...highlights(view, current && isSome(current) ? [current] : [], CURRENT),
    ],
    true,
  );
  if (spelled(wanted) !== spelled(view.state.field(commentHighlights)))
    redraw(view, { effects: replace.of(wanted) });
}

/** For comparing two sets. `RangeSet.eq` overlooks marks. */
function spelled(set: DecorationSet): string {
  const parts: string[] = [];
  for (const each = set.iter(); each.value; each.next())
    parts.push(`${each.from} ${each.to} ${each.value.spec.class}`);
  return parts.join();
}
