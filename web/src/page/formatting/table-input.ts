import { EditorSelection, type Extension } from "@codemirror/state";
import { EditorView, keymap } from "@codemirror/view";
import type { Story } from "../../laptop";

/** Keeps keys in the cell that the user pointed at, and each figure in its own cell and row. */
export function tableInput(story: Story): Extension {
  const rowAt = ({ state }: EditorView, at: number) => {
    const line = state.doc.lineAt(at);
    const isRow = story.formatting.paragraphStyle(line.from, line.to) === "row";
    return isRow ? { from: line.from, to: line.to - Number(line.text.endsWith("\r")) } : undefined;
  };

  /** Only a tab at the row's end is deleted. The caret passes any other. */
  const passTab = (way: -1 | 1) => (view: EditorView) => {
    const { head, empty } = view.state.selection.main;
    const tab = Math.min(head, head + way);
    const row = empty && view.state.sliceDoc(tab, tab + 1) === "\t" && rowAt(view, head);
    if (!row || tab + 1 === row.to) return false;
    view.dispatch({ selection: { anchor: head + way }, userEvent: "select" });
    return true;
  };

  const addRow = (view: EditorView) => {
    const { head, empty } = view.state.selection.main;
    const row = empty && !view.state.readOnly && rowAt(view, head);
    if (!row || head === row.from || head === row.to) return false;
    view.dispatch({
      changes: { from: row.to, insert: "\n" },
      selection: { anchor: row.to + 1 },
      scrollIntoView: true,
      userEvent: "input",
    });
    return true;
  };

  /** CodeMirror takes the far half of an empty cell for the start of the next. */
  const moveVertically = (isDown: boolean) => (view: EditorView) => {
    const { main } = view.state.selection;
    if (!main.empty || story.formatting.count === 0) return false;
    const { head, goalColumn = 0 } = view.moveVertically(main, isDown);
    const row = rowAt(view, head);
    const x = view.contentDOM.getBoundingClientRect().left + goalColumn;
    for (const gap of row ? view.contentDOM.querySelectorAll(".cell-gap") : []) {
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
      { key: "Backspace", run: passTab(-1), shift: passTab(-1) },
      { key: "Mod-Backspace", mac: "Alt-Backspace", run: passTab(-1) },
      { key: "Delete", run: passTab(1) },
      { key: "Mod-Delete", mac: "Alt-Delete", run: passTab(1) },
      { key: "Enter", run: addRow, shift: addRow },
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
