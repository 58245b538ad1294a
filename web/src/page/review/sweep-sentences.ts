import type { StretchTable } from "../../laptop";
import { endsSentence, isInEnding, kindOf, LOOK_BEHIND, Unit } from "./sentences";
import { FUTURE, type SweepReading } from "./sweep-reading";

const REMEMBERED = 256;

/**
 * The twin of `changedBy` for a `SweepReading`. It builds no version's text. It visits only the stops and
 * breaks, and asks `endsSentence` about the few units around each, so a long sentence costs no more than a short one.
 */
export class SweepSentences {
  /** After `findChanged`, the least range that holds every changed sentence. With none, `from` is above `to`. */
  from = 0;
  to = 0;
  readonly #units: Uint16Array;
  readonly #reading: SweepReading;
  /** The start and the end of each sentence. */
  readonly #after: number[] = [];
  readonly #before: number[] = [];
  /** The units around a stop, and the fragments that were passed for them. */
  readonly #context: number[] = [];
  #contextStart = 0;
  #contextEnd = 0;
  /** The first and the last of their offsets, or -1 where a window has cut them short. */
  #contextFrom = 0;
  #contextLast = 0;

  // For some stops in each of the two views: the reading, the stop's offset, whether it ends a sentence,
  // and the first and the last offset that were read to tell.
  readonly #knownIn = new Float64Array(2 * REMEMBERED);
  readonly #knownAt = new Int32Array(2 * REMEMBERED);
  readonly #knownToEnd = new Uint8Array(2 * REMEMBERED);
  readonly #knownFrom = new Int32Array(2 * REMEMBERED);
  readonly #knownLast = new Int32Array(2 * REMEMBERED);

  // The version that is being read. The fragments from `#undoneStart` up to `#undoneEnd` lack the edit.
  #isMerged = false;
  #now = 0;
  /** Nothing before this offset is read, even as context. */
  #floor = 0;
  #undoneStart = 0;
  #undoneEnd = 0;

  // A unit of that version, and the fragment that holds it.
  #fragment = 0;
  #at = 0;

  constructor(table: StretchTable, reading: SweepReading) {
    this.#units = table.units;
    this.#reading = reading;
  }

  /** For the part of the edit at the time `now` that has the fragments from `start` up to `end`. */
  findChanged(now: number, start: number, end: number): void {
    this.from = this.#units.length;
    this.to = 0;
    this.#now = now;
    this.#compare(false, start, end);
    this.#compare(true, start, end);
  }

  #compare(isMerged: boolean, start: number, end: number): void {
    const [after, before] = [this.#after, this.#before];
    const partFrom = this.#reading.from[start] as number;
    const partTo = this.#reading.to[end - 1] as number;
    this.#isMerged = isMerged;
    this.#floor = isMerged ? this.#reading.windowFrom : 0;
    this.#undoneStart = this.#undoneEnd = start;
    const afterEnd = this.#list(after);
    this.#undoneEnd = end;
    const beforeEnd = this.#list(before);
    for (let a = 0, b = 0; a < afterEnd || b < beforeEnd; ) {
      const isAfter =
        b === beforeEnd || (a < afterEnd && (after[a] as number) <= (before[b] as number));
      const from = (isAfter ? after[a] : before[b]) as number;
      const to = (isAfter ? after[a + 1] : before[b + 1]) as number;
      const isInBoth = isAfter && b < beforeEnd && before[b] === from && before[b + 1] === to;
      if (isAfter) a += 2;
      if (!isAfter || isInBoth) b += 2;
      if (isInBoth && (to <= partFrom || partTo <= from)) continue;
      this.from = Math.min(this.from, from);
      this.to = Math.max(this.to, to);
    }
  }

