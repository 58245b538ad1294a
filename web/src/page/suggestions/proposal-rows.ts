/** To the editor, all the rows that some new words wrap over are one position. This measures them on the screen. */
import { EditorSelection, type SelectionRange } from "@codemirror/state";
import type { EditorView } from "@codemirror/view";
import { paragraphEdge } from "../editor/paragraph-edges";
import { type CaretBox, caretBoxes } from "./drawn-change";
import type { Proposal } from "./proposal";
import { pointedAt } from "./proposal-pointer";

type Box = Omit<CaretBox, "offset">;

/** The editor's own Home or End, which goes on past any line break that the user has struck out. */
export function edgeInBody(
  view: EditorView,
  proposal: Proposal,
  start: SelectionRange,
  isForward: boolean,
): { moved: SelectionRange; hasPassedBreak: boolean } {
  const way = isForward ? 1 : -1;
  for (let from = start; ; ) {
    const moved = paragraphEdge(view, from, way) ?? view.moveToLineBoundary(from, isForward);
    const next = moved.head - Number(!isForward);
    const isStruckBreak =
      proposal.changes.some((each) => each.from <= next && next < each.to) &&
      view.state.sliceDoc(next, next + 1) === "\n";
    if (!isStruckBreak) return { moved, hasPassedBreak: from !== start };
    from = EditorSelection.cursor(moved.head + way, way);
  }
}

/** The wanted position at which the caret's row begins or ends, if it does so inside the user's new words. */
export function edgeInWords(
  view: EditorView,
  proposal: Proposal,
  head: number,
  isForward: boolean,
): number | undefined {
  const row = caretBox(view, proposal, head);
  for (const { change, boxes } of wrappedBeside(view, proposal, head)) {
    const onRow = boxes.filter((box) => row && areOnOneRow(box, row));
    const offset = onRow.at(isForward ? -1 : 0)?.offset;
    if (offset !== undefined && offset !== (isForward ? change.text.length : 0))
      return proposal.rangeOf(change).from + offset;
  }
  return undefined;
}

/** The wanted position one row up or down, if that is in the same paragraph, and new words wrap there. */
export function inNextRow(
  view: EditorView,
  proposal: Proposal,
  head: number,
  isDown: boolean,
): number | undefined {
  if (wrappedBeside(view, proposal, head).length === 0) return undefined;
  const row = caretBox(view, proposal, head);
  if (!row) return undefined;
  const y = (row.top + row.bottom) / 2 + (isDown ? 1 : -1) * view.defaultLineHeight;
  const { wanted } = pointedAt(view, proposal, { x: row.left, y });
  if (wanted === undefined || proposal.doc.lineAt(wanted).from !== proposal.doc.lineAt(head).from)
    return undefined;
  const reached = caretBox(view, proposal, wanted);
  return reached && !areOnOneRow(reached, row) ? wanted : undefined;
}

/** The user's changes whose new words take more than one row, in the paragraph where a wanted position is drawn. */
function wrappedBeside(view: EditorView, proposal: Proposal, head: number) {
  const line = view.state.doc.lineAt(proposal.placeOf(head).at);
  return proposal.changes
    .filter(({ to }) => line.from <= to && to <= line.to)
    .map((change) => ({ change, boxes: caretBoxes(view, change) }))
    .filter(({ boxes }) => boxes.some((box) => !areOnOneRow(box, boxes[0] as Box)));
}

function caretBox(view: EditorView, proposal: Proposal, wanted: number): Box | undefined {
  const { at, change, offset } = proposal.placeOf(wanted);
  const inWords = change && caretBoxes(view, change).findLast((box) => box.offset === offset);
  return inWords ?? view.coordsAtPos(at, view.state.selection.main.assoc || 1) ?? undefined;
}

function areOnOneRow(box: Box, row: Box): boolean {
  return box.top < row.bottom && row.top < box.bottom;
}
