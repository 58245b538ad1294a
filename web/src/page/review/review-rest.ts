/** A step is far shorter than this, unless it judges one edit of millions of characters. */
const LONG_STEP_MILLIS = 500;
const REST_FACTOR = 4;
const MAX_REST_MILLIS = 15_000;

/**
 * How long the review rests after a step that took this long. A step cannot stop inside an edit.
 * So after a long one, typing and catching up get most of the time, and cards come later.
 */
export function restAfter(stepMillis: number): number {
  return stepMillis < LONG_STEP_MILLIS ? 0 : Math.min(REST_FACTOR * stepMillis, MAX_REST_MILLIS);
}
