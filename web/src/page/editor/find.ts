import {
  closeSearchPanel,
  findNext,
  findPrevious,
  getSearchQuery,
  replaceAll,
  replaceNext,
  SearchQuery,
  search,
  searchKeymap,
  setSearchQuery,
} from "@codemirror/search";
import type { ChangeSpec, Extension } from "@codemirror/state";
import {
  type Command,
  EditorView,
  keymap,
  type Panel,
  runScopeHandlers,
  type ViewUpdate,
} from "@codemirror/view";
import { button, element, say } from "../element";
import { figure } from "../format";
import { MatchCount } from "./match-count";

const SINGLE_QUOTES = "'‘’‚‛ʼ";
const DOUBLE_QUOTES = '"“”„‟';
const ANY_QUOTE = new RegExp(`[${SINGLE_QUOTES}${DOUBLE_QUOTES}]`, "g");
/** Text from a PDF often has these, and they look just like their letters. */
const LIGATURES = /[\ufb00-\ufb06]/g;
const ACCENT = /[\u0300-\u036f]/;

/** What was last typed, and what was searched for: words that have quotes become a pattern. */
let last = { words: "", replacement: "", search: "" };

/** Find and replace. It counts the matches, and treats straight and curly quotes as equal. */
export const find: Extension = [
  search({
    literal: true,
    createPanel: (view) => new FindPanel(view),
    scrollToMatch: (at) => EditorView.scrollIntoView(at, { y: "center" }),
  }),
  keymap.of(searchKeymap),
];

class FindPanel implements Panel {
  readonly top = true;
  readonly dom: HTMLElement;
  readonly #view: EditorView;
  readonly #words = textField("Find");
  readonly #replacement = textField("Replace");
  readonly #matchCase = element("input", { type: "checkbox" });
  readonly #wholeWords = element("input", { type: "checkbox" });
  readonly #counter = element("span", { class: "matches", "aria-live": "polite" });
  readonly #count = new MatchCount((words) => say(this.#counter, words));
  #query: SearchQuery | undefined;

  constructor(view: EditorView) {
    this.#view = view;
    const command = (label: string, run: Command) =>
      button({ class: "cm-button" }, () => run(view), label);
    // CodeMirror gives the focus to the field that has this.
    this.#words.setAttribute("main-field", "true");
    this.dom = element(
      "div",
      { class: "cm-search" },
      element(
        "div",
        {},
        this.#words,
        command("Next", findNext),
        command("Previous", findPrevious),
        this.#counter,
      ),
      !view.state.readOnly &&
        element(
          "div",
          {},
          this.#replacement,
          command("Replace", replaceNext),
          command("Replace all", replaceAllAsWritten),
        ),
      element(
        "div",
        {},
        element("label", {}, this.#matchCase, "Match case"),
        element("label", {}, this.#wholeWords, "Whole words"),
      ),
      button({ name: "close", "aria-label": "Close" }, () => closeSearchPanel(view), "×"),
    );
    this.dom.addEventListener("input", () => this.#ask());
    this.dom.addEventListener("keydown", (event) => this.#onKey(event));
    this.#adopt(getSearchQuery(view.state));
  }

  mount(): void {
    this.#words.select();
  }

  update({ state, docChanged, selectionSet }: ViewUpdate): void {
    const query = getSearchQuery(state);
    if (query !== this.#query) this.#adopt(query);
    else if (docChanged || selectionSet) this.#count.follow(state, query);
  }

  destroy(): void {
    this.#count.stop();
  }

  /** Shows a query that CodeMirror made from the selection or from the last query. */
  #adopt(query: SearchQuery): void {
    this.#words.value = query.search === last.search ? last.words : query.search;
    this.#replacement.value = last.replacement;
    this.#matchCase.checked = query.caseSensitive;
    this.#wholeWords.checked = query.wholeWord;
    this.#query = query;
    // Nothing may be dispatched during an update.
    queueMicrotask(() => this.#ask());
  }

  #ask(): void {
    const [words, replacement] = [this.#words.value, this.#replacement.value];
    const regexp = words.search(ANY_QUOTE) >= 0;
    const query = new SearchQuery({
      search: regexp ? patternFor(words) : words,
      replace: regexp ? replacement.replaceAll("$", "$$$$") : replacement,
      regexp,
      literal: true,
      caseSensitive: this.#matchCase.checked,
      wholeWord: this.#wholeWords.checked,
    });
    this.#query = query;
    last = { words, replacement, search: query.search };
    this.#view.dispatch({ effects: setSearchQuery.of(query) });
    this.#count.follow(this.#view.state, query);
  }

  #onKey(event: KeyboardEvent): void {
    if (runScopeHandlers(this.#view, event, "search-panel")) event.preventDefault();
    else if (event.key === "Enter" && !event.isComposing && event.target === this.#words) {
      event.preventDefault();
      (event.shiftKey ? findPrevious : findNext)(this.#view);
    } else if (event.key === "Enter" && !event.isComposing && event.target === this.#replacement) {
      event.preventDefault();
      replaceNext(this.#view);
    }
  }
}

/**
 * A search also finds other forms of its characters: "²" for "2", or an "e" that has an accent. The
 * user does not see each match that Replace all changes, so it leaves those.
 */
function replaceAllAsWritten(view: EditorView): boolean {
  const { state } = view;
  const query = getSearchQuery(state);
  if (!query.valid || state.readOnly) return replaceAll(view);
  const form = (text: string) =>
    text
      .replace(LIGATURES, (ligature) => ligature.normalize("NFKD"))
      .normalize("NFD")
      .replace(/\s/g, " ")
      .toLowerCase();
  // Only a search for words with quotes is a pattern, whose replacement has each $ doubled.
  const insert = query.regexp ? query.replace.replaceAll("$$", "$") : query.replace;
  const changes: ChangeSpec[] = [];
  const cursor = query.getCursor(state);
  for (let match = cursor.next(); !match.done; match = cursor.next()) {
    const { from, to } = match.value;
    const isAsWritten = query.regexp || form(state.sliceDoc(from, to)) === form(query.search);
    if (isAsWritten && !ACCENT.test(state.sliceDoc(to, to + 1))) changes.push({ from, to, insert });
  }
  const effects = EditorView.announce.of(`Replaced ${figure(changes.length)} matches.`);
  view.dispatch({ changes, effects, userEvent: "input.replace.all" });
  return true;
}

function textField(label: string): HTMLInputElement {
  return element("input", {
    class: "cm-textfield",
    "aria-label": label,
    placeholder: label,
    dir: "auto",
  });
}

function patternFor(words: string): string {
  return words
    .replace(/[\\^$.*+?()[\]{}|]/g, "\\$&")
    .replace(
      ANY_QUOTE,
      (quote) => `[${SINGLE_QUOTES.includes(quote) ? SINGLE_QUOTES : DOUBLE_QUOTES}]`,
    );
}
