import type { Author } from "../edit/author";
import { type CausalStamp, continuesRun, type Delete, type Edit, type Insert } from "../edit/edit";
import { SECTIONS } from "../edit/section";
import { utf8 } from "../edit/unicode";
import type { AuthorTable } from "./author-table";
import type { ByteWriter } from "./byte-writer";
import type { Columns } from "./columns";
import { EditHeader, folded } from "./edit-header";

/** Writes the edits of one batch as `docs/integrate/encoding.md` describes. `EditReader` is its mirror. */
export class EditWriter {
  readonly #out: Columns<ByteWriter>;
  readonly #table: AuthorTable;
  /** Where each author's last edit in this batch ended. */
  readonly #next = new Map<Author, number>();
  #author: Author | undefined;
  #lastStamper: Author | undefined;
  #lastSeconds = 0;

  constructor(columns: Columns<ByteWriter>, table: AuthorTable) {
    this.#out = columns;
    this.#table = table;
  }

  write(edit: Edit): void {
    switch (edit.kind) {
      case "insert":
        this.#writeInsert(edit);
        break;
      case "delete":
        this.#writeDelete(edit);
        break;
      case "field":
        this.#writeStart(edit, EditHeader.FIELD);
        this.#out.text.writeString(edit.name).writeString(edit.value);
        break;
      case "sign-off":
        this.#writeStart(edit, EditHeader.SIGN_OFF);
        this.#out.text.writeString(edit.statement);
        break;
      case "annotation":
        this.#writeStart(
          edit,
          EditHeader.FIELD | EditHeader.ANNOTATION | (edit.privileged ? EditHeader.PRIVILEGED : 0),
        );
        this.#out.text.writeString(edit.body);
        break;
    }
    this.#next.set(edit.author, edit.end);
  }

  #writeInsert(edit: Insert): void {
    const text = utf8(edit.text);
    const { parent, root } = edit;
    if (root && root !== "body") {
      this.#writeStart(edit, EditHeader.AT_ROOT | EditHeader.OTHER_ROOT | sizeFlag(text.length));
      this.#out.targetSteps.writeVarint(SECTIONS.indexOf(root));
    } else if (!parent || continuesRun(edit)) {
      this.#writeStart(
        edit,
        (parent ? EditHeader.CONTINUE : EditHeader.AT_ROOT) | sizeFlag(text.length),
      );
    } else {
      const kind = edit.side === "left" ? EditHeader.LEFT_OF : EditHeader.RIGHT_OF;
      this.#writeStart(edit, kind | ownFlag(edit, parent.author) | sizeFlag(text.length));
      this.#writeTarget(edit, parent.author, parent.number);
    }
    this.#writeSize(text.length);
    this.#out.text.writeRaw(text);
  }

  #writeDelete(edit: Delete): void {
    const { author, from, to } = edit.target;
    const kind = edit.backward ? EditHeader.DELETE_BACKWARD : EditHeader.DELETE_FORWARD;
    this.#writeStart(edit, kind | ownFlag(edit, author) | sizeFlag(to - from));
    this.#writeTarget(edit, author, to - 1);
    this.#writeSize(to - from);
  }

  #writeStart({ author, number, end, stamp }: Edit, header: number): void {
    const isSame = author === this.#author;
    const isNext = number === (this.#next.get(author) ?? 0);
    this.#author = author;
    this.#out.headers.writeByte(
      header |
        (stamp ? EditHeader.STAMPED : 0) |
        (isSame ? EditHeader.SAME_AUTHOR : 0) |
        (isNext ? EditHeader.NEXT_NUMBER : 0),
    );
    if (!isSame) this.#writeAuthor(this.#out.authors, author);
    if (!isNext) this.#out.numbers.writeVarint(number);
    if (stamp) this.#writeStamp(stamp, end - number);
  }

  #writeStamp({ epochSeconds, saw, transactionSteps }: CausalStamp, editSteps: number): void {
    const { times, sawAuthors, sawSteps } = this.#out;
    const followsLast = saw.length > 0 && saw[0]?.author === this.#lastStamper;
    times.writeSigned(epochSeconds - this.#lastSeconds);
    const isCounted = transactionSteps > 0 && transactionSteps !== editSteps;
    sawAuthors.writeByte(
      (2 * saw.length) |
        (followsLast ? EditHeader.FOLLOWS_LAST_STAMP : 0) |
        (isCounted ? EditHeader.COUNTED_TRANSACTION : 0) |
        (transactionSteps === editSteps ? EditHeader.EDIT_IS_TRANSACTION : 0),
    );
    if (isCounted) this.#out.sizes.writeVarint(transactionSteps);
    saw.forEach(({ author, number }, i) => {
      if (i > 0 || !followsLast) this.#writeAuthor(sawAuthors, author);
      this.#writeStep(sawSteps, author, number);
    });
    this.#lastSeconds = epochSeconds;
    this.#lastStamper = this.#author;
  }

  #writeTarget(edit: Edit, owner: Author, step: number): void {
    if (owner === edit.author) {
      this.#out.targetSteps.writeVarint(edit.number - 1 - step);
    } else {
      this.#writeAuthor(this.#out.targetAuthors, owner);
      this.#writeStep(this.#out.targetSteps, owner, step);
    }
  }

  #writeAuthor(column: ByteWriter, author: Author): void {
    const number = this.#table.numberOf(author);
    column.writeVarint(number);
    if (number === this.#table.size) {
      this.#out.newAuthors.writeAuthor(author);
      this.#table.add(author);
    }
  }

  #writeStep(column: ByteWriter, owner: Author, step: number): void {
    column.writeVarint(folded(step, this.#next.get(owner) ?? 0));
  }

  #writeSize(size: number): void {
    if (size !== 1) this.#out.sizes.writeVarint(size);
  }
}

function ownFlag(edit: Edit, owner: Author): number {
  return owner === edit.author ? EditHeader.OWN_TARGET : 0;
}

function sizeFlag(size: number): number {
  return size === 1 ? EditHeader.SIZE_ONE : 0;
}
