import type { AttributedText, Author, Deed, IdRange } from "../../laptop";
import { type Causality, type Effect, had } from "./edit-effects";

/** The stretches of a range of the text, and whether the text begins and ends with them. */
export interface Reading {
  readonly stretches: readonly AttributedText[];
  readonly isStart: boolean;
  readonly isEnd: boolean;
}

/**
 * The first keys that a cut's user typed in its place afterwards, however much later and on whichever
 * laptop. Each gap between two characters that were there at the cut has its own count.
 *
 * Keys that were deleted again count too, so that one cut cannot go on making marks for ever.
 * Finding them costs a sort of the place's stretches.
 */
export class FirstKeys {
  /** Names the last key of each gap that is full. While it stays the same, so does every answer. */
  readonly summary: string;
  readonly #ranges = new Map<Author, IdRange[]>();

  /** @param most how many keys count in each gap */
  constructor(story: Causality, cut: Deed, most: number, place: Reading) {
    const lastKeys: string[] = [];
    for (const gap of gapsIn(story, cut, place)) {
      let left = most;
      for (const { typed, typedLast } of gap.sort(byTime)) {
        const { author, step: from } = typed;
        const to = Math.min(typedLast.step + 1, from + left);
        const ranges = this.#ranges.get(author) ?? [];
        ranges.push({ author, from, to });
        this.#ranges.set(author, ranges);
        left -= to - from;
        if (left > 0) continue;
        lastKeys.push(`${author.key} ${to}`);
        break;
      }
    }
    this.summary = [place.isStart, place.isEnd, ...lastKeys].join();
  }

  /** Whether some typing began with one of them. */
  include({ author, first }: Effect): boolean {
    return (this.#ranges.get(author) ?? []).some(({ from, to }) => from <= first && first < to);
  }
}

/** What the user has typed in each gap. One that goes on beyond the reading cannot be counted. */
function gapsIn(story: Causality, cut: Deed, { stretches, isStart, isEnd }: Reading) {
  const gaps: AttributedText[][] = [];
  let gap: AttributedText[] | undefined = isStart ? [] : undefined;
  for (const stretch of stretches) {
    const { typed } = stretch;
    if (had(story, cut, typed)) {
      if (gap?.length) gaps.push(gap);
      gap = [];
    } else if (typed.author.user === cut.author.user && had(story, typed, cut)) gap?.push(stretch);
  }
  return gap && isEnd ? [...gaps, gap] : gaps;
}

/** An order that is the same on every replica. */
function byTime({ typed: a }: AttributedText, { typed: b }: AttributedText): number {
  if (a.timeMillis !== b.timeMillis) return a.timeMillis - b.timeMillis;
  if (a.author === b.author) return a.step - b.step;
  return a.author.key < b.author.key ? -1 : 1;
}
