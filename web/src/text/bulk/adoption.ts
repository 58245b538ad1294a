import { decodeBatch } from "../codec/batch";
import type { Author } from "../edit/author";
import type { CausalStamp } from "../edit/edit";
import { checkState } from "../edit/preconditions";
import { SECTIONS } from "../edit/section";
import type { History } from "../history/history";
import type { NonTextEdit } from "../history/non-text-edits";
import type { Version } from "../history/version";
import type { Change, SectionChange } from "../order/text-order";
import { Replica } from "../replica";
import type { Merged } from "./bulk-merge";
import { Difference, type Range } from "./difference";

/** All the steps of one author that a bulk merge has brought, in place of their edits. */
export interface ManySteps {
  readonly kind: "many";
  readonly author: Author;
  readonly number: number;
  readonly end: number;
  /** The first among them. */
  readonly stamp: CausalStamp | undefined;
  /** How many units they took out of the body that was shown. */
  readonly removed: number;
}

export interface Adoption {
  readonly changes: SectionChange[];
  readonly steps: ManySteps[];
  /** Those of the new edits that are not text, which `steps` cover too. */
  readonly nonTextEdits: NonTextEdit[];
}

/**
 * The result of a `BulkMerge`, on its way into the replica that it began with. That replica keeps the edits
 * that it has gained meanwhile. The two must have the same content for any step that both have.
 */
export class MergedReplica {
  readonly #replica: Replica;
  readonly #base: Version;
  readonly #merged: Merged;
  readonly #larger: Replica;
  /** What the edits that were gained meanwhile have done to the merged texts. */
  readonly #since: SectionChange[] = [];

  /** @param base the version of `replica` that the merge began with */
  constructor(replica: Replica, base: Version, merged: Merged) {
    this.#replica = replica;
    this.#base = base;
    this.#merged = merged;
    this.#larger = Replica.of(merged.replica);
  }

  /**
   * What taking it would change just now. O(story).
   *
   * @param exact as for `Difference.add`, in the body
   */
  difference(exact?: readonly Range[]): Difference {
    const gained = this.#replica.history.lacking((author) => this.#base.get(author) ?? 0, Infinity);
    for (const edit of gained) {
      const { kind } = this.#larger.apply(edit, this.#since);
      checkState(
        kind === "applied" || kind === "duplicate",
        "an edit does not apply after a merge",
      );
    }
    const difference = new Difference(this.#replica.tree, this.#larger.tree);
    for (const section of SECTIONS) {
      const own = this.#since.filter((change) => change.section === section);
      difference.add(
        section,
        patched(this.#merged.texts[section], own),
        section === "body" ? exact : undefined,
      );
    }
    return difference;
  }

  /** Has the replica grow into it. It must have had no edit since `difference` was made. */
  adopt(difference: Difference): Adoption {
    const [{ history }, larger] = [this.#replica, this.#larger];
    const steps = larger.history.logs.all.flatMap(({ author, count: end }): ManySteps[] => {
      const number = history.count(author);
      if (number === end) return [];
      const [stamp, removed] = [
        firstStamp(larger.history, author, number),
        difference.removed.get(author) ?? 0,
      ];
      return [{ kind: "many", author, number, end, stamp, removed }];
    });
    const nonTextEdits = (decodeBatch(this.#merged.nonTextEdits, Infinity) as NonTextEdit[]).filter(
      ({ author, number }) => number >= history.count(author),
    );
    this.#replica.growInto(larger, nonTextEdits);
    return { changes: difference.changes, steps, nonTextEdits };
  }
}

function firstStamp(
  { logs, causalIndex }: History,
  author: Author,
  from: number,
): CausalStamp | undefined {
  const log = logs.of(author);
  const step = log.startOf(from === 0 ? 0 : log.burstOf(from - 1) + 1);
  return step < log.count ? causalIndex.stamp(log.burstOf(step)) : undefined;
}

/** It cuts the text into parts, so that no change copies all of it. */
function patched(text: string, changes: readonly Change[]): string {
  const parts = [text];
  /** Returns the index of the part that then begins at `position`. */
  const cutAt = (position: number) => {
    let [index, offset] = [0, position];
    for (; offset > (parts[index] as string).length; index++)
      offset -= (parts[index] as string).length;
    const part = parts[index] as string;
    if (offset < part.length) parts.splice(index, 1, part.slice(0, offset), part.slice(offset));
    return index + 1;
  };
  for (const { at, deleted, inserted } of changes) {
    const first = cutAt(at);
    parts.splice(first, deleted > 0 ? cutAt(at + deleted) - first : 0, inserted);
  }
  return parts.join("");
}
