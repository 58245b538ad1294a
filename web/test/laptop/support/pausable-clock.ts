import type { Clock } from "../../../src/laptop";

/** Runs for a while and then waits to be released, so that a slow machine seems a quick one. */
export class PausableClock implements Clock {
  readonly #real: Clock;
  #limitMillis: number;
  #lostMillis = 0;

  constructor(real: Clock, runMillis: number) {
    this.#real = real;
    this.#limitMillis = real.nowMillis() + runMillis;
  }

  release(): void {
    this.#lostMillis = Math.max(0, this.#real.nowMillis() - this.#limitMillis);
    this.#limitMillis = Infinity;
  }

  nowMillis(): number {
    return Math.min(this.#real.nowMillis() - this.#lostMillis, this.#limitMillis);
  }

  epochMillis(): number {
    return this.#real.epochMillis();
  }

  schedule(delayMillis: number, task: () => void): () => void {
    const dueMillis = this.nowMillis() + delayMillis;
    const runIfDue = () => {
      if (this.nowMillis() >= dueMillis) task();
      else cancel = this.#real.schedule(dueMillis - this.nowMillis(), runIfDue);
    };
    let cancel = this.#real.schedule(delayMillis, runIfDue);
    return () => cancel();
  }
}
