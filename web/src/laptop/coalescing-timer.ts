import type { Clock } from "./clock";

/**
 * A timer that may be requested many times, and runs its task once, at the earliest time requested.
 * The task is told how late it is running.
 */
export class CoalescingTimer {
  readonly #clock: Clock;
  readonly #task: (lateMillis: number) => void;
  #dueMillis = Infinity;
  #cancel = () => {};

  constructor(clock: Clock, task: (lateMillis: number) => void) {
    this.#clock = clock;
    this.#task = task;
  }

  runWithin(delayMillis: number): void {
    this.runBy(this.#clock.nowMillis() + delayMillis);
  }

  runBy(atMillis: number): void {
    const now = this.#clock.nowMillis();
    if (atMillis >= this.#dueMillis) return;
    this.#cancel();
    this.#dueMillis = Math.max(atMillis, now);
    this.#cancel = this.#clock.schedule(this.#dueMillis - now, () => this.#runNow());
  }

  cancel(): void {
    this.#cancel();
    this.#dueMillis = Infinity;
  }

  #runNow(): void {
    const lateMillis = this.#clock.nowMillis() - this.#dueMillis;
    this.cancel();
    this.#task(lateMillis);
  }
}
