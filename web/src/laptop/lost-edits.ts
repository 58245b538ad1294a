import {
  type Author,
  type Edit,
  type History,
  type Id,
  packBatch,
  referencesOf,
  transactionEnd,
  type Version,
} from "../text";
import { Protocol } from "./protocol/protocol";
import type { Receipt } from "./protocol/receipt";
import type { Request } from "./protocol/request";

/**
 * The saved edits that this laptop has and a restored cluster lacks, on one subscription (R8): the
 * twin of Java's `LostEdits`.
 *
 * The laptop shows its receipts, and then only answers what the node fetches. Steps for which it has
 * no receipt that the node can check wait for their author, and so does whatever builds on them. If
 * that author is the user, the laptop offers the steps itself, and the return begins again once they are saved.
 */
export class LostEdits {
  /** Whether the node has yet to finish with the receipts that it was shown. */
  isReturning = false;
  /** Whether the cluster has saved other content under ids that this copy has. */
  differs = false;
  hasShownRecords = false;

  readonly #user: string;
  readonly #history: History;
  readonly #subscriptionId: number;
  readonly #send: (request: Request) => void;
  /** For other users' authors, the first step that the cluster lacks. */
  readonly #firstLacked = new Map<Author, number>();
  /** For each author that the node is fetching, the next step to send. */
  #next = new Map<Author, number>();
  /** For the user's authors, the first step that was not known to be saved when the return began. */
  #firstOwnUnsaved = new Map<Author, number>();
  /** The authors that the node has fetched. */
  #fetched = new Set<Author>();
  /** The user's steps for which it had to leave some of those behind. */
  #neededOwn: readonly Id[] = [];

  constructor(
    user: string,
    history: History,
    subscriptionId: number,
    send: (request: Request) => void,
  ) {
    this.#user = user;
    this.#history = history;
    this.#subscriptionId = subscriptionId;
    this.#send = send;
  }

  /** Whether the cluster lacks any of other users' steps. */
  get areLacked(): boolean {
    return this.#firstLacked.size > 0;
  }

  /** The users whose steps this laptop cannot return. */
  get awaitedUsers(): string[] {
    if (this.isReturning || !this.areLacked) return [];
    const awaited = [...this.#firstLacked.keys()].filter(
      (author) => this.#neededOwn.length === 0 || !this.#fetched.has(author),
    );
    return [...new Set(awaited.map(({ user }) => user))].sort();
  }

  /** Whether a step of the user's that held up the return has been saved, so that more can follow. */
  mustBeginAgain(acknowledged: Version): boolean {
    if (!this.areLacked || this.differs) return false;
    return this.#neededOwn.some(({ author, number }) => number < (acknowledged.get(author) ?? 0));
  }

  /**
   * Shows the receipts for steps that are lacked, and all that an earlier cluster issued. Those
   * reveal a copy that differs, and tell the node whether the story has changed since the restore.
   */
  begin(
    firstLacked: readonly Id[],
    firstUnacknowledged: Iterable<[Author, number]>,
    receipts: readonly Receipt[],
    issuer: string,
  ): void {
    this.#firstOwnUnsaved = new Map(firstUnacknowledged);
    const lacked = new Map(firstLacked.map(({ author, number }) => [author, number]));
    for (const [author, number] of lacked) {
      if (author.user === this.#user) this.#firstOwnUnsaved.set(author, number);
      else if (number < this.#history.count(author)) this.#firstLacked.set(author, number);
    }
    const shown = receipts.filter(
      (it) => it.issuer !== issuer || it.count > (lacked.get(it.author) ?? Infinity),
    );
    this.isReturning = shown.length > 0;
    while (shown.length > 0) {
      const receipts = shown.splice(0, Protocol.RECEIPTS_PER_MESSAGE);
      const more = shown.length > 0;
      this.#send({ kind: "showReceipts", subscriptionId: this.#subscriptionId, more, receipts });
    }
  }

  /**
   * Answers a Fetch that comes before Live, from a node that would turn this laptop away. It names
   * the access records that the cluster has lost.
   */
  showReceiptsOf(records: readonly Id[], all: readonly Receipt[]): void {
    const authors = new Set(records.map(({ author }) => author));
    const receipts = all
      .filter(({ author }) => authors.has(author))
      .slice(0, Protocol.RECEIPTS_PER_MESSAGE);
    this.hasShownRecords = true;
    this.#send({
      kind: "showReceipts",
      subscriptionId: this.#subscriptionId,
      more: false,
      receipts,
    });
  }

  /** @param from where to begin, or nothing to go on */
  onFetch(from: readonly Id[]): void {
    if (from.length > 0) this.#next = new Map(from.map(({ author, number }) => [author, number]));
    const next = this.#next;
    const edits = this.#history.lacking(
      (author) => next.get(author) ?? Infinity,
      Protocol.OFFER_WEIGHT,
      next.keys(),
    );
    for (const { author, end } of edits) next.set(author, end);
    this.#send({ kind: "return", subscriptionId: this.#subscriptionId, batch: packBatch(edits) });
  }

  /** @param firstUnsaved of each author that was fetched, which the stream may have yet to show */
  onReturned(firstUnsaved: readonly Id[], differing: readonly Author[]): void {
    this.onSaved(firstUnsaved.map(({ author, number }) => ({ author, end: number })));
    this.isReturning = false;
    this.differs ||= differing.length > 0;
    this.#fetched = new Set(firstUnsaved.map(({ author }) => author));
    this.#neededOwn = firstUnsaved
      .filter(({ author }) => this.#firstLacked.has(author))
      .flatMap((step) => this.#transactionAt(step))
      .flatMap(referencesOf)
      .filter(({ author, number }) => number >= (this.#firstOwnUnsaved.get(author) ?? Infinity));
  }

  #transactionAt({ author, number }: Id): Edit[] {
    return this.#history
      .editsOf(author, number, Infinity)
      .slice(0, 1)
      .flatMap((first) => this.#history.editsOf(author, number, transactionEnd(first)));
  }

  /** The cluster has saved these authors this far, whoever brought the steps. */
  onSaved(ends: readonly { author: Author; end: number }[]): void {
    for (const { author, end } of ends) {
      if (end >= this.#history.count(author)) this.#firstLacked.delete(author);
      else if (end > (this.#firstLacked.get(author) ?? Infinity))
        this.#firstLacked.set(author, end);
    }
  }

  /** Whether `edit` refers to a step that is lacked. A node could only hold it, and seem slow. */
  holdsUp(edit: Edit): boolean {
    return (
      this.areLacked &&
      referencesOf(edit).some(
        ({ author, number }) => number >= (this.#firstLacked.get(author) ?? Infinity),
      )
    );
  }
}
