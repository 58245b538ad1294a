/** The review's sentences, and those of scripts that need no space or no stop between two. */
import { possibleSentencesOf, sentencesOf } from "../review/sentences";
import { scripts } from "../writing-systems";
import type { Range } from "./excerpt";

export type Split = (text: string) => Range[];

const STOPLESS = scripts("Thai Lao").source;
const UNSPACED = scripts("Thai Lao Khmer Myanmar Tibetan Han Hiragana Katakana").source;
const LIKELY_GAP = new RegExp(`(?<=${STOPLESS}) +(?=${STOPLESS})`, "gu");
const POSSIBLE_GAP = new RegExp(
  `(?<=${UNSPACED})\\s+|(?<!\\s)\\s+(?=${UNSPACED})|(?<=\\p{Sentence_Terminal})(?=\\p{L})(?=${UNSPACED})`,
  "gu",
);

/** Thai and Lao end a sentence with a space. */
export const likelySentences: Split = (text) => splitAt(LIKELY_GAP, text, sentencesOf(text));

/** Where words have no spaces between them, any space or stop may end a sentence. */
export const possibleSentences: Split = (text) =>
  splitAt(POSSIBLE_GAP, text, possibleSentencesOf(text));

function splitAt(gap: RegExp, text: string, sentences: Range[]): Range[] {
  const parts: Range[] = [];
  for (const { from, to } of sentences) {
    const sentence = text.slice(from, to);
    let start = from;
    if (/[\u0e00-\uffff]/.test(sentence))
      for (const { index, 0: spaces } of sentence.matchAll(gap)) {
        parts.push({ from: start, to: from + index });
        start = from + index + spaces.length;
      }
    parts.push({ from: start, to });
  }
  return parts;
}
