import type { Author } from "../edit/author";
import { type Edit, slice, transactionEnd } from "../edit/edit";
import type { History } from "./history";

/**
 * Buffers incoming saved edits, and releases each transaction only once its last step has come. So
 * a download that breaks off leaves no part of a transaction in the text.
 *
 * Several sources may feed it at once, each in an order in which its edits apply, and may repeat
 * each other. It has no bound of its own, because nodes save no transaction that is too large.
 */
export class TransactionAssembler {
  readonly #history: History;
  /** For each author, the edits that have come of one transaction, from its first and with no gap. */
  readonly #waiting = new Map<Author, Edit[]>();

  constructor(history: History) {
    this.#history = history;
  }

  /** Whether nothing is kept back. It forgets what the history has meanwhile got in another way. */
  get isEmpty(): boolean {
    if (this.#waiting.size === 0) return true;
    for (const [author, [first]] of this.#waiting) {
      if (this.#history.count(author) > (first as Edit).number) this.#waiting.delete(author);
    }
    return this.#waiting.size === 0;
  }

  /** The last edit that is kept back of each author. */
  get lastParts(): Edit[] {
    return this.isEmpty ? [] : [...this.#waiting.values()].map((parts) => parts.at(-1) as Edit);
  }

  /**
   * Returns the edits to apply now, and before the next call: usually `edit` itself, none while a
   * transaction is unfinished, and all of it at its end.
   */
  add(edit: Edit): readonly Edit[] {
    const { author, number, end } = edit;
    const parts = this.isEmpty ? undefined : this.#waiting.get(author);
    if (!parts) {
      if (transactionEnd(edit) === end || number !== this.#history.count(author)) return [edit];
      this.#waiting.set(author, [edit]);
      return [];
    }
    const first = parts[0] as Edit;
    const reached = (parts.at(-1) as Edit).end;
    if (number < first.number || number > reached) return [edit];
    if (end > reached) parts.push(number === reached ? edit : slice(edit, reached, end));
    if (end < transactionEnd(first)) return [];
    this.#waiting.delete(author);
    return parts;
  }
}
