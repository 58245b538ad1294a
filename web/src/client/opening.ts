import type { SharedStory } from "./shared-story";

/** What one call of `open` owns: its share of the story, and its listeners. */
export class Opening {
  readonly #onClosed: () => void;
  readonly #unsubscribers = new Set<() => void>();
  #isClosed = false;

  constructor(
    readonly shared: SharedStory,
    readonly isUpToDate: () => boolean,
    readonly isEditor: () => boolean,
    onClosed: () => void,
  ) {
    this.#onClosed = onClosed;
    shared.retain();
  }

  get isClosed(): boolean {
    return this.#isClosed;
  }

  /** Has a subscription end when this is closed. Returns what ends it sooner. */
  own(unsubscribe: () => void): () => void {
    if (this.#isClosed) unsubscribe();
    else this.#unsubscribers.add(unsubscribe);
    return () => {
      if (this.#unsubscribers.delete(unsubscribe)) unsubscribe();
    };
  }

  close(): void {
    if (this.#isClosed) return;
    this.#isClosed = true;
    for (const unsubscribe of this.#unsubscribers) unsubscribe();
    this.#unsubscribers.clear();
    this.shared.release();
    this.#onClosed();
  }
}
