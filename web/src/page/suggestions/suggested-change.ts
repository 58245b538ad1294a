import type { Range as Decorated, Text } from "@codemirror/state";
import { Decoration, WidgetType } from "@codemirror/view";
import { MAX_SUGGESTION_LENGTH, type Passage, type Replaced, type Story } from "../../laptop";
import { type AnchoredRange, anchor, type Range } from "../anchored-range";
import type { Thread } from "../comments/threads";
import { element } from "../element";

/** A word is followed no further than this, as in scripts with no spaces. */
const WORD_LENGTH = 24;
/** This leaves room for the words around it. */
const MAX_LENGTH = MAX_SUGGESTION_LENGTH - 100;
const STRUCK = Decoration.mark({ tagName: "del", class: "suggested" });
const REPLACED = Decoration.mark({ tagName: "del", class: "suggested replaced" });

/** Words that would replace a range of the body. */
export interface SuggestedChange extends Range {
  readonly text: string;
}

export function isTooLong({ from, to, text }: SuggestedChange): boolean {
  return to - from + text.length > MAX_LENGTH;
}

/** Its passage is the whole words that it touches, and a space each way. So "12" cannot become "120" unnoticed. */
export function passageOf(
  story: Story,
  doc: Text,
  { from, to }: Range,
): { passage: Passage; replaces: Replaced } {
  const before = /\s?\S*$/.exec(doc.sliceString(Math.max(0, from - WORD_LENGTH), from))?.[0] ?? "";
  const after = /^\S*\s?/.exec(doc.sliceString(to, to + WORD_LENGTH))?.[0] ?? "";
  const words = { from: from - before.length, to: to + after.length };
  const { first, last } = anchor(story, words) as AnchoredRange;
  const whole = story.replica.rangeOf(first, last) as Range;
  return {
    passage: { first, last, quote: doc.sliceString(whole.from, whole.to) },
    replaces: { from: from - whole.from, to: to - whole.from },
  };
}

/** What accepting it would do. Undefined for a comment, or if its passage no longer reads as it did. */
export function changeOf(
  story: Story,
  { passage, replaces, comment }: Thread,
): SuggestedChange | undefined {
  const range = replaces && passage && story.replica.rangeOf(passage.first, passage.last);
  if (!replaces || range?.section !== "body" || range.to - range.from !== passage?.quote.length)
    return undefined;
  if (story.slice(range.from, range.to) !== passage.quote) return undefined;
  // Only at an end of the story does a change reach its passage's end. No words may have come there.
  if (replaces.from === 0 && range.from > 0) return undefined;
  if (replaces.to === passage.quote.length && range.to < story.length) return undefined;
  return { from: range.from + replaces.from, to: range.from + replaces.to, text: comment.text };
}

export function drawn({ from, to, text }: SuggestedChange): Decorated<Decoration>[] {
  const words = Decoration.widget({ widget: new NewWords(text), side: -1, text });
  const old = text ? REPLACED : STRUCK;
  return [...(from < to ? [old.range(from, to)] : []), ...(text ? [words.range(to)] : [])];
}

class NewWords extends WidgetType {
  constructor(readonly text: string) {
    super();
  }

  override eq({ text }: NewWords): boolean {
    return text === this.text;
  }

  override toDOM(): HTMLElement {
    return element("ins", { class: "suggested" }, this.text.replaceAll("\n", "¶"));
  }

  override ignoreEvent(): boolean {
    return false;
  }
}
