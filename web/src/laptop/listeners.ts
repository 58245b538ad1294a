/** Those who want to hear of one kind of news. One that throws does not stop the laptop's work. */
export class Listeners<News = void> {
  readonly #all = new Set<(news: News) => void>();

  get isEmpty(): boolean {
    return this.#all.size === 0;
  }

  /** Returns what unsubscribes. */
  add(listener: (news: News) => void): () => void {
    this.#all.add(listener);
    return () => void this.#all.delete(listener);
  }

  tell(news: News): void {
    for (const listener of [...this.#all]) {
      try {
        listener(news);
      } catch (failure) {
        queueMicrotask(() => {
          throw failure;
        });
      }
    }
  }
}
