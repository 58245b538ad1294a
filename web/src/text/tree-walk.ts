import { compareAuthors } from "./author";
import type { AuthorLog, Span } from "./author-log";
import type { AuthorLogs } from "./author-logs";
import type { PieceTree } from "./piece-tree";

/** Some characters of one span, the depths of the first, and which children are theirs. */
interface Item {
  readonly span: Span;
  readonly from: number;
  readonly to: number;
  readonly firstChild: number;
  readonly childLimit: number;
  readonly rightDepth: number;
  readonly leftDepth: number;
}

/**
 * Puts all of a history's characters in order at once, by sorting every span under its parent and
 * walking the Fugue tree with a stack. It gives what `TextOrder` would, a span at a time.
 *
 * A span's characters form a chain, so its subtree reads: for each character, its left children,
 * itself, and its author's later right children; then others' right children, of the last first.
 */
export class TreeWalk {
  readonly #tree: PieceTree;
  /** Every insert, by its parent and then by rule R2. The root's children come first. */
  readonly #children: Span[] = [];
  /** By a span's arrival: where its children start, and where they end. */
  readonly #bounds: Int32Array;
  readonly #stack: Item[] = [];

  /** Fills an empty `tree`. */
  static fill(tree: PieceTree, logs: AuthorLogs): void {
    new TreeWalk(tree, logs).#walk();
  }

  private constructor(tree: PieceTree, logs: AuthorLogs) {
    this.#tree = tree;
    this.#bounds = new Int32Array(2 * logs.all.reduce((sum, log) => sum + log.spans.length, 0));
    const heaps = logs.all.map((): Span[] => []);
    for (const log of logs.all.toSorted((a, b) => compareAuthors(a.author, b.author))) {
      for (const span of log.spans) {
        if (span.kind !== "left" && span.kind !== "right") continue;
        (span.target ? (heaps[span.target.index] as Span[]) : this.#children).push(span);
      }
    }
    const roots = this.#children.toReversed();
    for (const log of logs.all) this.#file(log, heaps[log.index] as Span[]);
    for (const span of roots) this.#push(span, 1, 0);
  }

  /** `heap` has the children of `log`'s characters by ascending id, and the sort is stable. */
  #file(log: AuthorLog, heap: Span[]): void {
    heap.sort((a, b) => a.targetStep - b.targetStep || placeOf(a) - placeOf(b));
    const children = this.#children;
    let next = 0;
    for (const { arrival, end } of log.spans) {
      this.#bounds[2 * arrival] = children.length;
      while (next < heap.length && (heap[next] as Span).targetStep < end) {
        children.push(heap[next++] as Span);
      }
      this.#bounds[2 * arrival + 1] = children.length;
    }
  }

  #walk(): void {
    for (let item = this.#stack.pop(); item; item = this.#stack.pop()) this.#expand(item);
    this.#tree.finishAppending();
  }

  /** Emits the characters before any child, and pushes the rest, last first. */
  #expand({ span, from, to, firstChild, childLimit, rightDepth, leftDepth }: Item): void {
    const children = this.#children;
    const depthAtZero = rightDepth - from;
    for (let low = firstChild, high: number; low < childLimit; low = high) {
      const { targetStep } = children[low] as Span;
      high = low + 1;
      while (high < childLimit && (children[high] as Span).targetStep === targetStep) high++;
      for (let i = high - 1; i >= low && isOthersChild(children[i] as Span); i--) {
        this.#push(children[i] as Span, depthAtZero + targetStep + 1, leftDepth);
      }
    }
    let end = to;
    for (let i = childLimit - 1; i >= firstChild; i--) {
      const child = children[i] as Span;
      if (isOthersChild(child)) continue;
      const own = child.kind === "right" ? 1 : 0;
      const cut = child.targetStep + own;
      if (cut < end) {
        this.#stack.push({
          span,
          from: cut,
          to: end,
          firstChild: 0,
          childLimit: 0,
          rightDepth: depthAtZero + cut,
          leftDepth,
        });
        end = cut;
      }
      this.#push(child, depthAtZero + cut, leftDepth + 1 - own);
    }
    this.#tree.append(span, from, end, rightDepth, leftDepth);
  }

  #push(span: Span, rightDepth: number, leftDepth: number): void {
    const firstChild = this.#bounds[2 * span.arrival] as number;
    const childLimit = this.#bounds[2 * span.arrival + 1] as number;
    const { start: from, end: to } = span;
    this.#stack.push({ span, from, to, firstChild, childLimit, rightDepth, leftDepth });
  }
}

function isOthersChild({ kind, log, target }: Span): boolean {
  return kind === "right" && target !== log;
}

/** Under one parent: left children, then its author's right children newest first, then others'. */
function placeOf(span: Span): number {
  if (span.kind === "left") return Number.MIN_SAFE_INTEGER;
  return isOthersChild(span) ? 0 : -span.start;
}
