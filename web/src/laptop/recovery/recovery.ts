import {
  Author,
  type Caret,
  type Edit,
  encodeBatch,
  type Field,
  type Id,
  type IdRange,
  type Replica,
  SECTIONS,
  type Section,
  type SectionChange,
  type Version,
} from "../../text";
import { decodeComment, encodeComment } from "../comment-codec";
import { FieldRemake } from "../field-remake";
import { type Character, charactersOf } from "../rebase";
import { makeSplices, type Splice } from "../splices";
import { isHandIn, takeBack } from "../story-state";
import { FormDeletes } from "./form-deletes";
import { IdNumbering } from "./id-numbering";
import { Mending } from "./mending";
import { COPYING, idsIn, MENDING, type Note, Remakes, rangesOf, spellNotes } from "./remakes";
import { TypedDigests } from "./typed-digests";
import { VisibleText } from "./visible-text";
import { Withdrawal } from "./withdrawal";

/** How far back to look for a copy that has not been deleted since. */
const MAX_DELETED_COPIES = 1_000;
const MAX_STEPS_COMPARED = 1 << 20;
/** Each takes a note. A mending leaves the copies of any more. */
const MAX_SPELT = 4_096;
/** How many passages of colleagues' on each side of the user's own have their order noted. */
const NEIGHBOURS = 4;

/** A note that has yet to be given its writer. */
type Remark = Omit<Note, "writer">;

/**
 * Takes out of a replica the steps that the cluster has lost and that this laptop cannot send, and
 * makes its user's part of them again under a new author (R8).
 *
 * Only the user's own words, deletes, fields and comments are made again. Colleagues' are left to
 * their own laptops, so the text changes. The new author also writes `Remakes` notes. With those a
 * colleague who returns later puts their words between the same characters as before, and another
 * laptop of this user does not bring the same words twice. If nothing is lost, it makes the
 * changes that a `Mending` finds instead.
 *
 * The new author's nonce is a hash of all that it writes. So two laptops that do the same make the very
 * same edits, which the story then has once. It costs O(story).
 */
export class Recovery {
  readonly withdrawal: Withdrawal;
  /** What turned the old text into the new one. */
  readonly changes: SectionChange[];
  /** Others' words that went, a passage on each line. */
  leftOutWords = "";

  readonly successor: Author;

  readonly #before: Replica;
  readonly #user: string;
  /** How many steps of each author are left after the withdrawal. */
  readonly #left: Version;
  /** With those that are withdrawn, which may be all that links two forms. */
  readonly #remakes: Remakes;
  readonly #standingNotes: readonly Note[];
  readonly #visible: VisibleText;
  readonly #digests: TypedDigests;
  /** The steps here that an earlier recovery has given up or deleted. */
  readonly #settled = new Map<Author, Uint8Array>();
  // These two are by offsets in the text that is left after the withdrawal.
  #toDelete = new Set<number>();
  #toInsert = new Map<number, Character[]>();
  /** Characters that are left out, each with the one to be typed again that came just before it. */
  readonly #predecessors = new Map<Id, Id>();
  readonly #notes: Remark[] = [];
  readonly #copies = new IdNumbering();
  readonly #planned = new Set<string>();
  #misplaced: Set<string> | undefined;
  readonly #passages: Id[][] = [];
  #spelt = 0;

