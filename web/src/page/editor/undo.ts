import {
  history,
  invertedEffects,
  isolateHistory,
  redo,
  redoDepth,
  undo,
  undoDepth,
} from "@codemirror/commands";
import {
  type EditorState,
  type Extension,
  type StateCommand,
  StateEffect,
  StateField,
  Transaction,
  type TransactionSpec,
} from "@codemirror/state";
import { ViewPlugin } from "@codemirror/view";
import { patch } from "../formatting/patches";
import { redraw } from "./unreported-selection";

/** About half a minute of the busiest story. */
const CHANGES_BETWEEN_DIVIDERS = 20_000;
const MAX_STEPS = 1_000;

/**
 * An empty undo step. CodeMirror accumulates all remote changes in a mapping on the newest step,
 * and each addition costs more as that mapping grows. A divider starts a new mapping, at the price
 * of clearing the redo stack.
 */
const divider = StateEffect.define<null>();

const changesSinceDivider = StateField.define<number>({
  create: () => 0,
  update(count, transaction) {
    if (transaction.effects.some((effect) => effect.is(divider))) return 0;
    let sum = count;
    if (transaction.annotation(Transaction.remote)) {
      transaction.changes.iterChangedRanges(() => sum++);
    }
    return sum;
  },
});

export function dividerIfDue(state: EditorState): TransactionSpec | undefined {
  const due = state.field(changesSinceDivider) >= CHANGES_BETWEEN_DIVIDERS;
  if (!due || undoDepth(state) + redoDepth(state) === 0) return undefined;
  return { effects: divider.of(null), annotations: isolateHistory.of("full") };
}

/** Whether it changes the text or its formatting. */
export function isEdit({ docChanged, effects }: Transaction): boolean {
  return docChanged || effects.some((effect) => effect.is(patch));
}

/** Repeats a command until it has made an edit, or has nothing left to do. */
function pastDividers(command: StateCommand): StateCommand {
  return ({ state, dispatch }) => {
    let current = state;
    let hasEdited = false;
    const follow = (transaction: Transaction) => {
      hasEdited = isEdit(transaction);
      current = transaction.state;
      dispatch(transaction);
    };
    while (!hasEdited) {
      if (!command({ state: current, dispatch: follow })) break;
    }
    return true;
  };
}

export const undoMine = pastDividers(undo);
export const redoMine = pastDividers(redo);

/** Undo and redo of the user's own edits only. Their positions are mapped over others' changes. */
export const myHistory: Extension = [
  history({ minDepth: MAX_STEPS }),
  changesSinceDivider,
  invertedEffects.of(({ effects }) => effects.filter((effect) => effect.is(divider))),
  ViewPlugin.define((view) => {
    setInterval(() => {
      const due = dividerIfDue(view.state);
      if (due) redraw(view, due);
    }, 1_000);
    return {};
  }),
];
