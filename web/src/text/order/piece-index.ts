import type { AuthorLog } from "../history/author-log";
import { extend, type Ints, intAt, newInts } from "../ints";
import { FROM, NEXT_IN_BUCKET, type Nodes, type Piece, TO } from "./nodes";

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
  readonly #nodes: Nodes;

  /** @param buckets by author's index and by bucket, the piece that was added last */
  constructor(
    nodes: Nodes,
    readonly buckets: Ints[] = [],
  ) {
    this.#nodes = nodes;
  }

  /** The character must be here. */
  find(log: AuthorLog, step: number): Piece {
    const nodes = this.#nodes;
    const buckets = this.#bucketsOf(log);
    for (let bucket = Math.min(bucketOf(log, step), buckets.length - 1); bucket >= 0; bucket--) {
      for (let piece = intAt(buckets, bucket); piece; piece = nodes.get(piece, NEXT_IN_BUCKET)) {
        if (nodes.get(piece, FROM) <= step && step < nodes.get(piece, TO)) return piece;
      }
    }
    throw new Error("no piece holds the character");
  }

  add(piece: Piece): void {
    const nodes = this.#nodes;
    const log = nodes.logOf(piece);
    const buckets = this.#bucketsOf(log);
    const bucket = bucketOf(log, nodes.get(piece, FROM));
    if (bucket >= buckets.length) extend(buckets, bucket + 1 - buckets.length);
    nodes.set(piece, NEXT_IN_BUCKET, intAt(buckets, bucket));
    buckets.array[bucket] = piece;
  }

  remove(piece: Piece): void {
    const nodes = this.#nodes;
    const log = nodes.logOf(piece);
    const buckets = this.#bucketsOf(log);
    const bucket = bucketOf(log, nodes.get(piece, FROM));
    const after = nodes.get(piece, NEXT_IN_BUCKET);
    let before = intAt(buckets, bucket);
    if (before === piece) {
      buckets.array[bucket] = after;
      return;
    }
    while (nodes.get(before, NEXT_IN_BUCKET) !== piece) before = nodes.get(before, NEXT_IN_BUCKET);
    nodes.set(before, NEXT_IN_BUCKET, after);
  }

  #bucketsOf({ index }: AuthorLog): Ints {
    while (this.buckets.length <= index) this.buckets.push(newInts());
    return this.buckets[index] as Ints;
  }
}

function bucketOf({ characters }: AuthorLog, step: number): number {
  return characters.slots.slotOf(step) >> BUCKET_BITS;
}
