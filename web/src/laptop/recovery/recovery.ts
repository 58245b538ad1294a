import {
  type Author,
  type Caret,
  type Edit,
  type History,
  type Id,
  type IdRange,
  type Replica,
  SECTIONS,
  type Section,
  type SectionChange,
  type Version,
} from "../../text";
import { decodeComment, encodeComment } from "../comment-codec";
import { type Character, charactersOf } from "../rebase";
import { makeSplices, type Splice } from "../splices";
import { standingHandIns } from "../story-state";
import { IdNumbering } from "./id-numbering";
import { type Note, Remakes, spellNotes } from "./remakes";
import { TypedDigests } from "./typed-digests";
import { VisibleText } from "./visible-text";
import { Withdrawal } from "./withdrawal";

/** How far back to look for a copy that has not been deleted since. */
const MAX_DELETED_COPIES = 1_000;

/**
 * Takes out of a replica the steps that the cluster has lost and that this laptop cannot send, and
 * makes its user's part of them again under a new author (R8).
 *
 * Only the user's own words, deletes, fields and comments are made again. Colleagues' are left to
 * their own laptops, so the text changes. The new author also writes `Remakes` notes. With those a
 * colleague who returns later puts their words between the same characters as before, and another
 * laptop of this user does not bring the same words twice. It costs O(story).
 */
export class Recovery {
  readonly withdrawal: Withdrawal;
  /** What turned the old text into the new one. */
  readonly changes: SectionChange[];
  /** Others' words that went, a passage on each line. */
  leftOutWords = "";

  readonly #before: Replica;
  readonly #after: Replica;
  readonly #successor: Author;
  readonly #remakes: Remakes;
  readonly #visible: VisibleText;
  readonly #digests: TypedDigests;
  /** The steps here that an earlier recovery has given up or deleted. */
  readonly #settled = new Map<Author, Uint8Array>();
  // These two are by offsets in the text that is left after the withdrawal.
  readonly #toDelete: Set<number>;
  readonly #toInsert = new Map<number, Character[]>();
  /** Characters that are left out, each with the one to be typed again that came just before it. */
  readonly #predecessors = new Map<Id, Id>();
  readonly #notes: Note[] = [];
  readonly #copies = new IdNumbering();

