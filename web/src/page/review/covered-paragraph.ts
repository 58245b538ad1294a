import { firstPassing, type StretchTable } from "../../laptop";
import type { GroupBuilder } from "./group-builder";
import { kindOf, Unit } from "./sentences";
import { FUTURE, PAST, type PlainRun, type SweepReading } from "./sweep-reading";

/** In place of the row of a line break, at an end of the section. */
const SECTION_END = -1;
/** In place of a row, if the group ends inside a paragraph. */
const NO_BREAK = -2;

/**
 * Tells which edits can add nothing to the group that is being built, so that they need no judging.
 *
 * An edit's clash cannot pass a line break that its author had seen and that nobody has deleted. So it adds nothing if the
 * group reaches from one such break to another, has the edit's own steps, and has every step between that is unaware of it.
 * After scattered backlogs, a twentieth of a paragraph's edits make such a group.
 */
export class CoveredParagraph {
  readonly #table: StretchTable;
  readonly #reading: SweepReading;
  readonly #group: GroupBuilder;
  /** The row of the break beside each end of the group, and where that end was when it was looked for. */
  readonly #breaks = { before: NO_BREAK, after: NO_BREAK, from: -1, to: -1 };
  /** By author's log, the first and the last touch in the paragraph that the group lacks steps of, and their rows. */
  readonly #lacked = new Map<number, { first: [number, number]; last: [number, number] }>();
  #lacksDeletes = false;

  constructor(table: StretchTable, reading: SweepReading, group: GroupBuilder) {
    this.#table = table;
    this.#reading = reading;
    this.#group = group;
  }

  /** The table has been opened afresh. */
  reset(): void {
    this.#breaks.from = this.#breaks.to = -1;
  }

  /** Whether the group begins just after a line break that bounds the run's clashes. */
  beginsFor(run: PlainRun): boolean {
    const [breaks, { from }] = [this.#breaks, this.#group];
    if (breaks.from !== from) breaks.before = this.#breakFrom(from - 1, -1);
    breaks.from = from;
    return this.#bounds(breaks.before, run);
  }

  /** The same for its end. */
  endsFor(run: PlainRun): boolean {
    const [breaks, { to }] = [this.#breaks, this.#group];
    if (breaks.to !== to) breaks.after = this.#breakFrom(to, 1);
    breaks.to = to;
    return this.#bounds(breaks.after, run);
  }

  /** Notes which steps the group lacks between the two breaks, which have been found. */
  survey(): void {
    const table = this.#table;
    const { log, lowest, firstTouch, touches } = table;
    const { before, after } = this.#breaks;
    this.#lacked.clear();
    this.#lacksDeletes = false;
    for (
      let row = before < 0 ? table.start : before;
      row < (after < 0 ? table.end : after);
      row++
    ) {
      if (this.#group.isAllMarked[row]) continue;
      this.#lacksDeletes ||= table.lacksDeletes[row] === 1;
      const first = firstTouch[row] as number;
      for (let touch = first; touch < first + (touches[row] as number); touch++) {
        if (this.#group.hasAll(row, touch)) continue;
        const ends = this.#lacked.get(log[touch] as number);
        const step = lowest[touch] as number;
        if (!ends)
          this.#lacked.set(log[touch] as number, { first: [row, touch], last: [row, touch] });
        else if (step < (lowest[ends.first[1]] as number)) ends.first = [row, touch];
        else if (step > (lowest[ends.last[1]] as number)) ends.last = [row, touch];
      }
    }
  }

  /** After `survey`, whether a run that the group has can add nothing to it. */
  covers(run: PlainRun): boolean {
    if (this.#lacksDeletes || !this.beginsFor(run) || !this.endsFor(run)) return false;
    const reading = this.#reading;
    for (const { first, last } of this.#lacked.values())
      if (
        reading.timeFor(run, last[0], last[1]) !== PAST &&
        reading.timeFor(run, first[0], first[1]) !== FUTURE
      )
        return false;
    return true;
  }

  #bounds(row: number, run: PlainRun): boolean {
    if (row < 0) return row === SECTION_END;
    return this.#reading.timeFor(run, row, this.#table.firstTouch[row] as number) === PAST;
  }

  /** The row of the first break from a unit on that nobody has deleted, if only spaces come before it. */
  #breakFrom(unit: number, way: 1 | -1): number {
    const table = this.#table;
    const { offset, units } = table;
    for (let at = unit; Math.abs(at - unit) < 64; at += way) {
      if (at < (offset[table.start] as number) || at >= (offset[table.end] as number)) {
        const outcome = way > 0 ? table.append() : table.prepend();
        if (outcome !== "added") return outcome === "no more" ? SECTION_END : NO_BREAK;
      }
      const kind = kindOf(units[at] as number);
      if (kind < Unit.BREAK) break;
      if (kind === Unit.SPACE) continue;
      const row = firstPassing(table.start, table.end, (row) => (offset[row + 1] as number) > at);
      if (table.touches[row] === 1) return row;
    }
    return NO_BREAK;
  }
}
