import type { Author, Id, Replica } from "../../text";
import type { Character } from "../rebase";
import { FormDeletes, keyOf } from "./form-deletes";
import { idsIn, type Remakes, type Row } from "./remakes";
import type { VisibleText } from "./visible-text";

/** A character with this many forms is not moved again, so that false notes cannot keep it moving. */
const MAX_FORMS_TO_MOVE = 24;
const TWO_LETTERS = /^[\p{L}\p{Nd}]{2}$/u;

/** A visible character of a passage. */
interface Placed {
  readonly form: Id;
  readonly offset: number;
  readonly isMovable: boolean;
  /** Where a character goes that is to precede it: before letters that were added to its word. */
  start: number;
  /** Where one goes that is to follow it: after those, and whatever its author typed on. */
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
  readonly #deletes: FormDeletes;
  readonly #settled = new Set<string>();
  readonly #spellings = new Map<string, number>();
  #parents: Set<string> | undefined;

  constructor(replica: Replica, remakes: Remakes, visible: VisibleText, user: string) {
    this.#replica = replica;
    this.#remakes = remakes;
    this.#visible = visible;
    this.#user = user;
    this.#deletes = new FormDeletes(replica.history, remakes);
    for (const { steps, fate, step } of remakes.notesBy(user)) {
      if (fate === "spelt") this.#spellings.set(keyOf({ ...steps, number: steps.from }), step);
    }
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
    return this.toDelete.size > 0 || this.toInsert.size > 0;
  }

  /** Every laptop keeps the first visible form, so they never delete all of them between them. */
  #dropSurplus(step: Id, isDeleted: boolean): void {
    const forms = this.#deletes.formsHere(step);
    if (forms.length > 1) for (const { author } of forms) this.doubledAuthors.add(author);
    const offsets = this.#visible.offsetsOf(forms.filter((form) => this.#isTrueForm(form, step)));
    const mayBeDeleted = offsets.length > 0 && offsets.length < forms.length;
    const kept = isDeleted || (mayBeDeleted && this.#deletes.wasDeleted(forms)) ? 0 : 1;
    for (const offset of offsets.slice(kept)) this.toDelete.add(offset);
    if (forms.length > 1 && offsets.length === 0) this.#bringBack(forms);
  }

  /** A colleague's note can call any of that colleague's words a copy. */
  #isTrueForm(form: Id, step: Id): boolean {
    if (form.author.user === this.#user || keyOf(form) === keyOf(step)) return true;
    return this.#spellings.get(keyOf(step)) === this.#deletes.codePointOf(form);
  }

