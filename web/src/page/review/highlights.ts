import type { Range as Decorated } from "@codemirror/state";
import { Decoration, type EditorView } from "@codemirror/view";
import type { Range } from "./sentences";

export const UNCHECKED = Decoration.mark({ class: "clash" });
export const CHECKED = Decoration.mark({ class: "half-checked" });
export const MISSED = Decoration.mark({ class: "missed" });
export const CURRENT = Decoration.mark({ class: "current" });

/** Highlights places in the text. Where only a deletion is left, the characters beside it are. */
export function highlights(
  view: EditorView,
  places: readonly Range[],
  mark: Decoration,
): Decorated<Decoration>[] {
  const { doc } = view.state;
  const width = (text: string) => (text.length === 2 && [...text].length === 1 ? 2 : 1);
  const ranges = places.map(({ from, to }) => {
    if (from < to) return { from, to };
    const before = Math.max(0, from - width(doc.sliceString(Math.max(0, from - 2), from)));
    return { from: before, to: Math.min(doc.length, to + width(doc.sliceString(to, to + 2))) };
  });
  // A big delete leaves thousands of places on one spot, and so many nested highlights overflow the stack.
  let end = 0;
  return ranges
    .sort((a, b) => a.from - b.from)
    .flatMap(({ from, to }) => {
      const start = Math.max(from, end);
      end = Math.max(end, to);
      return start < to ? mark.range(start, to) : [];
    });
}
