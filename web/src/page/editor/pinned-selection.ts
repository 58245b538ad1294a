import type { Caret, Story } from "../../laptop";

type Text = Pick<Story, "caretAt" | "positionOf" | "slice">;

/**
 * The user's selection, by the identities of its first and last characters. It never grows when a
 * colleague types beside it, and it shrinks to a caret if they delete it all.
 */
export class PinnedSelection {
  readonly #text: Text;
  readonly #isBackward: boolean;
  /** Absent for a caret. */
  readonly #first: Caret | undefined;
  readonly #last: Caret;
  /** The first character of the paragraph that a caret stays with. */
  readonly #opening: Caret | undefined;

  /** @param opensParagraph whether a caret was put at a paragraph's start, and so passes any that are added above */
  constructor(text: Text, anchor: number, head: number, opensParagraph = false) {
    const [from, to] = [Math.min(anchor, head), Math.max(anchor, head)];
    this.#text = text;
    this.#isBackward = head < anchor;
    this.#first = from < to ? text.caretAt(from + 1) : undefined;
    this.#last = text.caretAt(to);
    this.#opening = opensParagraph && from === to ? text.caretAt(to + 1) : undefined;
  }

  now(): { anchor: number; head: number } {
    let to = this.#text.positionOf(this.#last) ?? 0;
    const opening = this.#opening ? this.#startOf(this.#opening) : to;
    if (to < opening) to += this.#text.slice(to, opening).lastIndexOf("\n") + 1;
    const from = this.#first ? this.#startOf(this.#first) : to;
    return this.#isBackward ? { anchor: to, head: from } : { anchor: from, head: to };
  }

  /** Where the character left of a caret starts. A deleted one takes no room. */
  #startOf(caret: Caret): number {
    const text = this.#text;
    const to = text.positionOf(caret) ?? 0;
    const { left } = text.caretAt(to);
    if (left?.author !== caret.left?.author || left?.number !== caret.left?.number) return to;
    // A position inside a surrogate pair counts as the one after it.
    return text.positionOf(text.caretAt(to - 1)) === to ? to - 2 : to - 1;
  }
}
