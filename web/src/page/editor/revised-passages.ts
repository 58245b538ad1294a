import { invertedEffects, isolateHistory } from "@codemirror/commands";
import {
  EditorState,
  type Extension,
  StateEffect,
  StateField,
  Transaction,
} from "@codemirror/state";

/** The least that the review takes for a moved passage. */
const PASSAGE_LENGTH = 8;

/** Some text of an edit, in UTF-16 units and in separate ranges. */
interface Extent {
  length: number;
  pieces: number;
  longest: number;
}

/** Stored with an undo step that wrote a passage. A copy stands for words that the user deleted. */
const wrote = StateEffect.define<Extent & { isCopy: boolean }>();

/** A composition that is under way joins the step before it, whose extent then says nothing. */
const composed = StateEffect.define<null>();

const lastCut = StateField.define<string>({
  create: () => "",
  update(cut, transaction) {
    if (!transaction.isUserEvent("delete.cut")) return cut;
    let text = "";
    transaction.changes.iterChangedRanges((from, to) => {
      text += transaction.startState.sliceDoc(from, to);
    });
    return text;
  },
});

/**
 * Notes how much each paste, move, restore, undo and redo wrote, for `revertsRevision`. Each of them
 * is an undo step of its own, so that only others' changes can alter what that step deletes.
 */
export const revisedPassages: Extension = [
  lastCut,
  invertedEffects.of((transaction) => passageOf(transaction) ?? []),
  invertedEffects.of((transaction) =>
    transaction.docChanged && transaction.annotation(Transaction.userEvent) === "input.type.compose"
      ? [composed.of(null)]
      : [],
  ),
  EditorState.transactionExtender.of((transaction) =>
    passageOf(transaction) ? { annotations: isolateHistory.of("full") } : null,
  ),
];

/**
 * Whether an undo or a redo would take away a passage that somebody else has since revised. This step
 * or a later one may then put the old wording back, far from that revision, where the review would not
 * compare the two. So it must be refused.
 *
 * The history maps a step over others' changes. If they deleted some of the passage, the step deletes
 * less than was written. If they typed in it, the step deletes more pieces. Their words stay and are
 * marked, which is enough unless the passage was a copy.
 */
export function revertsRevision(transaction: Transaction): boolean {
  const written = transaction.effects.find((effect) => effect.is(wrote))?.value;
  if (!written || transaction.effects.some((effect) => effect.is(composed))) return false;
  const { deleted } = extentsOf(transaction);
  return deleted.length < written.length || (written.isCopy && deleted.pieces > written.pieces);
}

function passageOf(transaction: Transaction): StateEffect<unknown>[] | undefined {
  // Typed words, and replaced matches, are undone in their own sentence, which is then marked.
  const isInPlace = ["input.type", "input.replace"].some((kind) => transaction.isUserEvent(kind));
  if (isInPlace || transaction.annotation(Transaction.remote)) return undefined;
  const { deleted, inserted } = extentsOf(transaction);
  if (inserted.length === 0) return undefined;
  const cut = transaction.startState.field(lastCut);
  let isMove = transaction.isUserEvent("move.drop");
  transaction.changes.iterChanges((_from, _to, _start, _end, text) => {
    isMove ||= cut !== "" && text.length === cut.length && text.toString() === cut;
  });
  if (!isMove && inserted.longest < PASSAGE_LENGTH) return undefined;
  return [wrote.of({ ...inserted, isCopy: isMove || deleted.longest >= PASSAGE_LENGTH })];
}

function extentsOf({ changes }: Transaction): { deleted: Extent; inserted: Extent } {
  const deleted = { length: 0, pieces: 0, longest: 0 };
  const inserted = { ...deleted };
  const add = (extent: Extent, length: number) => {
    extent.length += length;
    extent.pieces += Math.sign(length);
    extent.longest = Math.max(extent.longest, length);
  };
  changes.iterChangedRanges((from, to, start, end) => {
    add(deleted, to - from);
    add(inserted, end - start);
  });
  return { deleted, inserted };
}
