import { diffArrays } from "diff";
import { type Letters, lettersOf } from "./copied-page";

/** Bounds the comparison, which takes the square of this. */
const MAX_DIFFERENT_WORDS = 2_000;

/**
 * A clipboard's plain text, edited by the letter numbers of its HTML. The two may differ: the plain
 * text can have bullets of its own, and the HTML words that were never shown.
 */
export class AlignedText {
  readonly #letters: string[];
  /** The white space before each letter, and after the last. */
  readonly #gaps: string[];
  /** For each letter of the HTML, its number here, or -1. */
  readonly #places: Int32Array;
  /** For each letter here, whether the HTML has it. */
  readonly #isShared: Uint8Array;

  constructor(plain: string, textOfHtml: string) {
    this.#letters = lettersOf(plain).split("");
    this.#gaps = plain.split(/\S/);
    this.#places = align(textOfHtml, plain);
    this.#isShared = new Uint8Array(this.#letters.length);
    for (const place of this.#places) if (place >= 0) this.#isShared[place] = 1;
  }

  /** Where those letters of the HTML are in this text, if both ends are. The other methods take that. */
  find({ from, to }: Letters): Letters | undefined {
    const [first = -1, last = -1] = [this.#places[from], this.#places[to - 1]];
    return from < to && first >= 0 && last >= 0 ? { from: first, to: last + 1 } : undefined;
  }

  read({ from, to }: Letters): string {
    return this.#letters.slice(from, to).join("");
  }

  /** Whether these letters follow, on their line, a word that only the plain text has. */
  followsOwnWord({ from }: Letters): boolean {
    return from > 0 && !this.#isShared[from - 1] && !/[\r\n]/.test(this.#gaps[from] ?? "");
  }

  /** Whether these letters touch a digit on each side. */
  isInsideFigure({ from, to }: Letters): boolean {
    const touches = (at: number, gap: number) =>
      /^\p{Nd}$/u.test(this.#letters[at] ?? "") && this.#gaps[gap] === "";
    return touches(from - 1, from) && touches(to, to);
  }

  wrap({ from, to }: Letters, before: string, after: string): void {
    this.#letters[from] = before + this.#letters[from];
    this.#letters[to - 1] += after;
  }

  changeLetters({ from, to }: Letters, change: (letter: string) => string): void {
    for (let at = from; at < to; at++) this.#letters[at] = change(this.#letters[at] ?? "");
  }

  /** Changes the white space before each of these letters. */
  changeGaps({ from, to }: Letters, change: (gap: string) => string): void {
    for (let at = from; at < to; at++) this.#gaps[at] = change(this.#gaps[at] ?? "");
  }

  /** The letters before these on their line, if the HTML has none of them but the last `marked`. */
  labelBefore({ from }: Letters, marked: number): Letters | undefined {
    let start = from;
    while (start > 0 && !/[\r\n]/.test(this.#gaps[start] ?? "")) {
      start--;
      if (this.#isShared[start] && from - start > marked) return undefined;
    }
    return { from: start, to: from };
  }

  isOneLine({ from, to }: Letters): boolean {
    return !this.#gaps.slice(from + 1, to).some((gap) => /[\r\n]/.test(gap));
  }

  /** Returns what finds letters in `toString`, with whatever they are wrapped in. */
  locator(): (letters: Letters) => Letters {
    let at = 0;
    const ends = this.#letters.map((letter, index) => {
      at += (this.#gaps[index] ?? "").length + letter.length;
      return at;
    });
    return ({ from, to }) => ({
      from: (ends[from] ?? 0) - (this.#letters[from] ?? "").length,
      to: ends[to - 1] ?? 0,
    });
  }

  toString(): string {
    return this.#gaps.map((gap, at) => gap + (this.#letters[at] ?? "")).join("");
  }
}

function align(source: string, shown: string): Int32Array {
  const places = new Int32Array(lettersOf(source).length).fill(-1);
  if (lettersOf(source) === lettersOf(shown)) return places.map((_, at) => at);
  const wordsOf = (text: string): string[] => text.match(/\S+/g) ?? [];
  const parts = diffArrays(wordsOf(source), wordsOf(shown), {
    // A style sheet may have shown the words in capitals.
    comparator: (a, b) => a.length === b.length && a.toLowerCase() === b.toLowerCase(),
    maxEditLength: MAX_DIFFERENT_WORDS,
  });
  let [inSource, inShown] = [0, 0];
  for (const { value, added, removed } of parts ?? []) {
    const { length } = value.join("");
    if (!added && !removed) for (let i = 0; i < length; i++) places[inSource + i] = inShown + i;
    if (!added) inSource += length;
    if (!removed) inShown += length;
  }
  return places;
}
