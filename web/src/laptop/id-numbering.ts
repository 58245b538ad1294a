import type { Author, Id, IdRange } from "../text";

/** Gives consecutive numbers to ranges of ids that do not overlap. A look-up costs O(log ranges). */
export class IdNumbering {
  readonly #runs = new Map<Author, { from: number; to: number; first: number }[]>();
  readonly #unsorted = new Set<Author>();

  put({ author, from, to }: IdRange, first: number): void {
    const runs = this.#runs.get(author) ?? [];
    runs.push({ from, to, first });
    this.#runs.set(author, runs);
    this.#unsorted.add(author);
  }

  get({ author, number }: Id): number | undefined {
    const runs = this.#runs.get(author) ?? [];
    if (this.#unsorted.delete(author)) runs.sort((a, b) => a.from - b.from);
    let [low, high] = [0, runs.length];
    while (low < high) {
      const middle = (low + high) >>> 1;
      if ((runs[middle]?.from ?? 0) <= number) low = middle + 1;
      else high = middle;
    }
    const run = runs[low - 1];
    return run && number < run.to ? run.first + number - run.from : undefined;
  }
}
