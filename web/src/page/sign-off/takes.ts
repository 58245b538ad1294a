import { parseId, type Story } from "../../laptop";
import { type AnchoredRange, locate, placeOf } from "../anchored-range";
import { formsOf } from "../comments/copied-words";
import { findExcerpt, type Range } from "./excerpt";
import { likelySentences, possibleSentences, type Split } from "./sentence-ends";
import type { ItemHistory } from "./sign-off-history";
import type { Excerpt } from "./sign-offs";

const SENTENCE_CONTEXT = 64;

/** A take, and what an update of it would send now. That is empty if its words are gone. */
export interface PlacedTake extends Range {
  number: number;
  item: ItemHistory;
  /** Where the words that went out stand, and every copy of any of them. */
  sent: Range[];
  /** If it was cut and pasted, the pasted words. Nothing says which of their neighbours were typed against them. */
  pasted: Range | undefined;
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
    const pasted = standing === forms[0] ? undefined : standing?.at;
    const live = () =>
      standing && pasted
        ? withoutNewSentences(story, text, standing, linesOf(text, pasted), pasted)
        : findExcerpt(story, text, excerpt);
    const range = item.state === "killed" ? standing?.at : live();
    return range ? { ...range, number: numberOf(item), item, sent, pasted, own: standing?.at } : [];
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

export function linesOf(text: string, { from, to }: Range): Range {
  const lineEnd = text[to - 1] === "\n" ? to : text.indexOf("\n", to);
  return {
    from: from === 0 ? 0 : text.lastIndexOf("\n", from - 1) + 1,
    to: lineEnd < 0 ? text.length : lineEnd,
  };
}

/**
 * A take's words with the rest of their sentences, and without any others that have been added to its paragraph.
 * A new "Mrs." before a take belongs to it, but a take that went out ending in "U.S." ended there.
 */
export function spentBy(text: string, { from, to, sent }: Range & { sent: Range[] }): Range {
  const own = sent.find((it) => it.from >= from && it.to <= to) ?? { from, to };
  const before = from < own.from ? gapsIn(text, from, own.from, likelySentences) : [];
  const isAtGap = (at: number) => gapsIn(text, at, at, possibleSentences).length > 0;
  const after = own.to < to && !isAtGap(own.to) && gapsIn(text, own.to, to, likelySentences);
  return {
    from: Math.min(own.from, before.at(-1)?.to ?? from),
    to: after ? Math.max(own.to, after[0]?.from ?? to) : own.to,
  };
}

/** The gaps around sentences that touch a range. One with a tab only divides a row. */
function gapsIn(text: string, from: number, to: number, split: Split): Range[] {
  const start = Math.max(0, from - SENTENCE_CONTEXT);
  const end = Math.min(text.length, to + SENTENCE_CONTEXT);
  const sentences = split(text.slice(start, end));
  return [...sentences, undefined]
    .map((next, at) => ({
      from: start + (sentences[at - 1]?.to ?? 0),
      to: next ? start + next.from : end,
    }))
    .filter((gap) => gap.from <= to && gap.to >= from)
    .filter((gap) => !text.slice(Math.max(from, gap.from), Math.min(to, gap.to)).includes("\t"))
    .filter((gap) => !/^[^\n]*\t[^\n]*$/.test(text.slice(gap.from, gap.to)));
}

/**
 * What a later version of an excerpt starts from.
 *
 * @param place with all that has been typed against it
 */
export function asItNowReads(story: Story, text: string, excerpt: Excerpt, place: Range): Range {
  const words = anchorOf(excerpt);
  const own = words && locate(story, words);
  if (!words || !own || own.from < place.from || own.to > place.to) return place;
  return withoutNewSentences(story, text, words, place, own);
}

/** Words beyond an end that has been deleted may stand in its place, so they stay. */
function withoutNewSentences(
  story: Story,
  text: string,
  words: AnchoredRange,
  place: Range,
  own: Range,
): Range {
  const spent = spentBy(text, { ...place, sent: [own] });
  const from = isSome(placeOf(story, words.first)) ? spent.from : place.from;
  const to = isSome(placeOf(story, words.last)) ? spent.to : place.to;
  return { from, to };
}
