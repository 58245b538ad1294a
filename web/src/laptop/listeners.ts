/**
 * The listeners for one kind of event. An exception from one is rethrown in a microtask, so that it
 * does not interrupt the laptop's work.
 */
export class Listeners<T = void> {
  readonly #all = new Set<(event: T) => void>();

  get isEmpty(): boolean {
    return this.#all.size === 0;
  }

  /** Returns what unsubscribes. */
  add(listener: (event: T) => void): () => void {
    this.#all.add(listener);
    return () => void this.#all.delete(listener);
  }

  tell(event: T): void {
    for (const listener of [...this.#all]) {
      try {
        listener(event);
      } catch (failure) {
        queueMicrotask(() => {
          throw failure;
        });
      }
    }
  }
}
