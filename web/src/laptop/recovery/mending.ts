import { type Author, type Edit, type Id, type Replica, referencesOf } from "../../text";
import type { Character } from "../rebase";
import { idsIn, type Remakes, type Row } from "./remakes";
import type { VisibleText } from "./visible-text";

/** A character with this many forms is not moved again, so that false notes cannot keep it moving. */
const MAX_FORMS_TO_MOVE = 24;

/** A visible character of a passage. */
interface Placed {
  readonly form: Id;
  readonly offset: number;
  readonly isMovable: boolean;
  /** Where a character goes that is to follow it: after whatever its author typed on. */
  end: number;
}

/**
 * What must change for a text to agree with one user's own notes. It is nothing, unless a recovery
 * has crossed with another, or with the lost steps themselves.
 *
 * The rule is that a character is shown in one form, or in none once a person has deleted it, and in
 * the order in which the user's laptop had it. A laptop deletes and moves only its own user's
 * characters, and those that she had deleted. It costs O(story).
 */
export class Mending {
  // These two are by offsets in the text.
  readonly toDelete = new Set<number>();
  readonly toInsert = new Map<number, Character[]>();
  /** The authors of characters that the history has in more than one form. */
  readonly doubledAuthors = new Set<Author>();

  readonly #replica: Replica;
  readonly #remakes: Remakes;
  readonly #visible: VisibleText;
  readonly #user: string;
  /** By delete. */
  readonly #pasts = new Map<Id, Map<Author, number>>();
  #allEdits: readonly Edit[] | undefined;
  #deletes: Map<string, Id[]> | undefined;
  #parents: Set<string> | undefined;

  constructor(replica: Replica, remakes: Remakes, visible: VisibleText, user: string) {
    this.#replica = replica;
    this.#remakes = remakes;
    this.#visible = visible;
    this.#user = user;
    for (const { steps, fate } of remakes.notesBy(user)) {
      if (fate !== "copied" && fate !== "deleted") continue;
      for (const step of idsIn(steps)) this.#dropSurplus(step, fate === "deleted");
    }
    const moved = new Set<number>();
    for (const row of remakes.rows()) {
      if (row.writer.user !== user) continue;
      for (const passage of this.#passagesOf(row)) this.#putInOrder(passage, moved);
    }
  }

  get isNeeded(): boolean {
    return this.toDelete.size > 0;
  }

  /** Every laptop keeps the first visible form, so they never delete all of them between them. */
  #dropSurplus(step: Id, isDeleted: boolean): void {
    const forms = this.#formsHere(step);
    if (forms.length > 1) for (const { author } of forms) this.doubledAuthors.add(author);
    const offsets = this.#visible.offsetsOf(forms);
    const mayBeDeleted = offsets.length > 0 && offsets.length < forms.length;
    const kept = isDeleted || (mayBeDeleted && this.#wasDeleted(forms)) ? 0 : 1;
    for (const offset of offsets.slice(kept)) this.toDelete.add(offset);
  }

  #formsHere(step: Id): Id[] {
    const { history } = this.#replica;
    return this.#remakes
      .formsOf(step)
      .filter(({ author, number }) => history.areCharacters(author, number, number + 1));
  }

  /** Whether a person deleted the last form that they saw. Whoever deletes a double means no more. */
  #wasDeleted(forms: readonly Id[]): boolean {
    const isPersons = ({ author }: Id) => !this.#remakes.menders.has(author);
    const isGoneFor = (deletion: Id, form: Id) =>
      !this.#hadSeen(deletion, form) ||
      this.#deletesOf(form).some((each) => isPersons(each) || this.#hadSeen(deletion, each));
    return forms
      .flatMap((form) => this.#deletesOf(form).filter(isPersons))
      .some((deletion) => forms.every((form) => isGoneFor(deletion, form)));
  }

