import { type Caret, firstWhere, type Section, type SectionRange, type Story } from "../../laptop";
import type { Range } from "./sentences";

export type Anchoring = Pick<Story, "length" | "caretAt" | "positionOf" | "sectionName">;

/** A range of one of a story's texts, pinned to characters so that it follows them. */
export class Place<Finding = unknown> implements SectionRange {
  constructor(
    readonly text: Anchoring,
    readonly start: Caret,
    readonly end: Caret,
    readonly finding: Finding,
  ) {}

  get section(): Section {
    return this.text.sectionName;
  }

  get from(): number {
    return this.text.positionOf(this.start) ?? 0;
  }

  get to(): number {
    return this.text.positionOf(this.end) ?? 0;
  }
}

export interface Findings<Finding> {
  /** The range that was asked for, and as much around it as a change there can affect. */
  searched: Range;
  /** The result would be the same if the range had ended anywhere up to this position. */
  settled: number;
  /** In order, and not overlapping. */
  found: (Range & { finding: Finding })[];
}

export type Finder<Finding> = (range: Range) => Findings<Finding>;

const START: Caret = { left: undefined };
const SWEEP_LENGTH = 2_048;
/**
 * At this many queued ranges, near ones are merged. If over half remain, a full sweep is cheaper.
 */
const MAX_WAITING = 2_048;
/** Changes this close together are looked at as one. */
const NEAR = 64;

/**
 * An incremental search: the places in one text where a finder finds something, in order and never
 * overlapping.
 *
 * Places are pinned to characters and not to positions, so a change elsewhere costs nothing and the
 * places on screen are found in O(log² n). The text is swept in steps small enough to fit between
 * two frames.
 */
export class PlaceScan<Finding> {
  readonly text: Anchoring;
  readonly #finder: Finder<Finding>;
  #places: Place<Finding>[] = [];
  #waiting: Place[] = [];
  /** The current batch of ranges to rescan, with the first in the text last. */
  #due: Place[] = [];
  #sweep: Caret | undefined;
  #sweepAgain = false;

  constructor(text: Anchoring, finder: Finder<Finding>) {
    this.text = text;
    this.#finder = finder;
  }

  get places(): readonly Place<Finding>[] {
    return this.#places;
  }

  get finished(): boolean {
    return this.#sweep === undefined && this.#waiting.length + this.#due.length === 0;
  }

  /** Queues a scan of the whole text. A running sweep ends first, or none would in a busy story. */
  sweep(): void {
    this.#waiting = [];
    this.#due = [];
    if (this.#sweep) this.#sweepAgain = true;
    else this.#sweep = START;
  }

  clear(): void {
    this.#places = [];
  }

  #revisit(start: Caret, end: Caret): void {
    if (this.#waiting.push(new Place(this.text, start, end, undefined)) < MAX_WAITING) return;
    this.#waiting = joined(this.#waiting);
    if (this.#waiting.length > MAX_WAITING / 2) this.sweep();
  }

  /** Scans about 2,048 characters. A sweep has priority, or it would never end in a busy story. */
  step(): void {
    if (this.#sweep) {
      const from = this.text.positionOf(this.#sweep) ?? 0;
      const { to } = this.#look(from, from + SWEEP_LENGTH).searched;
      const again = this.#sweepAgain ? START : undefined;
      this.#sweep = to < this.text.length ? this.text.caretAt(to) : again;
      if (this.#sweep === START) this.#sweepAgain = false;
      return;
    }
    if (this.#due.length === 0) this.#due = joined(this.#waiting.splice(0)).reverse();
    const due = this.#due.pop();
    if (due) this.#lookAgain(due);
  }

  /** The places that touch a range. */
  between(from: number, to: number): Place<Finding>[] {
    const first = firstWhere(this.#places, (place) => place.to >= from);
    let end = first;
    while ((this.#places[end]?.from ?? Infinity) <= to) end++;
    return this.#places.slice(first, end);
  }

  /**
   * Rescans a range, and drops the queued ranges that this covered: a hundred keys in one sentence
   * cost one scan.
   */
  #lookAgain({ from, to }: Place): void {
    const { text } = this;
    const { settled } = this.#look(from, Math.min(to, from + SWEEP_LENGTH));
    while ((this.#due.at(-1)?.to ?? Infinity) <= settled && (this.#due.at(-1)?.from ?? 0) >= from)
      this.#due.pop();
    if (to > settled)
      this.#due.push(new Place(text, text.caretAt(settled), text.caretAt(to), undefined));
  }

  /** Replaces the places in a range with what the finder finds there now. */
  #look(from: number, to: number): Findings<Finding> {
    const { text } = this;
    const touched = this.between(from, to);
    const findings = this.#finder({
      from: Math.min(from, touched[0]?.from ?? from),
      to: Math.min(Math.max(to, touched.at(-1)?.to ?? to), text.length),
    });
    const { searched, found } = findings;
    const first = firstWhere(
      this.#places,
      (old) => old.to > searched.from || old.from >= searched.from,
    );
    let end = first;
    for (let old = this.#places[end]; old; old = this.#places[++end]) {
      if (old.from >= searched.to && old.to > searched.to) break;
      if (old.from < searched.from || old.to > searched.to) this.#revisit(old.start, old.end);
    }
    const places = found.map(
      (each) => new Place(text, text.caretAt(each.from), text.caretAt(each.to), each.finding),
    );
    this.#places.splice(first, end - first, ...places);
    return findings;
  }
}

/** The same ranges in order, with those that are near each other made one. */
function joined(places: readonly Place[]): Place[] {
  const ranges = places.map((place) => ({ place, from: place.from, to: place.to }));
  const all: typeof ranges = [];
  for (const range of ranges.sort((a, b) => a.from - b.from)) {
    const last = all.at(-1);
    if (!last || range.from > last.to + NEAR) all.push(range);
    else if (range.to > last.to) {
      last.place = new Place(last.place.text, last.place.start, range.place.end, undefined);
      last.to = range.to;
    }
  }
  return all.map(({ place }) => place);
}
