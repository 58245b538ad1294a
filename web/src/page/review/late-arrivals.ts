import type { Author, Deed, Edit, Story } from "../../laptop";
import { groupBy } from "./effects";

/** An edit that took this much longer to come than its user's usually do was made offline. */
const LATE_SECONDS = 3;
/** A backlog may come in slices, of which only some have a stamp. */
const SLICE_GAP_MILLIS = 1_000;
/** If more than this are late in one slice, it is this page that stood still, or saving did. */
const MAX_LATE_TOGETHER = 4;

interface LateSteps {
  from: number;
  to: number;
  /** When the last of them arrived. */
  millis: number;
}

/**
 * The steps that colleagues made some time before they arrived here: what a reporter did offline.
 * They land all over the story at once, where nobody who stayed online is looking.
 */
export class LateArrivals {
  /** By user, the least that a stamp has been behind this clock, which is about their clock's error. */
  readonly #leastAges = new Map<string, number>();
  readonly #late = new Map<Author, LateSteps[]>();

  constructor(user: string, story: Pick<Story, "onArrival">, onLate: () => void) {
    story.onArrival((edits) => {
      const colleagues = edits.filter(({ author }) => author.user !== user);
      const late = [...groupBy(colleagues, ({ author }) => author)].filter(([author, own]) =>
        this.#isLate(author, own),
      );
      if (late.length === 0 || late.length > MAX_LATE_TOGETHER) return;
      for (const [author, own] of late) this.#record(author, own);
      onLate();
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

  #isLate(author: Author, edits: Edit[]): boolean {
    const now = Math.floor(Date.now() / 1000);
    const ages = edits.flatMap(({ stamp }) => (stamp ? now - stamp.epochSeconds : []));
    const follows = this.#runningOn(author, edits) !== undefined;
    if (ages.length === 0) return follows;
    const known = this.#leastAges.get(author.user);
    const least = ages.reduce((a, b) => Math.min(a, b), known ?? Infinity);
    this.#leastAges.set(author.user, least);
    // Until an edit has come on time, a colleague's clock is taken to be right.
    const usual = known === undefined || follows ? Math.min(least, 0) : least;
    return ages.some((age) => age - usual >= LATE_SECONDS);
  }

  #record(author: Author, edits: Edit[]): void {
    const range = {
      from: edits[0]?.number ?? 0,
      to: edits.at(-1)?.end ?? 0,
      millis: performance.now(),
    };
    const last = this.#runningOn(author, edits);
    if (last) Object.assign(last, range, { from: last.from });
    else this.#late.set(author, [...(this.#late.get(author) ?? []), range]);
  }

  /** The late steps that these are the next slice of. */
  #runningOn(author: Author, edits: Edit[]): LateSteps | undefined {
    const last = this.#late.get(author)?.at(-1);
    const isNext = last !== undefined && last.to === edits[0]?.number;
    return isNext && performance.now() - last.millis < SLICE_GAP_MILLIS ? last : undefined;
  }
}
