import type { Text } from "@codemirror/state";
import {
  type Id,
  MAX_SEEN_AUTHORS,
  MAX_SUGGESTION_LENGTH,
  type Passage,
  type Replaced,
  type Story,
  type SuggestedStyles,
} from "../../laptop";
import { type AnchoredRange, anchor, type Range } from "../anchored-range";
import type { Part } from "../comments/wordings";
import { looksAt, spansOf } from "../formatting/edit-plan";
import { type Origin, originsOf } from "../origins";

/** A word is followed no further than this, as in scripts with no spaces. */
const WORD_LENGTH = 24;
/** This leaves room for the words around it. */
const MAX_LENGTH = MAX_SUGGESTION_LENGTH - 100;

/** Words that would replace a range of the body. */
export interface SuggestedChange extends Range, SuggestedStyles {
  readonly text: string;
  /** All of `text`, if some of it was moved here. */
  readonly origins?: readonly Origin[] | undefined;
}

export function isTooLong({ from, to, text }: SuggestedChange): boolean {
  return to - from + text.length > MAX_LENGTH;
}

/** A change's passage is the whole words that it touches, and a space each way. So "12" cannot become "120" unnoticed. */
export function wordsAround(doc: Text, { from, to }: Range): Range {
  const before = /\s?\S*$/.exec(doc.sliceString(Math.max(0, from - WORD_LENGTH), from))?.[0] ?? "";
  const after = /^\S*\s?/.exec(doc.sliceString(to, to + WORD_LENGTH))?.[0] ?? "";
  return {
    from: from - before.length - Number(!before.isWellFormed()),
    to: to + after.length + Number(!after.isWellFormed()),
  };
}

export function passageOf(
  story: Story,
  doc: Text,
  { from, to }: Range,
): { passage: Passage; replaces: Replaced } {
  const words = wordsAround(doc, { from, to });
  const { first, last } = anchor(story, words) as AnchoredRange;
  return {
    passage: { first, last, quote: doc.sliceString(words.from, words.to) },
    replaces: {
      from: from - words.from,
      to: to - words.from,
      left: story.caretAt(from).left,
      right: to < doc.length ? story.caretAt(to + 1).left : undefined,
    },
  };
}

/** The last steps of the latest writers. With all that those had seen, they stand for the story as it is. */
export function latestSteps({ replica }: Story): Id[] {
  return replica.history.logs.all
    .filter(({ count }) => count > 0)
    .sort((a, b) => b.lastBurst - a.lastBurst)
    .slice(0, MAX_SEEN_AUTHORS)
    .map(({ author, count }) => ({ author, number: count - 1 }));
}

/** What accepting it would do. Undefined if its passage no longer reads as it did. */
export function changeOf(
  story: Story,
  { passage, replaces, text }: Part,
): SuggestedChange | undefined {
  const range = story.replica.rangeOf(passage.first, passage.last);
  if (range?.section !== "body" || range.to - range.from !== passage.quote.length) return undefined;
  if (story.slice(range.from, range.to) !== passage.quote) return undefined;
  // Only at an end of the story does a change reach its passage's end. No words may have come there.
  if (replaces.from === 0 && range.from > 0) return undefined;
  if (replaces.to === passage.quote.length && range.to < story.length) return undefined;
  const { from, to, spans, paragraphs, runs } = replaces;
  const origins = runs && originsOf(text, runs);
  return { from: range.from + from, to: range.from + to, text, spans, paragraphs, origins };
}

/** The same for all the parts of a wording, in their order. Undefined unless each of them fits. */
export function changesOf(story: Story, parts: readonly Part[]): SuggestedChange[] | undefined {
  const changes = parts.flatMap((part) => changeOf(story, part) ?? []);
  return parts.length > 0 && changes.length === parts.length ? changes : undefined;
}

/** Words with no styles of their own take those of all the words that they replace. */
export function withSpans(story: Story, doc: Text, change: SuggestedChange) {
  const looks = change.from < change.to ? looksAt(story.formatting, doc, change) : {};
  return { ...change, spans: change.spans ?? spansOf(looks, 0, change.text.length) };
}
