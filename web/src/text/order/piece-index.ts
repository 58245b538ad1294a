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
 * pieces that start in it, and no piece is longer than a block of 64. So every operation is O(1),
 * however often a long paste has been cut. The lists are in no order, so adding a piece reads no
 * other, which would be a cache miss for most pieces of a story that is being opened.
 */
export class PieceIndex {
  /** By author's index and by bucket, the piece that was added last. */
  readonly #buckets: (Piece | undefined)[][] = [];

  /** The character must be here. */
  find(log: AuthorLog, step: number): Piece {
    const buckets = this.#bucketsOf(log);
    for (let bucket = Math.min(bucketOf(log, step), buckets.length - 1); bucket >= 0; bucket--) {
      for (let piece = buckets[bucket]; piece; piece = piece.nextInBucket) {
        if (piece.from <= step && step < piece.to) return piece;
      }
    }
    throw new Error("no piece holds the character");
  }

  add(piece: Piece): void {
    const buckets = this.#bucketsOf(piece.log);
    const bucket = bucketOf(piece.log, piece.from);
    while (buckets.length <= bucket) buckets.push(undefined);
    piece.nextInBucket = buckets[bucket];
    buckets[bucket] = piece;
  }

  remove(piece: Piece): void {
    const buckets = this.#bucketsOf(piece.log);
    const bucket = bucketOf(piece.log, piece.from);
    let before = buckets[bucket] as Piece;
    if (before === piece) {
      buckets[bucket] = piece.nextInBucket;
      return;
    }
    while (before.nextInBucket !== piece) before = before.nextInBucket as Piece;
    before.nextInBucket = piece.nextInBucket;
  }

  #bucketsOf({ index }: AuthorLog): (Piece | undefined)[] {
    while (this.#buckets.length <= index) this.#buckets.push([]);
    return this.#buckets[index] as (Piece | undefined)[];
  }
}

function bucketOf({ characters }: AuthorLog, step: number): number {
  return characters.slots.slotOf(step) >> BUCKET_BITS;
}
