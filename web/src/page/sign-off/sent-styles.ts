import { ON, type Span, type Style } from "../../laptop";
import { TAGS } from "../formatting/styled-words";

/** The HTML has the text's words in order, though not all of its spaces and control characters. */
const WORD = /[^\s\p{Cc}\ufffd]+/gu;

/** The inline styles of some words that were sent, from the HTML that clients got of them. */
export function sentStyles(text: string, html: string): Span[] {
  const page = new DOMParser().parseFromString(html, "text/html");
  const nodes = page.createTreeWalker(page.body, NodeFilter.SHOW_TEXT);
  const spans: Span[] = [];
  for (let to = 0; nodes.nextNode(); ) {
    const { nodeValue, parentElement } = nodes.currentNode;
    let from: number | undefined;
    for (const word of nodeValue?.match(WORD) ?? []) {
      const at = text.indexOf(word, to);
      if (at < 0) return spans;
      from ??= at;
      to = at + word.length;
    }
    if (from === undefined) continue;
    for (const [style, tag] of Object.entries(TAGS))
      if (parentElement?.closest(tag)) spans.push({ from, to, style: style as Style, value: ON });
    const address = parentElement?.closest("a")?.getAttribute("href");
    if (address) spans.push({ from, to, style: "link", value: address });
  }
  return spans;
}
