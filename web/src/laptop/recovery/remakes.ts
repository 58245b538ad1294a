import {
  type Annotation,
  type Author,
  ByteReader,
  ByteWriter,
  compareAuthors,
  type Edit,
  type History,
  type Id,
  type IdRange,
  MAX_STEPS,
  MalformedError,
  REMAKE_PREFIX as PREFIX,
  type Version,
} from "../../text";
import { IdNumbering } from "./id-numbering";

const NOTES_PER_ANNOTATION = 64;
/** Only false notes give one character more forms than this. */
const MAX_FORMS = 64;

/** The first step of an author whose deletes take out forms, and say nothing of what a person wants. */
export const MENDING = `${PREFIX}AA==`;

/** The first step of a recovery that makes copies, so that whoever has one knows that it may be one. */
export const COPYING = PREFIX;

/** What became of some steps. `docs/encoding.md` explains each, and their order is in the format. */
const FATES = [
  "given-up",
  "copied",
  "deleted",
  "left-out",
  "preceded",
  "in-order",
  "spelt",
] as const;

export interface Note {
  readonly writer: Author;
  readonly steps: IdRange;
  readonly fate: (typeof FATES)[number];
  /**
   * Of the writer's: the first copy, or the one that precedes. For a delete, its proof. For an order,
   * the number of its row. For a spelling, the code point. Else 0.
   */
  readonly step: number;
}

/** Lost characters, in the order in which the writer's laptop had them. */
export interface Row {
  readonly writer: Author;
  readonly characters: IdRange[];
}

/**
 * What a story's annotations say of the lost steps that a `Recovery` has made again. From them a
 * laptop that returns later knows which words are back already, and under which ids.
 *
 * Anybody may have written anything in an annotation. Only a user's own notes are believed to have
 * given up or copied that user's steps.
 */
export class Remakes {
  readonly notes: readonly Note[];
  /** The authors that began with `MENDING`. */
  readonly menders = new Set<Author>();
  /** From originals to their copies. */
  readonly #copies: Links = new Map();
  readonly #originals: Links = new Map();

