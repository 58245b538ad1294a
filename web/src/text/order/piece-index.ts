import type { AuthorLog } from "../history/author-log";
import type { Piece } from "./piece";

const BLOCK_BITS = 6;
const BUCKET_BITS = 3;

/** The step at which the block of `step` ends. No piece crosses from one block to the next. */
export function blockEnd(step: number): number {
  return ((step >> BLOCK_BITS) + 1) << BLOCK_BITS;
}

/**
 * Finds the piece that holds a character. Each bucket of 8 slots (see `CharacterSlots`) lists the
 * pieces that start in it, highest first, and no piece is longer than a block of 64. So every
 * operation is O(1), however often a long paste has been cut, and seldom reads any piece but the
 * right one.
 */
export class PieceIndex {
  /** By author's index and by bucket, the highest piece. */
  readonly #buckets: (Piece | undefined)[][] = [];

  /** The character must be here. */
  find(log: AuthorLog, step: number): Piece {
    const buckets = this.#bucketsOf(log);
    let bucket = Math.min(bucketOf(log, step), buckets.length - 1);
    let piece = buckets[bucket];
    while (piece && piece.from > step) piece = piece.lower;
    while (!piece && bucket > 0) piece = buckets[--bucket];
    return piece as Piece;
  }

  add(piece: Piece): void {
    const buckets = this.#bucketsOf(piece.log);
    const bucket = bucketOf(piece.log, piece.from);
    while (buckets.length <= bucket) buckets.push(undefined);
    const higher = this.#above(piece);
    piece.lower = higher ? higher.lower : buckets[bucket];
    if (higher) higher.lower = piece;
    else buckets[bucket] = piece;
  }

  remove(piece: Piece): void {
    const higher = this.#above(piece);
    if (higher) higher.lower = piece.lower;
    else this.#bucketsOf(piece.log)[bucketOf(piece.log, piece.from)] = piece.lower;
  }

  #above({ log, from }: Piece): Piece | undefined {
    let higher: Piece | undefined;
    let piece = this.#bucketsOf(log)[bucketOf(log, from)];
    for (; piece && piece.from > from; piece = piece.lower) higher = piece;
    return higher;
  }

  #bucketsOf({ index }: AuthorLog): (Piece | undefined)[] {
    while (this.#buckets.length <= index) this.#buckets.push([]);
    return this.#buckets[index] as (Piece | undefined)[];
  }
}

function bucketOf({ characters }: AuthorLog, step: number): number {
  return characters.slots.slotOf(step) >> BUCKET_BITS;
}
