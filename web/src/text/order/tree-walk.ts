import { compareAuthors } from "../edit/author";
import { rootDepth, SECTIONS } from "../edit/section";
import type { AuthorLog } from "../history/author-log";
import type { AuthorLogs } from "../history/author-logs";
import { NO_LOG, SpanKind, type Spans } from "../history/spans";
import type { PieceTree } from "./piece-tree";

// A child is a 64-bit sort key: its parent's place among all authors' slots, its group under that
// parent, and its place in the group.
const LOW = new Uint8Array(Uint32Array.of(1).buffer)[0] === 1 ? 0 : 1;
const HIGH = 1 - LOW;
const GROUP_SHIFT = 30;
const PLACE_MASK = 2 ** GROUP_SHIFT - 1;
const LEFT_CHILD = 0;
const OWN_CHILD = 1;
const OTHERS_CHILD = 2;

// What is kept for each span, whose start and end are slots. Its children end where the next span's begin.
const AUTHOR = 0;
const START = 1;
const END = 2;
const BURST = 3;
const FIRST_CHILD = 4;
const STRIDE = 5;

/** An item of work is some characters of one span, with their children: see `#expand`. */
const ITEM = 8;

/**
 * Puts all of a history's characters in order at once, by sorting every span under its parent and
 * walking the Fugue tree with a stack. It gives what `TextOrder` would, a span at a time, but works
 * in two packed arrays, and so waits far less for memory.
 *
 * Spans are numbered here by ascending id, which is how R2 orders most siblings. A span's
 * characters form a chain, so its subtree reads: for each character, its left children, itself,
 * and its author's later right children; then others' right children, of the last character first.
 */
export class TreeWalk {
  readonly #tree: PieceTree;
  readonly #logs: readonly AuthorLog[];
  /**
   * By author's index, the place of their slot 0 among all authors' slots. The roots come first.
   */
  readonly #firstPlaces: number[] = [];
  readonly #spans: Int32Array;
  readonly #children: Uint32Array;
  readonly #stack: number[] = [];
  #top = 0;

  /** Fills an empty `tree`. */
  static fill(tree: PieceTree, logs: AuthorLogs): void {
    new TreeWalk(tree, logs.all, logs.spans).#walk();
  }

  private constructor(tree: PieceTree, logs: readonly AuthorLog[], spans: Spans) {
    this.#tree = tree;
    this.#logs = logs;
    this.#spans = new Int32Array((spans.count + 1) * STRIDE);
    const nextNumbers: number[] = [];
    let [place, number] = [SECTIONS.length as number, 0];
    for (const log of logs.toSorted((a, b) => compareAuthors(a.author, b.author))) {
      this.#firstPlaces[log.index] = place;
      nextNumbers[log.index] = number;
      place += log.characters.slots.count;
      number += log.spanCount;
    }
    // Each span adds a piece and cuts another, or cuts twice, and blocks cut long runs.
    tree.reserve(2 * spans.count + (place >> 5));
    this.#children = this.#file(spans, nextNumbers);
    this.#findFirstChildren();
  }

