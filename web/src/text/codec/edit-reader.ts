import {
  annotationEdit,
  BASE_WEIGHT,
  checkStamp,
  DELETE_WEIGHT,
  type Edit,
  fieldEdit,
  insertEdit,
  signOffEdit,
  stampWeight,
  weightOf,
} from "../edit/edit";
import { EditRows, Row, RowKind, UNSTAMPED } from "../edit/edit-rows";
import { checkStep, id } from "../edit/id";
import { checkArgument } from "../edit/preconditions";
import { SECTIONS, type Section } from "../edit/section";
import type { AuthorTable } from "./author-table";
import type { ByteReader } from "./byte-reader";
import type { Columns } from "./columns";
import { EditHeader, folded } from "./edit-header";

/** Reads the edits of one batch into rows, as the mirror of `EditWriter`. */
export class EditReader {
  readonly rows: EditRows;
  readonly #in: Columns<ByteReader>;
  readonly #table: AuthorTable;
  /** Where each author's last edit in this batch ended, by the author's number in the table. */
  readonly #next: number[] = [];
  #author = -1;
  #lastStamper = -1;
  #lastSeconds = 0;
  /** Whether the last stamp's transaction is as long as its edit, which is read after it. */
  #isEditTransaction = false;

  /** @param count how many edits the batch claims to have */
  constructor(columns: Columns<ByteReader>, table: AuthorTable, count: number) {
    this.#in = columns;
    this.#table = table;
    const capacity = Math.min(count, columns.headers.bytes.length);
    this.rows = new EditRows(capacity, table.authors, columns.text.bytes);
  }

