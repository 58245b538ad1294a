import { decodeRows, encodeBatch } from "../codec/batch";
import type { Edit } from "../edit/edit";
import type { EditRows } from "../edit/edit-rows";
import { MalformedError } from "../edit/preconditions";
import type { Section } from "../edit/section";
import { TransactionAssembler } from "../history/transaction-assembler";
import { Replica, type ReplicaImage } from "../replica";

/** What a batch held, for those who keep it without reading it. */
export interface BatchOutline {
  readonly weight: number;
  /** For each author with an edit in it, the steps from their lowest to their highest. */
  readonly extents: readonly { user: string; nonce: string; number: number; end: number }[];
}

/** A story with some batches merged into it, as plain data. */
export interface Merged {
  readonly replica: ReplicaImage;
  readonly texts: Readonly<Record<Section, string>>;
  /** The edits that were new and are not text, as a batch. */
  readonly nonTextEdits: Uint8Array;
  readonly outlines: readonly BatchOutline[];
  /** How many of the first batches are wholly in it. The next begins a transaction that has yet to end. */
  readonly whole: number;
}

/** The first batch that could not be read, or had an edit that did not apply. */
export interface BadBatch {
  readonly badAt: number;
}

/**
 * Merges many edits into a copy of a history, and orders the text once at the end: the twin of Java's `BulkMerge`.
 * That costs O(story), but for each edit a small part of what placing it does. It takes and gives only plain
 * data, so it can run on another thread. `MergedReplica` puts the result in a replica's place.
 */
export class BulkMerge {
  readonly #replica: Replica;
  readonly #assembler: TransactionAssembler;
  readonly #maxWeight: number;
  readonly #outlines: BatchOutline[] = [];
  #whole = 0;
  #isBad = false;

  /**
   * @param base a copy without its order, which this changes
   * @param maxWeight of one batch
   */
  constructor(base: ReplicaImage, maxWeight: number) {
    this.#replica = Replica.of(base);
    this.#assembler = new TransactionAssembler(this.#replica.history);
    this.#maxWeight = maxWeight;
  }

  /** Each stands alone, and builds only on the base and on earlier ones. */
  addAll(batches: readonly Uint8Array[]): void {
    for (const batch of batches) this.#add(batch);
  }

  #add(batch: Uint8Array): void {
    if (this.#isBad) return;
    try {
      const rows = decodeRows(batch, this.#maxWeight);
      this.#isBad = !this.#load(rows);
      if (this.#isBad) return;
      const extents = rows
        .extents()
        .map(({ author: { user, nonce }, number, end }) => ({ user, nonce, number, end }));
      this.#outlines.push({ weight: rows.weight, extents });
      if (this.#assembler.isEmpty) this.#whole = this.#outlines.length;
    } catch (cause) {
      if (!(cause instanceof MalformedError)) throw cause;
      this.#isBad = true;
    }
  }

  finish(): Merged | BadBatch {
    if (this.#isBad) return { badAt: this.#outlines.length };
    const replica = this.#replica;
    // Otherwise the next key would have to wait for it.
    while (replica.prepareConcurrency());
    const textOf = (section: Section) => replica.textOf(section);
    return {
      texts: { body: textOf("body"), headline: textOf("headline"), note: textOf("note") },
      replica: replica.image("with its order"),
      nonTextEdits: encodeBatch(replica.history.nonTextEdits),
      outlines: this.#outlines,
      whole: this.#whole,
    };
  }

  #load(rows: EditRows): boolean {
    if (this.#assembler.isEmpty && rows.hasWholeTransactions) return !this.#replica.load(rows);
    const applies = (edit: Edit) =>
      ["applied", "duplicate"].includes(this.#replica.apply(edit).kind);
    return rows.edits().every((edit) => this.#assembler.add(edit).every(applies));
  }
}
