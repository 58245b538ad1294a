import { standardKeymap } from "@codemirror/commands";
import { search, searchKeymap } from "@codemirror/search";
import { EditorState, type Extension } from "@codemirror/state";
import { EditorView, highlightSpecialChars, keymap, placeholder } from "@codemirror/view";
import type { Story } from "../../laptop";
import { Binding } from "./binding";
import styles from "./editor.css?inline";
import { steadiness } from "./steadiness";
import { myHistory } from "./undo";

/** Right-to-left prose needs its direction marks; the other invisible characters are shown. */
export const SPECIAL_CHARACTERS = highlightSpecialChars({
  specialChars: /[^\P{Cc}\t\n]|[\u2028\u2029\u202d\u202e\ufeff]/gu,
});

const SCROLL_MARGINS = { top: 48, bottom: 96 };

export interface EditorOptions {
  readOnly: boolean;
  extensions: Extension;
  onRefused(reason: string): void;
}

/** Puts CodeMirror, set up for prose and bound to the story, inside `host`, under its children. */
export function mountEditor(host: HTMLElement, story: Story, options: EditorOptions): EditorView {
  const root = shadowRootOf(host, styles);

  const binding = new Binding(story, options.onRefused);
  const view = new EditorView({
    root,
    parent: root,
    doc: story.text(),
    extensions: [options.extensions, prose(options.readOnly)],
    dispatchTransactions: (transactions, view) => binding.dispatch(transactions, view),
  });
  // CodeMirror holds the text still for a reader only if it does the scrolling itself. So what
  // scrolls with the text is shown inside its scroller.
  view.scrollDOM.prepend(document.createElement("slot"));
  story.onChange((changes) => binding.receive(changes, view));
  story.here(0, 0);
  return view;
}

/**
 * In a shadow root CodeMirror builds its style sheet through the CSSOM. Anywhere else it writes a
 * style element, which the content security policy forbids.
 */
export function shadowRootOf(host: HTMLElement, css: string): ShadowRoot {
  const root = host.attachShadow({ mode: "open" });
  const sheet = new CSSStyleSheet();
  sheet.replaceSync(css);
  root.adoptedStyleSheets = [sheet];
  return root;
}

function prose(readOnly: boolean): Extension {
  return [
    // Without this CodeMirror folds CRLF into one position, and no longer agrees with the story.
    EditorState.lineSeparator.of("\n"),
    EditorView.clipboardInputFilter.of((text) => text.replaceAll("\r\n", "\n").toWellFormed()),
    EditorState.readOnly.of(readOnly),
    EditorState.phrases.of({
      next: "Next",
      previous: "Previous",
      "match case": "Match case",
      "by word": "Whole words",
      replace: "Replace",
      "replace all": "Replace all",
      close: "Close",
    }),
    EditorView.lineWrapping,
    EditorView.perLineTextDirection.of(true),
    EditorView.scrollMargins.of(() => SCROLL_MARGINS),
    EditorView.contentAttributes.of({
      "aria-label": "Story text",
      tabindex: "0",
      spellcheck: "true",
      autocorrect: "on",
      autocapitalize: "sentences",
    }),
    placeholder(readOnly ? "Nothing has been written yet." : "Start writing…"),
    SPECIAL_CHARACTERS,
    myHistory,
    steadiness(SCROLL_MARGINS.top),
    search({ top: true, scrollToMatch: (at) => EditorView.scrollIntoView(at, { y: "center" }) }),
    keymap.of([
      // The standard Enter indents, and trims the spaces around the caret.
      { key: "Enter", run: breakLine, shift: breakLine },
      ...standardKeymap,
      ...searchKeymap,
    ]),
  ];
}

function breakLine(view: EditorView): boolean {
  if (view.state.readOnly) return false;
  view.dispatch(view.state.replaceSelection("\n"), { scrollIntoView: true, userEvent: "input" });
  return true;
}
