import type { Author, Deed, Edit, Story } from "../../laptop";
import { groupBy } from "./effects";

/** An edit that took this much longer to come than its user's usually do was made offline. */
const LATE_SECONDS = 3;
/** A backlog may come in slices, of which only some have a stamp. */
const SLICE_GAP_MILLIS = 1_000;

/**
 * The steps that colleagues made some time before they arrived here: what a reporter did offline.
 * They land all over the story at once, where nobody who stayed online is looking.
 */
export class LateArrivals {
  /** By user, the least that a stamp has been behind this clock, which is about their clock's error. */
  readonly #leastAges = new Map<string, number>();
  readonly #late = new Map<Author, { from: number; to: number; millis: number }[]>();

  constructor(user: string, story: Pick<Story, "onArrival">, onLate: () => void) {
    story.onArrival((edits) => {
      let isAnyLate = false;
      for (const [author, own] of groupBy(edits, (edit) => edit.author)) {
        if (author.user !== user && this.#note(author, own)) isAnyLate = true;
      }
      if (isAnyLate) onLate();
    });
  }

  get isEmpty(): boolean {
    return this.#late.size === 0;
  }

  missed({ author, step }: Deed): boolean {
    return this.#late.get(author)?.some(({ from, to }) => from <= step && step < to) ?? false;
  }

  forget(): void {
    this.#late.clear();
  }

  #note(author: Author, edits: Edit[]): boolean {
    const now = Date.now() / 1000;
    const ages = edits.flatMap(({ stamp }) => (stamp ? Math.floor(now) - stamp.epochSeconds : []));
    const known = this.#leastAges.get(author.user);
    const least = ages.reduce((a, b) => Math.min(a, b), known ?? Infinity);
    if (ages.length > 0) this.#leastAges.set(author.user, least);
    const [from, to] = [edits[0]?.number ?? 0, edits.at(-1)?.end ?? 0];
    const millis = performance.now();
    const ranges = this.#late.get(author) ?? [];
    const last = ranges.at(-1);
    const follows = last?.to === from && millis - last.millis < SLICE_GAP_MILLIS;
    // Until an edit has come on time, a colleague's clock is taken to be right.
    const usual = known === undefined || follows ? Math.min(least, 0) : least;
    const isLate = ages.length > 0 ? ages.some((age) => age - usual >= LATE_SECONDS) : follows;
    if (!isLate) return false;
    if (follows) Object.assign(last, { to, millis });
    else this.#late.set(author, [...ranges, { from, to, millis }]);
    return true;
  }
}
