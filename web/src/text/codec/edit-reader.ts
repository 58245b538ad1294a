import { checkArgument } from "../edit/checks";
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
import { SECTIONS, type Section } from "../edit/section";
import type { AuthorTable } from "./author-table";
import type { ByteReader } from "./byte-reader";
import type { Columns } from "./columns";
import { folded, Head } from "./edit-header";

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
    const head = this.#in.heads.readByte();
    if (!(head & Head.SAME_AUTHOR)) this.#author = this.#readAuthor(this.#in.authors);
    checkArgument(this.#author >= 0, "the first edit has no author");
    const number =
      head & Head.NEXT_NUMBER ? (this.#next[this.#author] ?? 0) : this.#in.numbers.readInt();
    const stamp = head & Head.STAMPED ? this.#readStamp() : undefined;
    const edit = this.#readRest(head, number, stamp);
    if (stamp && this.#isEditTransaction) {
      checkArgument(edit.end - number > 1, "a transaction has fewer than two steps");
      stamp.transactionSteps = edit.end - number;
    }
    this.#next[this.#author] = edit.end;
    return edit;
  }

  #readRest(head: number, number: number, stamp: CausalStamp | undefined): Edit {
    const author = this.#table.get(this.#author);
    const { text } = this.#in;
    const kind = head & Head.KIND;
    switch (kind) {
      case Head.FIELD:
        return head & Head.ANNOTATION
          ? annotationEdit(author, number, stamp, (head & Head.PRIVILEGED) !== 0, text.readString())
          : fieldEdit(author, number, stamp, text.readString(), text.readString());
      case Head.SIGN_OFF:
        return signOffEdit(author, number, stamp, text.readString());
      case Head.DELETE_FORWARD:
      case Head.DELETE_BACKWARD: {
        const last = this.#readTarget(head, number);
        const to = last.number + 1;
        const target = idRange(last.author, to - this.#readSize(head), to);
        return deleteEdit(author, number, stamp, target, kind === Head.DELETE_BACKWARD);
      }
      default: {
        let parent: Id | undefined;
        let root: Section | undefined;
        if (kind === Head.CONTINUE) parent = id(author, number - 1);
        else if (kind !== Head.AT_ROOT) parent = this.#readTarget(head, number);
        else if (head & Head.OTHER_ROOT) root = this.#readOtherRoot();
        const side = kind === Head.LEFT_OF ? "left" : "right";
        return insertEdit(
          author,
          number,
          stamp,
          parent,
          side,
          text.readUtf8(this.#readSize(head)),
          root,
        );
      }
    }
  }

  #readStamp(): CausalStamp & { transactionSteps: number } {
    const { times, sawAuthors, sawSteps } = this.#in;
    this.#lastSeconds += times.readSigned();
    const shape = sawAuthors.readByte();
    this.#isEditTransaction = (shape & Head.EDIT_IS_TRANSACTION) !== 0;
    let transactionSteps = 0;
    if (shape & Head.COUNTED_TRANSACTION) {
      transactionSteps = this.#in.sizes.readInt();
      checkArgument(
        transactionSteps > 0 && !this.#isEditTransaction,
        "a transaction has no one size",
      );
    }
    const saw = new Array<Id>((shape & Head.SAW_COUNT) >> 1);
    for (let i = 0; i < saw.length; i++) {
      const owner =
        i === 0 && shape & Head.FOLLOWS_LAST_STAMP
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

  #readTarget(head: number, number: number): Id {
    const { targetAuthors, targetSteps } = this.#in;
    return head & Head.OWN_TARGET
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

  #readSize(head: number): number {
    return head & Head.SIZE_ONE ? 1 : this.#in.sizes.readInt();
  }
}
