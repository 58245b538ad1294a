import type { Line, Text } from "@codemirror/state";
import type { EditorView, KeyBinding } from "@codemirror/view";
import type { Range } from "../anchored-range";
import { endOf } from "./table-rule";

/** The caret goes `at` this position, and then types any `insert`. */
export interface RowMove {
  readonly at: number;
  readonly insert?: string;
}

type Selection = Range & { doc: Text };
type Rule = (row: Line, selection: Selection) => RowMove | undefined;

/**
 * The keys that go from cell to cell, whether those are typed or suggested.
 *
 * @param selectionInRow gives the user's text and selection, if that is in a table
 */
export function tableKeys(
  selectionInRow: (view: EditorView) => Selection | undefined,
  move: (view: EditorView, move: RowMove) => void,
): KeyBinding[] {
  const by = (rule: Rule) => (view: EditorView) => {
    const selection = view.state.readOnly ? undefined : selectionInRow(view);
    const wanted = selection && rule(selection.doc.lineAt(selection.to), selection);
    if (wanted) move(view, wanted);
    return !!wanted;
  };
  return [{ key: "Tab", run: by(nextCell), shift: by(previousCell) }];
}

const nextCell: Rule = (row, { to }) => {
  const tab = row.text.indexOf("\t", to - row.from);
  return tab >= 0 ? { at: row.from + tab + 1 } : { at: endOf(row), insert: "\t" };
};

/** With no tab before the caret, this is the end of the row above. */
const previousCell: Rule = (row, { from }) => ({
  at: Math.max(0, row.from + row.text.substring(0, from - row.from).lastIndexOf("\t")),
});
