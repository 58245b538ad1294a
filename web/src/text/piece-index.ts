import type { AuthorLog } from "./author-log";
import type { Piece } from "./piece";

const BLOCK_BITS = 6;

/** The step at which the block of `step` ends. No piece crosses from one block to the next. */
export function blockEnd(step: number): number {
  return ((step >> BLOCK_BITS) + 1) << BLOCK_BITS;
}

/**
 * Which piece holds each character. Each block of 64 steps lists its pieces, highest first, so
 * every operation is O(1), however often a long paste has been cut.
 */
export class PieceIndex {
  /** By author's index and by block, the highest piece. */
  readonly #blocks: (Piece | undefined)[][] = [];

  /** The character must be here. */
  find(log: AuthorLog, step: number): Piece {
    let piece = this.#blocksOf(log)[step >> BLOCK_BITS] as Piece;
    while (piece.from > step) piece = piece.lower as Piece;
    return piece;
  }

  add(piece: Piece): void {
    const blocks = this.#blocksOf(piece.log);
    const block = piece.from >> BLOCK_BITS;
    while (blocks.length <= block) blocks.push(undefined);
    const higher = this.#above(piece);
    piece.lower = higher ? higher.lower : blocks[block];
    if (higher) higher.lower = piece;
    else blocks[block] = piece;
  }

  remove(piece: Piece): void {
    const higher = this.#above(piece);
    if (higher) higher.lower = piece.lower;
    else this.#blocksOf(piece.log)[piece.from >> BLOCK_BITS] = piece.lower;
  }

  #above({ log, from }: Piece): Piece | undefined {
    let higher: Piece | undefined;
    let piece = this.#blocksOf(log)[from >> BLOCK_BITS];
    for (; piece && piece.from > from; piece = piece.lower) higher = piece;
    return higher;
  }

  #blocksOf({ index }: AuthorLog): (Piece | undefined)[] {
    while (this.#blocks.length <= index) this.#blocks.push([]);
    return this.#blocks[index] as (Piece | undefined)[];
  }
}
