import type { Spans } from "../history/spans";

/** The smallest buckets have 2 to this power characters, as a piece does. */
const LEAST_BITS = 6;

/**
 * Finds every delete of some characters, which a piece that has `MAX_DELETIONS` cannot. A delete is listed once, in
 * a bucket that is as wide as it is long, so adding one is O(1) however much it hit.
 */
export class DeleteIndex {
  readonly #spans: Spans;
  /** By the log that typed the characters, then by a bucket's width in bits, and then by where the deletes begin. */
  readonly #buckets: Map<number, number[]>[][] = [];

  /** O(spans). */
  constructor(spans: Spans) {
    this.#spans = spans;
    for (let span = 0; span < spans.count; span++)
      if (spans.isDelete(span)) this.add(span, ...spans.deletedBy(span));
  }

  /** A span has come, or has grown, to take the characters from `from` up to `to`. */
  add(span: number, from: number, to: number): void {
    const bits = Math.max(LEAST_BITS, 32 - Math.clz32(to - from - 1));
    const log = this.#spans.target(span);
    this.#buckets[log] ??= [];
    this.#buckets[log][bits] ??= new Map();
    const buckets = this.#buckets[log][bits];
    const bucket = buckets.get(from >>> bits) ?? [];
    if (bucket.at(-1) !== span) bucket.push(span);
    buckets.set(from >>> bits, bucket);
  }

  /** The spans that took any of a log's characters from `from` up to `to`. */
  spansOn(log: number, from: number, to: number): number[] {
    const found = new Set<number>();
    this.#buckets[log]?.forEach((buckets, bits) => {
      for (let at = (from >>> bits) - 1; at <= (to - 1) >>> bits; at++) {
        for (const span of buckets.get(at) ?? []) {
          const [start, end] = this.#spans.deletedBy(span);
          if (start < to && from < end) found.add(span);
        }
      }
    });
    return [...found];
  }
}
