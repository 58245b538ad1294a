import type { Id, Story } from "../laptop";

/**
 * Where a character is in the text: an empty range if it has been deleted, and undefined if this
 * replica lacks it. O(log n).
 */
export function placeOf(story: Story, character: Id): { from: number; to: number } | undefined {
  const to = story.positionOf({ left: character });
  if (to === undefined) return undefined;
  const isLeftOf = (position: number) => {
    const { left } = story.caretAt(position);
    return left?.author === character.author && left.number === character.number;
  };
  if (!isLeftOf(to)) return { from: to, to };
  // A position inside a surrogate pair has the pair on its left.
  return { from: to - (isLeftOf(to - 1) ? 2 : 1), to };
}
