import { type Author, firstPassing, type Id, StretchTable } from "../../laptop";
import { ClashGroup, PackedSteps } from "./clash-group";
import type { CardStatus, Checker } from "./review-annotations";

export const MEMBER = 1;
export const MET = 2;

/** Gathers the clashes of one status in a `StretchTable` into a `ClashGroup`, for as long as they overlap. */
export class GroupBuilder {
  /** For each row, 1 if it has one touch and the group is known to have all its steps. */
  readonly isAllMarked = new Uint8Array(StretchTable.ROWS);
  /** The present group's units. */
  from = 0;
  to = 0;
  /** How many groups have been taken. */
  taken = 0;
  readonly #table: StretchTable;
  readonly #status: CardStatus;
  /** For each touch, where its steps' marks begin, plus one. 0 if it has none. */
  readonly #marksOf = new Int32Array(StretchTable.TOUCHES);
  #marks = new Uint8Array(1 << 12);
  #markCount = 0;
  /** Pairs of a touch that has marks, and its row. */
  readonly #touches: number[] = [];
  #checkers: readonly Checker[] = [];

  constructor(table: StretchTable, status: CardStatus) {
    this.#table = table;
    this.#status = status;
  }

  /** Whether a clash on these units, which these people have checked, can be in the present group. */
  admits(from: number, to: number, checkers: readonly Checker[]): boolean {
    if (this.#touches.length === 0) return true;
    if (to <= this.from || this.to <= from) return false;
    const own = this.#checkers;
    return own.length === checkers.length && own.every((each) => checkers.includes(each));
  }

  /** Begins a clash, whose steps are then marked. */
  include(from: number, to: number, checkers: readonly Checker[]): void {
    const isFirst = this.#touches.length === 0;
    this.from = isFirst ? from : Math.min(from, this.from);
    this.to = isFirst ? to : Math.max(to, this.to);
    this.#checkers = checkers;
  }

  /** Marks a touch's steps from `from` up to `to`, counted from its lowest. */
  mark(row: number, touch: number, from: number, to: number, as: typeof MEMBER | typeof MET): void {
    const start = (this.#marksOf[touch] || this.#makeRoom(row, touch)) - 1;
    const marks = this.#marks;
    for (let at = start + from; at < start + to; at++) marks[at] = (marks[at] as number) | as;
    const table = this.#table;
    if (table.touches[row] === 1 && to - from === table.size[row]) this.isAllMarked[row] = 1;
  }

  /** Whether the group has all of a touch's steps. */
  hasAll(row: number, touch: number): boolean {
    const start = (this.#marksOf[touch] as number) - 1;
    if (start < 0) return false;
    const end = start + (this.#table.size[row] as number);
    for (let at = start; at < end; at++) if (this.#marks[at] === 0) return false;
    return true;
  }

  /** Ends the group, if there is one. */
  take(authors: readonly Author[]): ClashGroup | undefined {
    const touches = this.#touches;
    if (touches.length === 0) return undefined;
    const { log, lowest, size } = this.#table;
    const marks = this.#marks;
    const members: number[] = [];
    const met: number[] = [];
    for (let index = 0, start = 0; index < touches.length; index += 2) {
      const touch = touches[index] as number;
      const row = touches[index + 1] as number;
      const end = start + (size[row] as number);
      const base = (lowest[touch] as number) - start;
      for (let from = start, to = from + 1; from < end; from = to++) {
        const mark = marks[from] as number;
        while (to < end && marks[to] === mark) to++;
        if (mark)
          (mark & MEMBER ? members : met).push(log[touch] as number, base + from, base + to);
      }
      this.#marksOf[touch] = this.isAllMarked[row] = 0;
      start = end;
    }
    this.taken++;
    marks.fill(0, 0, this.#markCount);
    touches.length = this.#markCount = 0;
    this.#checkers = [];
    return new ClashGroup(
      this.#status,
      this.#characterAt(this.from),
      this.#characterAt(this.to - 1),
      new PackedSteps(authors, new Int32Array(members)),
      new PackedSteps(authors, new Int32Array(met)),
    );
  }

  #makeRoom(row: number, touch: number): number {
    const size = this.#table.size[row] as number;
    if (this.#markCount + size > this.#marks.length) {
      const larger = new Uint8Array(2 * this.#marks.length);
      larger.set(this.#marks);
      this.#marks = larger;
    }
    this.#touches.push(touch, row);
    this.#marksOf[touch] = this.#markCount + 1;
    this.#markCount += size;
    return this.#marksOf[touch];
  }

  #characterAt(unit: number): Id {
    const table = this.#table;
    const isBeyond = (row: number) => (table.offset[row + 1] as number) > unit;
    const row = firstPassing(table.start, table.end, isBeyond);
    return table.characterOf(row, table.indexAt(row, unit));
  }
}
