import type { Arrived, Author, Deed, Step, Story } from "../../laptop";
import { groupBy } from "./steps";

/**
 * An edit counts as made offline if it arrives this many seconds later than is usual for its user.
 */
const LATE_SECONDS = 3;
/** An edit with no stamp was made at most this long after its author's last stamp. */
const BURST_SECONDS = 10;
/** A backlog may come in slices, of which only some have a stamp. */
const SLICE_GAP_MILLIS = 1_000;
/** If more authors than this are late in one slice that is no bulk merge, the delay was this page's or the cluster's. */
const MAX_LATE_TOGETHER = 4;

/** The smallest age at which a user's stamps have arrived: an estimate of their clock's skew. */
interface LeastAge {
  seconds: number;
  /** Seen once, the age may be time spent offline. Seen twice, it is taken for clock skew. */
  isRepeated: boolean;
}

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
  readonly #leastAges = new Map<string, LeastAge>();
  /**
   * When each author's last stamp arrived. An author with no entry stamped before this page opened.
   */
  readonly #stampedMillis = new Map<Author, number>();
  readonly #openedMillis = performance.now();
  readonly #late = new Map<Author, LateSteps[]>();

  constructor(user: string, story: Pick<Story, "onArrival">, onLate: () => void) {
    story.onArrival((edits) => {
      const colleagues = edits.filter(({ author }) => author.user !== user);
      const late = [...groupBy(colleagues, ({ author }) => author)].filter(([author, own]) =>
        this.#isLate(author, own),
      );
      const isBulk = edits[0]?.kind === "many";
      if (late.length === 0 || (late.length > MAX_LATE_TOGETHER && !isBulk)) return;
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

  isEarlier({ author, step }: Step): boolean {
    return this.#late.get(author)?.every(({ from }) => step < from) ?? true;
  }

  forget(): void {
    this.#late.clear();
  }

  #isLate(author: Author, edits: Arrived[]): boolean {
    const heldMillis = edits[0]?.kind === "many" ? edits[0].heldMillis : 0;
    const now = Math.floor((Date.now() - heldMillis) / 1000);
    const ages = edits.flatMap(({ stamp }) => (stamp ? now - stamp.epochSeconds : []));
    const follows = this.#runningOn(author, edits) !== undefined;
    if (ages.length === 0) {
      const stampedMillis = this.#stampedMillis.get(author) ?? this.#openedMillis;
      return follows || performance.now() - stampedMillis >= 1000 * (BURST_SECONDS + LATE_SECONDS);
    }
    this.#stampedMillis.set(author, performance.now());
    const newest = ages.reduce((a, b) => Math.min(a, b));
    const least = this.#noteAge(author.user, newest, follows);
    // Until it is known to be slow, a colleague's clock is taken to be right.
    const usual = least.isRepeated && !follows ? least.seconds : Math.min(least.seconds, 0);
    return ages.some((age) => age - usual >= LATE_SECONDS);
  }

  #noteAge(user: string, seconds: number, isSameBacklog: boolean): LeastAge {
    const least = this.#leastAges.get(user) ?? { seconds: Infinity, isRepeated: false };
    // Stamps are in whole seconds, so the same age can differ by one.
    if (seconds < least.seconds - 1) least.isRepeated = false;
    else if (seconds <= least.seconds + 1 && !isSameBacklog) least.isRepeated = true;
    least.seconds = Math.min(least.seconds, seconds);
    this.#leastAges.set(user, least);
    return least;
  }

  #record(author: Author, edits: Arrived[]): void {
    const range = {
      from: edits[0]?.number ?? 0,
      to: edits.at(-1)?.end ?? 0,
      millis: performance.now(),
    };
    const last = this.#runningOn(author, edits);
    if (last) Object.assign(last, range, { from: last.from });
    else this.#late.set(author, [...(this.#late.get(author) ?? []), range]);
  }

  /**
   * The range of late steps that these edits continue, if they are the same backlog's next slice.
   */
  #runningOn(author: Author, edits: Arrived[]): LateSteps | undefined {
    const last = this.#late.get(author)?.at(-1);
    const isNext = last !== undefined && last.to === edits[0]?.number;
    return isNext && performance.now() - last.millis < SLICE_GAP_MILLIS ? last : undefined;
  }
}
