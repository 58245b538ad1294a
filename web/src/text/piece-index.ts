import type { AuthorLog } from "./author-log";
import type { Piece } from "./piece";

const BLOCK_BITS = 6;
const SLOT_BITS = 3;

/** The step at which the block of `step` ends. No piece crosses from one block to the next. */
export function blockEnd(step: number): number {
  return ((step >> BLOCK_BITS) + 1) << BLOCK_BITS;
}

/**
 * Which piece holds each character. Each slot of 8 steps lists the pieces that start in it, highest
 * first, and no piece is longer than a block of 64. So every operation is O(1), however often a
 * long paste has been cut, and seldom waits for any piece but the right one to come from memory.
 */
export class PieceIndex {
  /** By author's index and by slot, the highest piece. */
  readonly #slots: (Piece | undefined)[][] = [];

  /** The character must be here. */
  find(log: AuthorLog, step: number): Piece {
    const slots = this.#slotsOf(log);
    let slot = Math.min(step >> SLOT_BITS, slots.length - 1);
    let piece = slots[slot];
    while (piece && piece.from > step) piece = piece.lower;
    while (!piece && slot > 0) piece = slots[--slot];
    return piece as Piece;
  }

  add(piece: Piece): void {
    const slots = this.#slotsOf(piece.log);
    const slot = piece.from >> SLOT_BITS;
    while (slots.length <= slot) slots.push(undefined);
    const higher = this.#above(piece);
    piece.lower = higher ? higher.lower : slots[slot];
    if (higher) higher.lower = piece;
    else slots[slot] = piece;
  }

  remove(piece: Piece): void {
    const higher = this.#above(piece);
    if (higher) higher.lower = piece.lower;
    else this.#slotsOf(piece.log)[piece.from >> SLOT_BITS] = piece.lower;
  }

  #above({ log, from }: Piece): Piece | undefined {
    let higher: Piece | undefined;
    let piece = this.#slotsOf(log)[from >> SLOT_BITS];
    for (; piece && piece.from > from; piece = piece.lower) higher = piece;
    return higher;
  }

  #slotsOf({ index }: AuthorLog): (Piece | undefined)[] {
    while (this.#slots.length <= index) this.#slots.push([]);
    return this.#slots[index] as (Piece | undefined)[];
  }
}
