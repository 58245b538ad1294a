import type { Clock } from "./clock";

/** A timer that many may ask for, and that rings once, for the earliest of them. */
export class CoalescingTimer {
  readonly #clock: Clock;
  readonly #ring: (lateMillis: number) => void;
  #dueMillis = Infinity;
  #cancel = () => {};

  constructor(clock: Clock, ring: (lateMillis: number) => void) {
    this.#clock = clock;
    this.#ring = ring;
  }

  ringWithin(delayMillis: number): void {
    this.ringBy(this.#clock.nowMillis() + delayMillis);
  }

  ringBy(atMillis: number): void {
    const now = this.#clock.nowMillis();
    if (atMillis >= this.#dueMillis) return;
    this.#cancel();
    this.#dueMillis = Math.max(atMillis, now);
    this.#cancel = this.#clock.schedule(this.#dueMillis - now, () => this.#ringNow());
  }

  cancel(): void {
    this.#cancel();
    this.#dueMillis = Infinity;
  }

  #ringNow(): void {
    const lateMillis = this.#clock.nowMillis() - this.#dueMillis;
    this.cancel();
    this.#ring(lateMillis);
  }
}
