import type { EditorState } from "@codemirror/state";
import type { Author, IdRange, Story } from "../../laptop";
import { PinnedSelection } from "../editor/pinned-selection";
import { stepsOn } from "./steps";

/**
 * Notices that a colleague has cut the passage that the caret was in. The next key then lands among words
 * that the user never chose, however long ago that was.
 */
export class StrandedCaret {
  readonly #text: Story;
  /** The characters on either side of the caret, within its paragraph. */
  #neighbours: PinnedSelection | undefined;
  /** Each author's first step since the caret was put down. */
  readonly #firsts = new Map<Author, number>();

  constructor(text: Story) {
    this.#text = text;
    text.onShown((edits) => {
      for (const { author, number } of edits)
        if (!this.#firsts.has(author)) this.#firsts.set(author, number);
    });
  }

  onPlaced({ doc, selection: { main } }: EditorState): void {
    const { from, to } = doc.lineAt(main.head);
    this.#firsts.clear();
    this.#neighbours =
      main.empty && from < to
        ? new PinnedSelection(
            this.#text,
            Math.max(from, main.head - 1),
            Math.min(to, main.head + 1),
          )
        : undefined;
  }

  /** The steps of that cut. There are none if it took only one word, since the caret is then still in its place. */
  cutSteps(): IdRange[] {
    const place = this.#neighbours?.now();
    if (!place || place.anchor < place.head) return [];
    const first = (author: Author) => this.#firsts.get(author) ?? Infinity;
    const isPassage = this.#text
      .stretches(place.head, place.head, ({ author, step }) => step < first(author))
      .some(
        ({ text, deleted }) =>
          deleted.some(({ author, step }) => step >= first(author)) && /\s/.test(text),
      );
    return isPassage ? stepsOn(this.#text, { from: place.head, to: place.head }, first) : [];
  }
}
