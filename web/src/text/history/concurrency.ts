import { extend, type Ints, intAt, newInts } from "../ints";
import { NO_BURST } from "./author-log";
import type { CausalIndex } from "./causal-index";
import { StampSearch } from "./stamp-search";

/** A blind spot lists at most this many authors. It says nothing of what came after them, which is searched for. */
const MAX_UNSEEN_AUTHORS = 512;

const WORKED_AT_ONCE = 32;

const BLOCK_BITS = 8;

// What is kept for each burst.
/** Where its blind spot is in `#spots`. */
const UNSEEN = 0;
/** The first burst of which its blind spot says nothing: as a rule, the next. */
const HORIZON = 1;
/** The same author's next burst, as far as is worked out. */
const FOLLOWING = 2;
/** Its latest entry in `#mentions`. */
const MENTION = 3;
const SIZE = 4;

// A blind spot is its length, its earliest burst, and then its bursts.
const EARLIEST = 1;
const FIRST = 2;
const NOTHING = 0;
const NO_BURST_YET = 2 ** 31 - 1;

// A mention is a later burst whose stamp names this one, the step that it names, and the mention before.
const NO_MENTION = -1;

export interface ConcurrencyImage {
  readonly bursts: Ints;
  readonly spots: Ints;
  readonly mentions: Ints;
  readonly leastPrevious: number[];
}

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
  readonly #bursts: Ints;
  readonly #spots: Ints;
  readonly #mentions: Ints;
  /** For each block of bursts, the earliest burst that one of them follows as its author's next. */
  readonly #leastPrevious: number[];
  /** By author, the blind spot that is being compared with another; otherwise all `NO_BURST`. */
  readonly #spread: number[] = [];
  #search: StampSearch | undefined;

  constructor(causalIndex: CausalIndex, image?: ConcurrencyImage) {
    this.#causalIndex = causalIndex;
    this.#bursts = image?.bursts ?? newInts();
    this.#spots = image?.spots ?? { array: Int32Array.of(0, NO_BURST_YET), length: FIRST };
    this.#mentions = image?.mentions ?? newInts();
    this.#leastPrevious = image?.leastPrevious ?? [];
  }

  image(): ConcurrencyImage {
    return {
      bursts: this.#bursts,
      spots: this.#spots,
      mentions: this.#mentions,
      leastPrevious: this.#leastPrevious,
    };
  }

  /** Works out a few more blind spots, so that no one answer takes long. False if none is left. */
  workAhead(): boolean {
    const end = Math.min(this.#causalIndex.count, this.#worked + WORKED_AT_ONCE);
    const any = this.#worked < end;
    while (this.#worked < end) this.#workOut(this.#worked);
    return any;
  }

  /**
   * Whether stamps show that the burst `later` had seen `step`, which is in the burst `earlier`.
   */
  hadSeen(later: number, earlier: number, step: number): boolean {
    if (earlier === NO_BURST) return true;
    if (!this.#leadsTo(later, earlier)) return false;
    const following = this.#get(earlier, FOLLOWING);
    if (following !== NO_BURST && this.#leadsTo(later, following)) return true;
    const mentions = this.#mentions;
    for (let at = this.#get(earlier, MENTION); at !== NO_MENTION; at = intAt(mentions, at + 2)) {
      if (intAt(mentions, at + 1) >= step && this.#leadsTo(later, intAt(mentions, at))) return true;
    }
    return false;
  }

  /** The burst has seen all of each burst whose `following` is below this. That answers most questions at once. */
  seenBelow(burst: number): number {
    if (burst === NO_BURST) return 0;
    while (this.#worked <= burst) this.#workOut(this.#worked);
    const earliest = intAt(this.#spots, this.#get(burst, UNSEEN) + EARLIEST);
    return Math.min(earliest, this.#get(burst, HORIZON));
  }

  /** The same author's next burst or, if none is known, a number above all bursts. */
  following(burst: number): number {
    const isKnown = burst !== NO_BURST && burst < this.#worked;
    const following = isKnown ? this.#get(burst, FOLLOWING) : NO_BURST;
    return following === NO_BURST ? NO_BURST_YET : following;
  }

  get #worked(): number {
    return this.#bursts.length / SIZE;
  }

  #get(burst: number, column: number): number {
    return intAt(this.#bursts, burst * SIZE + column);
  }

  #horizonOf(burst: number): number {
    return burst === NO_BURST ? 0 : this.#get(burst, HORIZON);
  }

  /** Whether stamps lead from the burst `later` back to the burst `earlier`, or they are one. */
  #leadsTo(later: number, earlier: number): boolean {
    if (this.#isKnownToLead(later, earlier)) return true;
    if (earlier > later || this.#causalIndex.authorCount <= MAX_UNSEEN_AUTHORS) return false;
    this.#search ??= new StampSearch(
      this.#causalIndex,
      (burst) => this.#horizonOf(burst),
      (from, to) => this.#isKnownToLead(from, to),
    );
    return this.#search.finds(later, earlier);
  }

  /** As far as blind spots show. */
  #isKnownToLead(later: number, earlier: number): boolean {
    if (earlier >= later) return earlier === later;
    while (this.#worked <= later) this.#workOut(this.#worked);
    const causalIndex = this.#causalIndex;
    const spot = this.#get(later, UNSEEN);
    const { array } = this.#spots;
    if (earlier >= this.#get(later, HORIZON)) {
      const author = causalIndex.authorOf(earlier);
      const isOn = (burst: number) => burst >= earlier && causalIndex.authorOf(burst) === author;
      return isOn(later) || causalIndex.named(later).some(({ burst }) => isOn(burst));
    }
    if (earlier < (array[spot + EARLIEST] as number)) return true;
    const author = causalIndex.authorOf(earlier);
    for (let at = spot + FIRST, end = at + (array[spot] as number); at < end; at++) {
      const first = array[at] as number;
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
      const at = extend(this.#mentions, 3);
      const { array } = this.#mentions;
      array[at] = burst;
      array[at + 1] = step;
      array[at + 2] = this.#get(parent, MENTION);
      this.#bursts.array[parent * SIZE + MENTION] = at;
    }
    let furthest = NO_BURST;
    for (const parent of parents)
      if (this.#horizonOf(parent) > this.#horizonOf(furthest)) furthest = parent;
    while (this.#spread.length < this.#causalIndex.authorCount) this.#spread.push(NO_BURST);

    let spot = furthest === NO_BURST ? NOTHING : this.#get(furthest, UNSEEN);
    const unseen = this.#burstsOf(spot);
    const inherited = unseen.length;
    const horizon = this.#widen(unseen, this.#horizonOf(furthest), burst);
    let changed = unseen.length > inherited;
    for (const parent of parents) {
      const isAllKnown = parent === furthest && this.#horizonOf(parent) > parent;
      if (!isAllKnown && this.#narrow(unseen, parent)) changed = true;
    }
    if (changed) spot = unseen.length === 0 ? NOTHING : this.#keep(unseen);
    const at = extend(this.#bursts, SIZE);
    const { array } = this.#bursts;
    array[at + UNSEEN] = spot;
    array[at + HORIZON] = horizon;
    array[at + FOLLOWING] = NO_BURST;
    array[at + MENTION] = NO_MENTION;
    if (previous !== NO_BURST) array[previous * SIZE + FOLLOWING] = burst;
    const block = burst >> BLOCK_BITS;
    this.#leastPrevious[block] = Math.min(previous, this.#leastPrevious[block] ?? previous);
  }

  #burstsOf(spot: number): number[] {
    const { array } = this.#spots;
    const bursts: number[] = [];
    for (let at = spot + FIRST, end = at + (array[spot] as number); at < end; at++)
      bursts.push(array[at] as number);
    return bursts;
  }

  #keep(unseen: readonly number[]): number {
    const spot = extend(this.#spots, FIRST + unseen.length);
    const { array } = this.#spots;
    array[spot] = unseen.length;
    array[spot + EARLIEST] = Math.min(...unseen);
    array.set(unseen, spot + FIRST);
    return spot;
  }

  /** Takes out of `unseen` all that `parent` is known to have seen, and says if that was anything. */
  #narrow(unseen: number[], parent: number): boolean {
    const causalIndex = this.#causalIndex;
    const spread = this.#spread;
    const { array } = this.#spots;
    const spot = this.#get(parent, UNSEEN);
    const limit = spot + FIRST + (array[spot] as number);
    const horizon = this.#get(parent, HORIZON);
    for (let at = spot + FIRST; at < limit; at++)
      spread[causalIndex.authorOf(array[at] as number)] = array[at] as number;
    let kept = 0;
    let changed = false;
    for (const old of unseen) {
      const author = causalIndex.authorOf(old);
      const isOwn = author === causalIndex.authorOf(parent);
      let first = Math.max(old, spread[author] as number);
      if (spread[author] === NO_BURST || isOwn) {
        const end = isOwn ? parent + 1 : horizon;
        while (first !== NO_BURST && first < end) first = this.#get(first, FOLLOWING);
      }
      changed ||= first !== old;
      if (first !== NO_BURST) unseen[kept++] = first;
    }
    unseen.length = kept;
    for (let at = spot + FIRST; at < limit; at++)
      spread[causalIndex.authorOf(array[at] as number)] = NO_BURST;
    return changed;
  }

  /** Adds to `unseen` all from the burst `start` up to `end` that there is room for, and returns its horizon. */
  #widen(unseen: number[], start: number, end: number): number {
    if (start === end) return end + 1;
    const authors = new Set(unseen.map((first) => this.#causalIndex.authorOf(first)));
    for (let burst = start; burst < end; burst++) {
      // A block brings no new author if each of its bursts follows one since the start.
      if ((this.#leastPrevious[burst >> BLOCK_BITS] as number) >= start) {
        burst = Math.min(end - 1, burst | ((1 << BLOCK_BITS) - 1));
        continue;
      }
      const author = this.#causalIndex.authorOf(burst);
      if (authors.has(author)) continue;
      if (authors.size === MAX_UNSEEN_AUTHORS) return burst;
      authors.add(author);
      unseen.push(burst);
    }
    return end + 1;
  }
}
