import {
  type Author,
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

/**
 * Copies the steps that a rebase withdraws one for one, under its successor (R8). A backup of the laptop
 * that has some of those steps makes the same copies, whatever else it has received, so they are saved once.
 * It is the twin of Java's `StepCopy`, and costs O(story).
 *
 * Undefined if that would change what the user sees, which only `Rebase.draft` can then keep, or if a
 * backup might copy otherwise.
 */
export function copySteps(before: Replica, rebase: Rebase): RebaseDraft | undefined {
  const { taken, withdrawn, isWithdrawn, successor: author } = rebase;
  if (!isOnlyOrder(taken)) return undefined;
  const rebased = rebase.without(isWithdrawn);
  const record = new RebaseRecord(taken, author);
  const follow = (id: Id) => record.follow({ left: id }).left as Id;
  /** How many steps of each author the originals so far are known to have followed. */
  const seen = new Map<Author, number>();
  const noted = new Set<Author>();

  for (const original of taken.flatMap(split)) {
    if (!noted.has(original.author))
      before.history.editsOf(original.author, 0, original.number).forEach(noteSeenBy);
    noteSeenBy(original);
    const number = rebased.history.count(author);
    const isReady = referencesOf(original).every((id) => !isWithdrawn(id) || record.has(id));
    const copy = isReady && copyOf(original, author, number);
    if (!copy || rebased.apply(copy).kind !== "applied") return undefined;
    for (let step = original.number; step < original.end; step++) {
      const left = { author, number: number + step - original.number };
      record.set({ author: original.author, number: step }, { left, isCopy: true });
    }
  }
  return looksTheSame() ? { rebased, record } : undefined;

  function noteSeenBy({ author: typist, end, stamp }: Edit): void {
    noted.add(typist);
    for (const step of [{ author: typist, number: end - 1 }, ...(stamp?.saw ?? [])])
      seen.set(step.author, Math.max(step.number + 1, seen.get(step.author) ?? 0));
  }

  /** The copies of the characters that one delete covers need not follow each other. */
  function split(edit: Edit): Edit[] {
    if (edit.kind !== "delete" || edit.target.to <= (withdrawn.get(edit.target.author) ?? Infinity))
      return [edit];
    return Array.from({ length: edit.end - edit.number }, (_, i) =>
      slice(edit, edit.number + i, edit.number + i + 1),
    );
  }

  function copyOf(original: Edit, by: Author, number: number): Edit | undefined {
    const stamp = stampFor(original);
    switch (original.kind) {
      case "insert": {
        const at = anchorOf(original, by);
        return at && insertEdit(by, number, stamp, at.parent, at.side, original.text, at.section);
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
   * stays with the old author is placed afresh. Undefined if that place depends on an edit which a backup may lack.
   */
  function anchorOf({ author: typist, parent, side, root }: Insert, by: Author) {
    const staysBehind = parent?.author === typist && side === "right" && !isWithdrawn(parent);
    if (!staysBehind) return { parent: parent && follow(parent), side, section: root };
    const place = rebased.rangeOf(parent, parent);
    if (!place || place.from === place.to) return undefined;
    const anchor = rebased.parentAt(by, place.to, place.section);
    const beside = anchor.parent as Id;
    const isInEveryBackup = beside.author === by || beside.number < (seen.get(beside.author) ?? 0);
    return isInEveryBackup ? { ...anchor, section: place.section } : undefined;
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

/** Whether each edit follows the one before it. Two tabs' that do not may be in either order in a backup. */
function isOnlyOrder(edits: readonly Edit[]): boolean {
  return edits.every((edit, i) => {
    const { author, end } = edits[i - 1] ?? edit;
    return (
      author === edit.author ||
      referencesOf(edit).some((step) => step.author === author && step.number === end - 1)
    );
  });
}