  /** @param lost for some authors, the step from which theirs go */
  constructor(replica: Replica, lost: Version, user: string) {
    const edits = replica.history.lacking(() => 0, Infinity);
    this.withdrawal = new Withdrawal(edits, lost);
    const draft = this.withdrawal.remainder();
    this.#before = replica;
    this.#user = user;
    this.#left = draft.history.version();
    this.#remakes = new Remakes(replica.history);
    this.#standingNotes = new Remakes(draft.history).notes;
    this.#visible = new VisibleText(draft);
    this.#digests = new TypedDigests(replica.history);
    const users = edits.filter(({ author }) => author.user === user);
    const own = users.filter(({ author, end }) => this.withdrawal.has({ author, number: end - 1 }));
    if (lost.size === 0) {
      const mending = new Mending(draft, this.#remakes, this.#visible, user);
      [this.#toDelete, this.#toInsert] = [mending.toDelete, mending.toInsert];
    } else {
      this.#findSettled();
      this.#planSteps(own);
      const newer = new Withdrawal(edits, this.#earlierWriters());
      this.#planInserts(edits, newer);
      this.#noteOrder();
    }
    const isMending = lost.size === 0 && this.#toDelete.size + this.#toInsert.size > 0;
    const opening = isMending ? MENDING : this.#toInsert.size > 0 ? COPYING : undefined;
    const fields = new FieldRemake(
      replica.history,
      (step) => this.withdrawal.has(step),
      (change) => change.author.user === user && !this.#isSettled(change),
    );
    for (const { author, number } of fields.replaced) {
      const steps = { author, from: number, to: number + 1 };
      this.#note(steps, "deleted", this.#digests.through(steps));
    }
    const splices = this.#splices(draft, (opening ? 1 : 0) + fields.losingSteps);
    this.#noteWhatIsLeftOut();
    // Not the present time, which no other laptop would share.
    const seconds = users.reduce((last, { stamp }) => Math.max(last, stamp?.epochSeconds ?? 0), 0);
    const write = (into: Replica, author: Author) => {
      if (opening) into.annotate(author, false, opening);
      fields.writeLosing(into, author, seconds);
      makeSplices(into, splices, author, seconds);
      const notes = [
        ...this.#notes,
        ...this.#redoFields(into, author, fields.replacing, seconds),
        ...this.#redoComments(into, author, own),
        ...this.#withdrawnNotes(),
      ];
      for (const body of spellNotes(notes)) into.annotate(author, false, body);
    };
    const placeholder = this.#unusedAuthor(0n);
    write(draft, placeholder);
    const written = draft.history.editsOf(placeholder, 0, draft.history.count(placeholder));
    this.successor = this.#unusedAuthor(hashOf(encodeBatch(written)));
    const after = this.withdrawal.remainder();
    write(after, this.successor);
    const now = new VisibleText(after);
    this.changes = SECTIONS.flatMap((section) => this.#changesIn(section, after, now));
    replica.become(after);
  }

  /** The same place in the text, for a caret from before, if its character is back in some form. */
  follow(caret: Caret): Caret {
    const { left } = caret;
    return left ? { left: this.#formNow(left, this.successor) } : caret;
  }

  #formNow(step: Id, successor: Author): Id {
    const number = this.#copies.get(step);
    if (number !== undefined) return { author: successor, number };
    const forms = this.#remakes.formsOf(step);
    const shown = forms.find((form) => this.#visible.offsetOf(form) !== undefined);
    return shown ?? (this.#isLeft(step) ? step : forms.find((form) => this.#isLeft(form))) ?? step;
  }

  #isLeft({ author, number }: Id): boolean {
    return number < (this.#left.get(author) ?? 0);
  }

  #unusedAuthor(nonce: bigint): Author {
    const author = Author.of(this.#user, BigInt.asUintN(64, nonce).toString(16).padStart(16, "0"));
    return this.#before.history.count(author) === 0 ? author : this.#unusedAuthor(nonce + 1n);
  }

  #findSettled(): void {
    for (const note of this.#standingNotes) {
      if (note.fate !== "given-up" && !this.#isProvenDelete(note)) continue;
      const { author, from, to } = note.steps;
      const flags = this.#settled.get(author) ?? new Uint8Array(this.#before.history.count(author));
      this.#settled.set(author, flags.fill(1, from, to));
    }
  }

  /** Without the proof, anybody could destroy words that they never saw and no history will have. */
  #isProvenDelete({ writer, steps, fate, step }: Note): boolean {
    if (fate !== "deleted") return false;
    return writer.user === this.#user || step === this.#digests.through(steps);
  }

  #isSettled({ author, number }: Id): boolean {
    return this.#settled.get(author)?.[number] === 1;
  }

  /** Gives up the user's withdrawn steps, and deletes again what they deleted. */
  #planSteps(own: readonly Edit[]): void {
    for (const steps of this.#withdrawnRanges()) {
      if (steps.author.user === this.#user) this.#note(steps, "given-up");
    }
    const deletes = new FormDeletes(this.#before.history, this.#remakes);
    for (const edit of own) {
      if (edit.kind !== "delete" || this.#remakes.menders.has(edit.author)) continue;
      // The delete of a double is not made again, since that would take every form.
      const meant = [...idsIn(edit.target)].filter((character) => {
        const forms = deletes.formsHere(character);
        return deletes.areAllByPersons(forms) || deletes.leftNone(edit, forms);
      });
      const codePoints = meant.map((character) => deletes.codePointOf(character));
      for (const [steps, index] of this.#runsOfForms(meant)) {
        const spelling = codePoints.slice(index, index + steps.to - steps.from);
        for (const [i, form] of [...idsIn(steps)].entries()) {
          const offset = this.#visible.offsetOf(form);
          // A colleague's note can call any of that colleague's words a copy.
          if (offset !== undefined && deletes.codePointOf(form) === spelling[i])
            this.#toDelete.add(offset);
        }
        if (this.#isLeft({ author: steps.author, number: steps.to - 1 })) continue;
        this.#note(steps, "deleted", this.#digests.through(steps));
        this.#noteSpelling(steps, spelling);
      }
    }
  }

  /** The laptop is about to forget these characters, and a `Mending` has to know their copies. */
  #noteSpelling({ author, from }: IdRange, codePoints: readonly number[]): void {
    if (author.user === this.#user || this.#spelt + codePoints.length > MAX_SPELT) return;
    this.#spelt += codePoints.length;
    for (const [i, codePoint] of codePoints.entries())
      this.#note({ author, from: from + i, to: from + i + 1 }, "spelt", codePoint);
  }

  /**
   * Every form of `characters`, in runs, each with the index of the character that it begins at. Notes
   * name them all, since another laptop may have one form and know of no other.
   */
  *#runsOfForms(characters: readonly Id[]): Generator<[IdRange, number]> {
    const forms = characters.map((character) => this.#remakes.formsOf(character));
    for (let rank = 0; forms.some(({ length }) => length > rank); rank++) {
      for (let from = 0, to = 1; from < forms.length; from = to++) {
        const first = forms[from]?.[rank];
        if (!first) continue;
        const { author, number } = first;
        const goesOn = (next?: Id) => next?.author === author && next.number === number + to - from;
        while (goesOn(forms[to]?.[rank])) to++;
        yield [{ author, from: number, to: number + to - from }, from];
      }
    }
  }

  /**
   * Those who have gone on without steps that are withdrawn here. They placed their copies with no
   * regard to those, so where they, and whatever was typed after them, stand in the old text means
   * nothing.
   */
  #earlierWriters(): Version {
    const isAboutWithdrawn = ({ fate, steps: { author, to } }: Note) =>
      fate !== "in-order" &&
      this.withdrawal.has({ author, number: Math.min(to, this.#before.history.count(author)) - 1 });
    return new Map(this.#standingNotes.filter(isAboutWithdrawn).map(({ writer }) => [writer, 0]));
  }

  /** A *passage* is all between two characters that the cluster has kept, which are its *bounds*. */
  #planInserts(edits: readonly Edit[], newer: Withdrawal): void {
    const earliest = this.#earliestOffsets();
    for (const section of SECTIONS) {
      let left: Id | undefined;
      let passage: Character[] = [];
      for (const character of this.#charactersInEither(section, edits)) {
        if (this.withdrawal.has(character) || newer.has(character)) {
          passage.push(character);
          continue;
        }
        if (passage.length > 0) {
          this.#planPassage(section, left, passage, character, newer, earliest);
          passage = [];
        }
        left = character;
      }
      this.#planPassage(section, left, passage, undefined, newer, earliest);
    }
  }

  /** The old text, and in their places the characters whose deletes are withdrawn. */
  *#charactersInEither(section: Section, edits: readonly Edit[]): Generator<Character> {
    const revived: { character: Character; position: number; offset: number }[] = [];
    for (const edit of edits) {
      if (edit.kind !== "delete" || this.#isLeft({ author: edit.author, number: edit.end - 1 }))
        continue;
      for (const id of idsIn(edit.target)) {
        const offset = this.#visible.offsetOf(id);
        if (offset === undefined || !this.#visible.isIn(section, offset)) continue;
        const position = this.#before.placeAfter(id)?.position ?? 0;
        revived.push({ character: { ...id, text: "" }, position, offset });
      }
    }
    revived.sort((a, b) => b.offset - a.offset);
    let at = 0;
    for (const character of charactersOf(this.#before, section)) {
      for (let next = revived.at(-1); next && next.position <= at; next = revived.at(-1)) {
        yield next.character;
        revived.pop();
      }
      yield character;
      at += character.text.length;
    }
    for (const { character } of revived.reverse()) yield character;
  }

  /**
   * Each character goes after the nearest one on its left that the new text has in some form. Others'
   * notes count only between the bounds, where their writers could as well have typed.
   */
  #planPassage(
    section: Section,
    left: Id | undefined,
    passage: readonly Character[],
    right: Id | undefined,
    newer: Withdrawal,
    earliest: Map<Author, Map<number, number>>,
  ): void {
    const visible = this.#visible;
    const start = left ? (visible.offsetOf(left) as number) + 1 : visible.startOf(section);
    const end = right ? (visible.offsetOf(right) as number) : visible.endOf(section);
    let [afterOld, afterAny] = [start, start];
    let lastOwn: Id | undefined;
    let isLeavingOut = false;
    for (const character of passage) {
      const wasLeavingOut = isLeavingOut;
      isLeavingOut = false;
      if (!this.withdrawal.has(character)) {
        afterAny = (visible.offsetOf(character) as number) + 1;
        continue;
      }
      const isOld = !newer.has(character);
      const least = earliest.get(character.author)?.get(character.number) ?? 0;
      if (isOld && afterOld < least && least <= end) [afterOld, afterAny] = [least, least];
      const forms = this.#remakes.formsOf(character);
      const [form] = visible.offsetsOf(forms);
      if (form !== undefined) {
        if (isOld && start <= form && form < end) [afterOld, afterAny] = [form + 1, form + 1];
      } else if (
        character.author.user === this.#user &&
        !this.#isSettled(character) &&
        this.#plan(forms)
      ) {
        if (isOld) afterAny = afterOld;
        const letters = this.#toInsert.get(afterAny) ?? [];
        letters.push(character);
        this.#toInsert.set(afterAny, letters);
        lastOwn = character;
      } else {
        if (lastOwn) this.#predecessors.set(character, lastOwn);
        lastOwn = undefined;
        if (this.#isSettled(character)) continue;
        if (this.leftOutWords && !wasLeavingOut) this.leftOutWords += "\n";
        this.leftOutWords += character.text;
        isLeavingOut = true;
      }
    }
    const old = passage.filter(
      (each) =>
        (this.#remakes.isCopy(each) ? !this.#isMisplaced(each) : !newer.has(each)) &&
        this.withdrawal.has(each),
    );
    if (old.length > 0) this.#passages.push(old);
  }

  /** False if another of these forms is to be copied already. */
  #plan([original, ...others]: readonly Id[]): boolean {
    if (!original || others.length === 0) return true;
    const key = `${original.author.key} ${original.number}`;
    const isNew = !this.#planned.has(key);
    this.#planned.add(key);
    return isNew;
  }

  /** Whether an earlier crossing has left a copy in the old text out of order. */
  #isMisplaced(character: Id): boolean {
    this.#misplaced ??= this.#findMisplaced();
    return this.#misplaced.has(`${character.author.key} ${character.number}`);
  }

  #findMisplaced(): Set<string> {
    const shown = new VisibleText(this.#before);
    const misplaced = new Set<string>();
    // The notes may be anybody's, and name any number of steps.
    let budget = MAX_STEPS_COMPARED;
    for (const row of this.#remakes.rows()) {
      const forms: Id[] = [];
      for (const steps of row.characters) {
        if (steps.to - steps.from > budget) continue;
        budget -= steps.to - steps.from;
        for (const step of idsIn(steps)) forms.push(...this.#remakes.formsOf(step));
      }
      const offsets = shown.offsetsOf(forms.filter((form) => this.withdrawal.has(form)));
      if (offsets.some((offset, index) => offset < (offsets[index - 1] ?? 0)))
        for (const { author, number } of forms) misplaced.add(`${author.key} ${number}`);
    }
    return misplaced;
  }

  /** The laptop is about to forget this order, and a `Mending` may need it. */
  #noteOrder(): void {
    const isOwn = this.#passages.map((passage) =>
      passage.some(({ author }) => author.user === this.#user),
    );
    // Passages become one if all that is between them is deleted.
    const isNearOwn = (index: number) =>
      isOwn.slice(Math.max(0, index - NEIGHBOURS), index + NEIGHBOURS + 1).includes(true);
    const row = this.#passages.filter((_, index) => isNearOwn(index)).flat();
    const originals = row.map((character) => this.#remakes.formsOf(character)[0] as Id);
    for (const steps of row.length > 1 ? rangesOf(originals) : []) this.#note(steps, "in-order");
  }

  /** For characters that earlier recoveries left out, the place after the copies that precede them. */
  #earliestOffsets(): Map<Author, Map<number, number>> {
    const earliest = new Map<Author, Map<number, number>>();
    for (const { writer, steps, fate, step } of this.#standingNotes) {
      if (fate !== "preceded") continue;
      let offset: number | undefined;
      for (let back = 0; offset === undefined && back <= MAX_DELETED_COPIES; back++)
        offset = this.#visible.offsetOf({ author: writer, number: step - back });
      const own = earliest.get(steps.author) ?? new Map<number, number>();
      own.set(steps.from, Math.max(own.get(steps.from) ?? 0, (offset ?? -1) + 1));
      earliest.set(steps.author, own);
    }
    return earliest;
  }

  /** Also notes which of the successor's steps each copy will be. */
  #splices(text: Replica, firstStep: number): Splice[] {
    const splices: Splice[] = [];
    let steps = firstStep;
    for (const section of SECTIONS) {
      let offset = this.#visible.startOf(section);
      let at = 0;
      // The empty string stands for the place at the end.
      for (const { length } of [...text.textOf(section), ""]) {
        const letters = this.#toInsert.get(offset);
        if (letters) {
          const inserted = letters.map((letter) => letter.text).join("");
          splices.push({ section, at, deleted: 0, inserted });
          this.#noteCopies(letters, steps);
          steps += letters.length;
        }
        if (this.#toDelete.has(offset)) {
          const last = splices.at(-1);
          const joins =
            last?.section === section && !last.inserted && last.at + last.deleted === at;
          if (joins) splices[splices.length - 1] = { ...last, deleted: last.deleted + length };
          else splices.push({ section, at, deleted: length, inserted: "" });
        }
        at += length;
        offset++;
      }
    }
    return splices;
  }

  #noteCopies(originals: readonly Id[], firstStep: number): void {
    for (const [steps, index] of this.#runsOfForms(originals)) {
      this.#note(steps, "copied", firstStep + index);
      this.#copies.put(steps, firstStep + index);
    }
  }

  /** Returns the notes of the hand-ins' copies, by which a colleague can take those back. */
  #redoFields(
    into: Replica,
    successor: Author,
    changes: readonly Field[],
    epochSeconds: number,
  ): Remark[] {
    const handIns = this.#before.history.nonTextEdits.filter(isHandIn);
    const notes: Remark[] = [];
    for (const change of changes) {
      const named = handIns.find((handIn) => takeBack(handIn) === change.value);
      const value = named ? takeBack(this.#formNow(named, successor)) : change.value;
      const step = into.setField(successor, change.name, value, epochSeconds).number;
      for (const [steps] of isHandIn(change) ? this.#runsOfForms([change]) : [])
        notes.push({ steps, fate: "copied", step });
    }
    return notes;
  }

  /** Returns the notes of the comments' copies. */
  #redoComments(into: Replica, successor: Author, own: readonly Edit[]): Remark[] {
    const notes: Remark[] = [];
    for (const edit of own) {
      const comment = edit.kind === "annotation" && decodeComment(edit.body);
      // The Java laptop gives up comments without copying them.
      if (comment && !this.#remakes.formsOf(edit).some((form) => this.#isLeft(form))) {
        const body = encodeComment(comment, (id) => this.#formNow(id, successor));
        const step = into.annotate(successor, false, body).number;
        for (const [steps] of this.#runsOfForms([edit])) {
          this.#copies.put(steps, step);
          notes.push({ steps, fate: "copied", step });
        }
      }
    }
    return notes;
  }

  #noteWhatIsLeftOut(): void {
    if (this.#toInsert.size === 0) return;
    for (const steps of this.#withdrawnRanges()) {
      if (steps.author.user !== this.#user) this.#note(steps, "left-out");
    }
    for (const [{ author, number }, letter] of this.#predecessors)
      this.#note({ author, from: number, to: number + 1 }, "preceded", this.#copies.get(letter));
  }

  /** A second restore can take back an earlier recovery, whose notes other laptops still need. */
  #withdrawnNotes(): Remark[] {
    const spell = ({ author, from, to }: IdRange) => `${author.key} ${from} ${to}`;
    const rows = this.#remakes.rows().filter(({ writer }) => this.#isOwnAndWithdrawn(writer));
    const notes = this.#remakes.notes.filter(
      ({ writer, fate }) =>
        ["given-up", "deleted", "spelt"].includes(fate) && this.#isOwnAndWithdrawn(writer),
    );
    // Each only once, or they would double with every restore.
    const distinctRows = new Map(
      rows.map(({ characters }) => [characters.map(spell).join(), characters]),
    );
    const distinctNotes = new Map(
      notes.map((note) => [`${note.fate} ${spell(note.steps)} ${note.step}`, note]),
    );
    return [
      ...[...distinctRows.values()].flatMap((characters, index) =>
        characters.map((steps): Remark => ({ steps, fate: "in-order", step: index + 1 })),
      ),
      ...distinctNotes.values(),
    ];
  }

  #isOwnAndWithdrawn(writer: Author): boolean {
    const last = { author: writer, number: this.#before.history.count(writer) - 1 };
    return writer.user === this.#user && this.withdrawal.has(last);
  }

  #changesIn(section: Section, after: Replica, now: VisibleText): SectionChange[] {
    const changes: SectionChange[] = [];
    const texts = [...after.textOf(section)];
    let [index, at, deleted] = [0, 0, 0];
    const advanceTo = (next: number) => {
      const inserted = next > index ? texts.slice(index, next).join("") : "";
      if (deleted > 0 || inserted) changes.push({ section, at, deleted, inserted });
      at += inserted.length + (texts[next]?.length ?? 0);
      [index, deleted] = [next + 1, 0];
    };
    for (const character of charactersOf(this.#before, section)) {
      const number = this.#copies.get(character);
      const form = number === undefined ? character : { author: this.successor, number };
      const next = (now.offsetOf(form) ?? -1) - now.startOf(section);
      if (next < index) deleted += character.text.length;
      else advanceTo(next);
    }
    advanceTo(texts.length);
    return changes;
  }

  #withdrawnRanges(): IdRange[] {
    return [...this.withdrawal.firstSteps]
      .map(([author, from]) => ({ author, from, to: this.#before.history.count(author) }))
      .filter(({ from, to }) => from < to);
  }

  #note(steps: IdRange, fate: Note["fate"], step = 0): void {
    this.#notes.push({ steps, fate, step });
  }
}

/** Two 32-bit hashes. If they collide, the user's laptops are taken for clones, and rebase. */
function hashOf(bytes: Uint8Array): bigint {
  let [high, low] = [0x811c9dc5, 0x9e3779b9];
  for (const byte of bytes) {
    high = Math.imul(high ^ byte, 0x01000193);
    low = Math.imul((low ^ (low >>> 15)) + byte, 0x85ebca6b);
  }
  return (BigInt(high >>> 0) << 32n) | BigInt(low >>> 0);
}
