import type { FormattedText } from "../../laptop";
import { type Child, element } from "../element";

export const TAGS: Record<string, "strong" | "em" | "sup"> = {
  bold: "strong",
  italic: "em",
  superscript: "sup",
};

/** A few words with their inline styles, for places outside an editor. Without them 10⁶ reads as 106. */
export function styledWords({ text, spans }: FormattedText): Child[] {
  const ends = [...new Set([0, ...spans.flatMap(({ from, to }) => [from, to])])]
    .filter((end) => end < text.length)
    .sort((a, b) => a - b);
  return ends.map((start, index) =>
    spans
      .filter(({ from, to }) => from <= start && start < to)
      .reduce<Child>(
        (words, { style, value }) => {
          if (style === "link")
            return element("span", { class: "style-link", title: value }, words);
          return TAGS[style] ? element(TAGS[style], {}, words) : words;
        },
        text.slice(start, ends[index + 1]),
      ),
  );
}
