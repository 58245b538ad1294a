/** Longer than people backspace, so that typed text has no gaps to search among. */
const GAP = 128;
/** A run of characters this long is listed, so that nothing scans its bits. */
const LONG_RUN = 128;

export type CharacterSlotsImage = [
  runFrom: number,
  runTo: number,
  skipped: number,
  holes: number[],
  gaps: number[],
  longRuns: number[],
];

/**
 * Which of one author's steps are characters, and the slot in which each of those is kept.
 *
 * Whatever is kept for each character is indexed by slot and not by step, because a delete of a few
 * bytes can take millions of steps. Steps that insert nothing are holes. A few in a row keep their
 * slots, so that most look-ups need no search. A longer row is a gap, which takes one slot. So there
 * are fewer than `GAP` unused slots for each insert, and characters have neighbouring slots exactly
 * if they have neighbouring steps.
 *
 * Every question costs O(1), or a binary search among the gaps or the long runs.
 */
export class CharacterSlots {
  /** The steps of the latest run of characters. */
  #runFrom: number;
  #runTo: number;
  /** A step minus its slot, in that run. */
  #skipped: number;
  /** A bit for each slot with no character, as far as the latest run. */
  readonly #holes: number[];
  /** Pairs of the first step after a gap and its slot. */
  readonly #gaps: number[];
  /** Pairs of the first step of a long run before the latest, and the step after it. */
  readonly #longRuns: number[];

  constructor(image: CharacterSlotsImage = [0, 0, 0, [], [], []]) {
    [this.#runFrom, this.#runTo, this.#skipped, this.#holes, this.#gaps, this.#longRuns] = image;
  }

  image(): CharacterSlotsImage {
    return [this.#runFrom, this.#runTo, this.#skipped, this.#holes, this.#gaps, this.#longRuns];
  }

  /** The slot after the last character's. */
  get count(): number {
    return this.#runTo - this.#skipped;
  }

  /** Gives slots to some characters, and returns the first. The steps since the last are holes. */
  add(from: number, to: number): number {
    if (from > this.#runTo) this.#startRun(from);
    this.#runTo = to;
    return from - this.#skipped;
  }

  /** For a hole, this lies after the slots of earlier characters and before those of later ones. */
  slotOf(step: number): number {
    const gaps = this.#gaps;
    if (step >= this.#runFrom || gaps.length === 0) {
      return Math.min(step, this.#runTo) - this.#skipped;
    }
    const passed = countUpTo(gaps, 0, step);
    const slot = step - this.#skippedBy(passed);
    return 2 * passed === gaps.length ? slot : Math.min(slot, (gaps[2 * passed + 1] as number) - 1);
  }

  stepOf(slot: number): number {
    const isLate = slot + this.#skipped >= this.#runFrom || this.#gaps.length === 0;
    return slot + (isLate ? this.#skipped : this.#skippedBy(countUpTo(this.#gaps, 1, slot)));
  }

  areCharacters(from: number, to: number): boolean {
    if (to >= this.#runFrom) return from >= this.#runFrom && to <= this.#runTo;
    if (to - from >= LONG_RUN) {
      const passed = countUpTo(this.#longRuns, 0, from);
      return passed > 0 && to <= (this.#longRuns[2 * passed - 1] as number);
    }
    // The slot before the latest run is a hole, so this stays within the bits.
    for (let slot = this.slotOf(from), end = slot + to - from; slot < end; slot = (slot | 31) + 1) {
      const ahead = (this.#holes[slot >> 5] as number) >>> slot;
      if (ahead !== 0) return slot + 31 - Math.clz32(ahead & -ahead) >= end;
    }
    return true;
  }

  #startRun(step: number): void {
    if (this.#runTo - this.#runFrom >= LONG_RUN) this.#longRuns.push(this.#runFrom, this.#runTo);
    const firstHole = this.count;
    if (step - this.#runTo >= GAP) {
      this.#skipped = step - (firstHole + 1);
      this.#gaps.push(step, firstHole + 1);
    }
    const holes = this.#holes;
    for (let slot = firstHole; slot < step - this.#skipped; slot++) {
      while (holes.length <= slot >> 5) holes.push(0);
      holes[slot >> 5] = (holes[slot >> 5] as number) | (1 << slot);
    }
    this.#runFrom = step;
  }

  #skippedBy(firstGaps: number): number {
    if (firstGaps === 0) return 0;
    return (this.#gaps[2 * firstGaps - 2] as number) - (this.#gaps[2 * firstGaps - 1] as number);
  }
}

/** How many of the pairs have at most `bound` in the given `column`. */
function countUpTo(pairs: readonly number[], column: number, bound: number): number {
  let low = 0;
  for (let high = pairs.length >> 1; low < high; ) {
    const middle = (low + high) >> 1;
    if ((pairs[2 * middle + column] as number) <= bound) low = middle + 1;
    else high = middle;
  }
  return low;
}
