import { possibleSentencesOf, type Range, sentencesOf } from "../review/sentences";

/** Whether a sentence ends at some place depends only on the words around it. */
const CONTEXT_LENGTH = 100;

type Splitter = typeof sentencesOf;
type Change = Range & { insert: string };

/** Old words in the place of new ones, with the characters that they once stood between. */
export interface Replacement extends Change {
  wasAfter: string;
  wasBefore: string;
}

/**
 * Narrows replacements in `text` so that they delete no whole sentence. Such a sentence is new copy,
 * and no change to the old. Old words that then return beside a sentence get back the space or the
 * line break that they had on that side.
 */
export function besideNewSentences(
  text: string,
  replacements: readonly Replacement[],
  split: Splitter,
): Change[] {
  return replacements
    .flatMap((replacement) => {
      const { from, to } = replacement;
      const sentences = sentencesAround(text, replacement, split);
      const whole = sentences.filter((it) => from <= it.from && it.to <= to);
      const [first, last] = [whole[0], whole.at(-1)];
      if (!first || !last) return setApart(text, replacement, sentences);
      // Old words that had no separator on a new sentence's side take that sentence's own.
      const beside = (was: string, touches: boolean, own = "\n") =>
        touches && /\S/.test(was) ? own : was;
      const at = (range: Range) => {
        const wasAfter = beside(replacement.wasAfter, range.from === last.to, text[last.to]);
        const wasBefore = beside(
          replacement.wasBefore,
          range.to === first.from,
          text[first.from - 1],
        );
        return setApart(text, { ...replacement, ...range, wasAfter, wasBefore }, sentences);
      };
      const head = { from, to: from + text.slice(from, first.from).trimEnd().length };
      const tail = { from: to - text.slice(last.to, to).trimStart().length, to };
      // The old words stay with the sentence that they were part of.
      return head.to === from && runsOn(replacement, text)
        ? at(tail)
        : [at(head), { ...tail, insert: "" }];
    })
    .filter(({ from, to, insert }) => from < to || insert !== "");
}

/**
 * Narrows the replacement at a passage's end so that it leaves the next sentence whole. New words that
 * open that sentence stand where the passage did, but were not written in its place.
 *
 * @param followedBy the text after the passage in the version, by which it ended a sentence or did not
 * @param isNew says whether a range has nothing of the version that is restored
 */
export function beforeNextSentence(
  text: string,
  replacement: Replacement,
  followedBy: string,
  isNew: (range: Range) => boolean,
): Replacement {
  const { from, to } = replacement;
  const next = sentencesAround(text, replacement).find((it) => it.from < to && to < it.to);
  if (!next || isOneSentence(replacement.insert, followedBy.slice(0, CONTEXT_LENGTH)))
    return replacement;
  if (next.from < from && !isNew({ from: next.from, to: from })) return replacement;
  return { ...replacement, from: Math.min(from, next.from), to: next.from };
}

/** The same at a passage's start, for new words that close the sentence before. */
export function afterPreviousSentence(text: string, replacement: Replacement): Replacement {
  const { from, to, insert, wasAfter } = replacement;
  const previous = sentencesAround(text, replacement).find((it) => it.from < from && from < it.to);
  const before = text.slice(Math.max(0, from - CONTEXT_LENGTH), from) + wasAfter;
  return previous && previous.to <= to && !isOneSentence(before, insert)
    ? { ...replacement, from: previous.to }
    : replacement;
}

/** The words under these replacements that may be whole sentences, though the review's rule says not. */
export function doubtfulSentences(text: string, replacements: readonly Range[]): string[] {
  return replacements.flatMap((range) => {
    const isIn = (inner: Range, outer: Range) => outer.from <= inner.from && inner.to <= outer.to;
    const sure = sentencesAround(text, range).filter((it) => isIn(it, range));
    const kept = { from: sure[0]?.from ?? 0, to: sure.at(-1)?.to ?? 0 };
    return sentencesAround(text, range, possibleSentencesOf)
      .filter((it) => isIn(it, range) && !isIn(it, kept))
      .map(({ from, to }) => text.slice(from, to));
  });
}

/** Whether the old words end in the middle of a sentence that the text after them completes. */
function runsOn({ insert, to, wasBefore }: Replacement, text: string): boolean {
  return isOneSentence(insert, wasBefore + text.slice(to, to + CONTEXT_LENGTH));
}

/** Whether a sentence runs across the place where two texts meet. */
function isOneSentence(before: string, after: string): boolean {
  const end = before.length;
  return sentencesAround(before + after, { from: end, to: end }).some(
    (it) => it.from < end && end < it.to,
  );
}

function setApart(text: string, replacement: Replacement, sentences: Range[]): Change {
  const { from, to, insert, wasAfter, wasBefore } = replacement;
  if (insert === "") return { from, to, insert };
  const isBetweenSentences = (at: number) => !sentences.some((it) => it.from < at && at < it.to);
  const before = isBetweenSentences(from) ? missing(wasAfter, text[from - 1], insert.at(0)) : "";
  const after = isBetweenSentences(to) ? missing(wasBefore, text[to], insert.at(-1)) : "";
  return { from, to, insert: before + insert + after };
}

/** The separator that stood where these two characters now meet, unless one of them is as good. */
function missing(was: string, neighbour = "\n", own = ""): string {
  if (/[\r\n]/.test(was)) return /[\r\n]/.test(neighbour + own) ? "" : "\n";
  return /\s/.test(was) && !/\s/.test(neighbour + own) ? was : "";
}

/** The sentences in and beside a range, without the white space around each. */
function sentencesAround(text: string, { from, to }: Range, split = sentencesOf): Range[] {
  const start = Math.max(0, from - CONTEXT_LENGTH);
  return split(text.slice(start, to + CONTEXT_LENGTH)).map((it) => ({
    from: start + it.from,
    to: start + it.to,
  }));
}
