import type { EditorState, Extension, Transaction, TransactionSpec } from "@codemirror/state";
import type { EditorView } from "@codemirror/view";
import type { LocalStory } from "../../../src/laptop/local-story";
import { Story } from "../../../src/laptop/story";
import { StoryBinding } from "../../../src/page/editor/story-binding";
import { Author, Replica, type SectionChange } from "../../../src/text";
import { lacking } from "../../text/support/random-writers";

/** One person's story and its editor, joined by the page's own binding, with no DOM and no network. */
export class Screen {
  readonly replica = new Replica();
  readonly story: Story;
  readonly view = this as unknown as EditorView;
  readonly #binding: StoryBinding;
  state: EditorState;
  seconds = 0;

  constructor(
    user: string,
    extensionsFor: (story: Story) => Extension = () => [],
    nonce = "0".repeat(16),
  ) {
    const [{ replica }, author] = [this, Author.of(user, nonce)];
    const local = {
      replica,
      room: { inserted: Infinity, pieces: Infinity },
      rebases: [],
      presence: { here() {} },
      fieldListeners: { tell() {} },
      edit: (make: (author: Author, seconds: number) => void) => make(author, this.seconds),
      transact: (make: () => void) => replica.transact(author, this.seconds, make),
    };
    this.story = new Story(local as unknown as LocalStory, () => {});
    this.#binding = new StoryBinding(this.story, () => {}, extensionsFor(this.story));
    this.state = this.#binding.freshState();
  }

  get text(): string {
    return this.state.doc.toString();
  }

  readonly dispatch = (spec: Transaction | TransactionSpec): void => {
    this.#binding.dispatch(["startState" in spec ? spec : this.state.update(spec)], this.view);
  };

  update(transactions: readonly Transaction[]): void {
    this.state = transactions.at(-1)?.state ?? this.state;
  }

  receive({ replica }: { replica: Replica }): void {
    const changes: SectionChange[] = [];
    for (const edit of lacking(this.replica, replica)) this.replica.apply(edit, changes);
    if (changes.length > 0) this.#binding.receive(changes, this.view);
  }
}
