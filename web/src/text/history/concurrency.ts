import { NO_BURST } from "./author-log";
import type { CausalIndex } from "./causal-index";

/** With more authors than this unseen at once, all that came after them is taken for unseen too. */
const MAX_UNSEEN_AUTHORS = 512;

const WORKED_AT_ONCE = 32;

const BLOCK_BITS = 8;

const NOTHING: readonly number[] = [];

/**
 * Answers whether a burst had seen a step, without walking the stamps between them. A review
 * asks that of every two neighbours in the text.
 *
 * A burst has seen nearly all that arrived before it, so each keeps only its blind spot: for each
 * author with earlier bursts that it had not seen, the first of them. In live typing that is an
 * entry or two, and all the bursts of an offline afternoon share one list. Blind spots are worked
 * out when first asked for; an answer then costs O(the size of one).
 *
 * A stamp may name a burst that is still being typed. So of the last burst that was seen of an
 * author, only so much counts as some stamp on the way had named.
 */
export class Concurrency {
  readonly #causalIndex: CausalIndex;
  readonly #unseen: (readonly number[])[] = [];
  /** For each burst, the first of which its blind spot says nothing: as a rule, the next. */
  readonly #horizons: number[] = [];
  /** For each burst, the earliest in its blind spot: it has seen all before that. */
  readonly #earliest: number[] = [];
  /** For each burst, the same author's next one, as far as is worked out. */
  readonly #following: number[] = [];
  /** For each burst, the later ones whose stamps name it, and by which step. */
  readonly #mentions: ({ by: number; step: number }[] | undefined)[] = [];
  /** For each block of bursts, the earliest burst that one of them follows as its author's next. */
  readonly #leastPrevious: number[] = [];
  /** By author, the blind spot that is being compared with another; otherwise all `NO_BURST`. */
  readonly #spread: number[] = [];

  constructor(causalIndex: CausalIndex) {
    this.#causalIndex = causalIndex;
  }

  /** Works out a few more blind spots, so that no one answer takes long. False if none is left. */
  workAhead(): boolean {
    const end = Math.min(this.#causalIndex.count, this.#unseen.length + WORKED_AT_ONCE);
    const any = this.#unseen.length < end;
    while (this.#unseen.length < end) this.#workOut(this.#unseen.length);
    return any;
  }

  /**
   * Whether stamps show that the burst `later` had seen `step`, which is in the burst `earlier`.
   */
  hadSeen(later: number, earlier: number, step: number): boolean {
    if (earlier === NO_BURST) return true;
    if (!this.#leadsTo(later, earlier)) return false;
    const following = this.#following[earlier] as number;
    if (following !== NO_BURST && this.#leadsTo(later, following)) return true;
    const mentions = this.#mentions[earlier] ?? [];
    return mentions.some((mention) => mention.step >= step && this.#leadsTo(later, mention.by));
  }

  /** Whether stamps lead from the burst `later` back to the burst `earlier`, or they are one. */
  #leadsTo(later: number, earlier: number): boolean {
    if (earlier >= later) return earlier === later;
    while (this.#unseen.length <= later) this.#workOut(this.#unseen.length);
    if (earlier < (this.#earliest[later] as number)) return true;
    const causalIndex = this.#causalIndex;
    const author = causalIndex.authorOf(earlier);
    if (earlier >= (this.#horizons[later] as number)) {
      const isOn = (burst: number) => burst >= earlier && causalIndex.authorOf(burst) === author;
      return isOn(later) || causalIndex.named(later).some(({ burst }) => isOn(burst));
    }
    for (const first of this.#unseen[later] as number[]) {
      if (causalIndex.authorOf(first) === author) return earlier < first;
    }
    return true;
  }

  /** A burst's blind spot is the intersection of the blind spots of the bursts that it follows. */
  #workOut(burst: number): void {
    const previous = this.#causalIndex.previous(burst);
    const parents = previous === NO_BURST ? [] : [previous];
    for (const { burst: parent, step } of this.#causalIndex.named(burst)) {
      if (parent === NO_BURST) continue;
      parents.push(parent);
      this.#mentions[parent] ??= [];
      this.#mentions[parent].push({ by: burst, step });
    }
    const horizonOf = (parent: number) => this.#horizons[parent] ?? 0;
    const furthest = parents.reduce((a, b) => (horizonOf(b) > horizonOf(a) ? b : a), NO_BURST);
    while (this.#spread.length <= this.#causalIndex.authorOf(burst)) this.#spread.push(NO_BURST);

    const { unseen: inherited, horizon } = this.#unseenBy(furthest, burst);
    const narrowed = inherited.slice();
    let changed = false;
    for (const parent of parents) {
      const isAllKnown = parent === furthest && horizonOf(parent) > parent;
      if (!isAllKnown && this.#narrow(narrowed, parent)) changed = true;
    }
    const unseen = !changed ? inherited : narrowed.length === 0 ? NOTHING : narrowed.slice();
    this.#unseen.push(unseen);
    this.#horizons.push(horizon);
    this.#earliest.push(Math.min(burst, horizon, ...unseen));
    this.#following.push(NO_BURST);
    this.#mentions.push(undefined);
    if (previous !== NO_BURST) this.#following[previous] = burst;
    const block = burst >> BLOCK_BITS;
    this.#leastPrevious[block] = Math.min(previous, this.#leastPrevious[block] ?? previous);
  }

  /** Takes out of `unseen` all that `parent` is known to have seen, and says if that was anything. */
  #narrow(unseen: number[], parent: number): boolean {
    const causalIndex = this.#causalIndex;
    const spread = this.#spread;
    const its = this.#unseen[parent] as number[];
    const horizon = this.#horizons[parent] as number;
    for (const first of its) spread[causalIndex.authorOf(first)] = first;
    let kept = 0;
    let changed = false;
    for (const old of unseen) {
      const author = causalIndex.authorOf(old);
      const isOwn = author === causalIndex.authorOf(parent);
      let first = Math.max(old, spread[author] as number);
      if (spread[author] === NO_BURST || isOwn) {
        const end = isOwn ? parent + 1 : horizon;
        while (first !== NO_BURST && first < end) first = this.#following[first] as number;
      }
      changed ||= first !== old;
      if (first !== NO_BURST) unseen[kept++] = first;
    }
    unseen.length = kept;
    for (const first of its) spread[causalIndex.authorOf(first)] = NO_BURST;
    return changed;
  }

  /** The blind spot of `parent`, widened by all from its horizon up to `end` that there is room for. */
  #unseenBy(parent: number, end: number): { unseen: readonly number[]; horizon: number } {
    const before = this.#unseen[parent] ?? NOTHING;
    let burst = this.#horizons[parent] ?? 0;
    if (burst === end) return { unseen: before, horizon: end + 1 };
    const authors = new Set(before.map((first) => this.#causalIndex.authorOf(first)));
    const more: number[] = [];
    for (const start = burst; burst < end; burst++) {
      // A block brings no new author if each of its bursts follows one since the start.
      if ((this.#leastPrevious[burst >> BLOCK_BITS] as number) >= start) {
        burst = Math.min(end - 1, burst | ((1 << BLOCK_BITS) - 1));
        continue;
      }
      const author = this.#causalIndex.authorOf(burst);
      if (authors.has(author)) continue;
      if (authors.size === MAX_UNSEEN_AUTHORS) break;
      authors.add(author);
      more.push(burst);
    }
    const unseen = more.length === 0 ? before : before.concat(more);
    return { unseen, horizon: burst === end ? end + 1 : burst };
  }
}
