import type { AttributedText, Deed, Story } from "../../laptop";
import {
  ENDING_PUNCTUATION,
  hasStop,
  LINE_BREAK,
  type Range,
  type Sentence,
  sentencesOf,
} from "./sentences";

/**
 * The parts of a huge sentence overlap by this many characters, so that two close changes always
 * share a part.
 */
const OVERLAP = 200;
const MAX_EDGE_TOMBSTONES = 128;
const ONE_CUT_MILLIS = 60_000;
/** Enough of a sentence's end for `sentencesOf` to tell whether it goes on. */
export const TAIL_LENGTH = 32;

/**
 * One author's contribution to a sentence: characters that they typed or deleted. The inherited
 * `step` is the last of those steps, and `first` is the first.
 */
export interface Effect extends Deed {
  readonly kind: "typed" | "deleted";
  readonly first: number;
  readonly stretch: AttributedText;
}

export type Causality = Pick<Story, "concurrent">;

/** Whether the author of `later` had received `earlier` by then: the happened-before relation. */
export function had(story: Causality, later: Deed, earlier: Deed): boolean {
  if (later.author === earlier.author) return later.step >= earlier.step;
  return later.burst > earlier.burst && !story.concurrent(later, earlier);
}

/** The typing of a stretch, or of its part in `range`. */
export function typing(stretch: AttributedText, range?: Range): Effect {
  const first = range ? stretch.typedAt(range.from) : stretch.typed;
  const { author, step, burst, leadingBurst, isStampFull, timeMillis } = range
    ? stretch.typedAt(range.to - 1)
    : stretch.typedLast;
  return {
    author,
    step,
    burst,
    leadingBurst,
    isStampFull,
    timeMillis,
    kind: "typed",
    first: first.step,
    stretch,
  };
}

export function deleting(
  stretch: AttributedText,
  { author, step, burst, leadingBurst, isStampFull, timeMillis }: Deed,
): Effect {
  const first = step - (stretch.typedLast.step - stretch.typed.step);
  return {
    author,
    step,
    burst,
    leadingBurst,
    isStampFull,
    timeMillis,
    kind: "deleted",
    first,
    stretch,
  };
}

/**
 * All the effects on a sentence, with no duplicates and in no particular order.
 *
 * @param stretches in order, from the start of the sentence before to the start of the one after
 */
export function effectsOn(
  story: Causality,
  sentence: Sentence,
  stretches: readonly AttributedText[],
): Effect[] {
  const { previous, next, excerpt } = sentence;
  const from = previous?.runsOn ? Math.max(previous.from, sentence.from - OVERLAP) : sentence.from;
  const to = sentence.runsOn && next ? Math.min(next.to, sentence.to + OVERLAP) : sentence.to;
  const effects: Effect[] = [];
  const leading: AttributedText[] = [];
  const trailing: AttributedText[] = [];
  const [gapStart, gapEnd] = [previous?.to ?? 0, next?.from ?? excerpt.to];
  const leadFrom = from - (excerpt.slice(gapStart, from).split(LINE_BREAK).at(-1)?.length ?? 0);
  const trailTo = to + (excerpt.slice(to, gapEnd).split(LINE_BREAK, 1)[0]?.length ?? 0);
  for (let index = firstReaching(stretches, leadFrom); index < stretches.length; index++) {
    const stretch = stretches[index] as AttributedText;
    const { at, length } = stretch;
    if (at > trailTo) break;
    if (length > 0) {
      if (at < to && at + length > from) effects.push(typing(stretch, { from, to }));
    } else if (at <= from && !previous?.runsOn) leading.push(stretch);
    else if (at >= to && !sentence.runsOn) trailing.push(stretch);
    else for (const deed of stretch.deleted) effects.push(deleting(stretch, deed));
  }
  const before =
    previous && !previous.runsOn && split(story, sentence, previous, sentence, stretches);
  const after = next && !sentence.runsOn && split(story, sentence, sentence, next, stretches);
  if (before) effects.push(before.effect);
  if (after && after.at >= to) effects.push(after.effect);
  return effects.concat(
    cutAtEdge(story, leading.reverse(), (row) => cutFromStart(sentence, row.toReversed())),
    cutAtEdge(story, trailing, (row) => cutFromEnd(sentence, row)),
  );
}

/** The index of the first stretch that ends at or after a position. */
export function firstReaching(stretches: readonly AttributedText[], position: number): number {
  return firstWhere(stretches, ({ at, length }) => at + length >= position);
}

/** Bisects a list in which all that pass `test` come last. */
export function firstWhere<T>(list: readonly T[], test: (item: T) => boolean): number {
  let [low, high] = [0, list.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (test(list[middle] as T)) high = middle;
    else low = middle + 1;
  }
  return low;
}

export function groupBy<K, T>(items: Iterable<T>, keyOf: (item: T) => K): Map<K, T[]> {
  const groups = new Map<K, T[]>();
  for (const item of items) {
    const group = groups.get(keyOf(item));
    if (group) group.push(item);
    else groups.set(keyOf(item), [item]);
  }
  return groups;
}

/**
 * The deletes at one edge of a sentence that took words of that sentence, as their authors saw it.
 *
 * @param tombstones nearest first
 * @param own of some of those, the ones that would be part of the sentence if all were put back
 */
