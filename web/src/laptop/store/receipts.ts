import { type Author, ByteReader, ByteWriter } from "../../text";
import { type Receipt, readReceipts, writeReceipts } from "../protocol/receipt";
import { RecordKind } from "./stored-batches";

/**
 * A story's receipts on this laptop: the twin of Java's `Receipts`. For each author and issuer it
 * keeps the highest receipt whose steps the replica has, since a higher one would prove nothing.
 *
 * In storage they are records among the batches, written together with the edits that they are for.
 * Records merge in any order, so tabs need not agree on anything.
 */
export class Receipts {
  readonly #stepsOf: (author: Author) => number;
  readonly #keptByIssuer = new Map<string, Map<Author, Receipt>>();
  readonly #unwritten = new Set<Receipt>();
  /** Each author's latest, until the replica has their steps. */
  #pending: readonly Receipt[] = [];

  /** @param stepsOf how many steps of an author the replica has */
  constructor(stepsOf: (author: Author) => number) {
    this.#stepsOf = stepsOf;
  }

  /** Takes the receipts of a delivery that is about to be applied. */
  expect(receipts: readonly Receipt[]): void {
    this.#settle();
    const authors = new Set(receipts.map(({ author }) => author));
    this.#pending = [...this.#pending.filter(({ author }) => !authors.has(author)), ...receipts];
  }

  /** Takes the receipts of something in the log, once all before it has been applied. */
  restore(stored: Uint8Array): void {
    if (stored[0] !== RecordKind.RECEIPTS) return;
    for (const receipt of readReceipts(new ByteReader(stored.subarray(1))))
      if (this.#hasStepsOf(receipt)) this.#keep(receipt);
  }

  all(): Receipt[] {
    this.#settle();
    return [...this.#keptByIssuer.values()].flatMap((kept) => [...kept.values()]);
  }

  /** The next record will hold them all, for a log that is begun again or compacted. */
  markAllUnwritten(): void {
    for (const receipt of this.all()) this.#unwritten.add(receipt);
  }

  /** A record of those that the log lacks. The log may have a delivery before the replica does. */
  takeUnwritten(): Uint8Array | undefined {
    this.#settle();
    const receipts = [...this.#unwritten, ...this.#pending];
    this.#unwritten.clear();
    return receipts.length === 0 ? undefined : recordOf(receipts);
  }

  recordOfAll(): Uint8Array {
    return recordOf(this.all());
  }

  #settle(): void {
    this.#pending = this.#pending.filter((receipt) => {
      if (!this.#hasStepsOf(receipt)) return true;
      if (this.#keep(receipt)) this.#unwritten.add(receipt);
      return false;
    });
  }

  #hasStepsOf({ author, count }: Receipt): boolean {
    return count <= this.#stepsOf(author);
  }

  /** Returns whether it is the highest so far. */
  #keep(receipt: Receipt): boolean {
    const kept = this.#keptByIssuer.get(receipt.issuer) ?? new Map<Author, Receipt>();
    const before = kept.get(receipt.author);
    if (before && before.count >= receipt.count) return false;
    if (before) this.#unwritten.delete(before);
    this.#keptByIssuer.set(receipt.issuer, kept.set(receipt.author, receipt));
    return true;
  }
}

function recordOf(receipts: readonly Receipt[]): Uint8Array {
  return writeReceipts(new ByteWriter().writeByte(RecordKind.RECEIPTS), receipts).toBytes();
}
