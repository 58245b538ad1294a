import type { Range as Decorated } from "@codemirror/state";
import { Decoration, type EditorView, WidgetType } from "@codemirror/view";
import { type FormattedText, spansBetween } from "../../laptop";
import type { Range } from "../anchored-range";
import { element } from "../element";
import { styledWords } from "../formatting/styled-words";
import type { SuggestedChange } from "./suggested-change";

const STRUCK = Decoration.mark({ tagName: "del", class: "suggested" });
const REPLACED = Decoration.mark({ tagName: "del", class: "suggested replaced" });

/** @param chosen the part of the new words that is selected. The caret is drawn at its end. */
export function drawn(
  { from, to, text, spans = [] }: SuggestedChange,
  chosen: Range = { from: text.length, to: text.length },
): Decorated<Decoration>[] {
  const part = (start: number, end: number, side: number, kind = "") => {
    const words = { text: text.slice(start, end), spans: spansBetween(spans, start, end, 0) };
    const widget = new NewWords(words, start, kind);
    return start < end ? [Decoration.widget({ widget, side, text: widget.key }).range(to)] : [];
  };
  return [
    ...(from < to ? [(text ? REPLACED : STRUCK).range(from, to)] : []),
    ...part(0, chosen.from, -2),
    ...part(chosen.from, chosen.to, -1, " chosen"),
    ...part(chosen.to, text.length, 1),
  ];
}

/** How many units of a suggestion's new words come before the place in them that is nearest to a point. */
export function offsetAt(view: EditorView, change: SuggestedChange, x: number, y: number): number {
  let nearest = { offset: 0, distance: Infinity };
  const [caret, shown] = [new globalThis.Range(), change.text.replaceAll("\n", "¶")];
  for (const words of view.contentDOM.querySelectorAll<HTMLElement>("ins.suggested")) {
    let start = Number(words.dataset.start);
    // A colleague's suggestion may be drawn at the same place.
    if (view.posAtDOM(words) !== change.to || !shown.startsWith(words.textContent, start)) continue;
    const nodes = document.createTreeWalker(words, NodeFilter.SHOW_TEXT);
    while (nodes.nextNode()) {
      const text = nodes.currentNode.nodeValue ?? "";
      for (const { index } of [...new Intl.Segmenter().segment(text), { index: text.length }]) {
        caret.setStart(nodes.currentNode, index);
        const { left, top, bottom } = caret.getBoundingClientRect();
        const distance = Math.abs(left - x) + innerWidth * Math.max(0, top - y, y - bottom);
        if (distance < nearest.distance) nearest = { offset: start + index, distance };
      }
      start += text.length;
    }
  }
  return nearest.offset;
}

class NewWords extends WidgetType {
  readonly key: string;

  constructor(
    readonly words: FormattedText,
    readonly start: number,
    readonly kind: string,
  ) {
    super();
    this.key = JSON.stringify([words, start, kind]);
  }

  override eq({ key }: NewWords): boolean {
    return key === this.key;
  }

  override toDOM(): HTMLElement {
    const attributes = { class: `suggested${this.kind}`, "data-start": String(this.start) };
    const { text, spans } = this.words;
    return element("ins", attributes, ...styledWords({ text: text.replaceAll("\n", "¶"), spans }));
  }

  override ignoreEvent(): boolean {
    return false;
  }
}
