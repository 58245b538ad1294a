import type { Author } from "./author";
import { type CausalStamp, deleteEdit, type Edit, insertEdit } from "./edit";
import { type Id, id, idRange } from "./id";
import { asciiText } from "./unicode";

/** Where each integer is in a row. Authors are indexes into `EditRows.authors`. */
export const Row = {
  KIND: 0,
  AUTHOR: 1,
  NUMBER: 2,
  END: 3,
  WEIGHT: 4,
  /** The stamp's `transactionSteps`, or `UNSTAMPED`. */
  TRANSACTION: 5,
  /** The stamp's entries in `EditRows.saw`. */
  SAW_FROM: 6,
  SAW_TO: 7,
  /** An insert's parent, or the lowest character that a delete deletes. */
  TARGET_AUTHOR: 8,
  TARGET_STEP: 9,
  /** Where an insert's text begins in `EditRows.text`, or an index into `EditRows.objects`. */
  CONTENT: 10,
  SIZE: 11,
} as const;

export const RowKind = { RIGHT: 0, LEFT: 1, FORWARD: 2, BACKWARD: 3, OBJECT: 4 } as const;
export const UNSTAMPED = -1;

/**
 * The valid edits of one batch, as rows of integers, so that a long story can be loaded without an
 * object for each edit. Only deletes, and inserts of ASCII beside a character, are wholly in their
 * rows. Any other edit is also kept as an object. `EditReader` fills it in.
 */
export class EditRows {
  static readonly NONE = new EditRows(0, [], new Uint8Array());

  readonly ints: Int32Array;
  /** By row, the stamp's time. */
  readonly seconds: Float64Array;
  /** Pairs of an author and a step. */
  readonly saw: number[] = [];
  readonly objects: Edit[] = [];
  length = 0;
  weight = 0;

  constructor(
    capacity: number,
    readonly authors: readonly Author[],
    readonly text: Uint8Array,
  ) {
    this.ints = new Int32Array(capacity * Row.SIZE);
    this.seconds = new Float64Array(capacity);
  }

  get(row: number, column: number): number {
    return this.ints[row * Row.SIZE + column] as number;
  }

  /** Whether each transaction that begins here also ends here, with no other edit inside it. */
  get hasWholeTransactions(): boolean {
    for (let row = 0; row < this.length; row++) {
      const until = this.get(row, Row.NUMBER) + this.get(row, Row.TRANSACTION);
      for (; this.get(row, Row.END) < until; row++) {
        const goesOn =
          row + 1 < this.length &&
          this.get(row + 1, Row.AUTHOR) === this.get(row, Row.AUTHOR) &&
          this.get(row + 1, Row.NUMBER) === this.get(row, Row.END) &&
          this.get(row + 1, Row.NUMBER) + this.get(row + 1, Row.TRANSACTION) <= until;
        if (!goesOn) return false;
      }
    }
    return true;
  }

  /** For each author with an edit here, the steps from their lowest to their highest. */
  extents(): Pick<Edit, "author" | "number" | "end">[] {
    const byAuthor = new Array<{ author: Author; number: number; end: number }>(
      this.authors.length,
    );
    for (let row = 0; row < this.length; row++) {
      const author = this.get(row, Row.AUTHOR);
      const number = this.get(row, Row.NUMBER);
      byAuthor[author] ??= { author: this.#author(author), number, end: number };
      const extent = byAuthor[author];
      extent.number = Math.min(extent.number, number);
      extent.end = Math.max(extent.end, this.get(row, Row.END));
    }
    return byAuthor.filter(Boolean);
  }

  edits(): Edit[] {
    return Array.from({ length: this.length }, (_, row) => this.edit(row));
  }

  edit(row: number): Edit {
    const kind = this.get(row, Row.KIND);
    const content = this.get(row, Row.CONTENT);
    if (kind === RowKind.OBJECT) return this.objects[content] as Edit;
    const author = this.#author(this.get(row, Row.AUTHOR));
    const number = this.get(row, Row.NUMBER);
    const size = this.get(row, Row.END) - number;
    const owner = this.#author(this.get(row, Row.TARGET_AUTHOR));
    const step = this.get(row, Row.TARGET_STEP);
    if (kind === RowKind.FORWARD || kind === RowKind.BACKWARD) {
      const target = idRange(owner, step, step + size);
      return deleteEdit(author, number, this.stamp(row), target, kind === RowKind.BACKWARD);
    }
    const side = kind === RowKind.LEFT ? "left" : "right";
    const text = asciiText(this.text, content, size);
    return insertEdit(author, number, this.stamp(row), id(owner, step), side, text);
  }

  stamp(row: number): CausalStamp | undefined {
    const transactionSteps = this.get(row, Row.TRANSACTION);
    if (transactionSteps === UNSTAMPED) return undefined;
    const saw: Id[] = [];
    for (let at = this.get(row, Row.SAW_FROM); at < this.get(row, Row.SAW_TO); at += 2)
      saw.push(id(this.#author(this.saw[at] as number), this.saw[at + 1] as number));
    return { epochSeconds: this.seconds[row] as number, saw, transactionSteps };
  }

  #author(index: number): Author {
    return this.authors[index] as Author;
  }
}
