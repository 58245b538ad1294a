import {
  type Annotation,
  type Author,
  ByteReader,
  compareAuthors,
  type Edit,
  type History,
  type Id,
  type IdRange,
  MAX_STEPS,
  MalformedError,
} from "../text";
import { IdNumbering } from "./id-numbering";

const PREFIX = "remade ";
/** The one kind of note that is still read. */
const COPIED = 1;
/** Only false notes give one character more forms than this. */
const MAX_FORMS = 64;

/** The `writer` made `steps` again, from its own `step` on. */
interface Note {
  readonly writer: Author;
  readonly steps: IdRange;
  readonly step: number;
}

/**
 * After a restore, release 0.1 made lost steps again under new ids, and said so in annotations.
 * Stories still hold those, and comments that name the old ids find their words by them.
 *
 * Anybody may have written anything in an annotation. Only a user's own notes are believed to have
 * copied that user's steps.
 */
export class Remakes {
  readonly notes: readonly Note[];
  /** From originals to their copies. */
  readonly #copies: Links = new Map();
  readonly #originals: Links = new Map();

  constructor(story: Pick<History, "annotations">) {
    this.notes = story.annotations.filter(isRemake).flatMap(readNotes);
    for (const { writer, steps, step } of this.notes) {
      const copies = { author: writer, from: step, to: step + steps.to - steps.from };
      link(this.#copies, steps, copies);
      link(this.#originals, copies, steps);
    }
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
      (a, b) => Number(this.#isCopy(a)) - Number(this.#isCopy(b)) || compareIds(a, b),
    );
  }

  #isCopy(step: Id): boolean {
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

export function isRemake(edit: Edit): boolean {
  return edit.kind === "annotation" && edit.body.startsWith(PREFIX);
}

function readNotes(annotation: Annotation): Note[] {
  try {
    const bytes = Uint8Array.from(atob(annotation.body.slice(PREFIX.length)), (each) =>
      each.charCodeAt(0),
    );
    const input = new ByteReader(bytes);
    const notes = input.readList(() => readNote(input, annotation.author));
    return notes.flat().filter((note) => isBelievable(note, annotation));
  } catch (cause) {
    if (cause instanceof MalformedError || cause instanceof DOMException) return [];
    throw cause;
  }
}

function readNote(input: ByteReader, writer: Author): Note[] {
  const [author, from, length] = [input.readAuthor(), input.readInt(), input.readInt()];
  const [kind, step] = [input.readInt(), input.readInt()];
  if (length === 0 || from + length > MAX_STEPS) throw new MalformedError("a bad note");
  return kind === COPIED ? [{ writer, steps: { author, from, to: from + length }, step }] : [];
}

/** Copies come before the annotation that tells of them. */
function isBelievable({ writer, steps, step }: Note, { number }: Annotation): boolean {
  return steps.author.user === writer.user && step + steps.to - steps.from <= number;
}
