/**
 * Follows words to their copies, by the notes of `copy-notes.ts` and by nothing else. A note is believed
 * only of characters that its own author had typed, and that read as their originals do.
 */
import {
  type Annotation,
  decodeComment,
  firstPassing,
  type Id,
  type ReadonlyReplica,
  spellId,
  type Version,
} from "../../laptop";
import type { AnchoredRange } from "../anchored-range";

/** Only false notes, or a thousand moves, give some words more forms than this. */
const MAX_FORMS = 1_000;

/** Some words, or a copy of some of them. */
export interface Form extends AnchoredRange {
  /**
   * Whether it was taken from between their ends. It may then have left them before anybody named them,
   * and is theirs only if it has come back between two of their other forms.
   */
  readonly isInner: boolean;
}

/** Consecutive characters, and the first of their copies. */
interface Run extends AnchoredRange {
  readonly copy: Id;
}

/** Its ends are the first and the last of its originals, in the order of the text. */
interface Note extends AnchoredRange {
  readonly runs: readonly Run[];
  readonly atMillis: number;
  readonly key: string;
}

interface Copy extends Form {
  readonly note: Note;
  /** Each run that was typed in one go. Older characters may lie between two, and their copies are not its own. */
  readonly pieces: readonly AnchoredRange[];
}

/**
 * The words, and then all their copies and theirs. An earlier copy comes first, with all that were made
 * of it. Each note is held against the same `words` object only once.
 */
export function formsOf({ replica }: { replica: ReadonlyReplica }, words: AnchoredRange): Form[] {
  const notes = notesOf(replica);
  const forms: Form[] = [];
  const add = (
    { first, last }: AnchoredRange,
    pieces: readonly AnchoredRange[],
    isInner: boolean,
  ) => {
    if (forms.length >= MAX_FORMS) return;
    forms.push({ first, last, isInner });
    for (const piece of pieces)
      for (const copy of notes.copiesOf(piece)) add(copy, copy.pieces, isInner || copy.isInner);
  };
  add(words, [words], false);
  return forms;
}

/** The characters of a version of which copies have been made since. */
export function originalsIn(
  { replica }: { replica: ReadonlyReplica },
  version: Version,
): AnchoredRange[] {
  const countOf = ({ author }: Id) => version.get(author) ?? 0;
  return notesOf(replica)
    .runs.filter(({ first, copy }) => first.number < countOf(first) && copy.number >= countOf(copy))
    .map((run) =>
      run.last.number < countOf(run.last)
        ? run
        : { first: run.first, last: { ...run.last, number: countOf(run.last) - 1 } },
    );
}

const known = new WeakMap<ReadonlyReplica["history"], CopyNotes>();

function notesOf(replica: ReadonlyReplica): CopyNotes {
  const notes = known.get(replica.history) ?? new CopyNotes(replica);
  known.set(replica.history, notes);
  notes.read();
  return notes;
}

class CopyNotes {
  readonly #replica: ReadonlyReplica;
  readonly #notes: Note[] = [];
  /** Those that name characters which have not arrived. */
  #early: Annotation[] = [];
  #read = 0;
  #steps = 0;
  readonly #copies = new WeakMap<AnchoredRange, { notesTried: number; all: Copy[] }>();

  constructor(replica: ReadonlyReplica) {
    this.#replica = replica;
  }

  get runs(): Run[] {
    return this.#notes.flatMap(({ runs }) => runs);
  }

  read(): void {
    const { annotations, steps } = this.#replica.history;
    if (steps === this.#steps) return;
    const unread = this.#early.concat(annotations.slice(this.#read));
    [this.#early, this.#read, this.#steps] = [[], annotations.length, steps];
    for (const annotation of unread) this.#take(annotation);
  }

  copiesOf(words: AnchoredRange): readonly Copy[] {
    const copies = this.#copies.get(words) ?? { notesTried: 0, all: [] };
    if (![words.first, words.last].every((end) => this.#isInBody(end))) return [];
    this.#copies.set(words, copies);
    for (const note of this.#notes.slice(copies.notesTried)) {
      const copy = this.#copyBy(note, words);
      if (copy) copies.all.push(copy);
    }
    copies.notesTried = this.#notes.length;
    return copies.all.sort(
      ({ note: a }, { note: b }) => a.atMillis - b.atMillis || (a.key < b.key ? -1 : 1),
    );
  }

  #take(annotation: Annotation): void {
    const event = decodeComment(annotation.body, "copy");
    if (event?.kind !== "copy" || event.first.author !== annotation.author) return;
    const { history } = this.#replica;
    if (event.runs.some(({ of, count }) => history.count(of.author) < of.number + count)) {
      this.#early.push(annotation);
      return;
    }
    const textOf = ({ author, number }: Id, count: number) =>
      history.areCharacters(author, number, number + count) && this.#isInBody({ author, number })
        ? history.logs.of(author).characters.text(number, number + count)
        : undefined;
    const runs: Run[] = [];
    for (const { offset, of, count } of event.runs) {
      const copy = after(event.first, offset);
      const text = copy.number + count <= annotation.number && textOf(copy, count);
      if (!text || text !== textOf(of, count)) return;
      runs.push({ first: of, last: after(of, count - 1), copy });
    }
    const extent = this.#hull(runs);
    if (extent)
      this.#notes.push({ ...extent, runs, atMillis: event.atMillis, key: spellId(annotation) });
  }

  /** From the first to the last of the copies that a note made of characters among some words. */
  #copyBy(note: Note, { first, last }: AnchoredRange): Copy | undefined {
    const replica = this.#replica;
    const misses = (other: AnchoredRange) =>
      replica.precedes(other.last, first) || replica.precedes(last, other.first);
    if (misses(note)) return undefined;
    const parts = note.runs.flatMap((run) => {
      if (misses(run)) return [];
      const count = run.last.number - run.first.number + 1;
      const from = firstPassing(0, count, (at) => !replica.precedes(after(run.first, at), first));
      const to = firstPassing(0, count, (at) => replica.precedes(last, after(run.first, at)));
      return from < to ? { first: after(run.copy, from), last: after(run.copy, to - 1) } : [];
    });
    const isInner = replica.precedes(first, note.first) && replica.precedes(note.last, last);
    const copy = this.#hull(parts);
    if (!copy) return undefined;
    const [from, to] = [copy.first.number, copy.last.number].sort((a, b) => a - b) as [
      number,
      number,
    ];
    const pieces = replica.history
      .editsOf(copy.first.author, from, to + 1)
      .filter(({ kind }) => kind === "insert")
      .map(({ author, number, end }) => ({
        first: { author, number },
        last: { author, number: end - 1 },
      }));
    return { ...copy, isInner, note, pieces };
  }

  #hull(parts: readonly AnchoredRange[]): AnchoredRange | undefined {
    const replica = this.#replica;
    const ends = parts.flatMap(({ first, last }) => [first, last]);
    if (ends.length === 0 || !ends.every((end) => this.#isInBody(end))) return undefined;
    return {
      first: ends.reduce((a, b) => (replica.precedes(b, a) ? b : a)),
      last: ends.reduce((a, b) => (replica.precedes(a, b) ? b : a)),
    };
  }

  #isInBody(character: Id): boolean {
    return this.#replica.rangeOf(character, character)?.section === "body";
  }
}

function after({ author, number }: Id, steps: number): Id {
  return { author, number: number + steps };
}
