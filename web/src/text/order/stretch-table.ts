import type { Id } from "../edit/id";
import type { Section } from "../edit/section";
import type { Concurrency } from "../history/concurrency";
import { mayLackDeletes, type Slice, slicesOf } from "./attributed-text";
import {
  BURST,
  DELETION,
  FROM,
  LOG,
  MAX_DELETIONS,
  NEXT,
  NONE,
  type Piece,
  PREVIOUS,
  RIGHT_DEPTH,
  TO,
} from "./nodes";
import type { PieceTree } from "./piece-tree";
import type { TextOrder } from "./text-order";

/** A table holds at most this many rows on each side of its first. */
const SIDE = 16_384;
/** A stretch has up to 64 characters of two units each. */
const MAX_UNITS = 128;
const ABOVE_ALL = 2 ** 31 - 1;
/** It passes over at most this many pieces each way, which takes some milliseconds. */
const MAX_PASSED = 200_000;
/** A row has at most this many touches, since a reader may compare each of them with all the others without a pause. */
const MAX_TOUCHES = 256;

/** A row to be, and the piece that its stretch begins with. */
interface Waiting extends Slice {
  readonly piece: Piece;
}

/**
 * Neighbouring stretches as rows of integers, for a reader that goes over them many times. They are those that
 * `Replica.walk` gives with no horizon, except that a row may lack deletes beyond `MAX_TOUCHES`. The table grows each way on demand, and is good until the text next changes.
 *
 * A row has one *touch* for the steps that typed it, and then one for those of each delete that hit it.
 * The arrays take up to 15 MB, so one table is opened again and again.
 */
export class StretchTable {
  static readonly ROWS = 2 * SIDE;
  static readonly TOUCHES = 9 * StretchTable.ROWS;
  /** A block has 2 to this power rows. */
  static readonly BLOCK_BITS = 5;

  /** The rows that are filled are those from `start` up to `end`. */
  start = SIDE;
  end = SIDE;
  /** Where a row's text begins in `units`, even if it is deleted. It ends where the next row's begins. */
  readonly offset = new Int32Array(StretchTable.ROWS + 1);
  readonly units = new Uint16Array(StretchTable.ROWS * MAX_UNITS);
  /** In characters. */
  readonly size = new Int32Array(StretchTable.ROWS);
  readonly firstTouch = new Int32Array(StretchTable.ROWS);
  readonly touches = new Uint16Array(StretchTable.ROWS);
  /** 1 for a row that has only `MAX_DELETIONS` of its deletes. */
  readonly lacksDeletes = new Uint8Array(StretchTable.ROWS);
  /** For a row that was appended, how many pieces had been left out by then. */
  readonly passed = new Int32Array(StretchTable.ROWS);

  /** The index of a touch's author. */
  readonly log = new Int32Array(StretchTable.TOUCHES);
  readonly burst = new Int32Array(StretchTable.TOUCHES);
  readonly lowest = new Int32Array(StretchTable.TOUCHES);
  /** Whether the lowest step is on the row's last character. */
  readonly isBackward = new Uint8Array(StretchTable.TOUCHES);
  /** Whether the lowest step is the first of its span. */
  readonly beginsSpan = new Uint8Array(StretchTable.TOUCHES);
  /** One touch's steps had all of another's if its `seenBelow` is above the other's `following`. If not, they still may have. */
  readonly seenBelow = new Int32Array(StretchTable.TOUCHES);
  readonly following = new Int32Array(StretchTable.TOUCHES);
  /** For each block of rows, the least `seenBelow` in it. */
  readonly leastSeenBelow = new Int32Array(StretchTable.ROWS >> StretchTable.BLOCK_BITS);
  /** And the highest `following`, or more if one of its rows is not deleted. */
  readonly mostFollowing = new Int32Array(StretchTable.ROWS >> StretchTable.BLOCK_BITS);
  touchCount = 0;

  #order: TextOrder | undefined;
  #tree: PieceTree | undefined;
  #concurrency: Concurrency | undefined;
  #era = ABOVE_ALL;
  #passedBefore = 0;
  #passedAfter = 0;
  #before: Piece = NONE;
  #after: Piece = NONE;
  /** The slices that lie between the rows and those two pieces, with the nearest to the rows last. */
  #slicesBefore: Waiting[] = [];
  #slicesAfter: Waiting[] = [];

