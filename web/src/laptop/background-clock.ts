import type { Clock } from "./clock";

/**
 * A clock whose overdue timers can also be run by calling `wake`. In a background tab the browser
 * may run timers seconds late, but it delivers WebSocket messages on time, and `NodeConnection` calls
 * `wake` for each.
 */
export class BackgroundClock implements Clock {
  readonly #clock: Clock;
  readonly #timers = new Set<{ dueMillis: number; run(): void }>();

  constructor(clock: Clock) {
    this.#clock = clock;
  }

  nowMillis(): number {
    return this.#clock.nowMillis();
  }

  epochMillis(): number {
    return this.#clock.epochMillis();
  }

  schedule(delayMillis: number, task: () => void): () => void {
    if (delayMillis <= 0) return this.#clock.schedule(0, task);
    const cancel = () => {
      this.#timers.delete(timer);
      cancelOwn();
    };
    const run = () => {
      cancel();
      task();
    };
    const timer = { dueMillis: this.nowMillis() + delayMillis, run };
    const cancelOwn = this.#clock.schedule(delayMillis, run);
    this.#timers.add(timer);
    return cancel;
  }

  /** Runs the timers that are overdue. O(timers), of which there are a few for each story. */
  wake(): void {
    const now = this.nowMillis();
    for (const { dueMillis, run } of this.#timers) if (dueMillis < now) run();
  }
}
