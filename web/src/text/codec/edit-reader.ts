import {
  annotationEdit,
  type CausalStamp,
  deleteEdit,
  type Edit,
  fieldEdit,
  insertEdit,
  signOffEdit,
} from "../edit/edit";
import { type Id, id, idRange } from "../edit/id";
import { checkArgument } from "../edit/preconditions";
import { SECTIONS, type Section } from "../edit/section";
import type { AuthorTable } from "./author-table";
import type { ByteReader } from "./byte-reader";
import type { Columns } from "./columns";
import { EditHeader, folded } from "./edit-header";

/** Reads the edits of one batch, as the mirror of `EditWriter`. */
export class EditReader {
  readonly #in: Columns<ByteReader>;
  readonly #table: AuthorTable;
  /** Where each author's last edit in this batch ended, by the author's number in the table. */
  readonly #next: number[] = [];
  #author = -1;
  #lastStamper = -1;
  #lastSeconds = 0;
  /** Whether the last stamp's transaction is as long as its edit, which is read after it. */
  #isEditTransaction = false;

  constructor(columns: Columns<ByteReader>, table: AuthorTable) {
    this.#in = columns;
    this.#table = table;
  }

  /** @throws RangeError or MalformedError if the bytes are bad */
  read(): Edit {
    const header = this.#in.headers.readByte();
    if (!(header & EditHeader.SAME_AUTHOR)) this.#author = this.#readAuthor(this.#in.authors);
    checkArgument(this.#author >= 0, "the first edit has no author");
    const number =
      header & EditHeader.NEXT_NUMBER
        ? (this.#next[this.#author] ?? 0)
        : this.#in.numbers.readInt();
    const stamp = header & EditHeader.STAMPED ? this.#readStamp() : undefined;
    const edit = this.#readRest(header, number, stamp);
    if (stamp && this.#isEditTransaction) {
      checkArgument(edit.end - number > 1, "a transaction has fewer than two steps");
      stamp.transactionSteps = edit.end - number;
    }
    this.#next[this.#author] = edit.end;
    return edit;
  }

  #readRest(header: number, number: number, stamp: CausalStamp | undefined): Edit {
    const author = this.#table.get(this.#author);
    const { text } = this.#in;
    const kind = header & EditHeader.KIND;
    switch (kind) {
      case EditHeader.FIELD:
        return header & EditHeader.ANNOTATION
          ? annotationEdit(
              author,
              number,
              stamp,
              (header & EditHeader.PRIVILEGED) !== 0,
              text.readString(),
            )
          : fieldEdit(author, number, stamp, text.readString(), text.readString());
      case EditHeader.SIGN_OFF:
        return signOffEdit(author, number, stamp, text.readString());
      case EditHeader.DELETE_FORWARD:
      case EditHeader.DELETE_BACKWARD: {
        const last = this.#readTarget(header, number);
        const to = last.number + 1;
        const target = idRange(last.author, to - this.#readSize(header), to);
        return deleteEdit(author, number, stamp, target, kind === EditHeader.DELETE_BACKWARD);
      }
      default: {
        let parent: Id | undefined;
        let root: Section | undefined;
        if (kind === EditHeader.CONTINUE) parent = id(author, number - 1);
        else if (kind !== EditHeader.AT_ROOT) parent = this.#readTarget(header, number);
        else if (header & EditHeader.OTHER_ROOT) root = this.#readOtherRoot();
        const side = kind === EditHeader.LEFT_OF ? "left" : "right";
        return insertEdit(
          author,
          number,
          stamp,
          parent,
          side,
          text.readUtf8(this.#readSize(header)),
          root,
        );
      }
    }
  }

  #readStamp(): CausalStamp & { transactionSteps: number } {
    const { times, sawAuthors, sawSteps } = this.#in;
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
    const saw = new Array<Id>((shape & EditHeader.SAW_COUNT) >> 1);
    for (let i = 0; i < saw.length; i++) {
      const owner =
        i === 0 && shape & EditHeader.FOLLOWS_LAST_STAMP
          ? this.#lastStamper
          : this.#readAuthor(sawAuthors);
      checkArgument(owner >= 0, "the first stamp follows another");
      saw[i] = this.#readStep(sawSteps, owner);
    }
    this.#lastStamper = this.#author;
    return { epochSeconds: this.#lastSeconds, saw, transactionSteps };
  }

  #readOtherRoot(): Section {
    const number = this.#in.targetSteps.readInt();
    checkArgument(0 < number && number < SECTIONS.length, "there is no such section");
    return SECTIONS[number] as Section;
  }

  #readTarget(header: number, number: number): Id {
    const { targetAuthors, targetSteps } = this.#in;
    return header & EditHeader.OWN_TARGET
      ? id(this.#table.get(this.#author), number - 1 - targetSteps.readInt())
      : this.#readStep(targetSteps, this.#readAuthor(targetAuthors));
  }

  #readAuthor(column: ByteReader): number {
    const number = column.readInt();
    checkArgument(number <= this.#table.size, "an author is not in the table");
    if (number === this.#table.size) this.#table.add(this.#in.newAuthors.readAuthor());
    return number;
  }

  #readStep(column: ByteReader, owner: number): Id {
    return id(this.#table.get(owner), folded(column.readInt(), this.#next[owner] ?? 0));
  }

  #readSize(header: number): number {
    return header & EditHeader.SIZE_ONE ? 1 : this.#in.sizes.readInt();
  }
}