  /** The twin of `sentencesOf`. Returns how much of `ends` it has filled. */
  #list(ends: number[]): number {
    const reading = this.#reading;
    let count = 0;
    const { windowStart, windowEnd, windowFrom, windowTo } = reading;
    let startFragment = windowStart;
    let start = windowFrom;
    let readTo = this.#isMerged || !reading.isCut ? start : this.#startOfEnding();
    for (let index = reading.endersStart; index < reading.endersEnd; index++) {
      const fragment = reading.enders[index] as number;
      if (fragment >= windowEnd) break;
      if (!this.#stands(fragment)) continue;
      const end = Math.min(reading.to[fragment] as number, windowTo);
      for (let at = reading.from[fragment] as number; at < end; at++) {
        const kind = kindOf(this.#units[at] as number);
        if (at < readTo || (kind !== Unit.BREAK && kind !== Unit.STOP)) continue;
        this.#fragment = fragment;
        this.#at = at;
        const isEnd = kind === Unit.BREAK || this.#passStops();
        const endFragment = this.#fragment;
        readTo = this.#at + 1;
        if (!isEnd || readTo <= start) continue;
        count = this.#addTrimmed(ends, count, startFragment, start, endFragment, readTo);
        startFragment = endFragment;
        start = readTo;
      }
    }
    count = this.#addTrimmed(ends, count, startFragment, start, windowEnd - 1, windowTo);
    return this.#widenToCrowds(ends, count);
  }

  /** The twin of `widenedToCrowds`. */
  #widenToCrowds(ends: number[], count: number): number {
    const { isCrowdAtStart, isCrowdAtEnd, windowFrom, windowTo } = this.#reading;
    if (count === 0) {
      if (!isCrowdAtStart || !isCrowdAtEnd || this.#hasBreak(windowFrom, windowTo)) return 0;
      [ends[0], ends[1]] = [windowFrom, windowTo];
      return 2;
    }
    if (isCrowdAtStart && !this.#hasBreak(windowFrom, ends[0] as number)) ends[0] = windowFrom;
    if (isCrowdAtEnd && !this.#hasBreak(ends[count - 1] as number, windowTo))
      ends[count - 1] = windowTo;
    return count;
  }

  #hasBreak(start: number, end: number): boolean {
    const { enders, endersStart, endersEnd, from, to } = this.#reading;
    for (const fragment of enders.subarray(endersStart, endersEnd)) {
      const limit = this.#stands(fragment) ? Math.min(end, to[fragment] as number) : 0;
      for (let at = Math.max(start, from[fragment] as number); at < limit; at++)
        if (kindOf(this.#units[at] as number) === Unit.BREAK) return true;
    }
    return false;
  }

  /** The window may begin in the middle of the stops and closers that end a sentence. */
  #startOfEnding(): number {
    let start = this.#reading.windowFrom;
    this.#fragment = this.#reading.windowStart;
    this.#at = start;
    for (let left = LOOK_BEHIND; left > 0 && this.#back() && isInEnding(this.#kind()); left--)
      start = this.#at;
    return start;
  }

  #addTrimmed(
    ends: number[],
    count: number,
    startFragment: number,
    start: number,
    endFragment: number,
    end: number,
  ): number {
    this.#fragment = startFragment;
    this.#at = start - 1;
    do if (!this.#forward() || this.#at >= end) return count;
    while (this.#kind() >= Unit.BREAK);
    ends[count] = this.#at;
    this.#fragment = endFragment;
    this.#at = end;
    while (this.#back() && this.#kind() >= Unit.BREAK);
    ends[count + 1] = this.#at + 1;
    return count + 2;
  }

  /** As `#readStops`. A lone stop that no key of the run comes near is read once for all of them. */
  #passStops(): boolean {
    const at = this.#at;
    const slot = 2 * (at & (REMEMBERED - 1)) + Number(this.#isMerged);
    const { serial, windowTo } = this.#reading;
    if (
      this.#knownIn[slot] === serial &&
      this.#knownAt[slot] === at &&
      (this.#knownFrom[slot] as number) >= this.#floor &&
      (this.#knownLast[slot] as number) < windowTo
    )
      return this.#knownToEnd[slot] === 1;
    const isEnd = this.#readStops();
    const isWhole = this.#contextFrom >= 0 && this.#contextLast >= 0;
    if (
      isWhole &&
      this.#at === at &&
      this.#isSameForAllKeys(this.#contextStart, this.#contextEnd)
    ) {
      this.#knownFrom[slot] = this.#contextFrom;
      this.#knownLast[slot] = this.#contextLast;
      this.#knownIn[slot] = serial;
      this.#knownAt[slot] = at;
      this.#knownToEnd[slot] = Number(isEnd);
    }
    return isEnd;
  }

  /** Goes from a stop to the last of the stops and closers that it begins, and says if they end a sentence. */
  #readStops(): boolean {
    const [stopFragment, stop] = [this.#fragment, this.#at];
    let [fragment, at] = [stopFragment, stop];
    const { isCut, start, end, windowTo } = this.#reading;
    let [stops, closers, after] = ["", "", ""];
    this.#contextStart = stopFragment;
    this.#contextFrom = stop;
    this.#contextEnd = end;
    this.#contextLast = isCut ? -1 : windowTo - 1;
    do {
      const kind = this.#kind();
      const unit = String.fromCharCode(this.#units[this.#at] as number);
      if (kind === Unit.STOP && closers === "" && after === "") stops += unit;
      else if (kind === Unit.CLOSER && after === "") closers += unit;
      else {
        after += unit;
        if (kind >= Unit.BREAK) continue;
        this.#contextEnd = this.#fragment + 1;
        this.#contextLast = this.#at;
        break;
      }
      fragment = this.#fragment;
      at = this.#at;
    } while (this.#forward());
    const ending = stops + closers + after;
    // What stands before a stop can only keep it from ending a sentence.
    let isEnd = endsSentence(ending, 0, stops, closers);
    if (isEnd) {
      const context = this.#context;
      this.#fragment = stopFragment;
      this.#at = stop;
      context.length = 0;
      while (context.length < LOOK_BEHIND && this.#back())
        context.push(this.#units[this.#at] as number);
      const isWhole = context.length === LOOK_BEHIND;
      this.#contextStart = isWhole ? this.#fragment : start;
      if (isWhole) this.#contextFrom = this.#at;
      else this.#contextFrom = isCut ? -1 : (this.#reading.from[start] as number);
      const before = String.fromCharCode(...context.reverse());
      isEnd = endsSentence(before + ending, before.length, stops, closers);
    }
    this.#fragment = fragment;
    this.#at = at;
    return isEnd;
  }

  #isSameForAllKeys(start: number, end: number): boolean {
    const { born, died, diedOnScreen } = this.#reading;
    const isDuringRun = (time: number | undefined) => (time as number) >= 0 && time !== FUTURE;
    for (let at = start; at < end; at++)
      if (isDuringRun(born[at]) || isDuringRun(died[at]) || isDuringRun(diedOnScreen[at]))
        return false;
    return true;
  }

  #kind(): number {
    return kindOf(this.#units[this.#at] as number);
  }

  #forward(): boolean {
    const { from, to, windowEnd, windowTo } = this.#reading;
    let fragment = this.#fragment;
    if (++this.#at < (to[fragment] as number) && this.#stands(fragment)) return this.#at < windowTo;
    do if (++fragment >= windowEnd) return false;
    while (!this.#stands(fragment));
    this.#fragment = fragment;
    this.#at = from[fragment] as number;
    return true;
  }

  #back(): boolean {
    const { from, to, start } = this.#reading;
    let fragment = this.#fragment;
    if (--this.#at >= (from[fragment] as number) && this.#stands(fragment))
      return this.#at >= this.#floor;
    do if (--fragment < start) return false;
    while (!this.#stands(fragment));
    this.#fragment = fragment;
    this.#at = (to[fragment] as number) - 1;
    return this.#at >= this.#floor;
  }

  #stands(fragment: number): boolean {
    const reading = this.#reading;
    const isUndone = this.#undoneStart <= fragment && fragment < this.#undoneEnd;
    const limit = isUndone ? this.#now : this.#now + 1;
    const born = reading.born[fragment] as number;
    if (born >= limit) return false;
    if (this.#isMerged) return (reading.died[fragment] as number) >= limit;
    return (born & 1) === 0 && (reading.diedOnScreen[fragment] as number) >= limit;
  }
}
