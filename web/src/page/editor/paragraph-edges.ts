import { EditorSelection, type SelectionRange } from "@codemirror/state";
import type { EditorView, KeyBinding } from "@codemirror/view";

/**
 * On a paragraph's first or last line, Home and End go to its first or last position. CodeMirror looks for
 * the edge on the screen, and stops inside a number in Arabic, or after an empty cell.
 */
export const paragraphEdgeKeys: KeyBinding[] = [
  { key: "Home", run: toEdge(-1, false), shift: toEdge(-1, true) },
  { key: "End", run: toEdge(1, false), shift: toEdge(1, true) },
];

/** A caret at that edge of the paragraph, if it is on the same line of the screen as `head`. */
export function paragraphEdge(
  view: EditorView,
  { head, assoc }: SelectionRange,
  way: -1 | 1,
): SelectionRange | undefined {
  const line = view.state.doc.lineAt(head);
  const edge = way < 0 ? line.from : line.to - Number(line.text.endsWith("\r"));
  const inward = way < 0 ? 1 : -1;
  const [here, there] = [
    view.coordsAtPos(head, assoc < 0 ? -1 : 1),
    view.coordsAtPos(edge, inward),
  ];
  if (!here || !there || there.top >= here.bottom || here.top >= there.bottom) return undefined;
  return EditorSelection.cursor(edge, inward);
}

function toEdge(way: -1 | 1, extending: boolean) {
  return (view: EditorView): boolean => {
    const { main } = view.state.selection;
    const edge = paragraphEdge(view, main, way);
    if (!edge) return false;
    const range = extending ? EditorSelection.range(main.anchor, edge.head) : edge;
    view.dispatch({
      selection: EditorSelection.create([range]),
      scrollIntoView: true,
      userEvent: "select",
    });
    return true;
  };
}
