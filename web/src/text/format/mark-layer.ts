import { compareAuthors } from "../edit/author";
import type { Id } from "../edit/id";
import { firstPassing } from "../history/bisection";
import type { Gap, Gaps } from "./gaps";
import type { Style } from "./style";

/** A mark whose characters have arrived. Its id is that of its own step. */
export interface PlacedMark extends Id {
  readonly lamport: number;
  readonly style: Style;
  readonly value: string | undefined;
  readonly start: Gap;
  readonly afterLast: Gap;
  /** How far it may have grown. This moves back when a line break is found before it. */
  end: Gap;
  /** The marks that it hides where it may have grown, and that such a line break would uncover. */
  hidden: Set<PlacedMark> | undefined;
  checkedEpoch: number;
}

/** Visible characters with the same latest mark. */
export interface MarkedRun {
  readonly from: number;
  readonly to: number;
  readonly mark: PlacedMark;
}

/** It lasts until the next one starts. */
interface Segment {
  readonly start: Gap;
  mark: PlacedMark | undefined;
}

export function isLater(a: PlacedMark, b: PlacedMark): boolean {
  return (a.lamport - b.lamport || compareAuthors(a.author, b.author) || a.number - b.number) > 0;
}

/**
 * The latest mark of one layer at every place, as a sorted list of segments. They begin at characters
 * and not at positions, so an edit to the text changes nothing here. Reading costs O(log marks × log
 * story) for each run that is visible, however many marks lie under it or on deleted text.
 */
export class MarkLayer {
  readonly #gaps: Gaps;
  readonly #segments: Segment[] = [];

  constructor(gaps: Gaps) {
    this.#gaps = gaps;
  }

  /** Marks may be added in any order, and more than once. */
  add(mark: PlacedMark): void {
    this.#change(mark.start, mark.end, (other, end) => {
      if (!other || other === mark) return mark;
      const [winner, loser] = isLater(mark, other) ? [mark, other] : [other, mark];
      if (this.#gaps.compare(end, winner.afterLast) > 0)
        winner.hidden = (winner.hidden ?? new Set()).add(loser);
      return winner;
    });
  }

  runsIn(from: number, to: number): MarkedRun[] {
    const [gaps, segments] = [this.#gaps, this.#segments];
    const startOf = (index: number) => {
      const segment = segments[index];
      return segment ? gaps.positionOf(segment.start) : Infinity;
    };
    const runs: MarkedRun[] = [];
    for (let at = from, next = 0; at < to; ) {
      if (startOf(next) <= at)
        next = firstPassing(next, segments.length, (index) => startOf(index) > at);
      const mark = segments[next - 1]?.mark;
      const end = Math.min(to, startOf(next));
      if (mark && end > gaps.positionOf(mark.afterLast) && this.#endAtLineBreak(mark)) {
        this.#uncover(mark);
        next = 0;
        continue;
      }
      if (mark) runs.push({ from: at, to: end, mark });
      at = end;
      next++;
    }
    return runs;
  }

  /** Returns whether that shortened the mark. */
  #endAtLineBreak(mark: PlacedMark): boolean {
    if (mark.end === mark.afterLast || mark.checkedEpoch === this.#gaps.epoch) return false;
    mark.checkedEpoch = this.#gaps.epoch;
    const end = this.#gaps.lineBreakBetween(mark.afterLast, mark.end);
    if (!end) return false;
    this.#change(end, mark.end, (other) => (other === mark ? undefined : other));
    mark.end = end;
    return true;
  }

  #uncover(first: PlacedMark): void {
    const shortened = [first];
    for (const mark of shortened) {
      const { hidden = [] } = mark;
      mark.hidden = undefined;
      for (const each of hidden) {
        if (this.#endAtLineBreak(each)) shortened.push(each);
        this.add(each);
      }
    }
  }

  #change(
    start: Gap,
    end: Gap,
    choose: (mark: PlacedMark | undefined, end: Gap) => PlacedMark | undefined,
  ): void {
    const segments = this.#segments;
    const from = this.#splitAt(start, 0);
    const to = this.#splitAt(end, from);
    let kept = from;
    for (let index = from; index <= to; index++) {
      const segment = segments[index] as Segment;
      if (index < to) segment.mark = choose(segment.mark, (segments[index + 1] as Segment).start);
      if (segment.mark !== (kept > 0 ? segments[kept - 1]?.mark : undefined))
        segments[kept++] = segment;
    }
    if (kept <= to) segments.splice(kept, to + 1 - kept);
  }

  /** Returns the index of the segment that now starts there. */
  #splitAt(start: Gap, lowest: number): number {
    const segments = this.#segments;
    const order = (index: number) => this.#gaps.compare((segments[index] as Segment).start, start);
    const index = firstPassing(lowest, segments.length, (each) => order(each) >= 0);
    if (index === segments.length || order(index) > 0)
      segments.splice(index, 0, { start, mark: segments[index - 1]?.mark });
    return index;
  }
}
