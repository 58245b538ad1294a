import type { AuthorLog } from "../history/author-log";
import type { AuthorLogs } from "../history/author-logs";
import { extend, type Ints, intAt, newInts, reserve } from "../ints";

/**
 * A piece of a run: consecutive characters of one burst that stand together in the text, each the
 * right child of the one before, and all hit by the same deletes or by none. It is known by where its row is.
 *
 * It is at most 64 characters long. So where some take two UTF-16 units, a position within it is
 * found by counting, and an editor's positions need no index of their own.
 */
export type Piece = number;
/** Some neighbouring pieces, or some neighbouring branches. */
export type Branch = number;
export type AnyNode = Piece | Branch;
/** One delete that hit a piece, and the others that did. */
export type Deletion = number;

/** No node, or no deletion. */
export const NONE = 0;

/**
 * A piece remembers this many of the deletes that hit it. A delete is a few bytes however many pieces it hits,
 * so all of them would have no bound. Which ones it remembers depends on their order, and `DeleteIndex` has them all.
 */
export const MAX_DELETIONS = 8;

// The columns of any node. Each level of the tree is one list from end to end, so a branch needs no array of children.
export const PARENT = 0;
export const PREVIOUS = 1;
export const NEXT = 2;
/** The UTF-16 units that are visible. */
export const WIDTH = 3;
/** Right edges between the root of the Fugue tree and the first character; in a branch, the least. */
export const RIGHT_DEPTH = 4;
/** The same for left edges. */
export const LEFT_DEPTH = 5;
/** The index of a piece's author, or `ROOT` or `BRANCH`. */
export const LOG = 6;
export const ROOT = -1;
export const BRANCH = -2;

// The rest of a piece.
export const FROM = 7;
export const TO = 8;
export const BURST = 9;
export const DELETION = 10;
/** For `PieceIndex`: another piece that starts in the same bucket. */
export const NEXT_IN_BUCKET = 11;

// The rest of a branch.
export const FIRST = 7;
export const LAST = 8;
export const CHILDREN = 9;

const SIZE = 12;

// The columns of a deletion.
/** Its span, which is the same whether the keys came one by one or all at once. */
const SPAN = 0;
const EARLIER = 1;
/** This one and the earlier ones. */
const COUNT = 2;
/** All characters from the piece up to this step have `MAX_DELETIONS`, as far as is known. */
const FULL_UP_TO = 3;
const DELETION_SIZE = 4;

export interface NodesImage {
  readonly rows: Ints;
  readonly deletions: Ints;
  readonly free: Piece;
}

/** The pieces, branches and deletions of a `PieceTree`, as rows of integers. A piece takes 48 bytes. */
export class Nodes {
  readonly #rows: Ints;
  readonly #deletions: Ints;
  /** The rows of pieces that were joined to others, in a list through `NEXT`. */
  #free: Piece;

  constructor(
    readonly logs: AuthorLogs,
    image?: NodesImage,
  ) {
    this.#rows = image?.rows ?? { ...newInts(16 * SIZE), length: SIZE };
    this.#deletions = image?.deletions ?? { ...newInts(), length: DELETION_SIZE };
    this.#free = image?.free ?? NONE;
  }

  image(): NodesImage {
    return { rows: this.#rows, deletions: this.#deletions, free: this.#free };
  }

  reserve(nodes: number): void {
    reserve(this.#rows, nodes * SIZE);
  }

  get(node: AnyNode, column: number): number {
    return this.#rows.array[node + column] as number;
  }

  set(node: AnyNode, column: number, value: number): void {
    this.#rows.array[node + column] = value;
  }

  add(node: AnyNode, column: number, amount: number): void {
    this.set(node, column, this.get(node, column) + amount);
  }

  lower(node: AnyNode, column: number, bound: number): void {
    if (bound < this.get(node, column)) this.set(node, column, bound);
  }

  isBranch(node: AnyNode): boolean {
    return this.get(node, LOG) === BRANCH;
  }

  /** Not of a root. */
  logOf(piece: Piece): AuthorLog {
    return this.logs.at(this.get(piece, LOG));
  }

  newBranch(): Branch {
    const branch = extend(this.#rows, SIZE);
    this.set(branch, LOG, BRANCH);
    return branch;
  }

  /** It has no neighbours and no parent yet. */
  newPiece(
    log: number,
    from: number,
    to: number,
    burst: number,
    rightDepth: number,
    leftDepth: number,
    deletion: Deletion,
  ): Piece {
    const piece = this.#free || extend(this.#rows, SIZE);
    const { array } = this.#rows;
    if (this.#free) this.#free = array[piece + NEXT] as number;
    array[piece + NEXT] = NONE;
    array[piece + WIDTH] =
      deletion || log === ROOT ? 0 : this.logs.at(log).characters.unitsIn(from, to);
    array[piece + RIGHT_DEPTH] = rightDepth;
    array[piece + LEFT_DEPTH] = leftDepth;
    array[piece + LOG] = log;
    array[piece + FROM] = from;
    array[piece + TO] = to;
    array[piece + BURST] = burst;
    array[piece + DELETION] = deletion;
    return piece;
  }

  free(piece: Piece): void {
    this.set(piece, NEXT, this.#free);
    this.#free = piece;
  }

  /** How many visible units `piece` has before the character `step`. */
  widthBefore(piece: Piece, step: number): number {
    const from = this.get(piece, FROM);
    if (this.get(piece, WIDTH) === 0) return 0;
    return this.#isPlain(piece) ? step - from : this.logOf(piece).characters.unitsIn(from, step);
  }

  /** The character that holds the unit `offset` of the visible `piece`. */
  stepAt(piece: Piece, offset: number): number {
    const from = this.get(piece, FROM);
    return this.#isPlain(piece) ? from + offset : this.logOf(piece).characters.stepAt(from, offset);
  }

  /** The right depth of the character `step` of `piece`. It rises by one along a run. */
  rightDepthAt(piece: Piece, step: number): number {
    return this.get(piece, RIGHT_DEPTH) + step - this.get(piece, FROM);
  }

  newDeletion(span: number, earlier: Deletion): Deletion {
    const deletion = extend(this.#deletions, DELETION_SIZE);
    const { array } = this.#deletions;
    array[deletion + SPAN] = span;
    array[deletion + EARLIER] = earlier;
    array[deletion + COUNT] = this.countOf(earlier) + 1;
    return deletion;
  }

  spanOf(deletion: Deletion): number {
    return intAt(this.#deletions, deletion + SPAN);
  }

  earlierThan(deletion: Deletion): Deletion {
    return intAt(this.#deletions, deletion + EARLIER);
  }

  /** 0 for `NONE`. */
  countOf(deletion: Deletion): number {
    return intAt(this.#deletions, deletion + COUNT);
  }

  fullUpTo(deletion: Deletion): number {
    return intAt(this.#deletions, deletion + FULL_UP_TO);
  }

  setFullUpTo(deletion: Deletion, step: number): void {
    this.#deletions.array[deletion + FULL_UP_TO] = step;
  }

  /** The last step by which a deletion hit the characters from `from` up to `to`. */
  lastStepOn(deletion: Deletion, from: number, to: number): number {
    const { spans } = this.logs;
    const span = this.spanOf(deletion);
    return Math.max(spans.stepThatDeleted(span, from), spans.stepThatDeleted(span, to - 1));
  }

  /** Whether each of its characters is one visible unit. */
  #isPlain(piece: Piece): boolean {
    return this.get(piece, WIDTH) === this.get(piece, TO) - this.get(piece, FROM);
  }
}
