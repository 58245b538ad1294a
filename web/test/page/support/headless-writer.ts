import { isolateHistory } from "@codemirror/commands";
import { type EditorState, Transaction, type TransactionSpec } from "@codemirror/state";
import type { EditorView } from "@codemirror/view";
import { expect } from "vitest";
import { ON, type Span } from "../../../src/laptop";
import type { LocalStory } from "../../../src/laptop/local-story";
import { Story } from "../../../src/laptop/story";
import type { SectionViews } from "../../../src/page/editor/editor";
import { StoryBinding } from "../../../src/page/editor/story-binding";
import { myHistory } from "../../../src/page/editor/undo";
import { UndoOrder } from "../../../src/page/editor/undo-order";
import { formattedAs } from "../../../src/page/formatting/edit-plan";
import { keptFormatting } from "../../../src/page/formatting/kept-formatting";
import { type TableCommand, tableCommand } from "../../../src/page/formatting/table-commands";
import { tableInput } from "../../../src/page/formatting/table-input";
import { Author, type Edit, Replica, type SectionChange } from "../../../src/text";
import { lacking } from "../../text/support/random-writers";
import type { Writer } from "./undo-oracle";

/** One person's replica, with the page's own binding, undo, formatting and tables, and no DOM. */
export class HeadlessWriter implements Writer {
  readonly story: Story;
  readonly hasFocus = true;
  state: EditorState;
  readonly replica = new Replica();
  readonly #view = this as unknown as EditorView;
  readonly #binding: StoryBinding;
  readonly #order: UndoOrder;
  readonly #shownListeners = new Set<(edits: readonly Edit[]) => void>();
  #notice = "";
  #millis = 1_000;

  /** @param begin makes the story, or gets it, before the editor is there */
  constructor(user: string, begin: HeadlessWriter | ((story: Story) => void)) {
    const [replica, author] = [this.replica, Author.of(user, "0".repeat(16))];
    const local = {
      replica,
      room: { inserted: Infinity, pieces: Infinity },
      rebases: [],
      presence: { here() {} },
      fieldListeners: { tell() {} },
      shownListeners: this.#shownListeners,
      edit: (make: (author: Author, seconds: number) => void) => make(author, 0),
      transact: (make: () => void) => replica.transact(author, 0, make),
    };
    const story = new Story(local as unknown as LocalStory, () => {});
    if (typeof begin === "function") begin(story);
    else for (const edit of lacking(replica, begin.replica)) replica.apply(edit, []);
    this.story = story;
    this.#order = new UndoOrder(story, () => ({ body: this.#view }) as SectionViews, {
      set: () => {
        this.#notice = "";
      },
      tell: (_, title, detail) => {
        this.#notice = `${title} ${detail}`;
      },
    });
    this.#binding = new StoryBinding(story, expect.unreachable, [
      this.#order.extensionFor(story),
      keptFormatting(story),
      tableInput(story, expect.unreachable),
      myHistory,
    ]);
    this.state = this.#binding.freshState();
  }

  dispatch(spec: Transaction | TransactionSpec): void {
    const time = { annotations: Transaction.time.of(this.#millis) };
    const transaction = spec instanceof Transaction ? spec : this.state.update(spec, time);
    this.#binding.dispatch([transaction], this.#view);
  }

  update(transactions: readonly Transaction[]): void {
    this.state = transactions.at(-1)?.state ?? this.state;
  }

  receive(other: HeadlessWriter): void {
    const edits = lacking(this.replica, other.replica);
    const changes: SectionChange[] = [];
    for (const edit of edits) this.replica.apply(edit, changes);
    for (const listener of this.#shownListeners) listener(edits);
    if (changes.length > 0) this.#binding.receive(changes, this.#view);
  }

  text(): string {
    return this.state.doc.toString();
  }

  notice(): string {
    return this.#notice;
  }

  replace(words: string, typed: string): void {
    const from = this.#find(words);
    this.#select(from, from + words.length);
    if (typed === "") this.dispatch({ ...this.state.replaceSelection(""), userEvent: "delete" });
    this.#type(typed);
  }

  typeAfter(word: string, typed: string): void {
    this.#select(this.#find(word) + word.length);
    this.#type(typed);
  }

  typeInNextCell(word: string, typed: string): void {
    this.typeAfter(`${word}\t`, typed);
  }

  /** Into an empty story. */
  pasteTable(insert: string): void {
    const spans = [...insert.matchAll(/.+/g)].map(
      ({ index, 0: row }): Span => ({
        from: index,
        to: index + row.length,
        style: "row",
        value: ON,
      }),
    );
    const annotations = formattedAs.of({ spans });
    this.dispatch({ changes: { from: 0, insert }, annotations, userEvent: "input.paste" });
  }

  deleteLine(firstWord: string): void {
    const { from, to } = this.state.doc.lineAt(this.#find(firstWord));
    this.#select(from, to + 1);
    this.dispatch({ ...this.state.replaceSelection(""), userEvent: "delete" });
  }

  move(firstWord: string, before: string): void {
    const { from, to, text } = this.state.doc.lineAt(this.#find(firstWord));
    const at = this.#find(before);
    if (at === to + 1) return;
    this.#select(from, to + 1);
    const changes = [
      { from, to: to + 1 },
      { from: at, insert: `${text}\n` },
    ];
    this.dispatch({ changes, userEvent: "move.drop" });
  }

  replaceAll(old: string, insert: string): void {
    const changes = [...this.text().matchAll(new RegExp(old, "g"))].map(({ index }) => ({
      from: index,
      to: index + old.length,
      insert,
    }));
    this.dispatch({
      changes,
      userEvent: "input.replace.all",
      annotations: isolateHistory.of("full"),
    });
  }

  command(word: string, name: TableCommand, typed = ""): void {
    this.#select(this.#find(word));
    this.dispatch(tableCommand(name, this.state, this.story.formatting) as TransactionSpec);
    this.#type(typed);
  }

  reverse(direction: "undo" | "redo"): void {
    this.#order.reverse(direction);
  }

  #find(words: string): number {
    const at = this.text().indexOf(words);
    return at < 0 ? expect.unreachable(`${words} is not in ${this.text()}`) : at;
  }

  #select(anchor: number, head = anchor): void {
    this.#millis += 1_000;
    this.dispatch({ selection: { anchor, head }, userEvent: "select" });
  }

  #type(typed: string): void {
    for (const key of typed) {
      if (key === "\b") {
        const { head } = this.state.selection.main;
        this.dispatch({ changes: { from: head - 1, to: head }, userEvent: "delete.backward" });
        continue;
      }
      const userEvent = key === "\n" ? "input" : "input.type";
      this.dispatch({ ...this.state.replaceSelection(key), userEvent });
    }
  }
}
