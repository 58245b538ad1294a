import type { Text } from "@codemirror/state";
import type { EditorView, KeyBinding } from "@codemirror/view";
import {
  type CellSelection,
  columnAt,
  endOf,
  type ParagraphStyles,
  rowBeside,
  selectionOf,
  tableAround,
  widthOf,
} from "./table";

/** This is selected, and then any `insert` is typed there. */
export interface RowMove extends CellSelection {
  readonly insert?: string;
}

type Selection = CellSelection & { doc: Text; styles: ParagraphStyles };

/**
 * Tab and Shift+Tab select the next and the previous cell, whether those are typed or suggested.
 * After the last cell Tab adds a row, or a column while the table has only its headings.
 *
 * @param selectionInRow gives the user's text and selection, if that is in a table
 */
export function tableKeys(
  selectionInRow: (view: EditorView) => Selection | undefined,
  move: (view: EditorView, move: RowMove) => void,
): KeyBinding[] {
  const by = (way: -1 | 1) => (view: EditorView) => {
    const selection = view.state.readOnly ? undefined : selectionInRow(view);
    if (selection) move(view, cellBeside(selection, way));
    return !!selection;
  };
  return [{ key: "Tab", run: by(1), shift: by(-1) }];
}

function cellBeside({ doc, styles, from, column }: Selection, way: -1 | 1): RowMove {
  const row = doc.lineAt(from);
  const table = tableAround(doc, styles, row);
  const width = widthOf(table);
  const next = (column ?? columnAt(row, from)) + way;
  if (0 <= next && next < width) return selectionOf(row, next);
  const other = rowBeside(doc, styles, row, way);
  if (other) return selectionOf(other, way > 0 ? 0 : width - 1);
  if (way < 0) return selectionOf(row, 0);
  return { from: endOf(row), to: endOf(row), insert: table.length > 1 ? "\n" : "\t" };
}