  /**
   * Empties the table, which will begin at `end` with the stretch that holds a character, or with a section's first.
   *
   * @param era it leaves out each stretch whose touches all have a `seenBelow` above this
   */
  open(order: TextOrder, concurrency: Concurrency, at: Id | Section, era: number): void {
    const { tree } = order;
    const { nodes } = tree;
    this.#order = order;
    this.#slicesBefore = [];
    this.#slicesAfter = [];
    this.#tree = tree;
    this.#concurrency = concurrency;
    this.leastSeenBelow.fill(ABOVE_ALL);
    this.mostFollowing.fill(0);
    this.start = this.end = SIDE;
    this.offset[SIDE] = SIDE * MAX_UNITS;
    this.touchCount = this.#passedBefore = this.#passedAfter = 0;
    this.#era = Math.min(era, ABOVE_ALL);
    if (typeof at === "string") {
      this.#before = tree.roots[at];
      this.#after = nodes.get(this.#before, NEXT);
    } else {
      this.#after = tree.joinableEnd(tree.find(nodes.logs.of(at.author), at.number), PREVIOUS);
      this.#before = nodes.get(this.#after, PREVIOUS);
      if (!mayLackDeletes(nodes, this.#after)) return;
      const last = tree.joinableEnd(this.#after, NEXT);
      const slices = this.#slicesOf(this.#after, last);
      this.#after = nodes.get(last, NEXT);
      this.#slicesBefore = slices.filter(({ to }) => to <= at.number);
      this.#slicesAfter = slices.filter(({ to }) => to > at.number).reverse();
    }
  }

  /** Lets go of the story. */
  close(): void {
    this.#order = this.#tree = this.#concurrency = undefined;
  }

  /** Adds a row at the end. */
  append(): "added" | "no more" | "full" {
    const tree = this.#tree as PieceTree;
    const { nodes } = tree;
    if (this.#slicesAfter.length === 0) {
      for (; this.#isLeftOut(this.#after); this.#after = nodes.get(this.#after, NEXT))
        if (++this.#passedAfter > MAX_PASSED) return "full";
      // A section's root is the only piece with a right depth of zero.
      if (nodes.get(this.#after, RIGHT_DEPTH) === 0) return "no more";
    }
    if (this.end === StretchTable.ROWS || this.#isOutOfTouches) return "full";
    let first = this.#after;
    let last = first;
    if (this.#slicesAfter.length === 0) {
      last = tree.joinableEnd(first, NEXT);
      this.#after = nodes.get(last, NEXT);
      if (mayLackDeletes(nodes, first)) this.#slicesAfter = this.#slicesOf(first, last).reverse();
    }
    const slice = this.#slicesAfter.pop();
    if (slice) first = slice.piece;
    const row = this.end++;
    this.passed[row] = this.#passedAfter;
    const { characters } = nodes.logOf(first);
    const from = slice ? slice.from : nodes.get(first, FROM);
    const to = slice ? slice.to : nodes.get(last, TO);
    this.offset[row + 1] = characters.copy(from, to, this.units, this.offset[row] as number);
    this.#fill(row, first, from, to, slice);
    return "added";
  }

  /** After `append` has found the table full, the first character that it has not reached. */
  get unreached(): Id {
    const { nodes } = this.#tree as PieceTree;
    const { piece = this.#after, from = nodes.get(piece, FROM) } = this.#slicesAfter.at(-1) ?? {};
    return { author: nodes.logOf(piece).author, number: from };
  }

  /** Adds a row at the start. */
  prepend(): "added" | "no more" | "full" {
    const tree = this.#tree as PieceTree;
    const { nodes } = tree;
    if (this.#slicesBefore.length === 0) {
      for (; this.#isLeftOut(this.#before); this.#before = nodes.get(this.#before, PREVIOUS))
        if (++this.#passedBefore > MAX_PASSED) return "full";
      if (nodes.get(this.#before, RIGHT_DEPTH) === 0) return "no more";
    }
    if (this.start === 0 || this.#isOutOfTouches) return "full";
    const last = this.#before;
    let first = last;
    if (this.#slicesBefore.length === 0) {
      first = tree.joinableEnd(last, PREVIOUS);
      this.#before = nodes.get(first, PREVIOUS);
      if (mayLackDeletes(nodes, first)) this.#slicesBefore = this.#slicesOf(first, last);
    }
    const slice = this.#slicesBefore.pop();
    if (slice) first = slice.piece;
    const row = --this.start;
    const { characters } = nodes.logOf(first);
    const from = slice ? slice.from : nodes.get(first, FROM);
    const to = slice ? slice.to : nodes.get(last, TO);
    this.offset[row] = (this.offset[row + 1] as number) - characters.unitsIn(from, to);
    characters.copy(from, to, this.units, this.offset[row] as number);
    this.#fill(row, first, from, to, slice);
    return "added";
  }

  /** A touch's step on its row's `index`th character. */
  stepOn(row: number, touch: number, index: number): number {
    const above = this.isBackward[touch] ? (this.size[row] as number) - 1 - index : index;
    return (this.lowest[touch] as number) + above;
  }

  /** Which of its row's characters a touch's step is on. */
  indexOf(row: number, touch: number, step: number): number {
    const above = step - (this.lowest[touch] as number);
    return this.isBackward[touch] ? (this.size[row] as number) - 1 - above : above;
  }

  /** Where a row's `index`th character begins in `units`. */
  offsetOf(row: number, index: number): number {
    let at = this.offset[row] as number;
    if ((this.offset[row + 1] as number) - at === this.size[row]) return at + index;
    for (let left = index; left > 0; left--)
      at += ((this.units[at] as number) & 0xfc00) === 0xd800 ? 2 : 1;
    return at;
  }

  /** Which of a row's characters holds the unit at `offset`. */
  indexAt(row: number, offset: number): number {
    const start = this.offset[row] as number;
    if ((this.offset[row + 1] as number) - start === this.size[row]) return offset - start;
    let index = 0;
    for (let at = start + 1; at <= offset; at++)
      if (((this.units[at] as number) & 0xfc00) !== 0xdc00) index++;
    return index;
  }

  characterOf(row: number, index: number): Id {
    const typing = this.firstTouch[row] as number;
    const { author } = (this.#tree as PieceTree).nodes.logs.at(this.log[typing] as number);
    return { author, number: (this.lowest[typing] as number) + index };
  }

  get #isOutOfTouches(): boolean {
    return this.touchCount + MAX_TOUCHES > StretchTable.TOUCHES;
  }

  #slicesOf(first: Piece, last: Piece): Waiting[] {
    const { tree, deletes } = this.#order as TextOrder;
    return slicesOf(tree.nodes, deletes, first, last).map((slice) => ({ ...slice, piece: first }));
  }

  #isLeftOut(piece: Piece): boolean {
    const { nodes } = this.#tree as PieceTree;
    const concurrency = this.#concurrency as Concurrency;
    if (this.#era === ABOVE_ALL || nodes.get(piece, RIGHT_DEPTH) === 0) return false;
    if (concurrency.seenBelow(nodes.get(piece, BURST)) <= this.#era) return false;
    for (let by = nodes.get(piece, DELETION); by; by = nodes.earlierThan(by))
      if (concurrency.seenBelow(nodes.logs.spans.burst(nodes.spanOf(by))) <= this.#era)
        return false;
    return !mayLackDeletes(nodes, piece);
  }

  #fill(row: number, piece: Piece, from: number, to: number, slice: Slice | undefined): void {
    const { nodes } = this.#tree as PieceTree;
    const { spans } = nodes.logs;
    this.size[row] = to - from;
    this.firstTouch[row] = this.touchCount;
    this.beginsSpan[this.touchCount] = Number(
      spans.start(nodes.logOf(piece).spanOf(from)) === from,
    );
    this.#addTouch(row, nodes.get(piece, LOG), nodes.get(piece, BURST), from, to - 1);
    const lacksDeletes = slice !== undefined && slice.spans.length >= MAX_TOUCHES;
    this.lacksDeletes[row] = Number(lacksDeletes);
    if (slice)
      for (const span of slice.spans.slice(0, lacksDeletes ? MAX_DELETIONS : MAX_TOUCHES))
        this.#addDelete(row, span, from, to);
    else
      for (let by = nodes.get(piece, DELETION); by; by = nodes.earlierThan(by))
        this.#addDelete(row, nodes.spanOf(by), from, to);
    this.touches[row] = this.touchCount - (this.firstTouch[row] as number);
    if (this.touches[row] === 1) this.mostFollowing[row >> StretchTable.BLOCK_BITS] = ABOVE_ALL;
  }

  #addDelete(row: number, span: number, from: number, to: number): void {
    const { spans } = (this.#tree as PieceTree).nodes.logs;
    this.#addTouch(
      row,
      spans.log(span),
      spans.burst(span),
      spans.stepThatDeleted(span, from),
      spans.stepThatDeleted(span, to - 1),
    );
    const touch = this.touchCount - 1;
    this.beginsSpan[touch] = Number(spans.start(span) === this.lowest[touch]);
  }

  #addTouch(row: number, log: number, burst: number, onFirst: number, onLast: number): void {
    const touch = this.touchCount++;
    this.log[touch] = log;
    this.burst[touch] = burst;
    this.lowest[touch] = Math.min(onFirst, onLast);
    this.isBackward[touch] = onLast < onFirst ? 1 : 0;
    const concurrency = this.#concurrency as Concurrency;
    const seenBelow = concurrency.seenBelow(burst);
    this.seenBelow[touch] = seenBelow;
    const following = concurrency.following(burst);
    this.following[touch] = following;
    const block = row >> StretchTable.BLOCK_BITS;
    if (seenBelow < (this.leastSeenBelow[block] as number)) this.leastSeenBelow[block] = seenBelow;
    if (following > (this.mostFollowing[block] as number)) this.mostFollowing[block] = following;
  }
}
