import type { Line, Range, Text } from "@codemirror/state";
import { Decoration, type DecorationSet, type EditorView } from "@codemirror/view";

/** Decorates each paragraph that is drawn, for a facet such as `EditorView.decorations`. */
export function forVisibleLines(
  decorate: (line: Line, doc: Text) => Range<Decoration> | false,
): (view: EditorView) => DecorationSet {
  return ({ viewport, state: { doc } }) => {
    const ranges: Range<Decoration>[] = [];
    for (let at = viewport.from; at <= Math.min(viewport.to, doc.length); ) {
      const line = doc.lineAt(at);
      const range = decorate(line, doc);
      if (range) ranges.push(range);
      at = line.to + 1;
    }
    return Decoration.set(ranges);
  };
}
