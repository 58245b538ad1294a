import type { Author } from "./author";
import { BlindSpots } from "./blind-spots";
import { textOf } from "./characters";
import { checkArgument } from "./checks";
import {
  continuesRun,
  type Delete,
  deleteEdit,
  type Edit,
  type Field,
  fieldEdit,
  type Insert,
  insertEdit,
} from "./edit";
import { History } from "./history";
import { type Id, type IdRange, id, idRange } from "./id";
import type { Piece } from "./piece";
import { type Admission, checkPrerequisites } from "./prerequisites";
import { type Deed, deed, Stretch } from "./stretch";
import { type Change, TextOrder } from "./text-order";

/** After this many markers in a row, a search is the quicker way to the next visible piece. */
const MARKERS_STEPPED_OVER = 32;

/**
 * A place in the text that others' edits do not move. It sticks to the character on its `left`,
 * even once that is deleted, or with none to the start.
 */
export interface Caret {
  readonly left: Id | undefined;
}

export interface FieldChange {
  readonly name: string;
  readonly value: string;
  readonly set: Deed;
}

type Step = Pick<Deed, "author" | "step" | "burst">;

/**
 * One copy of a story that can be read and edited: a `History`, and the order of its text.
 *
 * Replicas with the same edits have the same text, whatever order those came in. Positions count
 * UTF-16 units, as an editor's do; the Java replica's count code points. A bad argument gets a
 * `RangeError` and changes nothing. An edit or a look-up costs O(log n) and its own length, but
 * for the first look at a story that came with nobody looking, which puts it all in order.
 */
export class Replica {
  readonly history = new History();
  readonly #blindSpots = new BlindSpots(this.history.bursts);
  readonly #reach: number;
  #ordered: TextOrder | undefined;

  /**
   * @param reach an edit's stamp also names whoever changed the text within this distance of it,
   *   so that a review can tell a correction from a clash. With 0, stamps are those of Java.
   */
  constructor(reach = 0) {
    this.#reach = reach;
  }

  /** Whether the text can be read without first being put in order, which is O(story). */
  get isOrdered(): boolean {
    return this.#ordered !== undefined;
  }

  get length(): number {
    return this.#order.tree.width;
  }

  /** Applies the part of `edit` that is new, and adds what that did to the text to `changes`. */
  apply(edit: Edit, changes?: Change[]): Admission {
    const admission = checkPrerequisites(edit, this.history);
    if (admission.kind === "applied") this.#append(admission.edit, changes);
    return admission;
  }

  /** Types `text` at position `at`, and returns the edit for other replicas. */
  insert(author: Author, at: number, text: string, epochSeconds: number): Insert {
    this.#order.checkBetweenCharacters(at);
    const { parent, side } = this.#order.parentAt(author, at);
    const number = this.history.count(author);
    const bare = insertEdit(author, number, undefined, parent, side, text);
    const stamp = this.history.bursts.stampIfDue(author, epochSeconds, continuesRun(bare), () =>
      this.#stepsNear(at, at),
    );
    return this.#append(stamp ? insertEdit(author, number, stamp, parent, side, text) : bare);
  }

