import type { Extension } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { type FormattedText, layerOf, type ParagraphStyle, spansBetween } from "../../laptop";
import { listed } from "../format";
import { copyOf, formattedCopy } from "../formatting/formatted-copy";
import { type StyleSource, styledText } from "../formatting/styled-text";
import { shortened } from "../review/tracked-passage";
import type { Range } from "./excerpt";
import { confirmation, warning } from "./warning";

const MAX_QUOTED = 5;
const LONGEST_FIGURE = 24;

/** Draws a part of a text as clients will get it, with each link's address spelled out. */
export function styledExcerpt({ text, spans }: FormattedText, { from, to }: Range): Extension {
  const shown = spansBetween(spans, from, to, 0);
  const inline = shown.filter(({ style }) => layerOf(style) !== "paragraph");
  const paragraphs = new Map(
    shown
      .filter(({ style }) => layerOf(style) === "paragraph")
      .map((span) => [span.from, span.style as ParagraphStyle]),
  );
  const start = from + Number(text[from] === "\n");
  const items = spans.filter((span) => span.style === "number" && span.from <= start);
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

/** Clients also get the plain text, in which a raised figure runs into the one beside it. */
export function raisedFigures(
  { text, spans }: FormattedText,
  { from, to }: Range,
): HTMLElement | undefined {
  const misread = spansBetween(spans, from, to).flatMap((span) => {
    if (span.style !== "superscript") return [];
    const before = /\p{Nd}[\p{Nd}.,٫٬]*$/u.exec(
      text.slice(Math.max(from, span.from - LONGEST_FIGURE), span.from),
    )?.[0];
    const after = /^\p{Nd}+/u.exec(
      text.slice(span.to, Math.min(to, span.to + LONGEST_FIGURE)),
    )?.[0];
    const raised = text.slice(span.from, span.to);
    const joins =
      (before && /^[\p{Pd}−+±.,]?\p{Nd}/u.test(raised)) || (after && /\p{Nd}$/u.test(raised));
    return joins ? `“${before ?? ""}${shortened(raised, LONGEST_FIGURE)}${after ?? ""}”` : [];
  });
  if (misread.length === 0) return undefined;
  return warning(
    "A raised figure will not be raised in plain text.",
    `Clients who take no HTML will read ${listed(misread.slice(0, MAX_QUOTED))}.`,
    confirmation("Send it as it is"),
  );
}

/** Its cells would stand further left than those of the rows below. */
export function cutRow(
  { text, spans }: FormattedText,
  { from, to }: Range,
): HTMLElement | undefined {
  const row = spans.find((span) => span.style === "row" && span.from < from && from < span.to);
  if (!row || !text.slice(row.from, from).includes("\t") || to <= row.to + 1) return undefined;
  return warning(
    "These words begin in the middle of a row.",
    "Its cells will stand in other columns than they do in the story.",
    confirmation("Send it as it is shown"),
  );
}
