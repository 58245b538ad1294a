import type { Text } from "@codemirror/state";
import { looksTheSame, searchForm } from "./letter-forms";

/** Searching this many characters takes a few milliseconds. */
export const SLICE_LENGTH = 30_000;

const ENDS_IN_WORD = /[\p{L}\p{N}_][\p{M}\u00ad]*$/u;
const STARTS_IN_WORD = /^\u00ad*[\p{L}\p{N}_]/u;
/** With its sign, its decimals and its groups, as in -1,200.5, .5, 12 400 or 2:30. */
const FIGURE =
  /(?:(?<![\p{L}\p{N}.])[-−+]?\.?)?(?:\p{N}{1,3}(?: \p{N}{3}(?!\p{N}))+|\p{N}+)(?:[.,:/⁄·'’٫٬\u00a0\u2009\u202f]\p{N}+)*/gu;
/** How far beside a match to look for its accents, and for the rest of its word. */
const CONTEXT_LENGTH = 16;

/** Between words, and then between the parts of one, as in "O’Brien-Smith". */
const WORD_BREAKS = [/(?<=\s)(?=\S)/u, /(?<=\p{P})(?=\p{L})/u];

export interface Match {
  from: number;
  to: number;
}

/** What the find bar looks for. Every method is O(the text that it passes). */
export class Query {
  readonly #form: string;

  constructor(
    readonly words: string,
    readonly matchesCase = false,
    readonly wantsWholeWords = false,
  ) {
    this.#form = searchForm(words, matchesCase);
  }

  get isEmpty(): boolean {
    return this.words === "";
  }

  /** The matches that begin in this range, in order. None overlaps another. */
  *matches(doc: Text, from = 0, to = doc.length): Generator<Match, undefined> {
    for (let start = from; start < to && !this.isEmpty; ) {
      const end = Math.min(to, start + SLICE_LENGTH);
      const found = this.#inSlice(doc, start, end);
      yield* found;
      start = Math.max(end, found.at(-1)?.to ?? 0);
    }
  }

  /** The last match that begins in this range. */
  last(doc: Text, from: number, to: number): Match | undefined {
    for (let end = to; end > from; end -= SLICE_LENGTH) {
      const match = [...this.matches(doc, Math.max(from, end - SLICE_LENGTH), end)].at(-1);
      if (match) return match;
    }
    return undefined;
  }

  /** Whether this is a match and no more. One for "f" has to take in all of the ligature "ﬁ". */
  isAllOf(found: string): boolean {
    return found !== "" && this.#formOf(found) === this.#formOf(this.words);
  }

  /** Whether nobody could tell this from the words that were asked for. */
  looksLike(found: string): boolean {
    return looksTheSame(found, this.words, this.matchesCase);
  }

  /** What replaces a match. It gets any capitals that the match has and the query lacks. */
  replacementOf(found: string, replacement: string): string {
    return withCapitals(replacement, found, this.words, WORD_BREAKS);
  }

  /** An accent or an invisible character that is asked for by itself is looked for as it is. */
  #formOf(text: string): string {
    return this.#form === "" ? text : searchForm(text, this.matchesCase);
  }

  #inSlice(doc: Text, start: number, end: number): Match[] {
    const wanted = this.#formOf(this.words);
    // A match may end in the next slice. Accents can make it longer than the query.
    const text = doc.sliceString(start, end + 4 * wanted.length + CONTEXT_LENGTH);
    const form = this.#formOf(text);
    let [inText, inForm] = [0, 0];
    /** The character of the text that gave this unit of its form. It only moves forward. */
    const sourceOf = (unit: number): Match => {
      for (;;) {
        const code = text.codePointAt(inText) ?? 0;
        const width = code > 0xffff ? 2 : 1;
        const units = code < 0x80 ? 1 : this.#formOf(String.fromCodePoint(code)).length;
        if (inForm + units > unit) return { from: start + inText, to: start + inText + width };
        inText += width;
        inForm += units;
      }
    };
    const found: Match[] = [];
    for (let at = form.indexOf(wanted); at >= 0; at = form.indexOf(wanted, at + wanted.length)) {
      const { from } = sourceOf(at);
      if (from >= end) break;
      let { to } = sourceOf(at + wanted.length - 1);
      to += /^\p{M}*/u.exec(doc.sliceString(to, to + CONTEXT_LENGTH))?.[0].length ?? 0;
      if (!this.wantsWholeWords || !(splitsWord(doc, from) || splitsWord(doc, to)))
        found.push({ from, to });
    }
    // Both halves of the ligature "ﬀ" match "f".
    return found.filter(({ from }, index) => from >= (found[index - 1]?.to ?? 0));
  }
}

/**
 * Gives each word of a replacement the capitals that were `found` and not `asked` for in the word that it
 * stands for. If their numbers differ, only the first and the last stand for any.
 */
function withCapitals(
  replacement: string,
  found: string,
  asked: string,
  [wordBreak, ...finer]: RegExp[],
): string {
  const isAllCapitals = (text: string) => /\p{Lu}.*\p{Lu}/u.test(text) && !/\p{Ll}/u.test(text);
  if (isAllCapitals(found) && !isAllCapitals(asked)) return replacement.toUpperCase();
  if (!wordBreak) {
    const isCapital = (letter: string) => letter !== letter.toLowerCase();
    // One that has a capital of its own, such as "iPhone", is meant as it is.
    const gains =
      isCapital(found.charAt(0)) && !isCapital(asked.charAt(0)) && !/\p{Lu}/u.test(replacement);
    return gains ? replacement.replace(/^./u, (first) => first.toUpperCase()) : replacement;
  }
  const [news = [], olds = [], typed = []] = [replacement, found, asked].map((it) =>
    it.split(wordBreak),
  );
  if (news.length !== olds.length && finer.length === 0)
    return withCapitals(replacement, found, asked, []);
  return news
    .map((word, index) => {
      const isInPlace = index === 0 || news.length === olds.length;
      if (!isInPlace && (index < news.length - 1 || olds.length === 1)) return word;
      const at = isInPlace ? index : -1;
      return withCapitals(word, olds.at(at) ?? "", typed.at(at) ?? "", finer);
    })
    .join("");
}

function splitsWord(doc: Text, at: number): boolean {
  const before = doc.sliceString(Math.max(0, at - CONTEXT_LENGTH), at);
  const after = doc.sliceString(at, at + CONTEXT_LENGTH);
  return (
    (ENDS_IN_WORD.test(before) && STARTS_IN_WORD.test(after)) ||
    [...(before + after).matchAll(FIGURE)].some(
      ({ index, 0: { length } }) => index < before.length && before.length < index + length,
    )
  );
}