  constructor(story: Pick<History, "annotations">) {
    const annotations = story.annotations.filter(isRemake);
    for (const { author } of annotations.filter(beginsMending)) this.menders.add(author);
    this.notes = annotations.flatMap(readNotes);
    for (const { writer, steps, fate, step } of this.notes) {
      if (fate !== "copied") continue;
      const copies = { author: writer, from: step, to: step + steps.to - steps.from };
      link(this.#copies, steps, copies);
      link(this.#originals, copies, steps);
    }
  }

  /** Whether a note is about any of `history`'s steps from these on. */
  speakOf(firstSteps: Version, history: History): boolean {
    return this.notes.some(
      ({ fate, steps: { author, from, to } }) =>
        fate !== "in-order" &&
        Math.max(from, firstSteps.get(author) ?? Infinity) < Math.min(to, history.count(author)),
    );
  }

  /** Whether anybody's note says that some form of `character` was deleted. */
  wasNotedAsDeleted(character: Id): boolean {
    const forms = this.formsOf(character);
    return this.notes.some(
      ({ fate, steps: { author, from, to } }) =>
        fate === "deleted" &&
        forms.some((form) => form.author === author && from <= form.number && form.number < to),
    );
  }

  notesBy(user: string): Note[] {
    return this.notes.filter(({ writer }) => writer.user === user);
  }

  /** The longest first, since a mending goes by the first that is out of order. */
  rows(): Row[] {
    const rows = new Map<string, Row>();
    for (const { writer, steps, fate, step } of this.notes) {
      if (fate !== "in-order") continue;
      const row = rows.get(`${writer.key} ${step}`) ?? { writer, characters: [] };
      row.characters.push(steps);
      rows.set(`${writer.key} ${step}`, row);
    }
    const sizeOf = ({ characters }: Row) =>
      characters.reduce((sum, { from, to }) => sum + to - from, 0);
    return [...rows.values()]
      .map((row) => ({ row, size: sizeOf(row) }))
      .sort((a, b) => b.size - a.size)
      .map(({ row }) => row);
  }

  /**
   * All the *forms* of a step: the original, its copies, and theirs. Originals come first, and then
   * the order is by id, so all replicas agree on it.
   */
  formsOf(step: Id): Id[] {
    const forms = [step];
    for (let next = 0; next < forms.length && forms.length < MAX_FORMS; next++) {
      const form = forms[next] as Id;
      for (const found of [...linked(this.#copies, form), ...linked(this.#originals, form)]) {
        const isNew = !forms.some((each) => compareIds(each, found) === 0);
        if (isNew && forms.length < MAX_FORMS) forms.push(found);
      }
    }
    return forms.sort(
      (a, b) => Number(this.isCopy(a)) - Number(this.isCopy(b)) || compareIds(a, b),
    );
  }

  isCopy(step: Id): boolean {
    return linked(this.#originals, step).length > 0;
  }
}

/** By the author at one end, and then by the author at the other. */
type Links = Map<Author, Map<Author, IdNumbering>>;

function link(links: Links, from: IdRange, to: IdRange): void {
  const byAuthor = links.get(from.author) ?? new Map<Author, IdNumbering>();
  const numbering = byAuthor.get(to.author) ?? new IdNumbering();
  numbering.put(from, to.from);
  links.set(from.author, byAuthor.set(to.author, numbering));
}

function linked(links: Links, step: Id): Id[] {
  const found: Id[] = [];
  for (const [author, numbering] of links.get(step.author) ?? []) {
    const number = numbering.get(step);
    if (number !== undefined) found.push({ author, number });
  }
  return found;
}

function compareIds(a: Id, b: Id): number {
  return compareAuthors(a.author, b.author) || a.number - b.number;
}

function beginsMending({ number, body }: Annotation): boolean {
  return number === 0 && body === MENDING;
}

/** Joins ids that follow each other. */
export function rangesOf(ids: readonly Id[]): IdRange[] {
  const ranges: { author: Author; from: number; to: number }[] = [];
  for (const { author, number } of ids) {
    const last = ranges.at(-1);
    if (last?.author === author && last.to === number) last.to++;
    else ranges.push({ author, from: number, to: number + 1 });
  }
  return ranges;
}

export function* idsIn({ author, from, to }: IdRange): Generator<Id> {
  for (let number = from; number < to; number++) yield { author, number };
}

export function isRemake(edit: Edit): boolean {
  return edit.kind === "annotation" && edit.body.startsWith(PREFIX);
}

/** The bodies of the annotations that carry `notes`. */
export function spellNotes(notes: readonly Omit<Note, "writer">[]): string[] {
  const bodies: string[] = [];
  for (let first = 0; first < notes.length; first += NOTES_PER_ANNOTATION) {
    const some = notes.slice(first, first + NOTES_PER_ANNOTATION);
    const out = new ByteWriter().writeVarint(some.length);
    for (const { steps, fate, step } of some) {
      out.writeAuthor(steps.author).writeVarint(steps.from);
      out.writeVarint(steps.to - steps.from);
      out.writeVarint(FATES.indexOf(fate)).writeVarint(step);
    }
    bodies.push(PREFIX + btoa(String.fromCharCode(...out.toBytes())));
  }
  return bodies;
}

function readNotes(annotation: Annotation): Note[] {
  try {
    const bytes = Uint8Array.from(atob(annotation.body.slice(PREFIX.length)), (each) =>
      each.charCodeAt(0),
    );
    const input = new ByteReader(bytes);
    const notes = input.readList(() => readNote(input, annotation.author));
    return notes.filter((note) => isBelievable(note, annotation));
  } catch (cause) {
    if (cause instanceof MalformedError || cause instanceof DOMException) return [];
    throw cause;
  }
}

function readNote(input: ByteReader, writer: Author): Note {
  const [author, from, length] = [input.readAuthor(), input.readInt(), input.readInt()];
  const fate = FATES[input.readInt()];
  if (!fate || length === 0 || from + length > MAX_STEPS) throw new MalformedError("a bad note");
  return { writer, steps: { author, from, to: from + length }, fate, step: input.readInt() };
}

/** Copies come before the annotation that tells of them. */
function isBelievable({ writer, steps, fate, step }: Note, { number }: Annotation): boolean {
  const isOwn = steps.author.user === writer.user;
  switch (fate) {
    case "given-up":
      return isOwn;
    case "copied":
      return isOwn && step + steps.to - steps.from <= number;
    case "preceded":
      return step < number;
    case "deleted":
    case "left-out":
    case "in-order":
    case "spelt":
      return true;
  }
}
