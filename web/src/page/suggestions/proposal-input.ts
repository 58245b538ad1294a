import {
  deleteCharBackwardStrict,
  deleteCharForward,
  deleteGroupBackward,
  deleteGroupForward,
} from "@codemirror/commands";
import { type EditorState, type Extension, Prec, type Transaction } from "@codemirror/state";
import { type Command, EditorView, keymap } from "@codemirror/view";
import type { Range } from "../anchored-range";
import { cellSelection, missingCellEffects } from "../formatting/cell-caret";
import { comesOffByKey } from "../formatting/commands";
import { copyOf, putOnClipboard } from "../formatting/formatted-copy";
import { tableKeys } from "../formatting/table-keys";
import type { Proposal } from "./proposal";
import { type ProposalIn, selectingAcross, wantedSelection } from "./proposal-view";

/**
 * Lets the editing keys and the clipboard reach the user's own suggested words, which the editor
 * takes for a decoration. Away from those, each does as usual.
 *
 * @param replace edits a wanted range
 * @param unstyle takes the style off the paragraph that starts at a wanted position, or refuses
 */
export function proposalInput(
  proposalIn: ProposalIn,
  replace: (range: Range, text: string, userEvent: string) => void,
  unstyle: (at: number) => void,
): Extension {
  const remove = (range: Range) => replace(range, "", "delete");
  const selected = ({ state }: EditorView) => wantedSelection(proposalIn(state), state);

  const deleting = (command: Command) => (view: EditorView) => {
    const here = view.state.selection.main.empty && selected(view);
    if (!here) return false;
    const range = deletedBy(command, here.proposal, here);
    if (!here.proposal.touches(range)) return false;
    if (range.from < range.to) remove(range);
    return true;
  };

  /** What a copy, a cut or a drag takes, if it touches a suggestion. */
  const taken = (state: EditorState, orParagraph = false) => {
    const here = wantedSelection(proposalIn(state), state);
    if (!here) return undefined;
    const { proposal } = here;
    const isCaret = here.from === here.to && state.selection.main.empty;
    const range = isCaret && orParagraph ? proposal.doc.lineAt(here.to) : here;
    if (range.from === range.to || !proposal.touches(range)) return undefined;
    return { range, words: copyOf(proposal, proposal.doc, range) };
  };

  const copy = ({ clipboardData, type }: ClipboardEvent, view: EditorView) => {
    const copied = taken(view.state, type === "copy");
    if (!copied || !clipboardData) return false;
    putOnClipboard(clipboardData, copied.words);
    if (type === "copy") return true;
    if (view.state.selection.main.empty) replace(copied.range, "", "delete.cut");
    else view.dispatch(view.state.replaceSelection(""), { userEvent: "delete.cut" });
    return true;
  };

  const dragstart = ({ dataTransfer }: DragEvent, { state }: EditorView) => {
    const dragged = taken(state);
    if (dragged && dataTransfer) putOnClipboard(dataTransfer, dragged.words);
    return false;
  };

  /** The editor sets a drag's plain text itself, after `dragstart`. */
  const draggedText = EditorView.clipboardOutputFilter.of((text, state) => {
    const { from, to } = state.selection.main;
    return (text === state.sliceDoc(from, to) && taken(state)?.words.text) || text;
  });

  const inTable = tableKeys(
    (view) => {
      const here = selected(view);
      if (!here) return undefined;
      const { doc } = here.proposal;
      const { from, to } = doc.lineAt(here.to);
      return here.proposal.paragraphStyle(from, to) === "row"
        ? { ...here, doc, styles: here.proposal, column: cellSelection(view.state).column }
        : undefined;
    },
    (view, { insert, ...cell }) => {
      if (insert) return replace(cell, insert, "input");
      const spec = selectingAcross(proposalIn(view.state) as Proposal, cell.from, cell.to);
      view.dispatch({ ...spec, effects: [spec.effects ?? [], missingCellEffects(cell)].flat() });
    },
  );

  const makePlain = (mustBeEmpty: boolean) => (view: EditorView) => {
    const here = selected(view);
    if (!here || here.from < here.to) return false;
    const line = here.proposal.doc.lineAt(here.to);
    const { from, to } = line;
    if (from < here.to || (mustBeEmpty && from < to)) return false;
    const { proposal } = here;
    if (!comesOffByKey(proposal.paragraphStyle(from, to), proposal, proposal.doc, line))
      return false;
    unstyle(from);
    return true;
  };

  const backspace = deleting(deleteCharBackwardStrict);
  return Prec.high([
    keymap.of([
      ...inTable,
      { key: "Backspace", run: makePlain(false) },
      { key: "Enter", run: makePlain(true) },
      { key: "Backspace", run: backspace, shift: backspace },
      { key: "Delete", run: deleting(deleteCharForward) },
      { key: "Mod-Backspace", mac: "Alt-Backspace", run: deleting(deleteGroupBackward) },
      { key: "Mod-Delete", mac: "Alt-Delete", run: deleting(deleteGroupForward) },
    ]),
    EditorView.domEventHandlers({ copy, cut: copy, dragstart }),
    draggedText,
  ]);
}

/** The wanted range that a command would delete. */
function deletedBy(command: Command, proposal: Proposal, selection: Range): Range {
  let range = selection;
  const dispatch = ({ changes }: Transaction) =>
    changes.iterChangedRanges((from, to) => {
      const isInCrlf = (at: number) => proposal.doc.sliceString(at - 1, at + 1) === "\r\n";
      range = { from: from - Number(isInCrlf(from)), to: to + Number(isInCrlf(to)) };
    });
  // These commands need no more of a view than this.
  command({ state: proposal.state(selection.from, selection.to), dispatch } as EditorView);
  return range;
}
