import type { Id, IdRange, ReadonlyReplica, Step, Version } from "../../laptop";
import { had, rangeOf, rangesOn, stepOf } from "./steps";
import { readBetween } from "./surroundings";

/** A PUT's transaction begins by setting this field. */
const PUT_FIELD = "put";

interface Shift {
  /** The PUT's last step. A bulk merge may give its burst another number. */
  readonly put: Omit<Step, "burst">;
  readonly first: Id;
  readonly last: Id;
}

/**
 * A PUT sends only the new text, and a diff guesses its changes. If the diff adds lines on one side of
 * a row and removes lines on the other, the script may instead have meant that every row stays and gets
 * other contents: both send the same bytes. So a PUT's place includes the rows that it shifts in that way.
 */
export class ShiftedLines {
  readonly #replica: ReadonlyReplica;
  readonly #shifts: Shift[] = [];
  /** How many of the edits that are not text hold no new PUT. */
  #editsRead = 0;

  constructor(replica: ReadonlyReplica) {
    this.#replica = replica;
  }

  get isEmpty(): boolean {
    return this.#shifts.length === 0;
  }

  /** The PUTs that `version` has and `known` lacks, in the order of their arrival. */
  putsBetween(known: Version, version: Version): IdRange[] {
    const { history } = this.#replica;
    const unread = history.nonTextEdits.slice(this.#editsRead);
    const isIn = ({ author, number }: Id, within: Version) => number < (within.get(author) ?? 0);
    const end = unread.findIndex((edit) => !isIn(edit, version));
    this.#editsRead += end < 0 ? unread.length : end;
    return unread.flatMap((edit) => {
      if (edit.kind !== "field" || edit.name !== PUT_FIELD) return [];
      if (isIn(edit, known) || !isIn(edit, version)) return [];
      const transaction = history.transactionOf(edit.author, edit.number);
      return transaction?.from === edit.number ? transaction : [];
    });
  }

  /** Takes note of a PUT, and returns the unaware steps on the rows that it shifted. */
  add({ author, from, to }: IdRange): IdRange[] {
    const replica = this.#replica;
    const put = stepOf(replica, author, to - 1);
    const breaks = this.#lineBreaksOf({ author, from, to });
    const total = breaks.reduce((sum, { change }) => sum + change, 0);
    let above = 0;
    const shifts: Shift[] = [];
    for (const [index, { id, change }] of breaks.entries()) {
      above += change;
      if (above * (total - above) >= 0) continue;
      const before = shifts.at(-1)?.last === id ? shifts.pop() : undefined;
      shifts.push({ put, first: before?.first ?? id, last: breaks[index + 1]?.id as Id });
    }
    return shifts.flatMap((shift) => {
      this.#shifts.push(shift);
      return readBetween(replica, shift, { isPast: (step) => had(replica, put, step) }, Infinity)
        .stretches.flatMap((stretch) => rangesOn(stretch))
        .filter((range) => replica.wereUnaware(put, stepOf(replica, range.author, range.to - 1)));
    });
  }

  /** Forgets the PUTs that `version` lacks. */
  rewindTo(version: Version): void {
    const kept = this.#shifts.filter(({ put }) => put.step < (version.get(put.author) ?? 0));
    this.#shifts.splice(0, Infinity, ...kept);
    this.#editsRead = 0;
  }

  /** A step of each PUT that shifted the row of an edit's character, or of any up to `end`, unaware of that edit. */
  over(edit: Step, character: Id, end = character): IdRange[] {
    const replica = this.#replica;
    const puts: IdRange[] = [];
    // Each PUT has seen those before it.
    for (let at = this.#shifts.length - 1; at >= 0; at--) {
      const { put: noted, first, last } = this.#shifts[at] as Shift;
      const put = stepOf(replica, noted.author, noted.step);
      if (had(replica, edit, put)) break;
      if (had(replica, put, edit)) continue;
      if (replica.precedes(first, end) && replica.precedes(character, last))
        puts.push(rangeOf(put));
    }
    return puts;
  }

  /** Those that the steps typed or deleted, in the order of the text. */
  #lineBreaksOf({ author, from, to }: IdRange): { id: Id; change: number }[] {
    const replica = this.#replica;
    const breaks: { id: Id; change: number }[] = [];
    for (const edit of replica.history.editsOf(author, from, to)) {
      if (edit.kind !== "insert" && edit.kind !== "delete") continue;
      const range =
        edit.kind === "delete" ? edit.target : { author, from: edit.number, to: edit.end };
      const change = edit.kind === "delete" ? -1 : 1;
      let number = range.from;
      for (const each of replica.history.logs
        .of(range.author)
        .characters.text(range.from, range.to)) {
        if (each === "\n") breaks.push({ id: { author: range.author, number }, change });
        number++;
      }
    }
    return breaks.sort((a, b) => (replica.precedes(a.id, b.id) ? -1 : 1));
  }
}
