import { NO_BURST } from "./author-log";
import type { Bursts } from "./bursts";

/** With more authors than this unseen at once, the later ones are taken to have been seen. */
const MAX_UNSEEN_AUTHORS = 512;

const NOTHING: readonly number[] = [];

/**
 * Answers whether one burst had seen another, without walking the stamps between them. A review
 * asks that of every two neighbours in the text.
 *
 * A burst has seen nearly all that arrived before it, so each keeps only its blind spot: for each
 * author with earlier bursts that it had not seen, the first of them. In live typing that is an
 * entry or two, and all the bursts of an offline afternoon share one list. Blind spots are worked
 * out when first asked for; an answer then costs O(the size of one).
 */
export class BlindSpots {
  readonly #bursts: Bursts;
  readonly #unseen: (readonly number[])[] = [];
  /** For each burst, the same author's next one, as far as is worked out. */
  readonly #following: number[] = [];

  constructor(bursts: Bursts) {
    this.#bursts = bursts;
  }

  /** Whether stamps lead from the burst `later` back to the burst `earlier`, or they are one. */
  hadSeen(later: number, earlier: number): boolean {
    if (earlier >= later || earlier === NO_BURST) return earlier <= later;
    while (this.#unseen.length <= later) this.#workOut(this.#unseen.length);
    const author = this.#bursts.authorOf(earlier);
    for (const first of this.#unseen[later] as number[]) {
      if (this.#bursts.authorOf(first) === author) return earlier < first;
    }
    return true;
  }

  /** A burst is blind to what every one of the bursts that it follows is blind to. */
  #workOut(burst: number): void {
    const previous = this.#bursts.previous(burst);
    const parents = this.#bursts.named(burst);
    const latest = Math.max(previous, ...parents);
    const inherited = this.#unseenBy(latest, burst);
    parents.push(previous);

    const unseen: number[] = [];
    for (let first of inherited) {
      while (first !== NO_BURST && parents.some((parent) => this.hadSeen(parent, first))) {
        first = this.#following[first] as number;
      }
      if (first !== NO_BURST) unseen.push(first);
    }
    const same = unseen.length === inherited.length && unseen.every((x, i) => x === inherited[i]);
    this.#unseen.push(same ? inherited : unseen.length === 0 ? NOTHING : unseen.slice());
    this.#following.push(NO_BURST);
    if (previous !== NO_BURST) this.#following[previous] = burst;
  }

  /** The blind spot of `parent`, widened by all that arrived after it and before `end`. */
  #unseenBy(parent: number, end: number): readonly number[] {
    const before = this.#unseen[parent] ?? NOTHING;
    if (parent + 1 === end) return before;
    const authors = new Set(before.map((first) => this.#bursts.authorOf(first)));
    const more: number[] = [];
    for (let burst = parent + 1; burst < end && authors.size < MAX_UNSEEN_AUTHORS; burst++) {
      const author = this.#bursts.authorOf(burst);
      if (!authors.has(author)) {
        authors.add(author);
        more.push(burst);
      }
    }
    return more.length === 0 ? before : before.concat(more);
  }
}
