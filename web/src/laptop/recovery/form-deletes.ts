import {
  type Author,
  type Edit,
  type History,
  type Id,
  MAX_SAW,
  NO_BURST,
  referencesOf,
} from "../../text";
import { idsIn, type Remakes } from "./remakes";

/**
 * What the deletes of a character's forms meant. Whoever deletes a double means no more than that, and
 * a mending means nothing at all. It reads the history when first asked, and again for each delete.
 *
 * A delete's stamps name every form that its maker had, or else show that they could not
 * (`UnnamedForms`). So nothing here is a guess.
 */
export class FormDeletes {
  readonly #history: History;
  readonly #remakes: Remakes;
  readonly #pasts = new Map<string, Map<Author, number>>();
  /** By the user who typed the character, and then by the character. */
  readonly #deletes = new Map<string, Map<string, Edit[]>>();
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

  codePointOf({ author, number }: Id): number {
    const text = this.#history.logs.of(author).characters.text(number, number + 1);
    return text.codePointAt(0) as number;
  }

  /** Whether a person deleted the last form that they had. Only then may a laptop delete the rest. */
  wasDeleted(forms: readonly Id[]): boolean {
    return this.#byPersons(forms).some((deletion) => this.leftNone(deletion, forms));
  }

  /** Whether persons have between them deleted all the forms that one of them had. */
  wereDeletedTogether(forms: readonly Id[]): boolean {
    const others = forms.filter((form) => this.#byPersons([form]).length === 0);
    return this.#byPersons(forms).some((deletion) => this.leftNone(deletion, others));
  }

  areAllByPersons(forms: readonly Id[]): boolean {
    return forms.every((form) => this.#byPersons([form]).length > 0);
  }

  #byPersons(forms: readonly Id[]): Edit[] {
    return forms.flatMap((form) => this.of(form).filter((each) => this.isPersons(each)));
  }

  /** Whether the maker of `deletion` knew each of `forms` to be deleted, or did not have it. */
  leftNone(deletion: Edit, forms: readonly Id[]): boolean {
    const wasSeen = (other: Edit) =>
      other.author === deletion.author
        ? other.number <= deletion.number
        : // A mending is one transaction, which begins at step 1.
          this.#hadSeen(deletion, {
            author: other.author,
            number: this.isPersons(other) ? other.end - 1 : 1,
          });
    return forms.every(
      (form) =>
        this.of(form).some(wasSeen) ||
        !(this.#hadSeen(deletion, form) || this.#hadNoRoom(deletion, form.author.user)),
    );
  }

  isPersons({ author }: Id): boolean {
    return !this.#remakes.menders.has(author);
  }

  of(form: Id): Edit[] {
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

  /** Whether its stamp is full of `user`'s authors, so that it may have left some out. */
  #hadNoRoom({ author, number }: Id, user: string): boolean {
    const { causalIndex, logs } = this.#history;
    const burst = logs.of(author).burstOf(number);
    const saw = burst === NO_BURST ? [] : causalIndex.stamp(burst).saw;
    return saw.length === MAX_SAW && saw.every((step) => step.author.user === user);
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
