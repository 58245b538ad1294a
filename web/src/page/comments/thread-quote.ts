import type { Text } from "@codemirror/state";
import { type Span, type Story, spansBetween } from "../../laptop";
import { type Child, element } from "../element";
import { styledWords } from "../formatting/styled-words";
import { changeOf, withSpans } from "../suggestions/suggested-change";
import type { Thread } from "./thread";
import type { Part } from "./wordings";

/** The words that a thread is about. Each part of a suggestion is shown as it is, and as it would be. */
export function quotedIn(story: Story, doc: Text, thread: Thread): HTMLElement[] {
  const lines = thread.isSuggestion
    ? (thread.quoted?.parts ?? []).map((part) => quotedPart(story, doc, part))
    : [[thread.passage?.quote.trim() || "(a space)"]];
  return lines.map((line) => element("span", {}, ...line));
}

function quotedPart(story: Story, doc: Text, suggested: Part): Child[] {
  const {
    replaces,
    text,
    passage: { quote },
  } = suggested;
  const change = changeOf(story, suggested);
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
    element("ins", {}, ...shown(text, spans)),
    ...part(replaces.to, quote.trimEnd().length),
  ];
}
