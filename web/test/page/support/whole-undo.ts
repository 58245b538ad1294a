import type { StateCommand } from "@codemirror/state";
import { type Direction, nextReversal } from "../../../src/page/editor/undo";

/** A step's whole reversal, as CodeMirror's history has it, before the page leaves any part out. */
const whole =
  (direction: Direction): StateCommand =>
  ({ state, dispatch }) => {
    nextReversal(state, direction).forEach(dispatch);
    return true;
  };

export const [undoMine, redoMine] = [whole("undo"), whole("redo")];
