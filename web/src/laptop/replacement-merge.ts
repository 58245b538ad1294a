import { Author, type Edit, type Replica, type SectionChange, slice, type Version } from "../text";
import { firstDifference, Rebase, RebaseMismatch } from "./rebase";
import type { Replacement } from "./store/storage";
import { Withdrawal } from "./withdrawal";

/** For a `Replacement`. `had` is the version from before the steps were withdrawn. */
export function withdrawnRanges(withdrawn: Version, had: Version): Replacement["withdrawn"] {
  return [...withdrawn].map(([author, from]) => {
    return { user: author.user, nonce: author.nonce, from, to: had.get(author) ?? 0 };
  });
}

/**
 * Merges a replica with a log that another tab has replaced by a rebase. That tab lacked the keys that
 * this one had yet to store, and may have withdrawn the steps that they build on.
 *
 * The result has all of the new log, none of the withdrawn steps, and the effect of those keys. They are
 * made again at the same positions, since a rebase does not change the text. It costs O(story).
 */
export class ReplacementMerge {
  /** What turned the old text into the new one. */
  readonly changes: SectionChange[] = [];
  /** The log's edits that were new. */
  readonly shown: Edit[] = [];
  /** What made the keys again. */
  remake: Rebase | undefined;
  readonly #draft: Replica;

  private constructor(replica: Replica) {
    this.#draft = new Withdrawal(editsIn(replica), new Map()).remainder();
  }

  /**
   * Changes nothing, and returns undefined, if it cannot be sure where the keys belong.
   *
   * @param log a replica of the new log
   * @param own the laptop's unacknowledged steps, and the author and time for a rebase
   */
  static attempt(
    replica: Replica,
    log: Replica,
    replacement: Replacement,
    own: { unacknowledged: Version; successor: Author; epochSeconds: number },
  ): ReplacementMerge | undefined {
    const merge = new ReplacementMerge(replica);
    const { withdrawn, rebase } = replacement;
    if (!rebase || !merge.#afterRebase(log, withdrawn, rebase, own)) return undefined;
    replica.become(merge.#draft);
    return merge;
  }

  #afterRebase(
    log: Replica,
    withdrawn: Replacement["withdrawn"],
    rebase: NonNullable<Replacement["rebase"]>,
    own: { unacknowledged: Version; successor: Author; epochSeconds: number },
  ): boolean {
    const { user } = own.successor;
    const byAuthor = (end: "from" | "to") =>
      new Map(withdrawn.map((range) => [Author.of(user, range.nonce), range[end]]));
    const earlier = Author.of(user, rebase.successor);
    const edits = editsIn(log);
    // The log may by now have a twin's steps under the withdrawn ids.
    const later = new Withdrawal(edits, byAuthor("from").set(earlier, 0));
    if (!this.#apply(editsIn(later.remainder()), user)) return false;
    const remade = edits
      .filter(({ author, number }) => author === earlier && number < rebase.steps)
      .map((edit) => slice(edit, edit.number, Math.min(edit.end, rebase.steps)));
    const fork = { author: Author.of(user, rebase.fork.nonce), number: rebase.fork.number };
    const { unacknowledged, successor, epochSeconds } = own;
    try {
      this.remake = new Rebase(this.#draft, fork, unacknowledged, successor, epochSeconds, {
        had: byAuthor("to"),
        edits: remade,
      });
    } catch (cause) {
      if (cause instanceof RebaseMismatch) return false;
      throw cause;
    }
    return this.#apply(edits, user);
  }

  /** False if one does not apply, or has other content than the user's step with its id. */
  #apply(edits: readonly Edit[], user: string): boolean {
    return edits.every((edit) => {
      if (edit.author.user === user && firstDifference(edit, this.#draft.history)) return false;
      const result = this.#draft.apply(edit, this.changes);
      if (result.kind === "applied") this.shown.push(result.edit);
      return result.kind === "applied" || result.kind === "duplicate";
    });
  }
}

function editsIn({ history }: Replica): Edit[] {
  return history.lacking(() => 0, Infinity);
}
