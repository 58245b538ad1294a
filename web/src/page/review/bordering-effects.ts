/**
 * The edits beside a sentence that had a part in its wording. Each writer drew the borders of
 * sentences in their own text, so an edit that was outside a sentence for its author can be inside
 * it for a colleague. Two questions find those, and both err towards a mark:
 *
 * - Would the sentence begin or end elsewhere without the edits that somebody was unaware of?
 * - Was it typed in the place of words that a colleague was changing?
 */
import type { AttributedText, Deed } from "../../laptop";
import {
  type Causality,
  deleting,
  type Effect,
  firstReaching,
  firstWhere,
  groupBy,
  had,
  isOneCut,
  stoodAt,
  TAIL_LENGTH,
  typing,
} from "./edit-effects";
import { hasStop, LINE_BREAK, type Range, type Sentence, sentencesOf } from "./sentences";

/** How far beyond a neighbouring sentence to read: its space, and a character of the one after. */
export const BEYOND_NEIGHBOUR = 2;
/** If a border takes more steps than this (a few milliseconds), all the edits beside it count. */
const MAX_STEPS = 20_000;

/**
 * The effects on a sentence that lie outside it, and are not among its `own`.
 *
 * @param stretches in order, to `BEYOND_NEIGHBOUR` past the sentence on each side
 */
export function borderingEffects(
  story: Causality,
  sentence: Sentence,
  stretches: readonly AttributedText[],
  own: readonly Effect[],
): Effect[] {
  const borders = [
    ...(sentence.previous?.runsOn ? [] : [new Border(story, sentence, stretches, -1)]),
    ...(sentence.runsOn ? [] : [new Border(story, sentence, stretches, 1)]),
  ];
  const atBorders = borders.flatMap((border) => border.nearest());
  const writers = [...groupBy(own.concat(atBorders), ({ burst }) => burst).values()];
  const lastOfBursts = writers.map((same) => same.reduce((a, b) => (b.step > a.step ? b : a)));
  const found = borders.flatMap((border) => border.movers(lastOfBursts).concat(border.replaced()));
  if (found.length === 0) return [];
  const nameOf = ({ author, first, step }: Effect) => `${author.key} ${first} ${step}`;
  const byName = new Map(found.map((effect) => [nameOf(effect), effect]));
  for (const effect of own) byName.delete(nameOf(effect));
  return [...byName.values()];
}

/** The start or the end of a sentence, with what lies beyond it. */
class Border {
  readonly #story: Causality;
  readonly #sentence: Sentence;
  readonly #way: 1 | -1;
  readonly #outside: Range;
  /** The stretches in `#outside`, nearest first. */
  readonly #stretches: AttributedText[];
  readonly #gap: Range;
  /** The stretches in `#gap`. */
  readonly #nearest: AttributedText[];
  /** The typing of the sentence's character at this border. */
  readonly #edge: Deed;
  #steps = 0;

