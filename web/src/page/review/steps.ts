import {
  type AttributedText,
  type Author,
  firstWhere,
  type Id,
  type IdRange,
  type ReadonlyReplica,
  type Step,
  type Story,
} from "../../laptop";
import type { Range } from "./sentences";

/** Whether the author of `later` had received `earlier` by then: the happened-before relation. */
export function had(replica: ReadonlyReplica, later: Step, earlier: Step): boolean {
  if (later.author === earlier.author) return later.step >= earlier.step;
  return later.burst > earlier.burst && !replica.wereUnaware(later, earlier);
}

export function stepOf({ history }: ReadonlyReplica, author: Author, step: number): Step {
  return { author, step, burst: history.logs.of(author).burstOf(step) };
}

export function idOf({ author, step }: Pick<Step, "author" | "step">): Id {
  return { author, number: step };
}

export function rangeOf({ author, step }: Pick<Step, "author" | "step">): IdRange {
  return { author, from: step, to: step + 1 };
}

/** The steps that typed some characters of a stretch, and then those of each delete that hit them. */
export function rangesOn(stretch: AttributedText, from = 0, to = stretch.size): IdRange[] {
  const lasts = stretch.stepsOn(to - 1);
  return stretch.stepsOn(from).map(({ author, step }, index) => {
    const last = (lasts[index] as Step).step;
    return { author, from: Math.min(step, last), to: Math.max(step, last) + 1 };
  });
}

/**
 * The steps that typed or deleted in a range of a text, from each author's `first` on.
 *
 * @param hasEnds whether the deleted text at its two ends counts as in it
 */
export function stepsOn(
  text: Pick<Story, "stretches">,
  range: Range,
  first: (author: Author) => number,
  hasEnds = true,
): IdRange[] {
  return text
    .stretches(range.from, range.to, ({ author, step }) => step < first(author))
    .flatMap((stretch) => {
      const { at, length } = stretch;
      if (length === 0)
        return hasEnds || (range.from < at && at < range.to) ? rangesOn(stretch) : [];
      if (Math.max(at, range.from) >= Math.min(at + length, range.to)) return [];
      const { author, step } = stretch.typedAt(range.from);
      return { author, from: step, to: stretch.typedAt(range.to - 1).step + 1 };
    })
    .map(({ author, from, to }) => ({ author, from: Math.max(from, first(author)), to }))
    .filter(({ from, to }) => from < to);
}

/** The same steps in as few ranges as can hold them, with each author's together and in order. */
export function joined(ranges: Iterable<IdRange>): IdRange[] {
  return StepSet.of(ranges).ranges;
}

export function groupBy<K, T>(items: Iterable<T>, keyOf: (item: T) => K): Map<K, T[]> {
  const groups = new Map<K, T[]>();
  for (const item of items) {
    const group = groups.get(keyOf(item));
    if (group) group.push(item);
    else groups.set(keyOf(item), [item]);
  }
  return groups;
}

/** Some steps, kept as ranges. A look-up is O(log ranges). */
export class StepSet {
  static of(ranges: Iterable<IdRange>): StepSet {
    const set = new StepSet();
    // In rising order, each is added at the end.
    for (const range of [...ranges].sort((a, b) => a.from - b.from)) set.add(range);
    return set;
  }

  /** For each author, the start and then the end of each range, in rising order. */
  readonly #ends = new Map<Author, number[]>();

  get isEmpty(): boolean {
    return this.#ends.size === 0;
  }

  get ranges(): IdRange[] {
    return [...this.#ends].flatMap(([author, ends]) =>
      ends.flatMap((from, at) => (at % 2 ? [] : { author, from, to: ends[at + 1] as number })),
    );
  }

  add({ author, from, to }: IdRange): void {
    const ends = this.#ends.get(author) ?? [];
    if (ends.length === 0) this.#ends.set(author, ends);
    const start = firstWhere(ends, (end) => end >= from);
    const stop = firstWhere(ends, (end) => end > to);
    // An end with an odd number of ends before it is inside a range already.
    if (start === stop && start % 2) return;
    ends.splice(start, stop - start, ...(start % 2 ? [] : [from]), ...(stop % 2 ? [] : [to]));
  }

  /** The first of an author's steps from `step` on that is not in the set. */
  firstAbsent(author: Author, step: number): number {
    const ends = this.#ends.get(author) ?? [];
    const index = firstWhere(ends, (end) => end > step);
    return index % 2 ? (ends[index] as number) : step;
  }

  /** The next of an author's steps after `step` at which a range begins or ends. */
  edgeAfter(author: Author, step: number): number {
    const ends = this.#ends.get(author) ?? [];
    return ends[firstWhere(ends, (end) => end > step)] ?? Infinity;
  }

  /** Whether it has any of these steps. */
  overlaps({ author, from, to }: IdRange): boolean {
    const ends = this.#ends.get(author) ?? [];
    const index = firstWhere(ends, (end) => end > from);
    return index % 2 === 1 || (ends[index] ?? to) < to;
  }

  has({ author, from, to }: IdRange): boolean {
    return this.firstAbsent(author, from) >= to;
  }
}
