import { parseId, type Story } from "../../laptop";
import { type AnchoredRange, locate, placeOf } from "../anchored-range";
import { formsOf } from "../comments/copied-words";
import { possibleSentencesOf, sentencesOf } from "../review/sentences";
import { findExcerpt, type Range } from "./excerpt";
import type { ItemHistory } from "./sign-off-history";
import type { Excerpt } from "./sign-offs";

const SENTENCE_CONTEXT = 64;

/** A take, and what an update of it would send now. That is empty if its words are gone. */
export interface PlacedTake extends Range {
  number: number;
  item: ItemHistory;
  /** Where the words that went out stand, and every copy of any of them. */
  sent: Range[];
}

/** The number of the story's latest take, killed or not, or 0. */
export function lastTakeOf(items: readonly ItemHistory[]): number {
  return items.reduce((last, it) => Math.max(last, numberOf(it)), 0);
}

/** It is 0 for an item that is no take. */
export function numberOf({ lastWords }: ItemHistory): number {
  return Number(lastWords.fields.take ?? 0);
}

const anchors = new WeakMap<Excerpt, AnchoredRange>();

export function anchorOf(excerpt: Excerpt | null): AnchoredRange | undefined {
  if (!excerpt?.first || !excerpt.last) return undefined;
  const words = anchors.get(excerpt) ?? {
    first: parseId(excerpt.first),
    last: parseId(excerpt.last),
  };
  anchors.set(excerpt, words);
  return words;
}

/** Whether these words were signed in this story, and not in one that has been archived since. */
export function isFrom(story: Story, excerpt: Excerpt | null): boolean {
  const words = anchorOf(excerpt);
  return words !== undefined && locate(story, words) !== undefined;
}

const isSome = (range: Range | undefined): range is Range => !!range && range.to > range.from;

/**
 * Follows a take that was moved, as a comment does. Leaves out those that cannot be found, as after an
 * archiving, and killed ones whose words are gone.
 */
export function placeTakes(
  story: Story,
  text: string,
  items: readonly ItemHistory[],
): PlacedTake[] {
  const takes = items.flatMap((item) => {
    const { excerpt } = item.lastWords;
    const words = numberOf(item) > 0 && anchorOf(excerpt);
    if (!words || !excerpt) return [];
    const forms = formsOf(story, words).map((it) => ({ ...it, at: locate(story, it) }));
    const sent = forms.map(({ at }) => at).filter(isSome);
    const standing = forms.find(({ at, isInner }) => !isInner && isSome(at));
    const isMoved = standing !== undefined && standing !== forms[0];
    const range =
      isMoved || item.state === "killed" ? standing?.at : findExcerpt(story, text, excerpt);
    return range ? { ...range, number: numberOf(item), item, sent, own: standing?.at } : [];
  });
  // What was typed against a take's end is its own only up to where another take begins.
  const starts = takes.flatMap(({ own }) => own?.from ?? []);
  return takes.map(({ own, ...take }) => {
    const end = own?.to ?? take.from;
    const others = starts.filter((at) => at >= end && at <= take.to);
    const to = others.reduce((to, at) => Math.min(to, trimmedEnd(text, end, at)), take.to);
    return { ...take, to };
  });
}

function trimmedEnd(text: string, from: number, to: number): number {
  return from + text.slice(from, to).trimEnd().length;
}

/** A take without any whole sentences that have been added to its paragraph, before it or after it. */
export function spentBy(
  text: string,
  { from, to, sent }: Omit<PlacedTake, "number" | "item">,
): Range {
  const own = sent.find((it) => it.from >= from && it.to <= to) ?? { from, to };
  const partsSentences = (at: number, space: number, split: typeof sentencesOf) =>
    /\s/.test(text.charAt(space)) && isBetweenSentences(text, at, split);
  return {
    from: partsSentences(own.from, own.from - 1, sentencesOf) ? own.from : from,
    to: partsSentences(own.to, own.to, possibleSentencesOf) ? own.to : to,
  };
}

/** A new "Mrs." before a take belongs to it, but a take that went out ending in "U.S." ended there. */
function isBetweenSentences(text: string, at: number, split: typeof sentencesOf): boolean {
  const start = Math.max(0, at - SENTENCE_CONTEXT);
  return !split(text.slice(start, at + SENTENCE_CONTEXT)).some(
    ({ from, to }) => start + from < at && at < start + to,
  );
}

/**
 * What a later version of an excerpt starts from. Words beyond an end that has been deleted may stand in its place, so they stay.
 *
 * @param place with all that has been typed against it
 */
export function asItNowReads(story: Story, text: string, excerpt: Excerpt, place: Range): Range {
  const words = anchorOf(excerpt);
  const own = words && locate(story, words);
  if (!words || !own || own.from < place.from || own.to > place.to) return place;
  const spent = spentBy(text, { ...place, sent: [own] });
  const from = isSome(placeOf(story, words.first)) ? spent.from : place.from;
  const to = isSome(placeOf(story, words.last)) ? spent.to : place.to;
  return { from, to };
}