  constructor(story: Causality, sentence: Sentence, all: readonly AttributedText[], way: 1 | -1) {
    const { from, to, previous, next, excerpt } = sentence;
    const outside =
      way < 0
        ? { from: Math.max(0, (previous?.from ?? 0) - BEYOND_NEIGHBOUR), to: from }
        : { from: to, to: Math.min(excerpt.to, (next?.to ?? excerpt.to) + BEYOND_NEIGHBOUR) };
    const gap =
      way < 0
        ? { from: previous ? previous.to - 1 : 0, to: from }
        : { from: to, to: next?.from ?? excerpt.to };
    const within = stretchesIn(all, outside);
    const edge = way < 0 ? from : to - 1;
    this.#story = story;
    this.#sentence = sentence;
    this.#way = way;
    this.#outside = outside;
    this.#gap = gap;
    this.#nearest = stretchesIn(within, gap).filter(
      ({ at, length }) => way > 0 || length > 0 || at >= (previous?.to ?? 0),
    );
    this.#stretches = way < 0 ? within.reverse() : within;
    this.#edge = (all[firstReaching(all, edge + 1)] as AttributedText).typedAt(edge);
  }

  /** The edits between this sentence and its neighbour, with the stop of the one before. */
  nearest(): Effect[] {
    return this.#effectsOf(this.#nearest);
  }

  /** Of those, the ones that a deed was unaware of, if without them this border would not be here. */
  movers(deeds: readonly Deed[]): Effect[] {
    const story = this.#story;
    const nearest = this.nearest();
    const movers = new Set<Effect>();
    for (const deed of deeds) {
      if (this.#steps > MAX_STEPS) return nearest;
      const isUnseen = (other: Deed) => story.concurrent(deed, other);
      // Whoever typed the edge answers for it, if this deed's author lacked it.
      if (isUnseen(this.#edge) || this.#holdsWithout(isUnseen, deed)) continue;
      // A border that the deed's author already had was not moved there by anybody else.
      const lacked = (other: Deed) => !isOneCut(deed, other) && !had(story, deed, other);
      if (this.#holdsWithout(lacked, deed)) continue;
      this.#steps += nearest.length;
      for (const effect of nearest) if (isUnseen(effect)) movers.add(effect);
    }
    return [...movers];
  }

  /** Colleagues' deletes in the words that this end of the sentence was typed in the place of. */
  replaced(): Effect[] {
    const [story, edge] = [this.#story, this.#edge];
    const effects: Effect[] = [];
    for (const stretch of this.#stretches) {
      if (stretch.deleted.some((deed) => isOneCut(deed, edge))) {
        for (const deed of stretch.deleted)
          if (story.concurrent(deed, edge)) effects.push(deleting(stretch, deed));
      } else if (stoodAt(story, edge, stretch)) {
        if (stretch.length === 0 || this.#shown(stretch).trim() !== "") break;
      }
    }
    return effects;
  }

  /** Whether the sentence would have this border if those edits beyond it were undone. */
  #holdsWithout(isUndone: (deed: Deed) => boolean, writer: Deed): boolean {
    const { from, to, excerpt } = this.#sentence;
    let beyond = "";
    let isChanged = false;
    for (const stretch of this.#stretches) {
      this.#steps++;
      const text = this.#textWithout(isUndone, stretch);
      beyond = this.#way < 0 ? text + beyond : beyond + text;
      isChanged ||= text.length !== this.#shown(stretch).length;
      if (text !== "" && (LINE_BREAK.test(text) || beyond.trim().length >= TAIL_LENGTH)) break;
    }
    if (!isChanged) return true;
    const isEdgeOfText = this.#way < 0 ? this.#outside.from === 0 : this.#outside.to === excerpt.to;
    if (beyond.trim() === "" && !LINE_BREAK.test(beyond) && !isEdgeOfText) {
      // Nothing is left of the neighbour, and what lies past it is not read, so that a change there
      // needs no rescan here. Only a stop is then trusted, or the end of a line that was just added.
      const isNewLine =
        isOneCut(writer, this.#edge) &&
        LINE_BREAK.test(excerpt.slice(from - 1, from)) &&
        this.#nearest.every(({ length }) => length > 0);
      return this.#way > 0 && (isNewLine || hasStop(excerpt.slice(from, to)));
    }
    if (this.#way < 0) {
      const before = beyond.trimEnd().slice(-TAIL_LENGTH) + beyond.slice(beyond.trimEnd().length);
      const text = before + excerpt.slice(from, Math.min(to, from + TAIL_LENGTH));
      return sentencesOf(text).some((each) => each.from === before.length);
    }
    const tail = excerpt.slice(Math.max(from, to - TAIL_LENGTH), to);
    const after = beyond.slice(0, beyond.length - beyond.trimStart().length + TAIL_LENGTH);
    return sentencesOf(tail + after).some((each) => each.to === tail.length);
  }

  #textWithout(isUndone: (deed: Deed) => boolean, stretch: AttributedText): string {
    if (stretch.length === 0)
      return stretch.deleted.every(isUndone) && !isUndone(stretch.typed) ? stretch.text : "";
    const text = this.#shown(stretch);
    if (!isUndone(stretch.typedLast)) return text;
    const from = Math.max(stretch.at, this.#outside.from);
    let kept = 0;
    while (kept < text.length && !isUndone(stretch.typedAt(from + kept))) kept++;
    return text.slice(0, kept);
  }

  #shown({ at, length }: AttributedText): string {
    const { from, to } = this.#outside;
    return this.#sentence.excerpt.slice(Math.max(at, from), Math.min(at + length, to));
  }

  #effectsOf(stretches: readonly AttributedText[]): Effect[] {
    return stretches.flatMap((stretch) =>
      stretch.length > 0
        ? typing(stretch, this.#gap)
        : stretch.deleted.map((deed) => deleting(stretch, deed)),
    );
  }
}

/** With the tombstones at both ends of the range. */
function stretchesIn(all: readonly AttributedText[], { from, to }: Range): AttributedText[] {
  const end = firstWhere(all, ({ at }) => at > to);
  return all
    .slice(firstReaching(all, from), end)
    .filter(({ at, length }) => length === 0 || (from < to && at < to && at + length > from));
}
