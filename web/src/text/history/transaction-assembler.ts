import type { Author } from "../edit/author";
import { type Edit, slice, transactionEnd } from "../edit/edit";
import { type Id, id } from "../edit/id";
import type { History } from "./history";

/**
 * Buffers incoming saved edits, and releases each transaction only once its last step has come. So
 * a download that breaks off leaves no part of a transaction in the text.
 *
 * An edit that builds on a buffered step is put off until that step has been released. Release 0.2.0
 * stored some stories with such an edit between the pages of a transaction.
 *
 * Several sources may feed it at once, each in an order in which its edits apply, and may repeat
 * each other. It has no bound of its own, because nodes save no transaction that is too large.
 */
export class TransactionAssembler {
  #history: History;
  /** For each author, the edits that have come of one transaction, from its first and with no gap. */
  readonly #waiting = new Map<Author, Edit[]>();
  /** In the order in which they came. */
  #putOff: Edit[] = [];
  readonly #putOffEnds = new Map<Author, number>();
  /** How far the edits that `add` is about to return take their authors. */
  readonly #releasedEnds = new Map<Author, number>();
  /** Whether a transaction has stopped waiting since the edits that are put off were last tried. */
  #mayRetry = false;

  constructor(history: History) {
    this.#history = history;
  }

  /** Goes on with a history that has the same saved edits. */
  moveTo(history: History): void {
    this.#history = history;
  }

  /** Whether nothing is kept back. It forgets what the history has meanwhile got in another way. */
  get isEmpty(): boolean {
    if (this.#waiting.size === 0 && this.#putOff.length === 0) return true;
    for (const [author, [first]] of this.#waiting) {
      if (this.#history.count(author) > (first as Edit).number) this.#stopWaitingFor(author);
    }
    if (this.#mayRetry)
      this.#putOff = this.#putOff.filter(({ author, end }) => this.#history.count(author) < end);
    return this.#waiting.size === 0 && this.#putOff.length === 0;
  }

  /**
   * The last edit of each unfinished transaction. What is put off does not count: only `add` can
   * release it, so a new source must send it again.
   */
  get lastParts(): Edit[] {
    return this.isEmpty ? [] : [...this.#waiting.values()].map((parts) => parts.at(-1) as Edit);
  }

  /**
   * Returns the edits to apply now, and before the next call: usually `edit` itself, none while a
   * transaction is unfinished, and at its end all of it, followed by what it had put off.
   */
  add(edit: Edit): readonly Edit[] {
    if (this.isEmpty && transactionEnd(edit) === edit.end) return [edit];
    const released = [this.#take(edit)];
    while (this.#mayRetry) {
      this.#mayRetry = false;
      this.#putOffEnds.clear();
      for (const again of this.#putOff.splice(0)) released.push(this.#take(again));
    }
    this.#releasedEnds.clear();
    return released.flat();
  }

  #take(edit: Edit): readonly Edit[] {
    const { author, end } = edit;
    if (this.#buildsOnWhatIsKeptBack(edit)) {
      if (end > (this.#putOffEnds.get(author) ?? 0)) {
        this.#putOff.push(edit);
        this.#putOffEnds.set(author, end);
      }
      return [];
    }
    const released = this.#assemble(edit);
    this.#releasedEnds.set(author, Math.max(this.#count(author), released.at(-1)?.end ?? 0));
    return released;
  }

  #assemble(edit: Edit): readonly Edit[] {
    const { author, number, end } = edit;
    const parts = this.#waiting.get(author);
    if (!parts) {
      if (transactionEnd(edit) === end || number !== this.#count(author)) return [edit];
      this.#waiting.set(author, [edit]);
      return [];
    }
    const first = parts[0] as Edit;
    const reached = (parts.at(-1) as Edit).end;
    if (number < first.number || number > reached) return [edit];
    if (end > reached) parts.push(number === reached ? edit : slice(edit, reached, end));
    if (end < transactionEnd(first)) return [];
    this.#stopWaitingFor(author);
    return parts;
  }

  #stopWaitingFor(author: Author): void {
    this.#waiting.delete(author);
    this.#mayRetry = true;
  }

  #buildsOnWhatIsKeptBack(edit: Edit): boolean {
    const isKept = ({ author, number }: Id) =>
      number >= this.#count(author) &&
      // A transaction's own parts may build on each other.
      (number < (this.#waiting.get(author)?.at(-1)?.end ?? 0)
        ? author !== edit.author
        : number < (this.#putOffEnds.get(author) ?? 0));
    const steps = [id(edit.author, Math.max(0, edit.number - 1)), ...(edit.stamp?.saw ?? [])];
    if (edit.kind === "insert" && edit.parent) steps.push(edit.parent);
    if (edit.kind === "delete") steps.push(id(edit.target.author, edit.target.to - 1));
    return steps.some(isKept);
  }

  #count(author: Author): number {
    return Math.max(this.#history.count(author), this.#releasedEnds.get(author) ?? 0);
  }
}
