import type { Id, ReadonlyReplica } from "../../laptop";
import type { AnchoredRange } from "../anchored-range";

/** So much of what was cut on each side must have been pasted with the words. */
const CONTEXT_LENGTH = 40;
/** A paste is looked for in so many of its author's steps after the cut, and no longer cut is followed. */
const STEPS_SEARCHED = 20_000;

/**
 * The copy of some deleted words that was made by whoever cut them, if they pasted it in one go, with
 * the words that were cut around it. So "12" is followed when its sentence moves, however far.
 */
export function pastedCopyOf(
  replica: ReadonlyReplica,
  words: AnchoredRange,
): AnchoredRange | undefined {
  const { history } = replica;
  const [first, last] = [deletionOf(replica, words.first), deletionOf(replica, words.last)];
  const cut = first && history.transactionOf(first.author, first.number);
  if (!cut || last?.author !== cut.author || last.number < first.number || last.number >= cut.to)
    return undefined;
  if (cut.to - cut.from > STEPS_SEARCHED) return undefined;
  const { author } = cut;
  const deletedBy = (from: number, to: number) =>
    history
      .editsOf(author, Math.max(cut.from, from), Math.min(cut.to, to))
      .flatMap((edit) => (edit.kind === "delete" ? edit.target : []))
      .map((target) => history.logs.of(target.author).characters.text(target.from, target.to))
      .join("");
  const before = deletedBy(first.number - CONTEXT_LENGTH, first.number).trimStart();
  const own = deletedBy(first.number, last.number + 1);
  const all = before + own + deletedBy(last.number + 1, last.number + CONTEXT_LENGTH).trimEnd();
  for (const edit of history.editsOf(author, cut.from, cut.to + STEPS_SEARCHED)) {
    if (edit.kind !== "insert") continue;
    const at = edit.text.indexOf(all);
    const paste = at >= 0 && history.transactionOf(author, edit.number);
    if (!paste) continue;
    // A few letters could well be in other words by chance, so they must be all that was pasted.
    const pasted = [...edit.text].slice(0, paste.to - edit.number).join("");
    if (all.length < CONTEXT_LENGTH && pasted.trim() !== all.trim()) continue;
    const number = edit.number + [...edit.text.slice(0, at + before.length)].length;
    return { first: { author, number }, last: { author, number: number + [...own].length - 1 } };
  }
  return undefined;
}

/** The first step that deleted a character. */
function deletionOf(replica: ReadonlyReplica, character: Id): Id | undefined {
  let found: Id | undefined;
  replica.walk(character, "next", { isPast: () => false }, (stretch) => {
    const [, deletion] = stretch.stepsOn(character.number - stretch.typed.step);
    found = deletion && { author: deletion.author, number: deletion.step };
    return false;
  });
  return found;
}
