import type { Line, Text } from "@codemirror/state";
import type { EditorView, KeyBinding } from "@codemirror/view";
import type { Range } from "../anchored-range";

/** The caret goes `at` this position, and then types any `insert` over what is there up `to` another. */
export interface RowMove {
  readonly at: number;
  readonly to?: number;
  readonly insert?: string;
}

type Selection = Range & { doc: Text };
type Rule = (row: Line, selection: Selection) => RowMove | undefined;

/**
 * The keys that keep each figure in its own cell and row, whether it is typed or suggested.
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
  return [
    { key: "Backspace", run: by(passTab(-1)), shift: by(passTab(-1)) },
    { key: "Mod-Backspace", mac: "Alt-Backspace", run: by(deleteWord(-1)) },
    { key: "Delete", run: by(passTab(1)) },
    { key: "Mod-Delete", mac: "Alt-Delete", run: by(deleteWord(1)) },
    { key: "Enter", run: by(addRow), shift: by(addRow) },
    { key: "Tab", run: by(nextCell), shift: by(previousCell) },
  ];
}

export function endOf(row: Line): number {
  return row.to - Number(row.text.endsWith("\r"));
}

/** The caret passes whatever keeps two cells apart: a tab, unless it ends the row, and the break after the row. */
function passTab(way: -1 | 1): Rule {
  return (row, { from, to, doc }) => {
    if (from < to) return undefined;
    const next = way > 0 && to === endOf(row) && row.number < doc.lines && doc.line(row.number + 1);
    if (next) return row.from < to && next.from < endOf(next) ? { at: next.from } : undefined;
    const tab = Math.min(to, to + way);
    return row.text[tab - row.from] === "\t" && tab + 1 < endOf(row) ? { at: to + way } : undefined;
  };
}

/** The editor would take the spaces at a cell's edge and the tab beyond them for one word. */
function deleteWord(way: -1 | 1): Rule {
  return (row, selection) => {
    const { from, to } = selection;
    const beyond = (at: number) => row.text.charAt(Math.min(at, at + way) - row.from);
    let edge = to;
    while (/[^\S\t]/.test(beyond(edge))) edge += way;
    return from === to && edge !== to && beyond(edge) === "\t"
      ? { at: Math.min(edge, to), to: Math.max(edge, to) }
      : passTab(way)(row, selection);
  };
}

/** Enter does as usual only where that leaves no part of a row behind. */
const addRow: Rule = (row, { from, to }) => {
  const isInside = (at: number) => row.from < at && at < endOf(row);
  return row.from <= from && [from, to].some(isInside)
    ? { at: endOf(row), insert: "\n" }
    : undefined;
};

const nextCell: Rule = (row, { to }) => {
  const tab = row.text.indexOf("\t", to - row.from);
  return tab >= 0 ? { at: row.from + tab + 1 } : { at: endOf(row), insert: "\t" };
};

/** With no tab before the caret, this is the end of the row above. */
const previousCell: Rule = (row, { from }) => ({
  at: Math.max(0, row.from + row.text.substring(0, from - row.from).lastIndexOf("\t")),
});
