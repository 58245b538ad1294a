import type { Text } from "@codemirror/state";
import type { Deed, Story, Stretch } from "../../laptop";
import type { Finding } from "./survey";

/** Longer than a word; it bounds the search in scripts and tallies that have no spaces. */
const WORD_LENGTH = 24;
/** How much of the two changes is marked on each side of where they meet. */
const MARK_LENGTH = 48;
const MAX_NEARBY = 64;

type Authorship = Pick<Story, "stretches" | "concurrent">;

/** One author's effect on a stretch: it is there because they typed it, or gone by their delete. */
interface Effect {
  deed: Deed;
  stretch: Stretch;
}

/**
 * Finds where two authors changed the same words, neither having seen the other's change.
 *
 * Two changes meet if they touch one word, or have only a space between them. Adding a paragraph
 * beside somebody's change is not a clash. Nor is making the same deletion, or deleting text that
 * the other author never had.
 */
export function findClashes(story: Authorship, doc: Text, from: number, to: number): Finding[] {
  const text = new Excerpt(doc, from - 3 * MARK_LENGTH, to + 3 * MARK_LENGTH);
  const findings: Finding[] = [];
  let nearby: Effect[] = [];
  for (const stretch of story.stretches(Math.max(0, from - WORD_LENGTH - 1), to)) {
    const visible = stretch.length > 0;
    const reach = text.reachBack(stretch.at);
    const opensParagraph = visible && text.at(stretch.at) === "\n";
    nearby = opensParagraph ? [] : nearby.filter((effect) => endOf(effect.stretch) >= reach);
    if (stretch.at >= from) findings.push(...clashesWith(story, text, nearby, stretch));
    const endsParagraph = visible && text.at(endOf(stretch) - 1) === "\n";
    const deeds = visible ? [stretch.typedLast] : stretch.deleted;
    nearby = endsParagraph ? [] : nearby.concat(deeds.map((deed) => ({ deed, stretch })));
    // Markers take no room, so only this bounds how many are within reach.
    let surplus = nearby.length - MAX_NEARBY;
    if (surplus > 0)
      nearby = nearby.filter((effect) => effect.stretch.length > 0 || surplus-- <= 0);
  }
  return findings;
}

/** The other author may have seen the start of a run, so what counts is its last key that they meet. */
function clashesWith(
  story: Authorship,
  text: Excerpt,
  nearby: Effect[],
  stretch: Stretch,
): Finding[] {
  const findings: Finding[] = [];
  for (const deleter of stretch.length > 0 ? [undefined] : stretch.deleted) {
    for (let index = nearby.length - 1; index >= 0; index--) {
      const left = nearby[index] as Effect;
      if (left.deed.author === (deleter ?? stretch.typed).author) continue;
      const right = {
        deed: deleter ?? stretch.typedAt(text.reachOn(endOf(left.stretch))),
        stretch,
      };
      if (!clash(story, left, right)) continue;
      findings.push(finding(text, left, right));
      break;
    }
  }
  return findings;
}

function clash(story: Authorship, a: Effect, b: Effect): boolean {
  const alsoDeleted = (stretch: Stretch, { author }: Deed) =>
    stretch.deleted.some((deed) => deed.author.key === author.key);
  const bothDelete = a.stretch.length === 0 && b.stretch.length === 0;
  if (bothDelete && (alsoDeleted(a.stretch, b.deed) || alsoDeleted(b.stretch, a.deed)))
    return false;
  const unnoticed = (effect: Effect, by: Effect) =>
    effect.stretch.length === 0 && story.concurrent(effect.stretch.typed, by.deed);
  return story.concurrent(a.deed, b.deed) && !unnoticed(a, b) && !unnoticed(b, a);
}

function finding(text: Excerpt, left: Effect, right: Effect): Finding {
  const { at } = right.stretch;
  return {
    at,
    from: text.wordStart(Math.max(left.stretch.at, at - MARK_LENGTH)),
    to: text.wordEnd(Math.min(endOf(right.stretch), at + MARK_LENGTH)),
    deeds: [left.deed, right.deed],
  };
}

function endOf(stretch: Stretch): number {
  return stretch.at + stretch.length;
}

/** Some of the text, read by the story's positions. Beyond it there is nothing. */
class Excerpt {
  readonly #from: number;
  readonly #text: string;

  constructor(doc: Text, from: number, to: number) {
    this.#from = Math.max(0, from);
    this.#text = doc.sliceString(this.#from, to);
  }

  at(position: number): string | undefined {
    return this.#text[position - this.#from];
  }

  /** Where an earlier change must end, at the earliest, to meet one at this position. */
  reachBack(position: number): number {
    const start = this.wordStart(position);
    return this.at(start - 1) === " " ? start - 1 : start;
  }

  /** The last character that meets a change which ends at this position. */
  reachOn(position: number): number {
    const end = this.wordEnd(this.at(position) === " " ? position + 1 : position);
    return this.at(end) === "\n" ? end - 1 : end;
  }

  wordStart(position: number): number {
    let start = position;
    while (start > position - WORD_LENGTH && this.#inWord(start - 1)) start--;
    return start;
  }

  wordEnd(position: number): number {
    let end = position;
    while (end < position + WORD_LENGTH && this.#inWord(end)) end++;
    return end;
  }

  #inWord(position: number): boolean {
    return this.#text.charCodeAt(position - this.#from) > 0x20;
  }
}
