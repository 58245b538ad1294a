import type { AuthorLog } from "../history/author-log";
import { lastStepOn, type Step } from "./attributed-text";
import { type AnyNode, type Branch, isBranch, type Piece } from "./piece";

export type Way = "previous" | "next";

/** Says which pieces a walk has no use for. It may still be given some of them. */
export interface Horizon {
  /**
   * Tombstones that only past steps have touched may be left out. If a step is past, so are all its
   * author's earlier ones.
   */
  isPast(step: Step): boolean;
  /** So may what future steps typed. If a step is future, so are all its author's later ones. */
  isFuture?(step: Step): boolean;
  /** All bursts after this one are future. That is far quicker to test. */
  readonly lastBurst?: number;
}

/** For each author, the first step that typed below a branch, and the last that typed or deleted. */
export class StepBounds {
  readonly firstTyped = new Map<AuthorLog, Step>();
  readonly last = new Map<AuthorLog, Step>();

  /** Call this again whenever the piece is typed on or deleted. */
  addPiece(piece: Piece): void {
    this.#lower(piece.log, piece.from, piece.burst);
    this.#raise(piece.log, piece.to - 1, piece.burst);
    for (let by = piece.deletion; by; by = by.earlier)
      this.#raise(by.log, lastStepOn(piece, by), by.burst);
  }

  addAll({ firstTyped, last }: StepBounds): void {
    for (const [log, { step, burst }] of firstTyped) this.#lower(log, step, burst);
    for (const [log, { step, burst }] of last) this.#raise(log, step, burst);
  }

  #lower(log: AuthorLog, step: number, burst: number): void {
    if (step < (this.firstTyped.get(log)?.step ?? Infinity))
      this.firstTyped.set(log, { author: log.author, step, burst });
  }

  #raise(log: AuthorLog, step: number, burst: number): void {
    if (step > (this.last.get(log)?.step ?? -1))
      this.last.set(log, { author: log.author, step, burst });
  }
}

/**
 * The nearest piece beyond `piece` in its section, after stepping over whole branches that lie
 * outside the horizon. So a million old tombstones cost O(authors × log n), once their bounds have
 * been worked out. That reads each of them once, the first time that a walk meets them.
 */
export function pieceBeyond(piece: Piece, way: Way, horizon?: Horizon): Piece | undefined {
  const isNext = way === "next";
  const lastBurst = horizon?.lastBurst ?? Infinity;
  let node: AnyNode | undefined = piece;
  do {
    while (horizon && node.parent && (isNext ? node.parent.last : node.parent.first) === node)
      node = node.parent;
    node = isNext ? node.next : node.previous;
    while (horizon && node && isBranch(node) && !isOutside(node, horizon))
      node = isNext ? node.first : node.last;
  } while (node && (isBranch(node) || (node as Piece).burst > lastBurst));
  // A section's root is the only piece with a right depth of zero.
  return node && node.rightDepth > 0 ? (node as Piece) : undefined;
}

function isOutside(branch: Branch, horizon: Horizon): boolean {
  if (branch.rightDepth === 0) return false;
  if (branch.width === 0 && every(boundsOf(branch).last, (step) => horizon.isPast(step)))
    return true;
  const isFuture = (step: Step) =>
    step.burst > (horizon.lastBurst ?? Infinity) || (horizon.isFuture?.(step) ?? false);
  // Most branches fail at one of their ends, and so never need bounds.
  return (
    isFuture(typingAt(branch, "first")) &&
    isFuture(typingAt(branch, "last")) &&
    every(boundsOf(branch).firstTyped, isFuture)
  );
}

function typingAt(branch: Branch, end: "first" | "last"): Step {
  let node: AnyNode = branch;
  while (isBranch(node)) node = node[end];
  const { log, from, burst } = node as Piece;
  return { author: log.author, step: from, burst };
}

function boundsOf(branch: Branch): StepBounds {
  if (branch.bounds) return branch.bounds;
  const bounds = new StepBounds();
  for (let node = branch.first; ; node = node.next as AnyNode) {
    if (isBranch(node)) bounds.addAll(boundsOf(node));
    else bounds.addPiece(node as Piece);
    if (node === branch.last) break;
  }
  branch.bounds = bounds;
  return bounds;
}

function every(steps: ReadonlyMap<AuthorLog, Step>, test: (step: Step) => boolean): boolean {
  for (const step of steps.values()) if (!test(step)) return false;
  return true;
}
