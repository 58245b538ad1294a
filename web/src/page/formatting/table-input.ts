import { EditorSelection, type Extension } from "@codemirror/state";
import { EditorView, keymap } from "@codemirror/view";
import type { Story } from "../../laptop";
import { selectedLooks } from "./commands";
import { tableKeys } from "./table-keys";

/** Keeps keys in the cell that the user pointed at, and each figure in its own cell and row. */
export function tableInput(story: Story): Extension {
  const keys = tableKeys(
    ({ state }) => {
      const { from, to } = state.selection.main;
      return selectedLooks(story, state).paragraph === "row"
        ? { doc: state.doc, from, to }
        : undefined;
    },
    (view, { at, to = at, insert = "" }) =>
      view.dispatch({
        changes: { from: at, to, insert },
        selection: { anchor: at + insert.length },
        scrollIntoView: true,
        userEvent: at < to ? "delete" : insert ? "input" : "select",
      }),
  );

  /** CodeMirror takes the far half of an empty cell for the start of the next. */
  const moveVertically = (isDown: boolean) => (view: EditorView) => {
    const { main } = view.state.selection;
    if (!main.empty || story.formatting.count === 0) return false;
    const { head, goalColumn = 0 } = view.moveVertically(main, isDown);
    const x = view.contentDOM.getBoundingClientRect().left + goalColumn;
    for (const gap of view.contentDOM.querySelectorAll(".cell-gap")) {
      const { left, right } = gap.getBoundingClientRect();
      if (x < left + 1 || x > right - 1 || view.posAtDOM(gap) !== head - 1) continue;
      const caret = EditorSelection.cursor(head - 1, 1, undefined, goalColumn);
      view.dispatch({
        selection: EditorSelection.create([caret]),
        scrollIntoView: true,
        userEvent: "select",
      });
      return true;
    }
    return false;
  };

  return [
    keymap.of([
      ...keys,
      { key: "ArrowDown", run: moveVertically(true) },
      { key: "ArrowUp", run: moveVertically(false) },
    ]),
    // A press on the tab after a cell is a press at that cell's end, and a double click does not select it.
    EditorView.mouseSelectionStyle.of((view, press) => {
      const gapAt = ({ clientX, clientY }: MouseEvent) =>
        view.root.elementFromPoint(clientX, clientY)?.closest(".cell-gap");
      const pressed = press.button === 0 && press.detail < 3 && !press.shiftKey && gapAt(press);
      if (!pressed) return null;
      let anchor = view.posAtDOM(pressed);
      return {
        update({ changes }) {
          anchor = changes.mapPos(anchor);
        },
        get(event) {
          const gap = gapAt(event);
          const head = gap ? view.posAtDOM(gap) : view.posAtCoords(event, false);
          return EditorSelection.single(anchor, head);
        },
      };
    }),
  ];
}
