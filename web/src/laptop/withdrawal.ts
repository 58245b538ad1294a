import {
  type Author,
  type Edit,
  type Id,
  Replica,
  referencesOf,
  slice,
  type Version,
} from "../text";

/**
 * Some steps of a history together with all that builds on them, in whole transactions. What is left
 * without them is a history too.
 */
export class Withdrawal {
  readonly firstSteps: Map<Author, number>;
  readonly #edits: readonly Edit[];

  /**
   * @param edits the whole history, in an order in which it applies
   * @param seeds for some authors, the step from which theirs go
   */
  constructor(edits: readonly Edit[], seeds: Version) {
    this.#edits = edits;
    this.firstSteps = new Map(seeds);
    const transactions = new Map<Author, Edit>();
    for (const edit of edits) {
      if (edit.stamp?.transactionSteps) transactions.set(edit.author, edit);
      if (this.has(edit) || !referencesOf(edit).some((id) => this.has(id))) continue;
      const first = transactions.get(edit.author) ?? edit;
      const isInside = edit.number < first.number + (first.stamp?.transactionSteps ?? 0);
      this.firstSteps.set(edit.author, isInside ? first.number : edit.number);
    }
  }

  has({ author, number }: Id): boolean {
    return number >= (this.firstSteps.get(author) ?? Infinity);
  }

  /** A new replica of what is left. */
  remainder(): Replica {
    const replica = new Replica();
    for (const edit of this.#edits) {
      const end = Math.min(edit.end, this.firstSteps.get(edit.author) ?? Infinity);
      if (edit.number < end) replica.apply(slice(edit, edit.number, end));
    }
    return replica;
  }
}

export function editsIn({ history }: Replica): Edit[] {
  return history.lacking(() => 0, Infinity);
}
