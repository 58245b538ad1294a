import type { Text } from "@codemirror/state";
import { type Id, MAX_QUOTE_LENGTH, type Passage, type Story } from "../../laptop";
import { type AnchoredRange, anchor, locate, placeOf, type Range } from "../anchored-range";
import { remakesOf } from "./known-remakes";
import { lastWordingOf, pastedCopyOf } from "./moved-words";
import { DISTINCTIVE_LENGTH, withoutBreaks } from "./paste-notes";

const MAX_MOVES = 8;
/** How far from their old place deleted words are looked for. */
const SEARCH_REACH = 5_000;

/** The passage that a range of the body is, unless it is empty. `doc` is the story's text. */
export function passageAt(story: Story, doc: Text, range: Range): Passage | undefined {
  const ends = anchor(story, range);
  return ends && { ...ends, quote: quoteOf(doc, range) };
}

export function quoteOf(doc: Text, { from, to }: Range): string {
  if (to - from <= MAX_QUOTE_LENGTH) return doc.sliceString(from, to);
  return `${doc.sliceString(from, from + MAX_QUOTE_LENGTH - 1).replace(/[\ud800-\udbff]$/, "")}…`;
}

/**
 * Where a passage is now: from its first character to its last, with all that has been typed
 * between them. It is empty if the words are gone, and undefined if they have yet to arrive.
 *
 * It follows words that release 0.1 typed again after a restore, by its notes.
 * An undo, a restore and a cut and paste all make new characters too. So if the old ones are gone, it
 * takes their pasted copy, or else the same words, provided that they are nearby and cannot be mistaken.
 */
export function findPassage(story: Story, doc: Text, passage: Passage): Range | undefined {
  const [first, last] = [placeOf(story, passage.first), placeOf(story, passage.last)];
  const isWhole = [first, last].every((end) => end && end.from < end.to);
  const copied = isWhole ? undefined : findCopy(story, passage);
  if (!first || !last) return copied;
  const left = copied ?? { from: first.from, to: last.to };
  // A cut of cells leaves their tabs.
  const isGone = left.from >= left.to || (!isWhole && withoutBreaks(quoteOf(doc, left)) === "");
  const moved = isGone && followMoves(story, passage);
  if (moved) return moved;
  if (left.from < left.to) return left;

  const { quote } = passage;
  // Of a long passage, the quote has only the opening.
  const isClipped = quote.length >= MAX_QUOTE_LENGTH - 1 && quote.endsWith("…");
  const wordings = isClipped
    ? [lastWordingOf(story.replica, passage), quote.slice(0, -1)]
    : [quote];
  const found = wordings.map((words) => words && findNear(doc, first.from, words)).find(Boolean);
  return found || { from: first.from, to: first.from };
}

function findNear(doc: Text, place: number, words: string): Range | undefined {
  const reach = words.length + (words.length < DISTINCTIVE_LENGTH ? 0 : SEARCH_REACH);
  const start = Math.max(0, place - reach);
  const nearby = doc.sliceString(start, place + reach);
  const at = nearby.indexOf(words);
  const isUnique = at >= 0 && !nearby.includes(words, at + 1);
  return isUnique ? { from: start + at, to: start + at + words.length } : undefined;
}

function followMoves(
  story: Story,
  words: AnchoredRange,
  earlier: AnchoredRange[] = [],
): Range | undefined {
  const copy = earlier.length < MAX_MOVES ? pastedCopyOf(story.replica, words, earlier) : undefined;
  const range = copy && locate(story, copy);
  return range && (range.from < range.to ? range : followMoves(story, copy, [...earlier, words]));
}

/** Between other forms of the passage's ends: those that are shown, or else two that one author typed. */
function findCopy(story: Story, { first, last }: Passage): Range | undefined {
  const remakes = remakesOf(story);
  const placesOf = (end: Id) =>
    remakes.formsOf(end).flatMap((form) => {
      const place = placeOf(story, form);
      return place ? { ...place, author: form.author, isShown: place.from < place.to } : [];
    });
  const [starts, ends] = [placesOf(first), placesOf(last)];
  const pairs = starts.flatMap((start) =>
    ends.filter((end) => start.from < end.to).map((end) => ({ start, end })),
  );
  const pair =
    pairs.find(({ start, end }) => start.isShown && end.isShown) ??
    pairs.find(({ start, end }) => start.author === end.author);
  return pair && { from: pair.start.from, to: pair.end.to };
}
