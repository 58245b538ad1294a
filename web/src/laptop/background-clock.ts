import type { Clock } from "./clock";

/**
 * A clock whose timers can also be set off by hand. A background tab's own timers may run a minute
 * late, but its messages come on time, and a node sends two a second. Each of those wakes this.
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
