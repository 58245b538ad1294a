import type { Text } from "@codemirror/state";
import { type Id, MAX_QUOTE_LENGTH, type Passage, type Story } from "../../laptop";
import { anchor, locate, placeOf, type Range } from "../anchored-range";
import { hull } from "../review/weave";
import { formsOf } from "./copied-words";
import { remakesOf } from "./known-remakes";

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
 * Once an end is deleted, it is the first of its forms that still has words, with any others that touch
 * that one. It also follows words that release 0.1 typed again after a restore, by its notes.
 */
export function findPassage(story: Story, doc: Text, passage: Passage): Range | undefined {
  const [first, last] = [placeOf(story, passage.first), placeOf(story, passage.last)];
  const isWhole = [first, last].every((end) => end && end.from < end.to);
  const remade = isWhole ? undefined : findRemade(story, passage);
  if (remade || !first || !last) return remade;
  if (isWhole) return { from: first.from, to: Math.max(first.from, last.to) };

  const standing = formsOf(story, passage).flatMap((form) => {
    const range = locate(story, form);
    return range && range.from < range.to ? { ...range, isInner: form.isInner } : [];
  });
  // A cut of cells leaves their tabs.
  const found = standing.find((form) => !form.isInner && /\S/.test(quoteOf(doc, form)));
  if (!found) return { from: first.from, to: first.from };
  let { from, to } = found;
  for (const next of standing.sort((a, b) => a.from - b.from))
    if (next.from <= to) to = Math.max(to, next.to);
  for (const next of standing.sort((a, b) => b.to - a.to))
    if (next.to >= from) from = Math.min(from, next.from);
  const joined = standing.filter((form) => !form.isInner && from <= form.from && form.to <= to);
  return hull(joined);
}

/** Between other forms of the passage's ends: those that are shown, or else two that one author typed. */
function findRemade(story: Story, { first, last }: Passage): Range | undefined {
  const remakes = remakesOf(story);
  if ([first, last].every((end) => remakes.formsOf(end).length === 1)) return undefined;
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
