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
  type Version,
} from "../../text";
import { IdNumbering } from "./id-numbering";

const PREFIX = "remade ";
const NOTES_PER_ANNOTATION = 64;

/** What became of some steps. `docs/encoding.md` explains each, and their order is in the format. */
const FATES = ["given-up", "copied", "deleted", "left-out", "preceded"] as const;

export interface Note {
  readonly writer: Author;
  readonly steps: IdRange;
  readonly fate: (typeof FATES)[number];
  /** Of the writer's: the first copy, or the one that precedes. For a delete, its proof. Else 0. */
  readonly step: number;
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
  /** By the author of the originals, and then by the writer of the copies, in their order. */
  readonly #copies = new Map<Author, Map<Author, IdNumbering>>();

  constructor(history: History) {
    this.notes = history.annotations.filter(isRemake).flatMap(readNotes);
    const copied = this.notes.filter(({ fate }) => fate === "copied");
    for (const { writer, steps, step } of copied.sort((a, b) =>
      compareAuthors(a.writer, b.writer),
    )) {
      const byWriter = this.#copies.get(steps.author) ?? new Map<Author, IdNumbering>();
      const numbering = byWriter.get(writer) ?? new IdNumbering();
      numbering.put(steps, step);
      this.#copies.set(steps.author, byWriter.set(writer, numbering));
    }
  }

  /** Whether a note is about any of `history`'s steps from these on. */
  speakOf(firstSteps: Version, history: History): boolean {
    return this.notes.some(
      ({ steps: { author, from, to } }) =>
        Math.max(from, firstSteps.get(author) ?? Infinity) < Math.min(to, history.count(author)),
    );
  }

  /** What `user` has copied or deleted. */
  notesBy(user: string): Note[] {
    return this.notes.filter(
      ({ writer, fate }) => writer.user === user && (fate === "copied" || fate === "deleted"),
    );
  }

  /** The step itself and then its copies, in an order that all replicas agree on. */
  formsOf(step: Id): Id[] {
    const forms = [step];
    for (const [author, numbering] of this.#copies.get(step.author) ?? []) {
      const number = numbering.get(step);
      if (number !== undefined) forms.push({ author, number });
    }
    return forms;
  }

  timesCopied(author: Author): number {
    return this.#copies.get(author)?.size ?? 0;
  }
}

export function isRemake(edit: Edit): boolean {
  return edit.kind === "annotation" && edit.body.startsWith(PREFIX);
}

/** The bodies of the annotations that carry `notes`. */
export function spellNotes(notes: readonly Note[]): string[] {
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
      return true;
  }
}