  #hadSeen(step: Id, other: Id): boolean {
    const past = this.#pasts.get(step) ?? this.#pastOf(step.author, step.number + 1);
    this.#pasts.set(step, past);
    return other.number < (past.get(other.author) ?? 0);
  }

  #deletesOf(form: Id): Id[] {
    if (!this.#deletes) {
      this.#deletes = new Map();
      for (const edit of this.#edits) {
        if (edit.kind !== "delete" || edit.target.author.user !== this.#user) continue;
        for (const target of idsIn(edit.target))
          this.#deletes.set(keyOf(target), [...(this.#deletes.get(keyOf(target)) ?? []), edit]);
      }
    }
    return this.#deletes.get(keyOf(form)) ?? [];
  }

  /**
   * Splits a row at each character that its writer had in the text and placed its copies by. Nothing
   * is moved past those, so no colleague's note can draw words away from their place.
   */
  #passagesOf({ writer, characters }: Row): Placed[][] {
    const byOffset = new Map<number, Placed>();
    const steps = characters.flatMap((range) => [...idsIn(range)]);
    const all = steps.map((step) => this.#place(step));
    const taken = new Set(all.map((placed) => placed?.offset));
    for (const [index, step] of steps.entries()) {
      const placed = all[index] ?? this.#standInFor(step, taken);
      if (placed && !byOffset.has(placed.offset)) byOffset.set(placed.offset, placed);
    }
    const offsets = [...byOffset.keys()];
    if (offsets.every((offset, index) => offset > (offsets[index - 1] ?? -1))) return [];
    const seen = this.#pastOf(writer, Infinity);
    const isUnstamped = !this.#edits.some(({ author, stamp }) => author === writer && stamp);
    const isInTheWay = (offset: number) => {
      const character = this.#visible.characterAt(offset);
      if (!character) return true;
      // A writer of notes alone has no stamp to say what it had.
      const wasSeen = isUnstamped || character.number < (seen.get(character.author) ?? 0);
      return wasSeen && !this.#remakes.isCopy(character);
    };
    const passages = new Map<number, Placed[]>();
    let [passage, next]: [Placed[], number] = [[], Infinity];
    for (const offset of offsets.sort((a, b) => a - b)) {
      while (next < offset && !isInTheWay(next)) next++;
      if (next < offset) passage = [];
      passages.set(offset, passage);
      next = offset + 1;
    }
    for (const placed of byOffset.values()) {
      const goesOn = (offset: number) =>
        !byOffset.has(offset) &&
        !isInTheWay(offset) &&
        this.#visible.characterAt(offset)?.author === placed.form.author;
      while (!placed.isMovable && goesOn(placed.end)) placed.end++;
      passages.get(placed.offset)?.push(placed);
    }
    return [...new Set(passages.values())];
  }

  /** All that `writer`'s first `steps` build on. */
  #pastOf(writer: Author, steps: number): Map<Author, number> {
    const seen = new Map([[writer, steps]]);
    for (const edit of this.#edits.toReversed()) {
      if (edit.number >= (seen.get(edit.author) ?? 0)) continue;
      for (const { author, number } of referencesOf(edit))
        seen.set(author, Math.max(number + 1, seen.get(author) ?? 0));
    }
    return seen;
  }

  #place(step: Id): Placed | undefined {
    const forms = this.#remakes.formsOf(step);
    const form = forms.find((each) => this.#visible.offsetOf(each) !== undefined);
    if (!form) return undefined;
    const isOwnCopy = form.author.user === this.#user && this.#remakes.isCopy(form);
    const offset = this.#visible.offsetOf(form) as number;
    return {
      form,
      offset,
      end: offset + 1,
      isMovable: isOwnCopy && forms.length < MAX_FORMS_TO_MOVE,
    };
  }

  /** For an original that came back and was deleted, what its author typed on from it. */
  #standInFor(step: Id, taken: ReadonlySet<number | undefined>): Placed | undefined {
    const place = this.#replica.placeAfter(step);
    if (!place) return undefined;
    const { left } = this.#replica.caretAt(place.position, place.section);
    const offset = left
      ? (this.#visible.offsetOf(left) as number) + 1
      : this.#visible.startOf(place.section);
    const form = this.#visible.characterAt(offset);
    if (form?.author !== step.author || form.number < step.number || taken.has(offset))
      return undefined;
    return { form, offset, end: offset + 1, isMovable: false };
  }

  /** Moves the user's copies among the rest. A passage that overlaps a move waits for next time. */
  #putInOrder(all: readonly Placed[], moved: Set<number>): void {
    if (all.some(({ offset }) => moved.has(offset))) return;
    const passage = all.filter(({ offset }) => !this.toDelete.has(offset));
    // For each, the first offset of those after it that this laptop cannot move.
    const limits = passage.map(() => Infinity);
    for (let index = passage.length - 1; index > 0; index--) {
      const { offset, isMovable } = passage[index] as Placed;
      limits[index - 1] = Math.min(limits[index] as number, isMovable ? Infinity : offset);
    }
    const moves: [Placed, number][] = [];
    let [after, first] = [0, Infinity];
    for (const [index, placed] of passage.entries()) {
      const { offset, end, isMovable } = placed;
      const limit = limits[index] as number;
      if (!isMovable || (after <= offset && offset < limit))
        [after, first] = [Math.max(after, end), Math.min(first, offset)];
      // If the rest are out of order among themselves, it only keeps behind those that come before.
      else if (after <= limit || offset < after) moves.push([placed, after]);
      else after = end;
    }
    // What was typed beside a copy would stay behind, so the colleague's laptop has to move instead.
    if (moves.length === 0 || moves.some(([{ form }]) => this.#isTypedBeside(form))) return;
    for (const { offset } of passage) moved.add(offset);
    for (const [{ form, offset }, place] of moves) {
      const { author, number } = form;
      const text = this.#replica.history.logs.of(author).characters.text(number, number + 1);
      const letters = this.toInsert.get(place || first) ?? [];
      letters.push({ ...(this.#remakes.formsOf(form)[0] as Id), text });
      this.toInsert.set(place || first, letters);
      this.toDelete.add(offset);
    }
  }

  #isTypedBeside(form: Id): boolean {
    if (!this.#parents) {
      this.#parents = new Set();
      for (const edit of this.#edits) {
        if (edit.kind !== "insert" || !edit.parent || this.#remakes.isCopy(edit)) continue;
        if (!this.#remakes.isCopy(edit.parent)) continue;
        const typed = [...idsIn({ author: edit.author, from: edit.number, to: edit.end })];
        if (this.#visible.offsetsOf(typed).length > 0) this.#parents.add(keyOf(edit.parent));
      }
    }
    return this.#parents.has(keyOf(form));
  }

  get #edits(): readonly Edit[] {
    this.#allEdits ??= this.#replica.history.lacking(() => 0, Infinity);
    return this.#allEdits;
  }
}

function keyOf({ author, number }: Id): string {
  return `${author.key} ${number}`;
}
