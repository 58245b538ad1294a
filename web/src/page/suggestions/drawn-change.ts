import type { Range as Decorated, Text } from "@codemirror/state";
import { Decoration, type EditorView, WidgetType } from "@codemirror/view";
import { type FormattedText, spansBetween } from "../../laptop";
import type { Range } from "../anchored-range";
import { element } from "../element";
import { styledWords } from "../formatting/styled-words";
import type { SuggestedChange } from "./suggested-change";

const STRUCK = Decoration.mark({ tagName: "del", class: "suggested" });
const REPLACED = Decoration.mark({ tagName: "del", class: "suggested replaced" });

/** The new words that the user's keys cannot reach. */
export const OTHERS_WORDS = "ins.suggested[data-by]";

export interface Drawing {
  /** The part of the new words that is selected. The user's own have the caret at its end. */
  readonly chosen?: Range | undefined;
  /** Their writer, if the user's keys cannot reach them. */
  readonly by?: string;
  /** For those, whether a caret at their place is drawn after them. */
  readonly isBeforeCaret?: boolean;
  /** Other new words are drawn just before them, and they must not read as one. */
  readonly isRival?: boolean;
}

export function drawn(
  doc: Text,
  { from, to, text, spans = [] }: SuggestedChange,
  { chosen = { from: text.length, to: text.length }, by, isBeforeCaret, isRival }: Drawing,
): Decorated<Decoration>[] {
  const part = (start: number, end: number, ownSide: number, kind = "") => {
    const words = { text: text.slice(start, end), spans: spansBetween(spans, start, end, 0) };
    const widget = new NewWords(words, start, isRival ? `${kind} rival` : kind, by);
    const side = by === undefined ? ownSide : isBeforeCaret ? -1 : 2;
    return start < end ? [Decoration.widget({ widget, side, words: words.text }).range(to)] : [];
  };
  const breaks = [...doc.sliceString(from, to).matchAll(/\n/g)];
  return [
    ...(from < to ? [(text ? REPLACED : STRUCK).range(from, to)] : []),
    ...breaks.map(({ index }) => STRUCK_BREAK.range(from + index)),
    ...part(0, chosen.from, -3),
    ...part(chosen.from, chosen.to, -2, " chosen"),
    ...part(chosen.to, text.length, 1),
  ];
}

/** Where a caret would be drawn so many units into some new words. */
export interface CaretBox {
  readonly offset: number;
  readonly left: number;
  readonly top: number;
  readonly bottom: number;
}

/** Each place for a caret in the user's own new words, in order. None if they are not on the screen. */
export function caretBoxes(view: EditorView, change: SuggestedChange): CaretBox[] {
  const boxes: CaretBox[] = [];
  const caret = new globalThis.Range();
  for (const words of view.contentDOM.querySelectorAll<HTMLElement>("ins.suggested")) {
    if (words.matches(OTHERS_WORDS) || view.posAtDOM(words) !== change.to) continue;
    let start = Number(words.dataset.start);
    const nodes = document.createTreeWalker(words, NodeFilter.SHOW_TEXT);
    while (nodes.nextNode()) {
      const text = nodes.currentNode.nodeValue ?? "";
      for (const { index } of [...new Intl.Segmenter().segment(text), { index: text.length }]) {
        caret.setStart(nodes.currentNode, index);
        caret.collapse(true);
        // At a wrap there is one at each end, and the later begins its row.
        const box = [...caret.getClientRects()].at(-1);
        if (box)
          boxes.push({ offset: start + index, left: box.left, top: box.top, bottom: box.bottom });
      }
      start += text.length;
    }
  }
  return boxes;
}

/** How many units of a suggestion's new words come before the place in them that is nearest to a point. */
export function offsetAt(view: EditorView, change: SuggestedChange, x: number, y: number): number {
  let nearest = { offset: 0, distance: Infinity };
  for (const { offset, left, top, bottom } of caretBoxes(view, change)) {
    const distance = Math.abs(left - x) + innerWidth * Math.max(0, top - y, y - bottom);
    if (distance < nearest.distance) nearest = { offset, distance };
  }
  return nearest.offset;
}

class NewWords extends WidgetType {
  readonly key: string;

  constructor(
    readonly words: FormattedText,
    readonly start: number,
    readonly kind: string,
    readonly by: string | undefined,
  ) {
    super();
    this.key = JSON.stringify([words, start, kind, by]);
  }

  override eq({ key }: NewWords): boolean {
    return key === this.key;
  }

  override toDOM(): HTMLElement {
    const { by, words } = this;
    const attributes = {
      class: `suggested${this.kind}`,
      "data-start": String(this.start),
      ...(by !== undefined && { "data-by": by, title: `Suggested by ${by}` }),
    };
    const pieces = [...words.text.matchAll(/\t|[^\t]+/g)].flatMap(({ 0: text, index }) => {
      if (text === "\t") return element("span", { class: "suggested-tab" }, text);
      const spans = spansBetween(words.spans, index, index + text.length, 0);
      return styledWords({ text: text.replaceAll("\n", "¶"), spans });
    });
    return element("ins", attributes, ...pieces);
  }

  override ignoreEvent(): boolean {
    return false;
  }
}

/** A line break has no letter to strike out. */
class StruckBreak extends WidgetType {
  override toDOM(): HTMLElement {
    const label = "This paragraph break would be deleted";
    return element("span", {
      class: "suggested struck-break",
      role: "img",
      "aria-label": label,
      title: label,
    });
  }

  override ignoreEvent(): boolean {
    return false;
  }
}

const STRUCK_BREAK = Decoration.widget({ widget: new StruckBreak(), side: 3 });
