import type { Id, ReadonlyReplica } from "../../laptop";
import type { Part } from "./wordings";

/**
 * Checks a claim to have accepted a wording, which any laptop may write. It is true if its author
 * had typed exactly the new words and deleted exactly the old ones, at each part's place, and nothing
 * else. The node's `AcceptanceProof` has the same rule.
 */
export function provesAcceptance(
  replica: ReadonlyReplica,
  claim: Id,
  parts: readonly Part[],
): boolean {
  const { history } = replica;
  const isInBody = (character: Id) => replica.rangeOf(character, character)?.section === "body";
  const ends = parts.flatMap(({ passage, replaces }) => [
    passage.first,
    passage.last,
    replaces.left,
    replaces.right,
  ]);
  if (parts.length === 0 || ends.some((end) => end && !isInBody(end))) return false;
  // New words may lie beyond an end of the passage if the change reaches that end.
  const has = ({ passage, replaces }: Part, character: Id, isNew: boolean) => {
    const [{ first, last, quote }, { from, to, left, right }] = [passage, replaces];
    return (
      (!left || replica.precedes(left, character)) &&
      (!right || replica.precedes(character, right)) &&
      ((isNew && from === 0) || !replica.precedes(character, first)) &&
      ((isNew && to === quote.length) || !replica.precedes(last, character))
    );
  };
  const done = parts.map((part) => ({ part, typed: "", deleted: "" }));
  const doneAt = (character: Id, isNew: boolean) =>
    isInBody(character) ? done.find(({ part }) => has(part, character, isNew)) : undefined;
  for (const edit of history.editsOf(claim.author, 0, claim.number)) {
    if (edit.kind === "insert") {
      const there = doneAt(edit, true);
      if (!there) return false;
      there.typed += edit.text;
    } else if (edit.kind === "delete") {
      const { author, from: number, to: end } = edit.target;
      const there = doneAt({ author, number }, false);
      if (!there) return false;
      there.deleted += history.logs.of(author).characters.text(number, end);
    }
  }
  return done.every(
    ({ part: { text, passage, replaces }, typed, deleted }) =>
      typed === text && deleted === passage.quote.slice(replaces.from, replaces.to),
  );
}
