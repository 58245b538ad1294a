import { Formatting, firstWhere, type Id, type Span, type Story, spansBetween } from "../../laptop";
import type { Splice } from "./wordings";

/** A run of characters by one author, which may have been deleted. */
export interface Letters {
  readonly first: Id;
  readonly text: string;
}

/** The inline styles of some characters, in the story's order, as if those were all its text. O(marks). */
export function stylesOfLetters({ replica, formatting }: Story, runs: readonly Letters[]): Span[] {
  if (formatting.count === 0) return [];
  let length = 0;
  const characters = runs.flatMap(({ first: { author, number }, text }) =>
    [...text].map((letter, index) => {
      length += letter.length;
      return { author, number: number + index, from: length - letter.length, to: length };
    }),
  );
  const rangeOf = (id: Id) => {
    const isIt = (each?: Id) => each?.author === id.author && each.number === id.number;
    const next =
      characters[firstWhere(characters, (each) => isIt(each) || replica.precedes(id, each))];
    const from = next?.from ?? length;
    return next && isIt(next) ? next : { from, to: from };
  };
  return new Formatting(replica, { has: () => true, rangeOf }).inlineSpans(0, length);
}

/** The styles that the words had which these splices type again, by positions in their result. */
export function stylesRestoredBy(story: Story, splices: readonly Splice[]): Span[] {
  const all = stylesOfLetters(
    story,
    splices.flatMap(({ letters }) => letters),
  );
  let [inserted, deleted] = [0, 0];
  return splices.flatMap(({ from, to, insert }) => {
    const own = spansBetween(all, inserted, inserted + insert.length, from + inserted - deleted);
    inserted += insert.length;
    deleted += to - from;
    return own;
  });
}
