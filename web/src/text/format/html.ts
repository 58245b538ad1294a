import {
  type FormattedText,
  INLINE_STYLES,
  type InlineStyle,
  PARAGRAPH_STYLES,
  type Span,
  type Style,
} from "./style";

/** The tags around a run of paragraphs of one style, and around each of them. */
const BLOCKS = {
  plain: { group: "", open: "<p>", close: "</p>" },
  subhead: { group: "", open: "<h2>", close: "</h2>" },
  bullet: { group: "ul", open: "<li>", close: "</li>" },
  number: { group: "ol", open: "<li>", close: "</li>" },
  row: { group: "table", open: "<tr><td>", close: "</td></tr>" },
};
const TAGS = { link: "a", bold: "strong", italic: "em", superscript: "sup" };
const ENTITIES: Record<string, string> = { "&": "&amp;", "<": "&lt;", ">": "&gt;", '"': "&quot;" };

/**
 * The text from `from` up to `to` as an HTML fragment, with the same bytes as Java's `Html`. A list
 * that it cuts keeps its numbers. Sign-offs keep hashes of this, so the bytes must never change.
 */
export function htmlOf({ text, spans }: FormattedText, from = 0, to = text.length): string {
  const cursor = new SpanCursor(spans);
  let html = "";
  let openGroup = "";
  const closeGroup = () => {
    if (openGroup) html += `</${openGroup}>`;
    openGroup = "";
  };
  let last = { style: "", end: 0, place: 0 };
  for (const { 0: line, index } of text.matchAll(/[^\n]+/g)) {
    if (line === "\r") continue;
    const style = PARAGRAPH_STYLES.find((each) => cursor.at(index, each)) ?? "plain";
    const continues = style === last.style && index === last.end + 1;
    last = { style, end: index + line.length, place: continues ? last.place + 1 : 1 };
    const [start, end] = [
      Math.max(from, index),
      Math.min(to, last.end - Number(line.endsWith("\r"))),
    ];
    if (start >= end) continue;
    const { group, open, close } = BLOCKS[style];
    if (!continues) closeGroup();
    if (html) html += "\n";
    if (group !== openGroup)
      html += style === "number" && last.place > 1 ? `<ol start="${last.place}">` : `<${group}>`;
    openGroup = group;
    const words = text.slice(start, end);
    let at = start;
    const cells = (style === "row" ? words.split("\t") : [words]).map(({ length }) => {
      at += length + 1;
      return inlineHtml(text, at - length - 1, at - 1, cursor);
    });
    html += open + cells.join("</td><td>") + close;
  }
  closeGroup();
  return html;
}

function inlineHtml(text: string, from: number, to: number, cursor: SpanCursor): string {
  let html = "";
  let open: Span[] = [];
  const change = (wanted: Span[]) => {
    let same = 0;
    while (same < open.length && open[same] === wanted[same]) same++;
    for (const { style } of open.slice(same).reverse()) html += `</${TAGS[style as InlineStyle]}>`;
    for (const { style, value } of wanted.slice(same))
      html +=
        style === "link"
          ? `<a href="${escaped(value, /[&<>"]/g)}">`
          : `<${TAGS[style as InlineStyle]}>`;
    open = wanted;
  };
  for (let at = from; at < to; ) {
    change(INLINE_STYLES.flatMap((style) => cursor.at(at, style) ?? []));
    const end = Math.min(to, cursor.nextStart, ...open.map((span) => span.to));
    html += escaped(text.slice(at, end), /[&<>]/g);
    at = end;
  }
  change([]);
  return html;
}

function escaped(text: string, special: RegExp): string {
  return text.replace(special, (each) => ENTITIES[each] as string);
}

/** Finds the spans at positions that never go back. */
class SpanCursor {
  readonly #spans: readonly Span[];
  readonly #begun = new Map<Style, Span>();
  #next = 0;

  constructor(spans: readonly Span[]) {
    this.#spans = spans;
  }

  get nextStart(): number {
    return this.#spans[this.#next]?.from ?? Infinity;
  }

  at(position: number, style: Style): Span | undefined {
    while (this.nextStart <= position) {
      const span = this.#spans[this.#next++] as Span;
      this.#begun.set(span.style, span);
    }
    const span = this.#begun.get(style);
    return span && position < span.to ? span : undefined;
  }
}