  /** A person may delete one double while a mending deletes the other. Neither meant both to go. */
  #bringBack(forms: readonly Id[]): void {
    const deletes = this.#deletes;
    const first = forms[0] as Id;
    if (first.author.user !== this.#user || forms.length >= MAX_FORMS_TO_MOVE) return;
    if (this.#settled.has(keyOf(first))) return;
    this.#settled.add(keyOf(first));
    const isDropped = (form: Id) =>
      deletes.of(form).every((each) => !deletes.isPersons(each) && each.author.user === this.#user);
    const dropped = forms.findLast(isDropped);
    if (!dropped || forms.every(isDropped) || deletes.wereDeletedTogether(forms)) return;
    if (this.#remakes.wasNotedAsDeleted(first)) return;
    this.#retype(dropped, this.#offsetAfter(dropped));
  }

  #retype(form: Id, offset: number): void {
    const letters = this.toInsert.get(offset) ?? [];
    letters.push({ ...(this.#remakes.formsOf(form)[0] as Id), text: this.#textOf(form) });
    this.toInsert.set(offset, letters);
  }

  #textOf({ author, number }: Id): string {
    return this.#replica.history.logs.of(author).characters.text(number, number + 1);
  }

  /** Of the place after a character, which may be deleted. -1 if it is no character here. */
  #offsetAfter(character: Id): number {
    const place = this.#replica.placeAfter(character);
    if (!place) return -1;
    const { left } = this.#replica.caretAt(place.position, place.section);
    return left
      ? (this.#visible.offsetOf(left) as number) + 1
      : this.#visible.startOf(place.section);
  }

  #wasTypedSince(offset: number, copy: Id): boolean {
    const character = this.#visible.characterAt(offset);
    if (!character || this.#remakes.isCopy(character) || !this.#remakes.isCopy(copy)) return false;
    return this.#deletes.pastOf(character.author, Infinity).has(copy.author);
  }

  /** What an author typed on may have been made again, under another author of the same user. */
  #isBy(offset: number, author: Author): boolean {
    const character = this.#visible.characterAt(offset);
    if (character?.author.user !== author.user) return false;
    return character.author === author || this.#remakes.isCopy(character);
  }

  #isInsideWord(offset: number): boolean {
    const sides = [offset - 1, offset].flatMap((each) => this.#visible.characterAt(each) ?? []);
    return TWO_LETTERS.test(sides.map((each) => this.#textOf(each)).join(""));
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
    const seen = this.#deletes.pastOf(writer, Infinity);
    const isUnstamped = !this.#deletes.edits.some(
      ({ author, stamp }) => author === writer && stamp,
    );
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
    const isNew = (offset: number) => !byOffset.has(offset) && !isInTheWay(offset);
    for (const placed of byOffset.values()) {
      const goesOn = (offset: number) => isNew(offset) && this.#isBy(offset, placed.form.author);
      const isTyped = (offset: number) => isNew(offset) && this.#wasTypedSince(offset, placed.form);
      while (!placed.isMovable && goesOn(placed.end)) placed.end++;
      while (isTyped(placed.end) && this.#isInsideWord(placed.end)) placed.end++;
      while (isTyped(placed.start - 1) && this.#isInsideWord(placed.start)) placed.start--;
      passages.get(placed.offset)?.push(placed);
    }
    return [...new Set(passages.values())];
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
      start: offset,
      end: offset + 1,
      isMovable: isOwnCopy && forms.length < MAX_FORMS_TO_MOVE,
    };
  }

  /** For an original that came back and was deleted, what its author typed on from it. */
  #standInFor(step: Id, taken: ReadonlySet<number | undefined>): Placed | undefined {
    const offset = this.#offsetAfter(step);
    const form = this.#visible.characterAt(offset);
    if (form?.author !== step.author || form.number < step.number || taken.has(offset))
      return undefined;
    return { form, offset, start: offset, end: offset + 1, isMovable: false };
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
      const { offset, start, end, isMovable } = placed;
      const limit = limits[index] as number;
      if (!isMovable || (after <= offset && offset < limit))
        [after, first] = [Math.max(after, end), Math.min(first, start)];
      // If the rest are out of order among themselves, it only keeps behind those that come before.
      else if (after <= limit || offset < after) moves.push([placed, after]);
      else after = end;
    }
    // What was typed beside a copy would stay behind, so the colleague's laptop has to move instead.
    if (moves.length === 0 || moves.some(([{ form }]) => this.#isTypedBeside(form))) return;
    for (const { offset } of passage) moved.add(offset);
    for (const [{ form, offset }, place] of moves) {
      this.#retype(form, place || first);
      this.toDelete.add(offset);
    }
  }

  #isTypedBeside(form: Id): boolean {
    if (!this.#parents) {
      this.#parents = new Set();
      for (const edit of this.#deletes.edits) {
        if (edit.kind !== "insert" || this.#remakes.isCopy(edit)) continue;
        const typed = [...idsIn({ author: edit.author, from: edit.number, to: edit.end })];
        if (this.#visible.offsetsOf(typed).length > 0) this.#holdParent(edit.parent, this.#parents);
      }
    }
    return this.#parents.has(keyOf(form));
  }

  /** What was typed on a deleted character hangs on its parent, or on a copy's neighbours. */
  #holdParent(first: Id | undefined, held: Set<string>): void {
    const { history } = this.#replica;
    const isDeleted = (each: Id) => this.#visible.offsetOf(each) === undefined;
    const hold = (each: Id) => !held.has(keyOf(each)) && !!held.add(keyOf(each));
    for (let parent = first; parent && hold(parent) && isDeleted(parent); ) {
      const { author, number }: Id = parent;
      if (this.#remakes.isCopy(parent)) {
        for (const way of [-1, 1]) {
          let next = { author, number: number + way };
          while (next.number >= 0 && this.#remakes.isCopy(next) && hold(next) && isDeleted(next))
            next = { author, number: next.number + way };
        }
        return;
      }
      const [typed] = history.editsOf(author, number, number + 1);
      parent = typed?.kind === "insert" ? typed.parent : undefined;
    }
  }
}
