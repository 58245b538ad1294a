import type { AuthorLog } from "../history/author-log";
import type { Step } from "./attributed-text";
import {
  type AnyNode,
  type Branch,
  BURST,
  FIRST,
  FROM,
  LAST,
  NEXT,
  NONE,
  type Nodes,
  PARENT,
  type Piece,
  PREVIOUS,
  RIGHT_DEPTH,
  WIDTH,
} from "./nodes";
import type { PieceTree } from "./piece-tree";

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

/**
 * The nearest piece beyond `piece` in its section, or `NONE`, after stepping over whole branches that lie
 * outside the horizon. So a million old tombstones cost O(authors × log n), once their bounds have
 * been worked out. That reads each of them once, the first time that a walk meets them.
 */
export function pieceBeyond(tree: PieceTree, piece: Piece, way: Way, horizon?: Horizon): Piece {
  const { nodes } = tree;
  const onward = way === "next" ? NEXT : PREVIOUS;
  const farEnd = way === "next" ? LAST : FIRST;
  const nearEnd = way === "next" ? FIRST : LAST;
  const lastBurst = horizon?.lastBurst ?? Infinity;
  let node: AnyNode = piece;
  do {
    while (horizon && nodes.get(nodes.get(node, PARENT), farEnd) === node)
      node = nodes.get(node, PARENT);
    node = nodes.get(node, onward);
    while (horizon && node && nodes.isBranch(node) && !isOutside(tree, node, horizon))
      node = nodes.get(node, nearEnd);
  } while (node && (nodes.isBranch(node) || nodes.get(node, BURST) > lastBurst));
  // A section's root is the only piece with a right depth of zero.
  return nodes.get(node, RIGHT_DEPTH) > 0 ? node : NONE;
}

function isOutside(tree: PieceTree, branch: Branch, horizon: Horizon): boolean {
  const { nodes } = tree;
  if (nodes.get(branch, RIGHT_DEPTH) === 0) return false;
  if (
    nodes.get(branch, WIDTH) === 0 &&
    every(tree.boundsOf(branch).last, (step) => horizon.isPast(step))
  )
    return true;
  const isFuture = (step: Step) =>
    step.burst > (horizon.lastBurst ?? Infinity) || (horizon.isFuture?.(step) ?? false);
  // Most branches fail at one of their ends, and so never need bounds.
  return (
    isFuture(typingAt(nodes, branch, FIRST)) &&
    isFuture(typingAt(nodes, branch, LAST)) &&
    isAllFuture(tree, branch, isFuture)
  );
}

/** It stops at the first piece that is not, so only a branch that can be stepped over pays for bounds. */
function isAllFuture(tree: PieceTree, node: AnyNode, isFuture: (step: Step) => boolean): boolean {
  const { nodes } = tree;
  if (!nodes.isBranch(node)) return isFuture(typingAt(nodes, node, FIRST));
  for (let child = nodes.get(node, FIRST); !tree.hasBounds(node); child = nodes.get(child, NEXT)) {
    if (!isAllFuture(tree, child, isFuture)) return false;
    if (child === nodes.get(node, LAST)) break;
  }
  return every(tree.boundsOf(node).firstTyped, isFuture);
}

function typingAt(nodes: Nodes, branch: Branch, end: typeof FIRST | typeof LAST): Step {
  let node: AnyNode = branch;
  while (nodes.isBranch(node)) node = nodes.get(node, end);
  return {
    author: nodes.logOf(node).author,
    step: nodes.get(node, FROM),
    burst: nodes.get(node, BURST),
  };
}

function every(steps: ReadonlyMap<AuthorLog, Step>, test: (step: Step) => boolean): boolean {
  for (const step of steps.values()) if (!test(step)) return false;
  return true;
}
