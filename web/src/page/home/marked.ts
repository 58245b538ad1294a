import { type Child, element } from "../element";

const WORDS = new Intl.Segmenter(undefined, { granularity: "word" });

/** The words of a text, without case or accents, as the cluster's search takes them. */
export function wordsOf(text: string): Set<string> {
  const words = [...WORDS.segment(text)].filter(({ isWordLike }) => isWordLike);
  return new Set(words.map(({ segment }) => plain(segment)));
}

/** `text`, with each of the `wanted` words highlighted. */
export function marked(text: string, wanted: ReadonlySet<string>): Child[] {
  if (wanted.size === 0) return [text];
  return [...WORDS.segment(text)].map(({ segment }) =>
    wanted.has(plain(segment)) ? element("mark", {}, segment) : segment,
  );
}

function plain(word: string): string {
  return word.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase();
}
