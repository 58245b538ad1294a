import type { Author, IdRange } from "../../text";

/** By the nonce of each of the user's authors, the steps that the cluster once had and has lost. */
export type OwedRanges = Record<string, { from: number; to: number }>;

/**
 * The user's steps that are unsaved again, because the cluster has lost them. The counts in
 * `UnsavedEdits` cannot say so, since they only grow.
 *
 * Tabs share these through the header, where each writes only what it has learnt from a node.
 */
export class OwedSteps {
  #stored: OwedRanges = {};
  /** What this tab has yet to write. Undefined says that an author's are saved. */
  #news = new Map<string, OwedRanges[string] | undefined>();

  get steps(): number {
    return owedIn(this.over(this.#stored));
  }

  /** What this tab knows, laid over what a header has. */
  over(stored: OwedRanges | undefined): OwedRanges {
    const owed = { ...stored };
    for (const [nonce, range] of this.#news) {
      if (range) owed[nonce] = range;
      else delete owed[nonce];
    }
    return owed;
  }

  /** Returns whether that is news. */
  onLost({ author: { nonce }, from, to }: IdRange): boolean {
    const known = this.#rangeOf(nonce);
    if (known?.from === from && known.to === to) return false;
    this.#news.set(nonce, { from, to });
    return true;
  }

  /** Returns whether that was the last of the author's that were owed. */
  onAcknowledged({ nonce }: Author, count: number): boolean {
    if (count < (this.#rangeOf(nonce)?.to ?? Infinity)) return false;
    this.#news.set(nonce, undefined);
    return true;
  }

  /** The author's steps from `count` on have been taken out of the replica. */
  onWithdrawn({ nonce }: Author, count: number): void {
    const known = this.#rangeOf(nonce);
    if (known && count < known.to)
      this.#news.set(nonce, known.from < count ? { from: known.from, to: count } : undefined);
  }

  /** Takes in what a header has, and forgets the news that it has too. */
  onStored(stored: OwedRanges = {}): void {
    this.#stored = stored;
    for (const [nonce, range] of this.#news) {
      if (range?.from === stored[nonce]?.from && range?.to === stored[nonce]?.to)
        this.#news.delete(nonce);
    }
  }

  /** Storage was emptied, so all of it must be written again. */
  onStorageLost(): void {
    this.#news = new Map(Object.entries(this.over(this.#stored)));
    this.#stored = {};
  }

  #rangeOf(nonce: string): OwedRanges[string] | undefined {
    return this.#news.has(nonce) ? this.#news.get(nonce) : this.#stored[nonce];
  }
}

export function owedIn(owed: OwedRanges): number {
  return Object.values(owed).reduce((sum, { from, to }) => sum + to - from, 0);
}
