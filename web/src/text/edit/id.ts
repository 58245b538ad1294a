import type { Author } from "./author";
import { checkArgument } from "./preconditions";

/** No author takes more steps than this. */
export const MAX_STEPS = 2 ** 28;

/** One step of one author. A character's permanent identity is the step that inserted it. */
export interface Id {
  readonly author: Author;
  readonly number: number;
}

/** The steps that `author` numbered from `from` up to, but excluding, `to`. */
export interface IdRange {
  readonly author: Author;
  readonly from: number;
  readonly to: number;
}

export function id(author: Author, number: number): Id {
  return { author, number: checkStep(number) };
}

export function checkStep(number: number): number {
  checkArgument(0 <= number && number < MAX_STEPS, "a step number is out of range");
  return number;
}

export function idRange(author: Author, from: number, to: number): IdRange {
  checkArgument(0 <= from && from < to && to <= MAX_STEPS, "an id range is empty or too far");
  return { author, from, to };
}
