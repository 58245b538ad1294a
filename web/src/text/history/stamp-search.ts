import { extend, intAt, newInts } from "../ints";
import { NO_BURST } from "./author-log";
import type { CausalIndex } from "./causal-index";

/** It forgets its answers once it has this many. */
const MAX_REMEMBERED = 1 << 16;

/**
 * Follows stamps where `Concurrency`'s blind spots were too small to say what a burst had seen. Where those end depends
 * on the order of arrival, and no answer may.
 *
 * Only a stamp that names a burst beyond its own horizon loses anything, so nearly every question ends at once.
 * The others cost the bursts in between, once for each author that asks.
 */
export class StampSearch {
  readonly #causalIndex: CausalIndex;
  readonly #horizonOf: (burst: number) => number;
  readonly #isKnownToLead: (later: number, earlier: number) => boolean;
  /** For each burst, the latest that it may have seen though its blind spot does not say so. */
  readonly #doubts = newInts();
  /** By an earlier burst and an author: that author's latest burst that does not lead to it, and the first that does. */
  readonly #known = new Map<string, [no: number, yes: number]>();

  constructor(
    causalIndex: CausalIndex,
    horizonOf: (burst: number) => number,
    isKnownToLead: (later: number, earlier: number) => boolean,
  ) {
    this.#causalIndex = causalIndex;
    this.#horizonOf = horizonOf;
    this.#isKnownToLead = isKnownToLead;
  }

  /** Whether stamps lead from `later`, whose blind spot has been worked out and says no, back to `earlier`. */
  finds(later: number, earlier: number): boolean {
    if (earlier > this.#doubtOf(later)) return false;
    if (this.#known.size > MAX_REMEMBERED) this.#known.clear();
    const knownOf = (burst: number) => {
      const key = `${earlier} ${this.#causalIndex.authorOf(burst)}`;
      const known = this.#known.get(key) ?? [NO_BURST, Infinity];
      this.#known.set(key, known);
      return known;
    };
    // A set is gone through in the order of its additions, those that come meanwhile too.
    const reached = new Set([later]);
    for (const burst of reached) {
      const [no, yes] = knownOf(burst);
      if (burst <= no) continue;
      if (burst >= yes || this.#isKnownToLead(burst, earlier)) {
        const known = knownOf(later);
        known[1] = Math.min(known[1], later);
        return true;
      }
      if (earlier > this.#doubtOf(burst)) continue;
      for (const parent of this.#parentsOf(burst)) if (parent >= earlier) reached.add(parent);
    }
    for (const burst of reached) {
      const known = knownOf(burst);
      known[0] = Math.max(known[0], burst);
    }
    return false;
  }

  #doubtOf(burst: number): number {
    const doubts = this.#doubts;
    for (let next = doubts.length; next <= burst; next++) {
      const previous = this.#causalIndex.previous(next);
      let doubt = NO_BURST;
      for (const parent of this.#parentsOf(next)) {
        if (parent !== previous && parent >= this.#horizonOf(next)) doubt = Math.max(doubt, parent);
        doubt = Math.max(doubt, intAt(doubts, parent));
      }
      extend(doubts, 1);
      doubts.array[next] = doubt;
    }
    return intAt(doubts, burst);
  }

  #parentsOf(burst: number): number[] {
    const named = this.#causalIndex.named(burst).map((each) => each.burst);
    return named.concat(this.#causalIndex.previous(burst)).filter((each) => each !== NO_BURST);
  }
}
