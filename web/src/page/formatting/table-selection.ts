import {
  EditorSelection,
  EditorState,
  type Extension,
  type Line,
  Transaction,
  type TransactionSpec,
} from "@codemirror/state";
import { EditorView, keymap } from "@codemirror/view";
import type { Story } from "../../laptop";
import type { Range } from "../anchored-range";
import { cellSelection, columnEnteredBy, missingColumn, selectingCell } from "./cell-caret";
import {
  type CellSelection,
  cellAt,
  cellsOf,
  columnAt,
  isRow,
  rowBeside,
  selectionOf,
  tableAround,
} from "./table";
import { pointedCell } from "./table-grid";

/** Puts the caret in the cell that the user pointed or arrowed at, and says which that is. */
export function tableSelection(story: Story): Extension {
  /** The tab is looked for first, since asking for a style reads all the marks of a story that is still opening. */
  const hasCells = (line: Line) => line.text.includes("\t") && isRow(story.formatting, line);

  /** Up and Down keep the column, once the caret is on its cell's first or last line. */
  const moveVertically = (way: -1 | 1) => (view: EditorView) => {
    const { state } = view;
    const { from, to, column } = cellSelection(state);
    const at = way < 0 ? from : to;
    const row = state.doc.lineAt(at);
    if (!hasCells(row)) return false;
    const cell = cellAt(row, at);
    const edge = way < 0 ? cell.from : cell.to;
    const [here, there] = [at, edge].map((each) => view.coordsAtPos(each, each < cell.to ? 1 : -1));
    const isWrapped = here && there && (there.top >= here.bottom || here.top >= there.bottom);
    if (isWrapped && column === undefined) return false;
    const number = row.number + way;
    if (number < 1 || number > state.doc.lines) return true;
    const other = rowBeside(state.doc, story.formatting, row, way);
    const line = state.doc.line(number);
    const next: CellSelection = other
      ? selectionOf(other, column ?? columnAt(row, at))
      : { from: line.from, to: way < 0 ? line.to : line.from };
    view.dispatch(selectingCell({ ...next, from: next.to }));
    return true;
  };

  /** A selection that leaves its cell has whole cells, so a cut takes none by halves. */
  const wholeCells = (transaction: Transaction): TransactionSpec | TransactionSpec[] => {
    const { selection, startState, docChanged, effects, newDoc: doc } = transaction;
    const isAimed = transaction.isUserEvent("select") && !transaction.isUserEvent("select.search");
    if (!selection || selection.main.empty || docChanged || !isAimed || effects.length > 0)
      return transaction;
    const { from, to, anchor, head, goalColumn } = selection.main;
    const [first, last] = [doc.lineAt(from), doc.lineAt(to)];
    const [startsInRow, endsInRow] = [first, last].map(hasCells);
    if (!(startsInRow || endsInRow) || (startsInRow && to <= cellAt(first, from).to))
      return transaction;
    const isWholeLines = to === last.from && (from === first.from || !startsInRow);
    let start = startsInRow ? cellAt(first, from).from : from;
    let end = endsInRow && !isWholeLines ? cellAt(last, to).to : to;
    // A key that shortens the selection gives up the cell that it has gone into.
    const old = startState.selection.main;
    if (old.anchor === anchor && !transaction.isUserEvent("select.pointer")) {
      if (anchor < head && to < end && end === old.head) end = cellAt(last, to).from - 1;
      if (head < anchor && start < from && start === old.head) start = cellAt(first, from).to + 1;
    }
    if (start === from && end === to) return transaction;
    const range =
      anchor < head
        ? EditorSelection.range(start, end, goalColumn)
        : EditorSelection.range(end, start, goalColumn);
    return [transaction, { selection: EditorSelection.create([range]), sequential: true }];
  };

  /** A screen reader sees only tabs, so it is told the headings of each cell that the caret enters. */
  const announceCell = (transaction: Transaction) => {
    const { selection, docChanged, startState, newDoc: doc } = transaction;
    if (!selection || docChanged || transaction.annotation(Transaction.remote)) return null;
    const row = doc.lineAt(selection.main.head);
    if (!hasCells(row)) return null;
    const column = columnEnteredBy(transaction) ?? columnAt(row, selection.main.head);
    const old = startState.selection.main.head;
    const wasInRow = doc.lineAt(old).from === row.from;
    if (wasInRow && (cellSelection(startState).column ?? columnAt(row, old)) === column)
      return null;
    const table = tableAround(doc, story.formatting, row);
    const [top = row] = table;
    const wordsOf = (cell?: Range) => (cell ? doc.sliceString(cell.from, cell.to) : "");
    const isTop = !rowBeside(doc, story.formatting, top, -1);
    const said = [
      isTop && `Row ${row.number - top.number + 1}`,
      column > 0 && wordsOf(cellsOf(row)[0]),
      `column ${column + 1}`,
      isTop && top !== row && wordsOf(cellsOf(top)[column]),
    ];
    const words = wordsOf(cellsOf(row)[column]) || "empty";
    return { effects: EditorView.announce.of(`${said.filter(Boolean).join(", ")}: ${words}`) };
  };

  return [
    missingColumn,
    EditorState.transactionFilter.of(wholeCells),
    EditorState.transactionExtender.of(announceCell),
    keymap.of([
      { key: "ArrowDown", run: moveVertically(1) },
      { key: "ArrowUp", run: moveVertically(-1) },
    ]),
    EditorView.mouseSelectionStyle.of((view, press) => {
      const pressed = press.button === 0 && press.detail < 3 && pointedAt(view, press);
      if (!pressed || press.shiftKey) return null;
      const isOnWords = pressed.cell.from < pressed.cell.to && !pressed.isBeside;
      if (press.detail === 2 && isOnWords) return null;
      let { from, to } = press.detail === 2 ? pressed.cell : { from: pressed.at, to: pressed.at };
      return {
        update({ changes }) {
          [from, to] = [changes.mapPos(from), changes.mapPos(to)];
        },
        get(event) {
          const head = pointedAt(view, event)?.at ?? view.posAtCoords(event, false);
          return head < from
            ? EditorSelection.single(to, head)
            : EditorSelection.single(from, Math.max(to, head));
        },
      };
    }),
    // No position stands for a cell that its row lacks. And after a tap, the browser has placed the caret.
    EditorView.domEventObservers({
      click(event, view) {
        const pointed = event.detail < 3 && !event.shiftKey && pointedAt(view, event);
        const { main } = view.state.selection;
        if (!pointed || !main.empty) return;
        const { cell, at } = pointed;
        const isThere = cell.from <= main.head && main.head <= cell.to;
        // A mouse has placed the caret at its press, and a colleague may have moved the rows since.
        if (
          isThere ? cell.column !== cellSelection(view.state).column : event.pointerType !== "mouse"
        )
          view.dispatch(selectingCell({ ...cell, from: at, to: at }, "select.pointer"));
      },
    }),
  ];
}

/** The cell under the pointer, the nearest position in it, and whether that is past its words. */
function pointedAt(view: EditorView, event: MouseEvent) {
  const pointed = pointedCell(view, event);
  if (!pointed) return undefined;
  const cell = selectionOf(pointed.row, pointed.column);
  const nearest = view.posAtCoords(event, false);
  const at = cell.from <= nearest && nearest <= cell.to ? nearest : cell.to;
  const end = view.coordsAtPos(cell.to, -1);
  return { cell, at, isBeside: at === cell.to && (!end || Math.abs(end.left - event.x) > 8) };
}
