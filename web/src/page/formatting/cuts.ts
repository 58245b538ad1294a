import { StateEffect, type Text } from "@codemirror/state";
import {
  type FormattedText,
  type Id,
  type ParagraphStyle,
  type Span,
  type Story,
  spansBetween,
} from "../../laptop";
import type { Range } from "../review/sentences";
import { groupBy } from "../review/steps";
import { spansIn } from "./patches";

/** Words that an edit deleted, with their formatting. An undo types them anew, and marks them anew. */
export interface Cut extends FormattedText {
  readonly first: Id;
  /** The style of the paragraph in which it ended. */
  readonly styleAfter: ParagraphStyle | undefined;
}

/** On an undo or a redo. It has no position, since the history maps those wrongly when it joins steps. */
export const returns = StateEffect.define<Cut>();

export function cutOf(story: Story, doc: Text, { from, to }: Range): Cut {
  const [{ formatting }, line] = [story, doc.lineAt(to)];
  return {
    first: story.caretAt(from + 1).left as Id,
    text: doc.sliceString(from, to),
    spans: spansBetween(spansIn(formatting, doc, { from, to }), from, to, 0),
    styleAfter: formatting.paragraphStyle(line.from, line.to),
  };
}

/** Returns what finds, for text that is put in place of a range, the cuts that it is made of, as one. */
export function cutFinder(
  { replica }: Story,
  cuts: readonly Cut[],
): (range: Range, text: string) => Cut | undefined {
  const byPosition = groupBy(cuts, ({ first }) => replica.rangeOf(first, first)?.from);
  return ({ from, to }, text) => {
    const near = [...new Set([from, to])]
      .flatMap((end) => byPosition.get(end) ?? [])
      .sort((a, b) => (replica.precedes(a.first, b.first) ? -1 : 1));
    let [spans, at]: [Span[], number] = [[], 0];
    let lastWithLines: Cut | undefined;
    for (const cut of near) {
      if (!text.startsWith(cut.text, at)) continue;
      spans = spans.concat(spansBetween(cut.spans, 0, Infinity, at));
      at += cut.text.length;
      if (cut.text.includes("\n")) lastWithLines = cut;
      if (at === text.length) return { ...(lastWithLines ?? cut), text, spans };
    }
    return undefined;
  };
}
