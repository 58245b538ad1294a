import type { Text } from "@codemirror/state";
import { type Span, type Story, spansBetween } from "../../laptop";
import { type Child, element } from "../element";
import { styledWords } from "../formatting/styled-words";
import { changeOf, withSpans } from "../suggestions/suggested-change";
import type { Thread } from "./threads";

/** The words that a thread is about. A suggestion's are shown as they are, and as they would be. */
export function quotedIn(story: Story, doc: Text, thread: Thread): Child[] {
  const { replaces, comment, passage } = thread;
  const quote = passage?.quote ?? "";
  if (!replaces) return [quote.trim() || "(a space)"];
  const change = changeOf(story, thread);
  const start = change ? change.from - replaces.from : 0;
  const old = change ? story.formatting.inlineSpans(start, start + quote.length) : [];
  const shown = (text: string, spans: readonly Span[] = []) =>
    styledWords({ text: text.replaceAll("\n", "¶"), spans });
  const part = (from: number, to: number) =>
    shown(quote.slice(from, to), spansBetween(old, start + from, start + to, 0));
  const { spans } = change ? withSpans(story, doc, change) : replaces;
  return [
    ...part(quote.length - quote.trimStart().length, replaces.from),
    element("del", {}, ...part(replaces.from, replaces.to)),
    element("ins", {}, ...shown(comment.text, spans)),
    ...part(replaces.to, quote.trimEnd().length),
  ];
}
