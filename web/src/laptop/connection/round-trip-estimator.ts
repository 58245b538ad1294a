const SAMPLES = 5;
const MIN_TIMEOUT_MILLIS = 150;
/** Slower answers count as this, so that a laptop never gets used to an outage. */
const LONGEST_SAMPLE_MILLIS = 1_200;

/**
 * How long an answer from the cluster usually takes, and so how long to wait for one. It is the
 * lower median of the last five samples, so one answer that sat out an outage changes nothing.
 */
export class RoundTripEstimator {
  #samples: number[] = [];
  usualMillis = 0;

  get isKnown(): boolean {
    return this.#samples.length > 0;
  }

  /** After this long an acknowledgement is overdue. */
  get timeoutMillis(): number {
    return Math.max(MIN_TIMEOUT_MILLIS, 2.5 * this.usualMillis);
  }

  add(sampleMillis: number): void {
    this.#samples = [...this.#samples, Math.min(sampleMillis, LONGEST_SAMPLE_MILLIS)].slice(
      -SAMPLES,
    );
    const sorted = this.#samples.toSorted((a, b) => a - b);
    this.usualMillis = sorted[(sorted.length - 1) >> 1] as number;
  }
}
