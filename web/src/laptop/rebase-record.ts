import {
  Author,
  ByteReader,
  ByteWriter,
  type Caret,
  decodeRows,
  type Edit,
  encodeBatch,
  type Id,
} from "../text";
import { RecordKind } from "./store/stored-batches";

/** What stands for a withdrawn step: its copy, or for a deleted character the one to its left. */
export interface Successor extends Caret {
  readonly isCopy: boolean;
}

/** From a step of the user's, how many, and the first one's successor. Copies follow each other. */
type Run = [
  nonce: string,
  from: number,
  count: number,
  isCopy: boolean,
  left?: [string, string, number],
];

/**
 * What one rebase took out, and what now stands for each of those steps. It stays in the story's log,
 * so that a tab can bring its keys over however many rebases it has slept through.
 */
export class RebaseRecord {
  readonly #successors = new Map<Author, Map<number, Successor>>();

  /** @param successor the author of the copies */
  constructor(
    readonly withdrawn: readonly Edit[],
    readonly successor: Author,
  ) {}

  static read(stored: Uint8Array): RebaseRecord {
    const from = new ByteReader(stored.subarray(1));
    from.readVarint();
    const record = new RebaseRecord(
      decodeRows(from.readBytes(), Infinity).edits(),
      from.readAuthor(),
    );
    const runs: Run[] = JSON.parse(from.readString());
    for (const [nonce, first, count, isCopy, left] of runs) {
      for (let i = 0; i < count; i++) {
        record.set(
          { author: Author.of(record.successor.user, nonce), number: first + i },
          {
            isCopy,
            left: left
              ? { author: Author.of(left[0], left[1]), number: left[2] + (isCopy ? i : 0) }
              : undefined,
          },
        );
      }
    }
    return record;
  }

  /** @param turn the log's `timesSetAside` after this rebase */
  toBytes(turn: number): Uint8Array {
    const runs: Run[] = [];
    for (const [{ nonce }, successors] of this.#successors) {
      for (const [number, successor] of successors) {
        const { isCopy, left } = successor;
        const run = runs.at(-1);
        if (
          run?.[0] === nonce &&
          run[1] + run[2] === number &&
          goesOn(successors.get(number - 1), successor)
        )
          run[2]++;
        else
          runs.push([
            nonce,
            number,
            1,
            isCopy,
            left && [left.author.user, left.author.nonce, left.number],
          ]);
      }
    }
    return new ByteWriter()
      .writeByte(RecordKind.REBASE)
      .writeVarint(turn)
      .writeBytes(encodeBatch(this.withdrawn))
      .writeAuthor(this.successor)
      .writeString(JSON.stringify(runs))
      .toBytes();
  }

  set({ author, number }: Id, successor: Successor): void {
    this.#successors.set(
      author,
      (this.#successors.get(author) ?? new Map()).set(number, successor),
    );
  }

  has({ author, number }: Id): boolean {
    return this.#successors.get(author)?.has(number) ?? false;
  }

  /** Takes a caret from before the rebase to the same place in the text. */
  follow({ left, isCopy = true }: Caret & { isCopy?: boolean }): Successor {
    const next = left && this.#successors.get(left.author)?.get(left.number);
    return next ? { left: next.left, isCopy: isCopy && next.isCopy } : { left, isCopy };
  }
}

/** Undefined if `stored` is no record of a rebase. */
export function turnOfRebase(stored: Uint8Array): number | undefined {
  return stored[0] === RecordKind.REBASE
    ? new ByteReader(stored.subarray(1)).readVarint()
    : undefined;
}

function goesOn(before: Successor | undefined, { isCopy, left }: Successor): boolean {
  return (
    before?.isCopy === isCopy &&
    before.left?.author === left?.author &&
    (left?.number ?? 0) - (before.left?.number ?? 0) === Number(isCopy)
  );
}
