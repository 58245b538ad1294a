import { standardKeymap } from "@codemirror/commands";
import { EditorState, type Extension } from "@codemirror/state";
import { EditorView, keymap } from "@codemirror/view";
import { element } from "../element";
import { shadowRootOf } from "./editor";
import { lineEnds } from "./line-ends";
import styles from "./read-only-view.css?inline";
import { scrollAnchor } from "./scroll-anchor";
import { specialCharacters } from "./special-characters";
import { textDirection } from "./text-direction";
import { wholeFigures } from "./whole-figures";

/** Text to read and select but not to change. Like the editor, it draws only what is in view. */
export class ReadOnlyView {
  readonly element = element("div", { class: "read-only-view" });
  readonly view: EditorView;
  readonly #label: string;

  constructor(label: string) {
    this.#label = label;
    const root = shadowRootOf(this.element, styles);
    this.view = new EditorView({ root, parent: root });
  }

  show(text: string, ...extensions: Extension[]): void {
    const attributes = { "aria-label": this.#label, tabindex: "0", inputmode: "none" };
    this.view.setState(
      EditorState.create({
        doc: text,
        extensions: [
          lineEnds,
          EditorState.readOnly.of(true),
          EditorView.lineWrapping,
          textDirection,
          EditorView.contentAttributes.of(attributes),
          specialCharacters,
          wholeFigures,
          scrollAnchor(0),
          keymap.of(standardKeymap),
          extensions,
        ],
      }),
    );
  }
}
