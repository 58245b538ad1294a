import type { Extension } from "@codemirror/state";
import { Decoration, EditorView, WidgetType } from "@codemirror/view";
import { element } from "../element";

/** Right-to-left prose needs its direction marks; the other invisible characters are shown. */
const SPECIAL = /[^\P{Cc}\t\n]|[\u2028\u2029\u202d\u202e\ufeff]/gu;
const CONTROL_PICTURES = 0x2400;

/**
 * Draws a sign for each control character. They are found afresh at each update, so none can cover
 * another character. CodeMirror's `highlightSpecialChars` leaves its signs behind when the text changes
 * above the screen.
 */
export const specialCharacters: Extension = EditorView.decorations.of(({ visibleRanges, state }) =>
  Decoration.set(
    visibleRanges.flatMap(({ from, to }) =>
      Array.from(state.doc.sliceString(from, to).matchAll(SPECIAL), ({ 0: found, index }) =>
        Decoration.replace({ widget: new Sign(found.charCodeAt(0)) }).range(
          from + index,
          from + index + 1,
        ),
      ),
    ),
  ),
);

class Sign extends WidgetType {
  constructor(readonly code: number) {
    super();
  }

  override eq({ code }: Sign): boolean {
    return code === this.code;
  }

  override toDOM(): HTMLElement {
    const title = `Control character U+${this.code.toString(16).toUpperCase().padStart(4, "0")}`;
    const sign = this.code < 0x20 ? String.fromCharCode(CONTROL_PICTURES + this.code) : "•";
    return element("span", { class: "cm-specialChar", title, "aria-label": title }, sign);
  }

  override ignoreEvent(): boolean {
    return false;
  }
}
