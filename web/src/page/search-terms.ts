import { stemmer } from "stemmer";

/** Made on first use, since it would hold up the opening of every story. */
let words: Intl.Segmenter | undefined;

/** Scripts that join words without spaces. */
const UNSPACED = String.raw`[\p{sc=Han}\p{sc=Hiragana}\p{sc=Katakana}\p{sc=Hangul}\p{sc=Thai}\p{sc=Lao}\p{sc=Khmer}\p{sc=Myanmar}]`;

const LETTER = String.raw`(?!${UNSPACED})\p{L}\p{M}*`;

/** A word or one letter of those. On a whole story this is far quicker than the segmenter. */
const QUICK_WORD = new RegExp(
  String.raw`${UNSPACED}|\p{L}(?:\.${LETTER})+(?!\p{M}|${LETTER})|\d+(?:,\d+)+(?:${LETTER})*|(?:(?!${UNSPACED})[\p{L}\p{M}\p{N}\u00ad\u200c\u200d\u2060])+`,
  "gu",
);

/**
 * The segmenter takes an underscore, a colon, a full stop or a narrow no-break space for part of a
 * word. A full stop between two initials is one.
 */
const WORD_END = new RegExp(
  String.raw`([\p{Pc}\u202f:]|(?<=(?:\p{L}\p{M}*){2})\.|\.(?=${LETTER}(?:['\u2019]${LETTER})?${LETTER}|${UNSPACED}))`,
  "u",
);

/** French and Italian join these to the next word with an apostrophe. */
const ELIDED = /^(?:[cdjlmnst]|(?:jus|lors|puis|quoi)?qu|un|(?:a|da|de|ne|su)ll)['’]/;

/** The stemmer would cut these to two letters, and so take "used" for "US" and "aged" for "AG". */
const SHORT_WORD = /^([aeiou][cglnprstv])(?:e[sd]?|e?ings?|e(?:ful)?ness|eful)$/;

/** How far apart the words of one hit may lie. */
const HIT_LENGTH = 100;

/** A word as the cluster's search indexes it: stemmed, and without case or accents. */
export function termOf(word: string): string {
  const plain = word
    .normalize("NFD")
    .replace(/[\p{M}\p{Cf}]/gu, "")
    .toLowerCase()
    .replaceAll("ς", "σ")
    .replace(/['’]s$/, "")
    .replace(ELIDED, "")
    .replaceAll("’", "'")
    .replace(/^\p{L}(\.\p{L})+$/u, (initials) => initials.replaceAll(".", ""))
    .replace(/^[1-9]\d{0,2}(,\d{3})+(\.\d+)?\p{L}*$/u, (figure) => figure.replaceAll(",", ""));
  return SHORT_WORD.test(plain) ? plain.replace(SHORT_WORD, "$1e") : stemmer(plain);
}

const QUOTES = '"“”„«»‹›「」『』';

/** One word or phrase of a search, with the minus sign that rules it out, if any. */
const PART = new RegExp(
  String.raw`(-(?=(?:(?!\p{Pd})[\p{P}\p{S}])*[\p{L}#@${QUOTES}]))?(?:[${QUOTES}][^${QUOTES}]*[${QUOTES}]?|[^\s${QUOTES}]+)`,
  "gu",
);

/** A search without what it rules out. */
export function wantedIn(searched: string): string {
  return searched.replace(PART, (part, minus) => (minus ? "" : part)).trim();
}

export function ruledOutIn(searched: string): string[] {
  return [...searched.matchAll(PART)].flatMap(([part, minus]) => (minus ? [part] : []));
}

/** `text` cut into its words and what lies between them. */
export function segmentsOf(text: string): string[] {
  words ??= new Intl.Segmenter(undefined, { granularity: "word" });
  return Array.from(words.segment(text), ({ segment }) => segment.split(WORD_END)).flat();
}

export function termsOf(text: string): Set<string> {
  return new Set(
    segmentsOf(text)
      .filter((each) => /[\p{L}\p{N}]/u.test(each))
      .map(termOf),
  );
}

/** The first of the passages of `text` that have the most of the `searched` words. O(text). */
export function bestHit(text: string, searched: string): { from: number; to: number } | undefined {
  const wanted = new Set(searched.match(QUICK_WORD)?.map(termOf));
  const terms = new Map<string, string>();
  let near: { term: string; from: number }[] = [];
  let best: { from: number; to: number } | undefined;
  let most = 0;
  for (const { 0: word, index: from } of text.matchAll(QUICK_WORD)) {
    const term = terms.get(word) ?? termOf(word);
    terms.set(word, term);
    if (!wanted.has(term)) continue;
    near = [
      ...near.filter((hit) => hit.term !== term && hit.from > from - HIT_LENGTH),
      { term, from },
    ];
    if (near.length > most) {
      most = near.length;
      best = { from: near[0]?.from ?? from, to: from + word.length };
      if (most === wanted.size) break;
    }
  }
  return best;
}
