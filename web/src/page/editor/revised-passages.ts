import { invertedEffects, isolateHistory } from "@codemirror/commands";
import {
  type ChangeDesc,
  EditorState,
  type Extension,
  StateEffect,
  StateField,
  type Text,
  Transaction,
} from "@codemirror/state";
import { sentencesOf } from "../review/sentences";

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

interface Passage {
  from: number;
  to: number;
  text: string;
}

/** Stored with the step that completes a move: its copy. What others type at either end joins its range. */
const movedTo = StateEffect.define<Passage>({ map: (copy, changes) => mapped(copy, changes, 1) });

const lastCut = lastRemoved((transaction) => transaction.isUserEvent("delete.cut"));
const lastDeleted = lastRemoved(
  (transaction) =>
    transaction.isUserEvent("delete") && extentsOf(transaction).deleted.longest >= PASSAGE_LENGTH,
);

const lastPasted = StateField.define<Passage | undefined>({
  create: () => undefined,
  update: (pasted, transaction) =>
    transaction.isUserEvent("input.paste")
      ? insertedBy(transaction)
      : pasted && mapped(pasted, transaction.changes, -1),
});

/**
 * Notes how much each paste, move, restore, undo and redo wrote, for `revertsRevision`. Each of them
 * is an undo step of its own, so that only others' changes can alter what that step deletes.
 */
export const revisedPassages: Extension = [
  lastCut,
  lastDeleted,
  lastPasted,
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
 * marked, which is enough unless the passage was a copy. A step may not touch their change at all, as when
 * it deleted the original, so the step that completes a move also knows where the copy is.
 */
export function revertsRevision(transaction: Transaction): boolean {
  const { effects, startState } = transaction;
  if (effects.some((effect) => effect.is(composed))) return false;
  if (effects.some((effect) => effect.is(movedTo) && isRevised(effect.value, startState.doc)))
    return true;
  const written = effects.find((effect) => effect.is(wrote))?.value;
  if (!written) return false;
  const { deleted } = extentsOf(transaction);
  return deleted.length < written.length || (written.isCopy && deleted.pieces > written.pieces);
}

/** Whether a copy reads otherwise now, or its first or last sentence has been added to. */
function isRevised({ from, to, text }: Passage, doc: Text): boolean {
  const now = doc.sliceString(from, to);
  if (now === text) return false;
  const start = now.indexOf(text);
  const ends = [start, start + text.length];
  return (
    start < 0 || sentencesOf(now).some((each) => ends.some((at) => each.from < at && at < each.to))
  );
}

function passageOf(transaction: Transaction): StateEffect<unknown>[] | undefined {
  // Typed words, and replaced matches, are undone in their own sentence, which is then marked.
  const isInPlace = ["input.type", "input.replace"].some((kind) => transaction.isUserEvent(kind));
  if (isInPlace || transaction.annotation(Transaction.remote)) return undefined;
  const { deleted, inserted } = extentsOf(transaction);
  if (inserted.length === 0) {
    const copy = deleted.longest >= PASSAGE_LENGTH && copyLeftBy(transaction);
    return copy ? [movedTo.of(copy)] : undefined;
  }
  const isPaste = transaction.isUserEvent("input.paste");
  const { startState } = transaction;
  const removed = [startState.field(lastCut), isPaste ? startState.field(lastDeleted) : ""];
  let isMove = transaction.isUserEvent("move.drop");
  transaction.changes.iterChanges((_from, _to, _start, _end, text) => {
    isMove ||= removed.some(
      (cut) => cut !== "" && text.length === cut.length && text.toString() === cut,
    );
  });
  if (!isMove && inserted.longest < PASSAGE_LENGTH) return undefined;
  const extent = wrote.of({ ...inserted, isCopy: isMove || deleted.longest >= PASSAGE_LENGTH });
  // An undo puts words back in their own sentence, so what is typed beside them is marked there.
  const isPlaced = isPaste || transaction.isUserEvent("move.drop");
  const copy = isMove && isPlaced && insertedBy(transaction);
  return copy ? [extent, movedTo.of(copy)] : [extent];
}

/** The last paste as it now reads, if this delete takes away its original. */
function copyLeftBy(transaction: Transaction): Passage | undefined {
  const pasted = transaction.startState.field(lastPasted);
  if (!pasted || removedBy(transaction).trim() !== pasted.text.trim()) return undefined;
  const { from, to } = mapped(pasted, transaction.changes, -1);
  return to - from >= PASSAGE_LENGTH
    ? { from, to, text: transaction.newDoc.sliceString(from, to) }
    : undefined;
}

function lastRemoved(counts: (transaction: Transaction) => boolean): StateField<string> {
  return StateField.define({
    create: () => "",
    update: (text, transaction) => (counts(transaction) ? removedBy(transaction) : text),
  });
}

function removedBy({ changes, startState }: Transaction): string {
  let text = "";
  changes.iterChangedRanges((from, to) => {
    text += startState.sliceDoc(from, to);
  });
  return text;
}

function insertedBy({ changes }: Transaction): Passage | undefined {
  let passage: Passage | undefined;
  changes.iterChanges((_from, _to, from, to, text) => {
    if (from < to) passage = { from, to, text: text.toString() };
  });
  return passage;
}

/** @param growth 1 if what is inserted at either end joins the range */
function mapped(passage: Passage, changes: ChangeDesc, growth: 1 | -1): Passage {
  // An extender maps an undo's effects over no change to the new text, though they are about the old.
  if (changes.empty) return passage;
  const { from, to, text } = passage;
  // The history does not map a step's effects over a composition that joins it.
  const map = (at: number, side: number) => changes.mapPos(Math.min(at, changes.length), side);
  return { from: map(from, -growth), to: map(to, growth), text };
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
