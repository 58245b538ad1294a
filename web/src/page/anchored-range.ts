import type { Id, Story } from "../laptop";

export interface Range {
  from: number;
  to: number;
}

/** Some words, named by their first and last characters, so that they are followed through any edits. */
export interface AnchoredRange {
  readonly first: Id;
  readonly last: Id;
}

/** Undefined for an empty range. */
export function anchor(story: Story, { from, to }: Range): AnchoredRange | undefined {
  if (from >= to) return undefined;
  const [first, last] = [story.caretAt(from + 1).left, story.caretAt(to).left];
  return first && last && { first, last };
}

/** With all that has been typed among them. Empty if they are gone, and undefined if they have yet to arrive. */
export function locate(story: Story, { first, last }: AnchoredRange): Range | undefined {
  const [start, end] = [placeOf(story, first), placeOf(story, last)];
  return start && end && { from: start.from, to: Math.max(start.from, end.to) };
}

/** The same for one character. O(log n). */
export function placeOf(story: Story, character: Id): Range | undefined {
  const range = story.replica.rangeOf(character, character);
  return range?.section === story.sectionName ? { from: range.from, to: range.to } : undefined;
}
