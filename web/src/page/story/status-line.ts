import type { EditorState, Extension } from "@codemirror/state";
import { ViewPlugin } from "@codemirror/view";
import type { Laptop, Story } from "../../laptop";
import { colouredByAuthor } from "../editor/authorship";
import { wordCount, wordsStartingIn } from "../editor/word-count";
import { element, say } from "../element";
import { count, figure, moment } from "../format";
import { throttle } from "../throttle";

/** The foot of the page: the word count, who typed the text at the caret, and the node in use. */
export class StatusLine {
  readonly #words = element("span");
  readonly #author = element("span");
  readonly #connection = element("span", { class: "link" });
  readonly element = element(
    "footer",
    { class: "status-line" },
    this.#words,
    this.#author,
    this.#connection,
  );
  readonly extension: Extension;

  constructor(laptop: Laptop, story: Story) {
    const showConnection = () => {
      const role = laptop.role === "reader" ? "Read only · " : `${laptop.user}, ${laptop.role} · `;
      say(
        this.#connection,
        `${role}${story.id}${laptop.node === undefined ? "" : ` · ${laptop.node}`}`,
      );
    };
    laptop.onStatus(showConnection);
    showConnection();

    const plugin = ViewPlugin.define((view) => {
      const show = () => {
        say(this.#words, wordsIn(view.state));
        say(this.#author, authorAtCaret(view.state, story));
      };
      show();
      return { update: throttle(200, show) };
    });
    this.extension = [wordCount, plugin];
  }
}

function wordsIn(state: EditorState): string {
  const { from, to, empty } = state.selection.main;
  const all = count(state.field(wordCount), "word");
  return empty ? all : `${all} · ${figure(wordsStartingIn(state.doc, from, to))} selected`;
}

/** Says in words what the colours say, for those who cannot see them. */
function authorAtCaret(state: EditorState, story: Story): string {
  if (!state.field(colouredByAuthor)) return "";
  const { head } = state.selection.main;
  const typed = story
    .stretches(head, head, () => true)
    .find((stretch) => stretch.length > 0)?.typed;
  return typed ? `Typed by ${typed.author.user}, ${moment(typed.timeMillis)}` : "";
}
