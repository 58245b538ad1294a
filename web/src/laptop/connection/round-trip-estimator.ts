const SAMPLES = 5;
const MIN_LATE_MILLIS = 15;
const MIN_TIMEOUT_MILLIS = 40;
/** Samples are capped at this, so that an outage cannot raise the timeout without limit. */
const LONGEST_SAMPLE_MILLIS = 1_200;

/**
 * Estimates how long an answer from the cluster takes, and from that the timeout. It uses the lower
 * median of the last five samples, so one answer that an outage delayed changes nothing.
 */
export class RoundTripEstimator {
  #samples: number[] = [];
  usualMillis = 0;

  get isKnown(): boolean {
    return this.#samples.length > 0;
  }

  /** After this long an acknowledgement is late, which is worth one packet to the standby. */
  get lateMillis(): number {
    return Math.max(MIN_LATE_MILLIS, 2 * this.usualMillis);
  }

  /** After this long an acknowledgement is overdue. */
  get timeoutMillis(): number {
    return Math.max(MIN_TIMEOUT_MILLIS, Math.floor(2.5 * this.usualMillis));
  }

  add(sampleMillis: number): void {
    this.#samples = [...this.#samples, Math.min(sampleMillis, LONGEST_SAMPLE_MILLIS)].slice(
      -SAMPLES,
    );
    const sorted = this.#samples.toSorted((a, b) => a - b);
    this.usualMillis = sorted[(sorted.length - 1) >> 1] as number;
  }
}
