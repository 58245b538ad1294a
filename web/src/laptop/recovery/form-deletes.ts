import { type Author, type Edit, type History, type Id, referencesOf } from "../../text";
import { idsIn, type Remakes } from "./remakes";

/**
 * What the deletes of a character's forms meant. Whoever deletes a double means no more than that, and
 * a mending means nothing at all. It reads the history when first asked, and again for each delete.
 */
export class FormDeletes {
  readonly #history: History;
  readonly #remakes: Remakes;
  readonly #pasts = new Map<string, Map<Author, number>>();
  /** By the user who typed the character, and then by the character. */
  readonly #deletes = new Map<string, Map<string, Id[]>>();
  #allEdits: readonly Edit[] | undefined;

  constructor(history: History, remakes: Remakes) {
    this.#history = history;
    this.#remakes = remakes;
  }

  get edits(): readonly Edit[] {
    this.#allEdits ??= this.#history.lacking(() => 0, Infinity);
    return this.#allEdits;
  }

  formsHere(step: Id): Id[] {
    return this.#remakes
      .formsOf(step)
      .filter(({ author, number }) => this.#history.areCharacters(author, number, number + 1));
  }

  /** Whether a person deleted the last form that they saw. */
  wasDeleted(forms: readonly Id[]): boolean {
    return forms
      .flatMap((form) => this.of(form).filter((each) => this.isPersons(each)))
      .some((deletion) => this.leftNone(deletion, forms));
  }

  /** Whether each of `forms` was unknown to the maker of `deletion`, or is meant to go too. */
  leftNone(deletion: Id, forms: readonly Id[]): boolean {
    // A mending is one transaction, which begins at step 1.
    const wasMended = ({ author }: Id) => this.#hadSeen(deletion, { author, number: 1 });
    return forms.every(
      (form) =>
        this.of(form).some((each) => this.isPersons(each) || wasMended(each)) ||
        !this.#hadSeen(deletion, form),
    );
  }

  isPersons({ author }: Id): boolean {
    return !this.#remakes.menders.has(author);
  }

  of(form: Id): Id[] {
    const { user } = form.author;
    let deletes = this.#deletes.get(user);
    if (!deletes) {
      deletes = new Map();
      for (const edit of this.edits) {
        if (edit.kind !== "delete" || edit.target.author.user !== user) continue;
        for (const target of idsIn(edit.target))
          deletes.set(keyOf(target), [...(deletes.get(keyOf(target)) ?? []), edit]);
      }
      this.#deletes.set(user, deletes);
    }
    return deletes.get(keyOf(form)) ?? [];
  }

  /** All that `author`'s first `steps` build on. */
  pastOf(author: Author, steps: number): Map<Author, number> {
    const key = keyOf({ author, number: steps });
    let seen = this.#pasts.get(key);
    if (seen) return seen;
    seen = new Map([[author, steps]]);
    for (const edit of this.edits.toReversed()) {
      if (edit.number >= (seen.get(edit.author) ?? 0)) continue;
      for (const { author, number } of referencesOf(edit))
        seen.set(author, Math.max(number + 1, seen.get(author) ?? 0));
    }
    this.#pasts.set(key, seen);
    return seen;
  }

  /** The first question is shared by all of an author's deletes, and mostly settles it. */
  #hadSeen(step: Id, other: Id): boolean {
    return [Infinity, step.number + 1].every(
      (steps) => other.number < (this.pastOf(step.author, steps).get(other.author) ?? 0),
    );
  }
}

export function keyOf({ author, number }: Id): string {
  return `${author.key} ${number}`;
}
