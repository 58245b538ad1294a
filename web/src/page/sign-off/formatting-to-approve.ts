import type { Extension } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { type FormattedText, layerOf, type ParagraphStyle, spansBetween } from "../../laptop";
import { listed } from "../format";
import { copyOf, formattedCopy } from "../formatting/formatted-copy";
import { type StyleSource, styledText } from "../formatting/styled-text";
import type { Range } from "./excerpt";
import { confirmation, warning } from "./warning";

const MAX_QUOTED = 5;
const LONGEST_FIGURE = 24;

/** Draws a part of a text as clients will get it, with each link's address spelled out. */
export function styledExcerpt({ spans }: FormattedText, { from, to }: Range): Extension {
  const shown = spansBetween(spans, from, to, 0);
  const inline = shown.filter(({ style }) => layerOf(style) !== "paragraph");
  const paragraphs = new Map(
    shown
      .filter(({ style }) => layerOf(style) === "paragraph")
      .map((span) => [span.from, span.style as ParagraphStyle]),
  );
  const items = spans.filter((span) => span.style === "number" && span.from <= from);
  const source: StyleSource = {
    count: shown.length,
    itemsBefore:
      items.length -
      1 -
      items.findLastIndex((item, index) => items[index - 1]?.to !== item.from - 1),
    inlineSpans: (start, end) => spansBetween(inline, start, end),
    paragraphStyle: (start) => paragraphs.get(start),
  };
  return [
    styledText(() => source),
    formattedCopy((doc, range) => copyOf(source, doc, range)),
    EditorView.editorAttributes.of({ class: "with-addresses" }),
  ];
}

/** Clients also get the plain text, in which a raised figure runs into the one before it. */
export function raisedFigures(
  { text, spans }: FormattedText,
  { from, to }: Range,
): HTMLElement | undefined {
  const misread = spansBetween(spans, from, to).flatMap((span) => {
    if (span.style !== "superscript") return [];
    const [figure] =
      /\d([\d.,]*)$/.exec(text.slice(Math.max(from, span.from - LONGEST_FIGURE), span.from)) ?? [];
    const raised = text.slice(span.from, Math.min(span.to, span.from + LONGEST_FIGURE));
    return figure && /^[-−+]?\d/.test(raised) ? `“${figure}${raised}”` : [];
  });
  if (misread.length === 0) return undefined;
  return warning(
    "A raised figure will not be raised in plain text.",
    `Clients who take no HTML will read ${listed(misread.slice(0, MAX_QUOTED))}.`,
    confirmation("Send it as it is"),
  );
}
