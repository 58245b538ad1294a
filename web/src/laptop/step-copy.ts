import {
  Author,
  annotationEdit,
  type CausalStamp,
  deleteEdit,
  type Edit,
  type Field,
  fieldEdit,
  type Id,
  type Insert,
  insertEdit,
  MARK_FIELD,
  MAX_SAW,
  parseMark,
  type Replica,
  referencesOf,
  SECTIONS,
  slice,
  spellMark,
} from "../text";
import { decodeComment, encodeComment } from "./comment-codec";
import type { Rebase, RebaseDraft } from "./rebase";
import { RebaseRecord } from "./rebase-record";
import { decodeReviewEvent } from "./review-codec";
import { stateOf, withNewIds } from "./story-state";
import { fingerprintOf } from "./transaction-fingerprint";

/**
 * Copies the steps that a rebase withdraws one for one, under an author that follows from the first
 * of them (R8). A backup of the laptop that has some of those steps makes the same copies, so they are
 * saved once. It is the twin of Java's `StepCopy`, and costs O(story).
 *
 * Undefined if that would change what the user sees, which only `Rebase.draft` can then keep.
 */
export function copySteps(before: Replica, rebase: Rebase): RebaseDraft | undefined {
  const { taken, withdrawn, isWithdrawn } = rebase;
  const first = taken[0] && slice(taken[0], taken[0].number, taken[0].number + 1);
  const author = first && Author.of(first.author.user, fingerprintOf(first, before.history));
  if (!author || before.history.count(author) > 0) return undefined;
  const rebased = rebase.without(isWithdrawn);
  const record = new RebaseRecord(taken, author);
  const follow = (id: Id) => record.follow({ left: id }).left as Id;

  for (const original of taken.flatMap(split)) {
    const number = rebased.history.count(author);
    const isReady = referencesOf(original).every((id) => !isWithdrawn(id) || record.has(id));
    if (!isReady || rebased.apply(copyOf(original, author, number)).kind !== "applied")
      return undefined;
    for (let step = original.number; step < original.end; step++) {
      const left = { author, number: number + step - original.number };
      record.set({ author: original.author, number: step }, { left, isCopy: true });
    }
  }
  return looksTheSame() ? { rebased, record } : undefined;

  /** The copies of the characters that one delete covers need not follow each other. */
  function split(edit: Edit): Edit[] {
    if (edit.kind !== "delete" || edit.target.to <= (withdrawn.get(edit.target.author) ?? Infinity))
      return [edit];
    return Array.from({ length: edit.end - edit.number }, (_, i) =>
      slice(edit, edit.number + i, edit.number + i + 1),
    );
  }

  function copyOf(original: Edit, by: Author, number: number): Edit {
    const stamp = stampFor(original);
    switch (original.kind) {
      case "insert": {
        const { parent, side, section } = anchorOf(original, by);
        return insertEdit(by, number, stamp, parent, side, original.text, section);
      }
      case "delete": {
        const { target, backward } = original;
        const first = follow({ author: target.author, number: target.from });
        const to = first.number + target.to - target.from;
        return deleteEdit(
          by,
          number,
          stamp,
          { author: first.author, from: first.number, to },
          backward,
        );
      }
      case "field":
        return fieldEdit(by, number, stamp, original.name, valueFor(original));
      case "annotation":
        return annotationEdit(by, number, stamp, false, bodyFor(original.body));
      case "sign-off":
        return annotationEdit(by, number, stamp, false, "");
    }
  }

  /**
   * Only its own author's right child comes straight after a character (R2), so a copy whose parent
   * stays with the old author is placed afresh.
   */
  function anchorOf({ author: typist, parent, side, root }: Insert, by: Author) {
    const staysBehind = parent?.author === typist && side === "right" && !isWithdrawn(parent);
    const place = staysBehind && rebased.placeAfter(parent);
    return place
      ? { ...rebased.parentAt(by, place.position, place.section), section: place.section }
      : { parent: parent && follow(parent), side, section: root };
  }

  function valueFor(field: Field): string {
    const mark = field.name === MARK_FIELD && parseMark(field.value);
    if (!mark) return withNewIds(field, follow);
    const { first, last, limit } = mark;
    return spellMark({
      ...mark,
      first: follow(first),
      last: follow(last),
      limit: limit && follow(limit),
    });
  }

  /** Any annotation but a comment or a claim speaks of the old steps, so only its place is kept. */
  function bodyFor(body: string): string {
    const comment = decodeComment(body);
    if (comment) return encodeComment(comment, follow);
    return decodeReviewEvent(body)?.kind === "claim" ? body : "";
  }

  /** The first copy of an author's steps also names the step that those followed. */
  function stampFor({ author: typist, number, stamp }: Edit): CausalStamp | undefined {
    const previous = number > 0 ? [{ author: typist, number: number - 1 }] : [];
    const saw = [...previous, ...(stamp?.saw ?? [])]
      .filter((id) => !isWithdrawn(id))
      .slice(0, MAX_SAW);
    if (stamp) return { ...stamp, saw };
    if (saw.length === 0) return undefined;
    const earlier = before.history.editsOf(typist, 0, number).findLast((edit) => edit.stamp);
    return { epochSeconds: earlier?.stamp?.epochSeconds ?? 0, saw, transactionSteps: 0 };
  }

  function looksTheSame(): boolean {
    return (
      SECTIONS.every((section) => rebased.textOf(section) === before.textOf(section)) &&
      stateOf(rebased.history) === stateOf(before.history) &&
      taken.every((edit) => edit.kind !== "field" || hasSameWinner(edit.name))
    );
  }

  function hasSameWinner(name: string): boolean {
    const [was, is] = [follow(before.history.field(name) as Id), rebased.history.field(name)];
    return was.author === is?.author && was.number === is.number;
  }
}
