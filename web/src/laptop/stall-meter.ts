import type { Clock } from "./clock";
import { CoalescingTimer } from "./coalescing-timer";

const STEP_MILLIS = 100;

/**
 * Adds up how long the tab itself has stood still, from how late a repeating timer runs. An answer
 * may have lain unread for all that time, so it is not the node's delay.
 */
export class StallMeter {
  readonly #clock: Clock;
  readonly #stepping: CoalescingTimer;
  #dueAtMillis = Infinity;
  #pastMillis = 0;

  /** @param isWanted whether to go on after a step */
  constructor(clock: Clock, isWanted: () => boolean) {
    this.#clock = clock;
    this.#stepping = new CoalescingTimer(clock, () => {
      this.stop();
      if (isWanted()) this.start();
    });
  }

  /** Only the difference between two readings means anything. */
  get stalledMillis(): number {
    return this.#pastMillis + Math.max(0, this.#clock.nowMillis() - this.#dueAtMillis);
  }

  start(): void {
    this.#dueAtMillis = Math.min(this.#dueAtMillis, this.#clock.nowMillis() + STEP_MILLIS);
    this.#stepping.runBy(this.#dueAtMillis);
  }

  stop(): void {
    this.#pastMillis = this.stalledMillis;
    this.#dueAtMillis = Infinity;
    this.#stepping.cancel();
  }
}
