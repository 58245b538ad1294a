import { type Author, firstPassing, type ReadonlyReplica } from "../../laptop";
import { had, stepOf } from "./steps";

/** An author's steps are taken in blocks of 2 to this power. One who has fewer steps than a block gets no table. */
const BLOCK_BITS = 11;
/** Working out an entry costs about as much as asking this many times. */
const ASKS_BEFORE_WORK = 8;

// An entry, for the steps of one other author. All zeros say nothing.
/** Every step of the block had those below this one. */
export const PAST_TO = 0;
/** Those from here up to `UNAWARE_TO` are unaware of every step of the block. */
export const UNAWARE_FROM = 1;
export const UNAWARE_TO = 2;
/** Those from here up to `FUTURE_TO` had every step of the block. */
export const FUTURE_FROM = 3;
export const FUTURE_TO = 4;
const ASKS = 5;
export const ENTRY_SIZE = 6;

/** What one block of an author's steps, as a whole, knew of each other author and was known by. */
export interface AwarenessTable {
  readonly author: Author;
  readonly first: number;
  readonly last: number;
  /** An entry for each author, by the index of their log. */
  readonly entries: Int32Array;
}

/**
 * Remembers who had seen what, so that most steps are placed in time by two comparisons: all through an offline
 * afternoon, a writer has the same steps of everybody else. It holds only while authors keep their indexes.
 */
export class Awareness {
  readonly #replica: ReadonlyReplica;
  readonly #tables = new Map<Author, AwarenessTable[]>();

  constructor(replica: ReadonlyReplica) {
    this.#replica = replica;
  }

  /** The table that speaks for an author's steps from `first` to `last`, if any does. */
  tableOf(author: Author, first: number, last: number): AwarenessTable | undefined {
    const { logs } = this.#replica.history;
    const { count } = logs.of(author);
    if (count >> BLOCK_BITS === 0) return undefined;
    let tables = this.#tables.get(author);
    if (!tables) {
      tables = [];
      this.#tables.set(author, tables);
    }
    const block = first >> BLOCK_BITS;
    tables[block] ??= {
      author,
      first: block << BLOCK_BITS,
      last: Math.min((block + 1) << BLOCK_BITS, count) - 1,
      entries: new Int32Array(logs.all.length * ENTRY_SIZE),
    };
    return last <= tables[block].last ? tables[block] : undefined;
  }

  /** A table's entry for this author has not answered. Once that has happened often, it is worked out. */
  onMiss(table: AwarenessTable, log: number): void {
    const { entries } = table;
    const at = log * ENTRY_SIZE;
    if (at >= entries.length || (entries[at + ASKS] as number)++ !== ASKS_BEFORE_WORK) return;
    const replica = this.#replica;
    const { author, count } = replica.history.logs.at(log);
    const first = stepOf(replica, table.author, table.first);
    const last = stepOf(replica, table.author, table.last);
    const other = (step: number) => stepOf(replica, author, step);
    // As in `EditRun`, a transaction has seen what its last stamp shows.
    const endOf = (step: number) =>
      other((replica.history.transactionOf(author, step)?.to ?? step + 1) - 1);
    const firstFrom = (from: number, test: (step: number) => boolean) => {
      if (from === count || test(from)) return from;
      return test(count - 1) ? firstPassing(from + 1, count - 1, test) : count;
    };
    const pastTo = firstFrom(0, (step) => !had(replica, first, other(step)));
    const unawareFrom = firstFrom(pastTo, (step) => !had(replica, last, other(step)));
    const unawareTo = firstFrom(unawareFrom, (step) => had(replica, endOf(step), first));
    const futureFrom = firstFrom(unawareTo, (step) => had(replica, endOf(step), last));
    entries[at + PAST_TO] = pastTo;
    entries[at + UNAWARE_FROM] = unawareFrom;
    entries[at + UNAWARE_TO] = unawareTo;
    entries[at + FUTURE_FROM] = futureFrom;
    entries[at + FUTURE_TO] = count;
  }
}