  /** @param lost for some authors, the step from which theirs go */
  constructor(replica: Replica, lost: Version, successor: Author, epochSeconds: number) {
    const edits = replica.history.lacking(() => 0, Infinity);
    this.withdrawal = new Withdrawal(edits, lost);
    this.#before = replica;
    this.#after = this.withdrawal.remainder();
    this.#successor = successor;
    this.#remakes = new Remakes(this.#after.history);
    this.#visible = new VisibleText(this.#after);
    this.#digests = new TypedDigests(replica.history);
    this.#toDelete = surplusOf(this.#after.history, this.#remakes, this.#visible, successor.user);
    const own = edits.filter(
      ({ author, end }) =>
        author.user === successor.user && this.withdrawal.has({ author, number: end - 1 }),
    );
    this.#findSettled();
    this.#planSteps(own);
    const newer = new Withdrawal(edits, this.#earlierWriters());
    for (const section of SECTIONS) this.#planInserts(section, newer);
    makeSplices(this.#after, this.#splices(), successor, epochSeconds);
    this.#redoFieldsAndComments(own, epochSeconds);
    this.#noteWhatIsLeftOut();
    this.#repeatWithdrawnNotes();
    for (const body of spellNotes(this.#notes)) this.#after.annotate(successor, false, body);
    const now = new VisibleText(this.#after);
    this.changes = SECTIONS.flatMap((section) => this.#changesIn(section, now));
    replica.become(this.#after);
  }

  /** The same place in the text, for a caret from before, if its character is back in some form. */
  follow(caret: Caret): Caret {
    return caret.left ? { left: this.#formNow(caret.left) } : caret;
  }

  #formNow(step: Id): Id {
    if (!this.withdrawal.has(step)) return step;
    const number = this.#copies.get(step);
    if (number !== undefined) return { author: this.#successor, number };
    return this.#remakes.formsOf(step)[1] ?? step;
  }

  #findSettled(): void {
    for (const note of this.#remakes.notes) {
      if (note.fate !== "given-up" && !this.#isProvenDelete(note)) continue;
      const { author, from, to } = note.steps;
      const flags = this.#settled.get(author) ?? new Uint8Array(this.#before.history.count(author));
      this.#settled.set(author, flags.fill(1, from, to));
    }
  }

  /** Without the proof, anybody could destroy words that they never saw and no history will have. */
  #isProvenDelete({ writer, steps, fate, step }: Note): boolean {
    if (fate !== "deleted") return false;
    return writer.user === this.#successor.user || step === this.#digests.through(steps);
  }

  #isSettled({ author, number }: Id): boolean {
    return this.#settled.get(author)?.[number] === 1;
  }

  /** Gives up the user's withdrawn steps, and deletes again what they deleted. */
  #planSteps(own: readonly Edit[]): void {
    for (const steps of this.#withdrawnRanges()) {
      if (steps.author.user === this.#successor.user) this.#note(steps, "given-up");
    }
    for (const edit of own) {
      if (edit.kind !== "delete") continue;
      const { author, from, to } = edit.target;
      for (let number = from; number < to; number++) {
        for (const offset of this.#offsetsOfForms({ author, number })) this.#toDelete.add(offset);
      }
      if (this.withdrawal.has({ author, number: to - 1 }))
        this.#note(edit.target, "deleted", this.#digests.through(edit.target));
    }
  }

  /**
   * Those who have gone on without steps that are withdrawn here. They placed their copies with no
   * regard to those, so where they, and whatever was typed after them, stand in the old text means
   * nothing.
   */
  #earlierWriters(): Version {
    const isAboutWithdrawn = ({ steps: { author, to } }: Note) =>
      this.withdrawal.has({ author, number: Math.min(to, this.#before.history.count(author)) - 1 });
    return new Map(this.#remakes.notes.filter(isAboutWithdrawn).map(({ writer }) => [writer, 0]));
  }

  /** Each character goes after the nearest one on its left that the new text has in some form. */
  #planInserts(section: Section, newer: Withdrawal): void {
    const visible = this.#visible;
    const earliest = this.#earliestOffsets();
    let afterOld = visible.startOf(section);
    let afterAny = afterOld;
    let lastOwn: Id | undefined;
    let isInPassage = false;
    for (const character of charactersOf(this.#before, section)) {
      const wasInPassage = isInPassage;
      isInPassage = false;
      if (!this.withdrawal.has(character)) {
        afterAny = (visible.offsetOf(character) as number) + 1;
        if (!newer.has(character)) afterOld = afterAny;
        continue;
      }
      const least = earliest.get(character.author)?.get(character.number) ?? 0;
      if (least > afterOld && visible.isIn(section, least - 1))
        [afterOld, afterAny] = [least, least];
      const [form] = this.#offsetsOfForms(character);
      if (form !== undefined && visible.isIn(section, form)) {
        [afterOld, afterAny] = [form + 1, form + 1];
      } else if (character.author.user === this.#successor.user && !this.#isSettled(character)) {
        if (!newer.has(character)) afterAny = afterOld;
        const letters = this.#toInsert.get(afterAny) ?? [];
        letters.push(character);
        this.#toInsert.set(afterAny, letters);
        lastOwn = character;
      } else {
        if (lastOwn) this.#predecessors.set(character, lastOwn);
        lastOwn = undefined;
        if (this.#isSettled(character)) continue;
        if (this.leftOutWords && !wasInPassage) this.leftOutWords += "\n";
        this.leftOutWords += character.text;
        isInPassage = true;
      }
    }
  }

  /** For characters that earlier recoveries left out, the place after the copies that precede them. */
  #earliestOffsets(): Map<Author, Map<number, number>> {
    const earliest = new Map<Author, Map<number, number>>();
    for (const { writer, steps, fate, step } of this.#remakes.notes) {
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
  #splices(): Splice[] {
    const splices: Splice[] = [];
    let steps = 0;
    for (const section of SECTIONS) {
      let offset = this.#visible.startOf(section);
      let at = 0;
      // The empty string stands for the place at the end.
      for (const { length } of [...this.#after.textOf(section), ""]) {
        const letters = this.#toInsert.get(offset);
        if (letters) {
          const inserted = letters.map(({ text }) => text).join("");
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
          steps++;
        }
        at += length;
        offset++;
      }
    }
    return splices;
  }

  #noteCopies(originals: readonly Id[], firstStep: number): void {
    for (let from = 0, to = 1; from < originals.length; to++) {
      const { author, number } = originals[from] as Id;
      const next = originals[to];
      if (next?.author === author && next.number === number + to - from) continue;
      const steps = { author, from: number, to: number + to - from };
      this.#note(steps, "copied", firstStep + from);
      this.#copies.put(steps, firstStep + from);
      from = to;
    }
  }

  #redoFieldsAndComments(own: readonly Edit[], epochSeconds: number): void {
    const { history } = this.#before;
    const handIns = standingHandIns(history);
    for (const edit of own) {
      const isStanding =
        edit.kind === "field" && (history.field(edit.name) === edit || handIns.includes(edit));
      if (isStanding && !this.#isSettled(edit))
        this.#after.setField(this.#successor, edit.name, edit.value, epochSeconds);
      const comment = edit.kind === "annotation" && decodeComment(edit.body);
      // The Java laptop gives up comments without copying them.
      if (comment && this.#remakes.formsOf(edit).length === 1) {
        const body = encodeComment(comment, (id) => this.#formNow(id));
        this.#noteCopies([edit], this.#after.annotate(this.#successor, false, body).number);
      }
    }
  }

  #noteWhatIsLeftOut(): void {
    if (this.#toInsert.size === 0) return;
    for (const steps of this.#withdrawnRanges()) {
      if (steps.author.user !== this.#successor.user) this.#note(steps, "left-out");
    }
    for (const [{ author, number }, letter] of this.#predecessors)
      this.#note({ author, from: number, to: number + 1 }, "preceded", this.#copies.get(letter));
  }

  /** A second restore can take back an earlier recovery, whose notes other laptops still need. */
  #repeatWithdrawnNotes(): void {
    const { history } = this.#before;
    for (const note of new Remakes(history).notes) {
      const { writer, steps, fate, step } = note;
      const last = { author: writer, number: history.count(writer) - 1 };
      if (writer.user !== this.#successor.user || !this.withdrawal.has(last)) continue;
      if (fate === "given-up" || fate === "deleted") this.#note(steps, fate, step);
      if (fate === "copied") this.#noteCopiesOfCopies(note);
    }
  }

  #noteCopiesOfCopies({ writer, steps, step }: Note): void {
    const copyOf = (number: number) =>
      this.#copies.get({ author: writer, number: step + number - steps.from });
    for (let from = steps.from, to = from + 1; from < steps.to; to++) {
      const first = copyOf(from);
      if (first !== undefined && to < steps.to && copyOf(to) === first + to - from) continue;
      if (first !== undefined) this.#note({ author: steps.author, from, to }, "copied", first);
      from = to;
    }
  }

  #changesIn(section: Section, now: VisibleText): SectionChange[] {
    const changes: SectionChange[] = [];
    const texts = [...this.#after.textOf(section)];
    let [index, at, deleted] = [0, 0, 0];
    const advanceTo = (next: number) => {
      const inserted = next > index ? texts.slice(index, next).join("") : "";
      if (deleted > 0 || inserted) changes.push({ section, at, deleted, inserted });
      at += inserted.length + (texts[next]?.length ?? 0);
      [index, deleted] = [next + 1, 0];
    };
    for (const character of charactersOf(this.#before, section)) {
      const number = this.#copies.get(character);
      const form = number === undefined ? character : { author: this.#successor, number };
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

  #offsetsOfForms(character: Id): number[] {
    return this.#visible.offsetsOf(this.#remakes.formsOf(character));
  }

  #note(steps: IdRange, fate: Note["fate"], step = 0): void {
    this.#notes.push({ writer: this.#successor, steps, fate, step });
  }
}

/**
 * Whether a recovery of `user`'s has crossed with another, or with the lost steps themselves, and the
 * text therefore has characters that another recovery would delete.
 */
export function hasSurplus(replica: Replica, remakes: Remakes, user: string): boolean {
  if (remakes.notesBy(user).length === 0) return false;
  return surplusOf(replica.history, remakes, new VisibleText(replica), user).size > 0;
}

/**
 * Every laptop keeps the same form of a character, the first that is visible, so they never delete
 * all of them between them.
 */
function surplusOf(
  history: History,
  remakes: Remakes,
  visible: VisibleText,
  user: string,
): Set<number> {
  const surplus = new Set<number>();
  for (const { steps, fate } of remakes.notesBy(user)) {
    const { author, from, to } = steps;
    const kept = fate === "deleted" ? 0 : 1;
    if (remakes.timesCopied(author) + Number(history.count(author) > from) <= kept) continue;
    for (let number = from; number < to; number++) {
      for (const offset of visible.offsetsOf(remakes.formsOf({ author, number })).slice(kept))
        surplus.add(offset);
    }
  }
  return surplus;
}
