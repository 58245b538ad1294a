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
/** Keys that come closer together than this are one step. */
const PAUSE_MILLIS = 500;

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

/** When the user last edited. */
const editMillis = StateField.define<number>({
  create: () => 0,
  update: (millis, transaction) =>
    transaction.docChanged && !transaction.annotation(Transaction.remote)
      ? (transaction.annotation(Transaction.time) ?? millis)
      : millis,
});

/** It waits for a pause, since it would cut a word that is being typed into two steps. */
export function dividerIfDue(state: EditorState, nowMillis: number): TransactionSpec | undefined {
  if (nowMillis - state.field(editMillis) < PAUSE_MILLIS) return undefined;
  const due = state.field(changesSinceDivider) >= CHANGES_BETWEEN_DIVIDERS;
  if (!due || undoDepth(state) + redoDepth(state) === 0) return undefined;
  return { effects: divider.of(null), annotations: isolateHistory.of("full") };
}

/** Whether it changes the text or its formatting. */
export function isEdit({ docChanged, effects }: Transaction): boolean {
  return docChanged || effects.some((effect) => effect.is(patch));
}

/** How many characters an edit deleted and typed in one place. */
export interface Size {
  readonly deleted: number;
  readonly typed: number;
}

const sizes = StateEffect.define<{ places: readonly Size[]; isMove: boolean }>();

const keptSizes = invertedEffects.of((edit) => {
  const places: Size[] = [];
  edit.changes.iterChangedRanges((from, to, start, end) => {
    places.push({ deleted: to - from, typed: end - start });
  });
  const isMove = edit.isUserEvent("move") || editsOf(edit).some(({ isMove }) => isMove);
  return edit.docChanged ? [sizes.of({ places, isMove })] : [];
});

/** The edits of the step that a transaction reverses, the latest first. */
export function editsOf({ effects }: Transaction) {
  return effects.flatMap((effect) => (effect.is(sizes) ? effect.value : []));
}

/** Whether its step is a divider, or keys that deleted just what they had typed. */
export function reversesNothing(reversal: Transaction): boolean {
  if (isEdit(reversal)) return false;
  const places = editsOf(reversal).flatMap(({ places }) => places);
  return places.length > 0
    ? places.reduce((sum, { typed, deleted }) => sum + typed - deleted, 0) === 0
    : reversal.effects.some((effect) => effect.is(divider));
}

export type Direction = "undo" | "redo";

/**
 * The transactions that take the next step in a direction: any that do nothing, and then the step's own, which
 * colleagues may have left nothing to do. If there is no such step, they all do nothing.
 */
export function nextReversal(state: EditorState, direction: Direction): Transaction[] {
  const transactions: Transaction[] = [];
  const command = direction === "undo" ? undo : redo;
  const dispatch = (transaction: Transaction) => transactions.push(transaction);
  while (command({ state: transactions.at(-1)?.state ?? state, dispatch })) {
    if (!reversesNothing(transactions.at(-1) as Transaction)) break;
  }
  return transactions;
}

/** Undo and redo of the user's own edits only. Their positions are mapped over others' changes. */
export const myHistory: Extension = [
  history({ minDepth: MAX_STEPS, newGroupDelay: PAUSE_MILLIS }),
  editMillis,
  changesSinceDivider,
  keptSizes,
  invertedEffects.of(({ effects }) => effects.filter((effect) => effect.is(divider))),
  ViewPlugin.define((view) => {
    setInterval(() => {
      const due = dividerIfDue(view.state, Date.now());
      if (due) redraw(view, due);
    }, 1_000);
    return {};
  }),
];
