import { type Author, type Edit, type History, type Id, MAX_SAW, referencesOf } from "../../text";
import { idsIn, isRemake, type Remakes } from "./remakes";
import { Withdrawal } from "./withdrawal";

/** A stamp that had too many bursts to name has at least this many, or follows one that has. */
const SAW_IN_A_CROWD = 4;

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
  readonly #doubts = new Map<string, (form: Id) => boolean>();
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

  /** Whether a person deleted the last form that they saw, and cannot have seen more than they said. */
  wasDeleted(forms: readonly Id[]): boolean {
    return this.#byPersons(forms).some((deletion) =>
      this.leftNone(deletion, forms, (form) => this.#mayHaveSeen(deletion, form)),
    );
  }

  /** Whether persons have deleted several forms, and by their stamps one of them left none. */
  wasDeletedAgain(forms: readonly Id[]): boolean {
    return (
      forms.filter((form) => this.#byPersons([form]).length > 0).length > 1 &&
      this.#byPersons(forms).some((deletion) => this.leftNone(deletion, forms))
    );
  }

  #byPersons(forms: readonly Id[]): Id[] {
    return forms.flatMap((form) => this.of(form).filter((each) => this.isPersons(each)));
  }

  /** Whether each of `forms` was unknown to the maker of `deletion`, or is meant to go too. */
  leftNone(
    deletion: Id,
    forms: readonly Id[],
    wasKnown = (form: Id) => this.#hadSeen(deletion, form),
  ): boolean {
    // A mending is one transaction, which begins at step 1.
    const wasMended = ({ author }: Id) => this.#hadSeen(deletion, { author, number: 1 });
    return forms.every(
      (form) =>
        this.of(form).some((each) => this.isPersons(each) || wasMended(each)) || !wasKnown(form),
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

  #mayHaveSeen(deletion: Id, form: Id): boolean {
    if (this.#hadSeen(deletion, form)) return true;
    const doubt = this.#doubts.get(keyOf(deletion)) ?? this.#doubtOf(deletion);
    this.#doubts.set(keyOf(deletion), doubt);
    return doubt(form);
  }

  /**
   * The steps that the maker of a delete may have had without room to name them. There are none
   * unless enough authors were at work beside it to fill a stamp.
   */
  #doubtOf({ author, number }: Id): (form: Id) => boolean {
    const named = this.#history
      .editsOf(author, 0, number + 1)
      .reduce((most, { stamp }) => Math.max(most, stamp?.saw.length ?? 0), 0);
    // A recovery deletes every form that it has, and then writes its notes.
    const isRecovery = this.#history
      .editsOf(author, number, this.#history.count(author))
      .some(isRemake);
    if (named < SAW_IN_A_CROWD || isRecovery) return () => false;
    const past = this.pastOf(author, number + 1);
    const later = new Withdrawal(this.edits, new Map([[author, number]]));
    const unnamed = [...this.#history.version()].filter(
      ([other, count]) =>
        (past.get(other) ?? 0) < Math.min(count, later.firstSteps.get(other) ?? Infinity),
    ).length;
    return (form) => named + unnamed > MAX_SAW && !later.has(form);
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