  /** Fills in `#spans`, and returns the inserts, sorted under their parents. */
  #file(spans: Spans, nextNumbers: number[]): Uint32Array {
    const children = new Uint32Array(2 * spans.count);
    let count = 0;
    for (let span = 0; span < spans.count; span++) {
      const log = this.#logs[spans.log(span)] as AuthorLog;
      const start = spans.start(span);
      const number = (nextNumbers[log.index] as number)++;
      const at = number * STRIDE;
      this.#spans[at + AUTHOR] = log.index;
      const slot = log.characters.slots.slotOf(start);
      this.#spans[at + START] = slot;
      this.#spans[at + END] = slot + spans.end(span) - start;
      this.#spans[at + BURST] = spans.burst(span);
      if (!spans.isInsert(span)) continue;
      const target = spans.target(span);
      const isLeft = spans.kind(span) === SpanKind.LEFT;
      const group = isLeft ? LEFT_CHILD : target === log.index ? OWN_CHILD : OTHERS_CHILD;
      let parent = spans.targetStep(span);
      if (target !== NO_LOG) {
        const { slots } = (this.#logs[target] as AuthorLog).characters;
        parent = (this.#firstPlaces[target] as number) + slots.slotOf(parent);
      }
      const placeInGroup = group === OWN_CHILD ? PLACE_MASK - number : number;
      children[2 * count + HIGH] = parent;
      children[2 * count++ + LOW] = (group << GROUP_SHIFT) | placeInGroup;
    }
    new BigUint64Array(children.buffer, 0, count).sort();
    return children.subarray(0, 2 * count);
  }

  #findFirstChildren(): void {
    const spans = this.#spans;
    const count = this.#children.length / 2;
    let child = 0;
    for (let at = 0; at < spans.length - STRIDE; at += STRIDE) {
      const first = this.#firstPlaces[spans[at + AUTHOR] as number] as number;
      while (child < count && this.#parentOf(child) < first + (spans[at + START] as number))
        child++;
      spans[at + FIRST_CHILD] = child;
    }
    spans[spans.length - STRIDE + FIRST_CHILD] = count;
  }

  #walk(): void {
    const underRoots = this.#spans[FIRST_CHILD] as number;
    for (const [number, section] of SECTIONS.entries()) {
      for (let child = underRoots - 1; child >= 0; child--) {
        if (this.#parentOf(child) === number) this.#pushChild(child, 1, rootDepth(number));
      }
      this.#tree.beginSection(section);
      while (this.#top > 0) this.#expand();
    }
    this.#tree.finishAppending();
  }

  /** Takes the top item, emits its characters before any child, and pushes the rest, last first. */
  #expand(): void {
    const stack = this.#stack;
    this.#top -= ITEM;
    const top = this.#top;
    const author = stack[top] as number;
    const burst = stack[top + 1] as number;
    const start = stack[top + 2] as number;
    let end = stack[top + 3] as number;
    const first = stack[top + 4] as number;
    const limit = stack[top + 5] as number;
    const depthAtZero = (stack[top + 6] as number) - start;
    const leftDepth = stack[top + 7] as number;
    const firstPlace = this.#firstPlaces[author] as number;

    for (let from = first, to: number; from < limit; from = to) {
      const parent = this.#parentOf(from);
      for (to = from + 1; to < limit && this.#parentOf(to) === parent; ) to++;
      for (let child = to - 1; child >= from && this.#groupOf(child) === OTHERS_CHILD; child--) {
        this.#pushChild(child, depthAtZero + parent - firstPlace + 1, leftDepth);
      }
    }
    for (let child = limit - 1; child >= first; child--) {
      if (this.#groupOf(child) === OTHERS_CHILD) continue;
      const own = this.#groupOf(child) === OWN_CHILD ? 1 : 0;
      const cut = (this.#parentOf(child) - firstPlace + own) | 0;
      if (cut < end) {
        this.#push(author, burst, cut, end, 0, 0, depthAtZero + cut, leftDepth);
        end = cut;
      }
      this.#pushChild(child, depthAtZero + cut, leftDepth + 1 - own);
    }
    const log = this.#logs[author] as AuthorLog;
    const step = log.characters.slots.stepOf(start);
    this.#tree.append(log, burst, step, step + end - start, depthAtZero + start, leftDepth);
  }

  /** Reads the span now, so that the cache miss overlaps other work. */
  #pushChild(child: number, rightDepth: number, leftDepth: number): void {
    const spans = this.#spans;
    const place = (this.#children[2 * child + LOW] as number) & PLACE_MASK;
    const at = STRIDE * (this.#groupOf(child) === OWN_CHILD ? PLACE_MASK - place : place);
    this.#push(
      spans[at + AUTHOR] as number,
      spans[at + BURST] as number,
      spans[at + START] as number,
      spans[at + END] as number,
      spans[at + FIRST_CHILD] as number,
      spans[at + STRIDE + FIRST_CHILD] as number,
      rightDepth,
      leftDepth,
    );
  }

  #push(
    author: number,
    burst: number,
    start: number,
    end: number,
    firstChild: number,
    childLimit: number,
    rightDepth: number,
    leftDepth: number,
  ): void {
    const stack = this.#stack;
    const top = this.#top;
    stack[top] = author;
    stack[top + 1] = burst;
    stack[top + 2] = start;
    stack[top + 3] = end;
    stack[top + 4] = firstChild;
    stack[top + 5] = childLimit;
    stack[top + 6] = rightDepth;
    stack[top + 7] = leftDepth;
    this.#top += ITEM;
  }

  #parentOf(child: number): number {
    return this.#children[2 * child + HIGH] as number;
  }

  #groupOf(child: number): number {
    return (this.#children[2 * child + LOW] as number) >>> GROUP_SHIFT;
  }
}