  /** Deletes the characters from `from` up to `to`, and returns an edit for each range of ids. */
  delete(author: Author, from: number, to: number, epochSeconds: number): Delete[] {
    checkArgument(from < to, "there is nothing to delete");
    const targets = this.idsBetween(from, to);
    const continues = this.history.lastDeletedBeside(author, targets[0] as IdRange);
    const stamp = this.history.bursts.stampIfDue(author, epochSeconds, continues, () =>
      this.#stepsNear(from, to),
    );
    let number = this.history.count(author);
    const edits = targets.map((target, i) => {
      const edit = deleteEdit(author, number, i === 0 ? stamp : undefined, target, false);
      number = edit.end;
      return edit;
    });
    return edits.map((edit) => this.#append(edit));
  }

  /** Sets a field, over every value for it that this replica has seen. */
  setField(author: Author, name: string, value: string, epochSeconds: number): Field {
    const { history } = this;
    const rival = history.field(name)?.author;
    const stamp = history.bursts.newStamp(author, epochSeconds, rival ? [rival] : []);
    return this.#append(fieldEdit(author, history.count(author), stamp, name, value));
  }

  text(from = 0, to = this.length): string {
    const units = new Uint16Array(Math.max(0, Math.min(to - from, this.length)));
    let at = 0;
    this.#forEachVisible(from, to, ({ log }, start, end) => {
      at = log.characters.copy(start, end, units, at);
    });
    return textOf(units);
  }

  /** The identities of the characters from `from` up to `to`, in the order of the text. */
  idsBetween(from: number, to: number): IdRange[] {
    const ranges: IdRange[] = [];
    this.#forEachVisible(from, to, ({ log: { author } }, start, end) => {
      const last = ranges.at(-1);
      const adjoins = last?.author === author && last.to === start;
      if (adjoins) ranges.pop();
      ranges.push(idRange(author, adjoins ? last.from : start, end));
    });
    return ranges;
  }

  /** A position inside a surrogate pair counts as the one after it. */
  caretAt(position: number): Caret {
    checkArgument(0 <= position && position <= this.length, "the position is outside the text");
    const { piece, step } = this.#order.leftOf(position);
    return { left: position === 0 ? undefined : id(piece.log.author, step) };
  }

  /** Undefined if `caret`, which may come from another replica, sticks to no character here. */
  positionOf({ left }: Caret): number | undefined {
    if (!left) return 0;
    const isHere = this.history.areCharacters(left.author, left.number, left.number + 1);
    return isHere ? this.#order.positionAfter(left) : undefined;
  }

  /** All that touches the positions from `from` to `to` inclusive, markers too, and not clipped. */
  stretches(from: number, to: number): Stretch[] {
    const { tree } = this.#order;
    const left = Math.min(from, this.length) - 1;
    const first = left < 0 ? { piece: tree.root.next, start: 0 } : tree.pieceAt(left);
    const stretches: Stretch[] = [];
    for (let { piece, start } = first; piece && start <= to; piece = piece.next) {
      stretches.push(new Stretch(start, piece, this.history.bursts));
      start += piece.width;
    }
    return stretches;
  }

  /** Who gave which field which value, in the order of arrival. */
  fieldChanges(): FieldChange[] {
    const fields = this.history.notes.filter((note) => note.kind === "field");
    return fields.map((field) => this.#fieldChange(field));
  }

  /** The change that gave a field its present value. */
  fieldChange(name: string): FieldChange | undefined {
    const field = this.history.field(name);
    return field && this.#fieldChange(field);
  }

  /** Each value of a field that lost to a change by somebody who had not seen it. */
  lostFieldValues(): FieldChange[] {
    return this.history.lostFields().map((field) => this.#fieldChange(field));
  }

  /** Whether two authors took these steps, and stamps show neither to have had the other's. */
  wereUnaware(a: Step, b: Step): boolean {
    if (a.author === b.author) return false;
    const [earlier, later] = a.burst < b.burst ? [a, b] : [b, a];
    return !this.#blindSpots.hadSeen(later.burst, earlier.burst, earlier.step);
  }

  /** Does a little of the work that `wereUnaware` would do when first asked. False if none is left. */
  prepareConcurrency(): boolean {
    return this.#blindSpots.workAhead();
  }

  /** For tests. O(story). */
  checkInvariants(): void {
    this.#order.tree.checkInvariants();
  }

  #stepsNear(from: number, to: number): Id[] {
    if (this.#reach === 0) return [];
    return this.stretches(from - this.#reach, to + this.#reach)
      .flatMap(({ typedLast, deleted }) => [typedLast, ...deleted])
      .map(({ author, step }) => id(author, step));
  }

  #fieldChange({ author, number, name, value }: Field): FieldChange {
    const log = this.history.logs.of(author);
    return { name, value, set: deed(log, number, log.burstOf(number), this.history.bursts) };
  }

  get #order(): TextOrder {
    this.#ordered ??= new TextOrder(this.history.logs, this.history.spans);
    return this.#ordered;
  }

  /** A story that arrives unwatched is not put in order until somebody looks, and then all at once. */
  #append<T extends Edit>(edit: T, changes?: Change[]): T {
    if (this.history.spans.length === 0) this.#ordered = undefined;
    const order = changes ? this.#order : this.#ordered;
    const log = this.history.append(edit);
    if (edit.kind === "insert") order?.insert(log, edit, changes);
    else if (edit.kind === "delete") order?.delete(log, edit, changes);
    return edit;
  }

  #forEachVisible(
    from: number,
    to: number,
    visit: (piece: Piece, start: number, end: number) => void,
  ): void {
    checkArgument(from <= to, "the range ends before it starts");
    this.#order.checkBetweenCharacters(from);
    this.#order.checkBetweenCharacters(to);
    for (let at = from; at < to; ) {
      let { piece, start } = this.#order.tree.pieceAt(at);
      for (
        let markers = 0;
        at < to && markers < MARKERS_STEPPED_OVER;
        piece = piece.next as Piece
      ) {
        if (piece.deletion) {
          markers++;
          continue;
        }
        const end = Math.min(to, start + piece.width);
        const shift = piece.units - 1;
        visit(piece, piece.from + ((at - start) >> shift), piece.from + ((end - start) >> shift));
        at = end;
        start = end;
        markers = 0;
      }
    }
  }
}
