import type { Story } from "../laptop";
import { locate, type Range } from "./anchored-range";
import { formsOf } from "./comments/copied-words";
import type { Origin } from "./origins";

/** Words that were typed in more pieces are judged by their first so many. */
const MAX_PIECES = 200;

/** Where deleted words stand again, as the copies that a paste, an undo or a restore has made of them. */
export function standingCopies(story: Story, origins: readonly Origin[]): Range[] {
  return origins
    .filter(({ text }) => /\S/.test(text))
    .slice(0, MAX_PIECES)
    .flatMap(({ first, text }) => {
      const last = first && { author: first.author, number: first.number + [...text].length - 1 };
      return first && last ? formsOf(story, { first, last }).slice(1) : [];
    })
    .flatMap((copy) => locate(story, copy) ?? [])
    .filter(({ from, to }) => from < to);
}