function cutAtEdge(
  story: Causality,
  tombstones: AttributedText[],
  own: (row: AttributedText[]) => AttributedText[],
): Effect[] {
  if (tombstones.length === 0) return [];
  // Only the nearest 128 tombstones are judged one by one. The rest all count, unless a sentence
  // ends among the nearest.
  const near = tombstones.slice(0, MAX_EDGE_TOMBSTONES);
  const far =
    tombstones.length > near.length && own(near).length === near.length
      ? tombstones.slice(near.length)
      : [];
  const deletesOf = (some: AttributedText[]) =>
    some.flatMap((each) => each.deleted.map((deed) => deleting(each, deed)));
  const bursts = [...groupBy(deletesOf(near), ({ burst }) => burst).values()];
  const effects = bursts.flatMap((ofBurst) => {
    const cut = ofBurst[0] as Effect;
    const isThisCut = (deed: Deed) => isOneCut(deed, cut);
    const seen = near.filter((each) => each.deleted.some(isThisCut) || stoodAt(story, cut, each));
    const inSentence = new Set(own(seen));
    return ofBurst.filter(({ stretch }) => inSentence.has(stretch));
  });
  return effects.concat(deletesOf(far));
}

/** A sentence that is backspaced away, or typed over, can take more than one burst. */
export function isOneCut(a: Deed, b: Deed): boolean {
  return a.author === b.author && Math.abs(a.timeMillis - b.timeMillis) <= ONE_CUT_MILLIS;
}

/** Whether a stretch was in the text that the author of `deed` had. */
export function stoodAt(story: Causality, deed: Deed, { typed, deleted }: AttributedText): boolean {
  return had(story, deed, typed) && !deleted.some((each) => had(story, deed, each));
}

/** Cutting the first words of a sentence changes it. Cutting whole sentences before it does not. */
function cutFromStart(
  { from, to, excerpt }: Sentence,
  tombstones: AttributedText[],
): AttributedText[] {
  const texts = tombstones.map(({ text }) => text);
  const cut = texts.join("");
  const gapFrom = tombstones.at(-1)?.at ?? from;
  if (gapFrom < from && cut.replace(ENDING_PUNCTUATION, "") === "") return [];
  const restored = cut + excerpt.slice(gapFrom, Math.min(to, from + 2));
  const starts = sentencesOf(restored).map((sentence) => sentence.from);
  const start = starts.findLast((at) => at <= cut.length + from - gapFrom) ?? 0;
  let end = 0;
  return tombstones.filter((_, index) => {
    end += (texts[index] as string).length;
    return end > start;
  });
}

/** Cutting the last words of a sentence changes it. Cutting what came after its stop does not. */
function cutFromEnd(
  { from, to, excerpt }: Sentence,
  tombstones: AttributedText[],
): AttributedText[] {
  const texts = tombstones.map(({ text }) => text);
  const gap = excerpt.slice(to, tombstones[0]?.at ?? to);
  const tail = excerpt.slice(Math.max(from, to - TAIL_LENGTH), to) + gap;
  const restored = sentencesOf(tail + texts.join(""));
  const end = (restored.find((each) => each.to >= tail.length - gap.length)?.to ?? 0) - tail.length;
  let start = 0;
  return tombstones.filter((_, index) => {
    start += texts[index - 1]?.length ?? 0;
    return start < end;
  });
}

/**
 * The typing of the stop or line break that split one sentence into `left` and `right`, if it was
 * split. That counts as an effect on both.
 */
function split(
  story: Causality,
  { excerpt }: Sentence,
  left: Range,
  right: Range,
  stretches: readonly AttributedText[],
): { at: number; effect: Effect } | undefined {
  const holding = (at: number) => stretches[firstReaching(stretches, at + 1)] as AttributedText;
  const deedAt = (at: number) => holding(at).typedAt(at);
  const [start, resumption] = [deedAt(left.from), deedAt(right.from)];
  const isNewer = (at: number) => had(story, deedAt(at), resumption);
  if (!isNewer(left.to - 1) && !isNewer(right.from - 1)) return undefined;
  // A sentence that was written in front of another was never part of it.
  if (!had(story, resumption, start)) return undefined;
  const gap = excerpt.slice(left.to, right.from);
  const breaks = [...gap].flatMap((space, index) =>
    LINE_BREAK.test(space) ? left.to + index : [],
  );
  const ends = hasStop(excerpt.slice(left.from, left.to)) ? [left.to - 1, ...breaks] : breaks;
  if (!ends.every(isNewer)) return undefined;
  // One stop that was put in the place of another splits nothing.
  for (let index = firstReaching(stretches, left.to - 1); index < stretches.length; index++) {
    const tombstone = stretches[index] as AttributedText;
    if (tombstone.at > right.from) break;
    if (tombstone.length > 0 || !had(story, resumption, tombstone.typed)) continue;
    if (hasStop(tombstone.text.trimEnd()) || LINE_BREAK.test(tombstone.text)) return undefined;
  }
  const at = ends[0] as number;
  return { at, effect: typing(holding(at), { from: at, to: at + 1 }) };
}
