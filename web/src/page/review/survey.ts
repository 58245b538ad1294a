import type { Text } from "@codemirror/state";
import type { Caret, Change, Deed, Story } from "../../laptop";

/** Something worth a look, found at `at`, about the text from `from` to `to`. */
export interface Finding {
  at: number;
  from: number;
  to: number;
  deeds: readonly Deed[];
}

/** Reports, in the order of the text, the findings whose `at` is from `from` to `to` inclusive. */
export type Finder = (doc: Text, from: number, to: number) => Finding[];

/** Findings that touch, as they lie in the text now. */
export interface Place {
  from: number;
  to: number;
  findings: readonly Finding[];
}

type Anchoring = Pick<Story, "caretAt" | "positionOf">;

interface PinnedPlace {
  start: Caret;
  end: Caret;
  findings: readonly Finding[];
}

const SWEEP_LENGTH = 2_048;
/** How far from a change a finding can come or go. */
const REACH = 48;
const MAX_PLACE_LENGTH = 400;
/** Beyond this it is cheaper to sweep the whole story again. */
const MAX_WAITING = 4_096;

/**
 * The places in a story where a finder finds something, in order and never overlapping.
 *
 * Places are pinned to characters and not to positions, so a change elsewhere costs nothing and
 * the places on screen are found in O(log² n). The story is swept once, and after that only what
 * changed, all in steps small enough to fit between two frames.
 */
export class Survey {
  readonly #story: Anchoring;
  readonly #finder: Finder;
  #places: PinnedPlace[] = [];
  #waiting: { start: Caret; end: Caret }[] = [];
  #sweep: { from: Caret } | undefined;
  #sweepAgain = false;

  constructor(story: Anchoring, finder: Finder) {
    this.#story = story;
    this.#finder = finder;
  }

  get size(): number {
    return this.#places.length;
  }

  get finished(): boolean {
    return this.#sweep === undefined && this.#waiting.length === 0;
  }

  /** Has the whole story looked at. A sweep under way ends first, or a busy one never would. */
  sweep(): void {
    this.#waiting = [];
    if (this.#sweep) this.#sweepAgain = true;
    else this.#sweep = { from: this.#story.caretAt(0) };
  }

  clear(): void {
    this.#places = [];
  }

  changed(from: number, to: number): void {
    if (this.#waiting.length >= MAX_WAITING || to - from > 8 * SWEEP_LENGTH) this.sweep();
    else this.#waiting.push({ start: this.#story.caretAt(from), end: this.#story.caretAt(to) });
  }

  /** Notes changes that the story has just made in turn, even those that came to nothing. */
  received(changes: readonly Change[]): void {
    if (changes.length > MAX_WAITING / 4) {
      this.sweep();
      return;
    }
    const ranges: { from: number; to: number }[] = [];
    for (const { at, deleted, inserted } of changes) {
      const growth = inserted.length - deleted;
      for (const range of ranges) {
        if (range.from > at) range.from = Math.max(at, range.from + growth);
        if (range.to > at) range.to = Math.max(at, range.to + growth);
      }
      ranges.push({ from: at, to: at + inserted.length });
    }
    for (const { from, to } of ranges) this.changed(from, to);
  }

  /** Does one small piece of what is left to do. */
  step(doc: Text): void {
    const changed = this.#waiting.pop();
    if (changed) {
      this.look(doc, this.#at(changed.start) - REACH, this.#at(changed.end) + REACH);
    } else if (this.#sweep) {
      const from = this.#at(this.#sweep.from);
      const to = from + SWEEP_LENGTH;
      this.look(doc, from, to);
      this.#sweep = to < doc.length ? { from: this.#story.caretAt(to) } : undefined;
      if (!this.#sweep && this.#sweepAgain) {
        this.#sweepAgain = false;
        this.sweep();
      }
    }
  }

  /** Replaces the places that touch a range with what the finder finds there now. */
  look(doc: Text, rangeFrom: number, rangeTo: number): void {
    const first = this.indexFrom(rangeFrom);
    const old = this.#placesFrom(first, rangeTo);
    const from = Math.max(0, Math.min(rangeFrom, old[0]?.from ?? rangeFrom));
    const to = Math.min(doc.length, Math.max(rangeTo, old.at(-1)?.to ?? rangeTo));
    const found = gather(this.#finder(doc, from, to)).map((place) => ({
      start: this.#story.caretAt(Math.max(place.from, this.place(first - 1)?.to ?? 0)),
      end: this.#story.caretAt(
        Math.min(place.to, this.place(first + old.length)?.from ?? doc.length),
      ),
      findings: place.findings,
    }));
    this.#places.splice(first, old.length, ...found);
  }

  place(index: number): Place | undefined {
    const pinned = this.#places[index];
    if (!pinned) return undefined;
    return { from: this.#at(pinned.start), to: this.#at(pinned.end), findings: pinned.findings };
  }

  /** The index of the first place that ends at or after a position. */
  indexFrom(position: number): number {
    let low = 0;
    let high = this.#places.length;
    while (low < high) {
      const middle = (low + high) >> 1;
      if (this.#at((this.#places[middle] as PinnedPlace).end) < position) low = middle + 1;
      else high = middle;
    }
    return low;
  }

  between(from: number, to: number): Place[] {
    return this.#placesFrom(this.indexFrom(from), to);
  }

  *findings(): Iterable<Finding> {
    for (const place of this.#places) yield* place.findings;
  }

  #placesFrom(first: number, to: number): Place[] {
    const places: Place[] = [];
    for (let index = first; ; index++) {
      const place = this.place(index);
      if (!place || place.from > to) return places;
      places.push(place);
    }
  }

  #at(anchor: Caret): number {
    return this.#story.positionOf(anchor) ?? 0;
  }
}

function gather(findings: Finding[]): Place[] {
  const places: (Place & { findings: Finding[] })[] = [];
  for (const finding of findings) {
    const last = places.at(-1);
    const touches = last !== undefined && finding.from <= last.to + 1;
    if (touches && (finding.at <= last.to || finding.to - last.from <= MAX_PLACE_LENGTH)) {
      last.from = Math.max(Math.min(last.from, finding.from), places.at(-2)?.to ?? 0);
      last.to = Math.max(last.to, finding.at, Math.min(finding.to, last.from + MAX_PLACE_LENGTH));
      last.findings.push(finding);
    } else {
      const from = Math.max(finding.from, last?.to ?? 0);
      places.push({ from, to: finding.to, findings: [finding] });
    }
  }
  return places;
}