  /** Adds a row. @throws RangeError or MalformedError if the bytes are bad */
  read(): void {
    const { rows } = this;
    const header = this.#in.headers.readByte();
    if (!(header & EditHeader.SAME_AUTHOR)) this.#author = this.#readAuthor(this.#in.authors);
    checkArgument(this.#author >= 0, "the first edit has no author");
    const number =
      header & EditHeader.NEXT_NUMBER
        ? (this.#next[this.#author] as number)
        : this.#in.numbers.readInt();
    this.#set(Row.AUTHOR, this.#author);
    this.#set(Row.NUMBER, number);
    this.#set(Row.SAW_FROM, rows.saw.length);
    this.#set(Row.TRANSACTION, header & EditHeader.STAMPED ? this.#readStamp(number) : UNSTAMPED);
    this.#set(Row.SAW_TO, rows.saw.length);
    this.#readRest(header, number);
    this.#next[this.#author] = this.#get(Row.END);
    rows.weight += this.#get(Row.WEIGHT);
    rows.length++;
  }

  #readRest(header: number, number: number): void {
    const kind = header & EditHeader.KIND;
    if (kind === EditHeader.FIELD || kind === EditHeader.SIGN_OFF || kind === EditHeader.AT_ROOT) {
      this.#keepObject(this.#readUntargeted(header, number));
      return;
    }
    const target = this.#readTarget(header, number);
    const size = this.#readSize(header);
    checkArgument(size > 0, "an edit is empty");
    if (kind === EditHeader.DELETE_FORWARD || kind === EditHeader.DELETE_BACKWARD) {
      const isBackward = kind === EditHeader.DELETE_BACKWARD && size > 1;
      this.#set(Row.KIND, isBackward ? RowKind.BACKWARD : RowKind.FORWARD);
      this.#set(Row.TARGET_STEP, checkStep(target + 1 - size));
      this.#finishRow(number, size, DELETE_WEIGHT);
      return;
    }
    const offset = this.#in.text.skipAscii(size);
    if (offset >= 0) {
      this.#set(Row.KIND, kind === EditHeader.LEFT_OF ? RowKind.LEFT : RowKind.RIGHT);
      this.#set(Row.TARGET_STEP, target);
      this.#set(Row.CONTENT, offset);
      this.#finishRow(number, size, size);
      return;
    }
    const author = this.#table.get(this.#author);
    const parent = id(this.#table.get(this.#get(Row.TARGET_AUTHOR)), target);
    const side = kind === EditHeader.LEFT_OF ? "left" : "right";
    const text = this.#in.text.readUtf8(size);
    this.#keepObject(insertEdit(author, number, undefined, parent, side, text));
  }

  /** Without its stamp. */
  #readUntargeted(header: number, number: number): Edit {
    const author = this.#table.get(this.#author);
    const { text } = this.#in;
    switch (header & EditHeader.KIND) {
      case EditHeader.FIELD: {
        const isPrivileged = (header & EditHeader.PRIVILEGED) !== 0;
        return header & EditHeader.ANNOTATION
          ? annotationEdit(author, number, undefined, isPrivileged, text.readString())
          : fieldEdit(author, number, undefined, text.readString(), text.readString());
      }
      case EditHeader.SIGN_OFF:
        return signOffEdit(author, number, undefined, text.readString());
      default: {
        const root = header & EditHeader.OTHER_ROOT ? this.#readOtherRoot() : undefined;
        const inserted = text.readUtf8(this.#readSize(header));
        return insertEdit(author, number, undefined, undefined, "right", inserted, root);
      }
    }
  }

  #keepObject(unstamped: Edit): void {
    const { rows } = this;
    const { number, end } = unstamped;
    this.#set(Row.KIND, RowKind.OBJECT);
    this.#set(Row.CONTENT, rows.objects.length);
    this.#finishRow(number, end - number, weightOf(unstamped) - BASE_WEIGHT);
    rows.objects.push({ ...unstamped, stamp: rows.stamp(rows.length) });
  }

  #finishRow(number: number, size: number, contentWeight: number): void {
    checkStep(number + size - 1);
    this.#set(Row.END, number + size);
    let weight = BASE_WEIGHT + contentWeight;
    if (this.#get(Row.TRANSACTION) !== UNSTAMPED) {
      weight += stampWeight((this.#get(Row.SAW_TO) - this.#get(Row.SAW_FROM)) >> 1);
      if (this.#isEditTransaction) {
        checkArgument(size > 1, "a transaction has fewer than two steps");
        this.#set(Row.TRANSACTION, size);
      }
    }
    this.#set(Row.WEIGHT, weight);
  }

  /** Returns the steps of the transaction, if the stamp counts them, and otherwise 0. */
  #readStamp(number: number): number {
    const { times, sawAuthors, sawSteps } = this.#in;
    const { rows } = this;
    this.#lastSeconds += times.readSigned();
    const shape = sawAuthors.readByte();
    this.#isEditTransaction = (shape & EditHeader.EDIT_IS_TRANSACTION) !== 0;
    let transactionSteps = 0;
    if (shape & EditHeader.COUNTED_TRANSACTION) {
      transactionSteps = this.#in.sizes.readInt();
      checkArgument(
        transactionSteps > 0 && !this.#isEditTransaction,
        "a transaction has no one size",
      );
    }
    const sawCount = (shape & EditHeader.SAW_COUNT) >> 1;
    checkStamp(number, this.#lastSeconds, sawCount, transactionSteps);
    for (let i = 0; i < sawCount; i++) {
      const owner =
        i === 0 && shape & EditHeader.FOLLOWS_LAST_STAMP
          ? this.#lastStamper
          : this.#readAuthor(sawAuthors);
      checkArgument(owner >= 0, "the first stamp follows another");
      checkArgument(owner !== this.#author, "a stamp names its own author");
      rows.saw.push(owner, this.#readStep(sawSteps, owner));
    }
    this.#lastStamper = this.#author;
    rows.seconds[rows.length] = this.#lastSeconds;
    return transactionSteps;
  }

  #readOtherRoot(): Section {
    const number = this.#in.targetSteps.readInt();
    checkArgument(0 < number && number < SECTIONS.length, "there is no such section");
    return SECTIONS[number] as Section;
  }

  /** Returns the step of an insert's parent or of a delete's highest character, and sets its author. */
  #readTarget(header: number, number: number): number {
    const { targetAuthors, targetSteps } = this.#in;
    const continues = (header & EditHeader.KIND) === EditHeader.CONTINUE;
    if (continues || header & EditHeader.OWN_TARGET) {
      this.#set(Row.TARGET_AUTHOR, this.#author);
      return checkStep(number - 1 - (continues ? 0 : targetSteps.readInt()));
    }
    const owner = this.#readAuthor(targetAuthors);
    const step = this.#readStep(targetSteps, owner);
    checkArgument(
      owner !== this.#author || step < number,
      "an edit refers to itself or to a later step",
    );
    this.#set(Row.TARGET_AUTHOR, owner);
    return step;
  }

  #readAuthor(column: ByteReader): number {
    const number = column.readInt();
    checkArgument(number <= this.#table.size, "an author is not in the table");
    if (number === this.#table.size) this.#table.add(this.#in.newAuthors.readAuthor());
    while (this.#next.length <= number) this.#next.push(0);
    return number;
  }

  #readStep(column: ByteReader, owner: number): number {
    return checkStep(folded(column.readInt(), this.#next[owner] as number));
  }

  #readSize(header: number): number {
    return header & EditHeader.SIZE_ONE ? 1 : this.#in.sizes.readInt();
  }

  /** In the row that is being read. */
  #get(column: number): number {
    return this.rows.get(this.rows.length, column);
  }

  #set(column: number, value: number): void {
    this.rows.ints[this.rows.length * Row.SIZE + column] = value;
  }
}
