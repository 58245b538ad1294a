/** A sentence is recognised by this many characters at each end: the largest size that it has. */
const LENGTHS = [32, 16, 8];

/**
 * An index of the first and last characters of cut sentences, to recognise pasted copies of them.
 * It can give false positives, but a lookup's cost does not grow with the number of cuts.
 */
export class CutWords {
  readonly #byCut = new Map<string, readonly string[]>();
  /** How many cut sentences have each end. */
  readonly #counts = new Map<string, number>();

  /** Replaces what is known of one cut, and returns whether that changes what is recognised. */
  set(cut: string, sentences: readonly string[]): boolean {
    const old = this.#byCut.get(cut) ?? [];
    const ends = sentences.flatMap(endsOf);
    const hasNew = ends.some((end) => !this.#counts.has(end));
    if (ends.length > 0) this.#byCut.set(cut, ends);
    else this.#byCut.delete(cut);
    for (const end of ends) this.#count(end, 1);
    for (const end of old) this.#count(end, -1);
    return hasNew || old.some((end) => !this.#counts.has(end));
  }

  /** Whether `text` contains either end of any cut sentence. O(the length of `text`). */
  areIn(text: string): boolean {
    for (const length of LENGTHS) {
      for (let at = 0; at + length <= text.length; at++) {
        if (this.#counts.has(text.slice(at, at + length))) return true;
      }
    }
    return false;
  }

  #count(end: string, by: number): void {
    const count = (this.#counts.get(end) ?? 0) + by;
    if (count > 0) this.#counts.set(end, count);
    else this.#counts.delete(end);
  }
}

function endsOf(sentence: string): string[] {
  const length = LENGTHS.find((each) => each <= sentence.length);
  return length ? [sentence.slice(0, length), sentence.slice(-length)] : [];
}
