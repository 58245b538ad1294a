import { EditorState, type Transaction, type TransactionSpec } from "@codemirror/state";
import { EditorView, type ViewUpdate } from "@codemirror/view";
import type { Caret, Story } from "../../../src/laptop";
import { exactDeletes } from "../../../src/page/editor/exact-deletes";
import { StoryBinding } from "../../../src/page/editor/story-binding";
import { Author, type Edit, Replica, type SectionChange } from "../../../src/text";
import { lacking } from "../../text/support/random-writers";

/** One person's replica and editor, joined by the page's own binding and filter, with no DOM. */
export class Typist {
  readonly replica = new Replica();
  readonly #binding: StoryBinding;
  readonly #shownListeners: ((edits: readonly Edit[]) => void)[] = [];
  state: EditorState;
  /** How often the editor has said that it kept some of a selection. */
  timesTold = 0;

  constructor(user: string) {
    const { replica } = this;
    const author = Author.of(user, "0000000000000001");
    const seconds = 1_000;
    const story = {
      insert: (at: number, text: string) => void replica.insert(author, at, text, seconds),
      delete: (from: number, to: number) => void replica.delete(author, from, to, seconds),
      transact: (make: () => void) => replica.transact(author, seconds, make),
      excessOf: () => undefined,
      here() {},
      slice: (from: number, to: number) => replica.text(from, to),
      caretAt: (position: number) => replica.caretAt(position),
      positionOf: (caret: Caret) => replica.positionOf(caret),
      stretches: (from: number, to: number) => replica.stretches(from, to),
      onShown: (listener: (edits: readonly Edit[]) => void) => this.#shownListeners.push(listener),
    } as unknown as Story;
    this.#binding = new StoryBinding(story, () => {});
    this.state = EditorState.create({
      extensions: exactDeletes(
        story,
        () => {},
        () => this.timesTold++,
      ),
    });
  }

  get text(): string {
    return this.state.doc.toString();
  }

  dispatch(spec: TransactionSpec): void {
    this.#binding.dispatch([this.state.update(spec)], this.#view);
  }

  update(transactions: readonly Transaction[]): void {
    this.state = transactions.at(-1)?.state ?? this.state;
    const update = { transactions, state: this.state, view: this.#view } as ViewUpdate;
    for (const listener of this.state.facet(EditorView.updateListener)) listener(update);
  }

  receive(other: Typist): void {
    const edits = lacking(this.replica, other.replica);
    const changes: SectionChange[] = [];
    for (const edit of edits) this.replica.apply(edit, changes);
    for (const listener of this.#shownListeners) listener(edits);
    if (changes.length > 0) this.#binding.receive(changes, this.#view);
  }

  /** Stands in for the few parts of a view that the binding uses. */
  get #view(): EditorView {
    return this as unknown as EditorView;
  }
}
