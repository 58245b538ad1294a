import type { Arrived, Author, Step, Story } from "../laptop";

/**
 * A user who is about to change a word is assumed not to notice a colleague's change for this long.
 */
const TOO_SOON_MILLIS = 3_000;

/** When steps from elsewhere reached the screen, for those of the last few seconds. */
export class RecentArrivals {
  readonly #arrivals = new Map<Author, { step: number; millis: number }[]>();

  /** @param ignoredUser somebody whose steps are left out */
  constructor(story: Pick<Story, "onShown">, ignoredUser?: string) {
    story.onShown((edits) => this.#note(edits.filter(({ author }) => author.user !== ignoredUser)));
  }

  /** When this step arrived, or undefined if that was more than 3 s ago. */
  millisOf({ author, step }: Step): number | undefined {
    const arrival = this.#arrivals.get(author)?.findLast((each) => each.step <= step);
    return arrival && performance.now() - arrival.millis < TOO_SOON_MILLIS
      ? arrival.millis
      : undefined;
  }

  /** The author's first step that arrived both after `millis` and in the last 3 s, or Infinity. */
  firstAfter(author: Author, millis: number): number {
    const since = Math.max(millis, performance.now() - TOO_SOON_MILLIS);
    return this.#arrivals.get(author)?.find((each) => each.millis > since)?.step ?? Infinity;
  }

  /** The same for every author who has such a step. */
  firstOfEachAfter(millis: number): Map<Author, number> {
    const firsts = new Map<Author, number>();
    for (const author of this.#arrivals.keys()) {
      const first = this.firstAfter(author, millis);
      if (first < Infinity) firsts.set(author, first);
    }
    return firsts;
  }

  #note(edits: readonly Arrived[]): void {
    const millis = performance.now();
    for (const { kind, author, number } of edits) {
      const arrivals = this.#arrivals.get(author) ?? [];
      if (arrivals.at(-1)?.millis === millis) continue;
      const recent = arrivals.filter((each) => millis - each.millis < TOO_SOON_MILLIS);
      const arrival = { step: number, millis };
      this.#arrivals.set(author, [...recent, arrival]);
      // The editor has yet to draw a bulk merge, which may take much of the time that is given for reading it.
      if (kind === "many")
        queueMicrotask(() => Object.assign(arrival, { millis: performance.now() }));
    }
  }
}
