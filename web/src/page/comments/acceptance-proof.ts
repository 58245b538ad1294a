import type { Id, Passage, ReadonlyReplica, Replaced } from "../../laptop";

/**
 * Checks a claim to have accepted a suggestion, which any laptop may write. It is true if its author
 * had typed exactly the new words and deleted exactly the old ones, at the suggestion's place. The
 * node's `AcceptanceProof` has the same rule.
 */
export function provesAcceptance(
  replica: ReadonlyReplica,
  claim: Id,
  { first, last, quote }: Passage,
  { from, to, left, right }: Replaced,
  newWords: string,
): boolean {
  const { history } = replica;
  const isInBody = (character: Id) => replica.rangeOf(character, character)?.section === "body";
  if ([first, last, left, right].some((end) => end && !isInBody(end))) return false;
  // New words may lie beyond an end of the passage if the change reaches that end.
  const isInPassage = (character: Id, isNew: boolean) =>
    isInBody(character) &&
    (!left || replica.precedes(left, character)) &&
    (!right || replica.precedes(character, right)) &&
    ((isNew && from === 0) || !replica.precedes(character, first)) &&
    ((isNew && to === quote.length) || !replica.precedes(last, character));
  let [typed, deleted] = ["", ""];
  for (const edit of history.editsOf(claim.author, 0, claim.number)) {
    if (edit.kind === "insert") {
      if (!isInPassage(edit, true)) return false;
      typed += edit.text;
    } else if (edit.kind === "delete") {
      const { author, from: number, to: end } = edit.target;
      if (!isInPassage({ author, number }, false)) return false;
      deleted += history.logs.of(author).characters.text(number, end);
    }
  }
  return typed === newWords && deleted === quote.slice(from, to);
}
