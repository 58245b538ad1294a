import type { Caret, Story } from "../../laptop";

type Text = Pick<Story, "length" | "caretAt" | "positionOf">;

/**
 * The user's selection, by the identities of its characters and of those on each side of it.
 *
 * It does not grow when a colleague types beside it. But once a colleague has deleted a character at
 * its edge, it reaches to the neighbour on that side. So if they replace the selected words, it holds
 * the new ones, and typing replaces those: two people who change "12" to "14" do not get "1414".
 */
export class PinnedSelection {
  readonly #text: Text;
  readonly #isBackward: boolean;
  readonly #before: Caret;
  /** The first and last characters in it, and the one after it. Absent for a caret. */
  readonly #range: { first: Caret; last: Caret; after: Caret | undefined } | undefined;

  constructor(text: Text, anchor: number, head: number) {
    const [from, to] = [Math.min(anchor, head), Math.max(anchor, head)];
    this.#text = text;
    this.#isBackward = head < anchor;
    this.#before = text.caretAt(from);
    if (from === to) return;
    const after = to < text.length ? text.caretAt(to + 1) : undefined;
    this.#range = { first: text.caretAt(from + 1), last: text.caretAt(to), after };
  }

  now(): { anchor: number; head: number } {
    const before = this.#text.positionOf(this.#before) ?? 0;
    if (!this.#range) return { anchor: before, head: before };
    const [first, last] = [this.#extentOf(this.#range.first), this.#extentOf(this.#range.last)];
    const after = this.#range.after ? this.#extentOf(this.#range.after).from : this.#text.length;
    const from = first.from === first.to ? before : first.from;
    const to = last.from === last.to ? after : last.to;
    return this.#isBackward ? { anchor: to, head: from } : { anchor: from, head: to };
  }

  /** The range of the character left of a caret. It is empty if that character has been deleted. */
  #extentOf(caret: Caret): { from: number; to: number } {
    const text = this.#text;
    const to = text.positionOf(caret) ?? 0;
    const { left } = text.caretAt(to);
    if (left?.author !== caret.left?.author || left?.number !== caret.left?.number)
      return { from: to, to };
    // A position inside a surrogate pair counts as the one after it.
    return { from: text.positionOf(text.caretAt(to - 1)) === to ? to - 2 : to - 1, to };
  }
}
