import { extend, type Ints, intAt } from "../ints";

/** An insert on that side of its target, a delete in that direction, or any other edit. */
export const SpanKind = { RIGHT: 0, LEFT: 1, FORWARD: 2, BACKWARD: 3, NON_TEXT: 4 } as const;

/** The target of an insert at a root, or of an edit that is not text. */
export const NO_LOG = -1;

const LOG = 0;
const START = 1;
const END = 2;
const KIND = 3;
const TARGET = 4;
const TARGET_STEP = 5;
const BURST = 6;
const SIZE = 7;

/**
 * A story's spans: steps of one author that could have been a single edit. Each is known by its place
 * in the order of their arrival, and refers only to earlier ones. Logs are given by their indexes.
 */
export class Spans {
  constructor(readonly rows: Ints) {}

  get count(): number {
    return this.rows.length / SIZE;
  }

  /** Adds a span that has no step yet. */
  open(
    log: number,
    start: number,
    kind: number,
    target: number,
    targetStep: number,
    burst: number,
  ): number {
    const at = extend(this.rows, SIZE);
    const { array } = this.rows;
    array[at + LOG] = log;
    array[at + START] = start;
    array[at + END] = start;
    array[at + KIND] = kind;
    array[at + TARGET] = target;
    array[at + TARGET_STEP] = targetStep;
    array[at + BURST] = burst;
    return at / SIZE;
  }

  log(span: number): number {
    return intAt(this.rows, span * SIZE + LOG);
  }

  start(span: number): number {
    return intAt(this.rows, span * SIZE + START);
  }

  end(span: number): number {
    return intAt(this.rows, span * SIZE + END);
  }

  setEnd(span: number, end: number): void {
    this.rows.array[span * SIZE + END] = end;
  }

  kind(span: number): number {
    return intAt(this.rows, span * SIZE + KIND);
  }

  setKind(span: number, kind: number): void {
    this.rows.array[span * SIZE + KIND] = kind;
  }

  /** The log of the step that its first step refers to. */
  target(span: number): number {
    return intAt(this.rows, span * SIZE + TARGET);
  }

  /** That step, or the number of a root's section. */
  targetStep(span: number): number {
    return intAt(this.rows, span * SIZE + TARGET_STEP);
  }

  burst(span: number): number {
    return intAt(this.rows, span * SIZE + BURST);
  }

  isInsert(span: number): boolean {
    return this.kind(span) <= SpanKind.LEFT;
  }

  isDelete(span: number): boolean {
    const kind = this.kind(span);
    return kind === SpanKind.FORWARD || kind === SpanKind.BACKWARD;
  }

  /** The lowest step that a delete's steps from `from` up to `to` delete. */
  lowestDeleted(span: number, from: number, to: number): number {
    return this.kind(span) === SpanKind.FORWARD
      ? this.targetStep(span) + (from - this.start(span))
      : this.targetStep(span) - (to - 1 - this.start(span));
  }

  /** The numbers of all the characters that a delete took. */
  deletedBy(span: number): [from: number, to: number] {
    const [start, end] = [this.start(span), this.end(span)];
    const lowest = this.lowestDeleted(span, start, end);
    return [lowest, lowest + end - start];
  }

  /** The step by which a delete took the character that has this number. */
  stepThatDeleted(span: number, character: number): number {
    return this.start(span) + Math.abs(character - this.targetStep(span));
  }
}
