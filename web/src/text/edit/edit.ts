import type { Author } from "./author";
import { type Id, type IdRange, id, idRange, MAX_STEPS } from "./id";
import { checkArgument } from "./preconditions";
import type { Section } from "./section";
import { codePointCount, fitsUtf8, offsetBy } from "./unicode";

/** What any edit weighs before its text and its stamp are counted. */
export const BASE_WEIGHT = 12;
/** What a delete weighs beyond that, however long it is, since it is kept and sent as a range. */
export const DELETE_WEIGHT = 1;
export const MAX_SAW = 16;

const MAX_SECONDS = 2 ** 40;
const MAX_NAME_BYTES = 128;
const MAX_VALUE_BYTES = 16 * 1024;
const MAX_STATEMENT_BYTES = 256 * 1024;
const MAX_BODY_BYTES = 16 * 1024;

/**
 * Consecutive steps of one author, as `docs/integrate/encoding.md` defines them. The functions that make an
 * edit throw `RangeError` for one that could never be valid.
 */
export type Edit = Insert | Delete | Field | SignOff | Annotation;

export type Side = "left" | "right";

/**
 * Says when a burst began and what its author had seen. A burst is an author's steps from one stamp
 * up to the next.
 */
export interface CausalStamp {
  /** The author's own clock, for showing to people. It orders nothing. */
  readonly epochSeconds: number;
  /** The latest bursts of other authors that this one follows, each named by one of its steps. */
  readonly saw: readonly Id[];
  /**
   * How many steps, from the stamped one, are a transaction: one action, which every replica
   * applies whole or not at all. 0 if the stamped step stands alone.
   */
  readonly transactionSteps: number;
}

interface Steps {
  readonly author: Author;
  /** The number of the first step. */
  readonly number: number;
  /** The number of the author's next step. */
  readonly end: number;
  readonly stamp: CausalStamp | undefined;
}

/**
 * Inserts a run. The first character is a child of `parent` or of a `root`, and each later one is
 * the right child of the one before.
 */
export interface Insert extends Steps {
  readonly kind: "insert";
  readonly parent: Id | undefined;
  /** Only with no parent. */
  readonly root: Section | undefined;
  readonly side: Side;
  readonly text: string;
}

/** Turns characters into tombstones, a step each: lowest first, or highest first if `backward`. */
export interface Delete extends Steps {
  readonly kind: "delete";
  readonly target: IdRange;
  readonly backward: boolean;
}

export interface Field extends Steps {
  readonly kind: "field";
  readonly name: string;
  readonly value: string;
}

export interface SignOff extends Steps {
  readonly kind: "sign-off";
  readonly statement: string;
}

/** A remark about the story, such as "I have checked this sentence". The CRDT does not read it. */
export interface Annotation extends Steps {
  readonly kind: "annotation";
  /** Nodes take such an annotation only from an editor or an admin (R9). */
  readonly privileged: boolean;
  readonly body: string;
}

/** @param section whose root it hangs on, if it has no `parent` */
export function insertEdit(
  author: Author,
  number: number,
  stamp: CausalStamp | undefined,
  parent: Id | undefined,
  side: Side,
  text: string,
  section: Section = "body",
): Insert {
  checkArgument(text !== "", "the text is empty");
  const end = checkedEnd(author, number, codePointCount(text), stamp);
  checkArgument(parent !== undefined || side === "right", "the root has no left side");
  checkArgument(
    parent?.author !== author || parent.number < number,
    "an insert refers to itself or to a later step",
  );
  const root = parent ? undefined : section;
  return { kind: "insert", author, number, end, stamp, parent, root, side, text };
}

export function deleteEdit(
  author: Author,
  number: number,
  stamp: CausalStamp | undefined,
  target: IdRange,
  backward: boolean,
): Delete {
  const length = target.to - target.from;
  const end = checkedEnd(author, number, length, stamp);
  checkArgument(
    target.author !== author || target.to <= number,
    "a delete refers to itself or to a later step",
  );
  return { kind: "delete", author, number, end, stamp, target, backward: backward && length > 1 };
}

export function fieldEdit(
  author: Author,
  number: number,
  stamp: CausalStamp | undefined,
  name: string,
  value: string,
): Field {
  const end = checkedEnd(author, number, 1, stamp);
  checkArgument(name !== "", "a field has no name");
  checkArgument(fitsUtf8(name, MAX_NAME_BYTES), "a field's name is too long or not Unicode");
  checkArgument(fitsUtf8(value, MAX_VALUE_BYTES), "a field's value is too long or not Unicode");
  return { kind: "field", author, number, end, stamp, name, value };
}

export function signOffEdit(
  author: Author,
  number: number,
  stamp: CausalStamp | undefined,
  statement: string,
): SignOff {
  const end = checkedEnd(author, number, 1, stamp);
  checkArgument(fitsUtf8(statement, MAX_STATEMENT_BYTES), "a statement is too long or not Unicode");
  return { kind: "sign-off", author, number, end, stamp, statement };
}

export function annotationEdit(
  author: Author,
  number: number,
  stamp: CausalStamp | undefined,
  privileged: boolean,
  body: string,
): Annotation {
  const end = checkedEnd(author, number, 1, stamp);
  checkArgument(fitsUtf8(body, MAX_BODY_BYTES), "an annotation is too long or not Unicode");
  return { kind: "annotation", author, number, end, stamp, privileged, body };
}

/** Whether the first character is the right child of the author's step before it. */
export function continuesRun({ author, number, parent, side }: Insert): boolean {
  return side === "right" && parent?.author === author && parent.number === number - 1;
}

/** The step after the transaction that `edit` begins, or after `edit` if that is later. */
export function transactionEnd({ number, end, stamp }: Edit): number {
  return Math.max(end, number + (stamp?.transactionSteps ?? 0));
}

/** The number of the character that `edit`'s `step` deletes. */
export function targetOf({ number, target, backward }: Delete, step: number): number {
  return backward ? target.to - 1 - (step - number) : target.from + (step - number);
}

/** The steps numbered from `from` up to `to`, which must lie within `edit`. */
export function slice(edit: Edit, from: number, to: number): Edit {
  const { author, number, end } = edit;
  checkArgument(number <= from && from < to && to <= end, "the slice is outside the edit");
  const stamp = from === number ? edit.stamp : undefined;
  switch (edit.kind) {
    case "insert": {
      const start = offsetBy(edit.text, 0, from - number);
      const text = edit.text.slice(start, offsetBy(edit.text, start, to - from));
      return from === number
        ? insertEdit(author, from, stamp, edit.parent, edit.side, text, edit.root)
        : insertEdit(author, from, stamp, id(author, from - 1), "right", text);
    }
    case "delete": {
      const lowest = targetOf(edit, edit.backward ? to - 1 : from);
      const target = idRange(edit.target.author, lowest, lowest + to - from);
      return deleteEdit(author, from, stamp, target, edit.backward);
    }
    case "field":
    case "sign-off":
    case "annotation":
      return edit;
  }
}

/** The steps that must be there before `edit` applies, beyond its author's own. */
export function referencesOf(edit: Edit): Id[] {
  const steps = [...(edit.stamp?.saw ?? [])];
  if (edit.kind === "insert" && edit.parent) steps.push(edit.parent);
  if (edit.kind === "delete") steps.push(id(edit.target.author, edit.target.to - 1));
  return steps.filter(({ author }) => author !== edit.author);
}

/** Whether each of `edits` needs only steps that are known, or come earlier in the list. */
export function arePrerequisitesMet(
  edits: readonly Edit[],
  known: { count(author: Author): number },
): boolean {
  const ends = new Map<Author, number>();
  const count = (author: Author) => Math.max(known.count(author), ends.get(author) ?? 0);
  for (const edit of edits) {
    if (edit.number > count(edit.author)) return false;
    if (referencesOf(edit).some(({ author, number }) => number >= count(author))) return false;
    ends.set(edit.author, edit.end);
  }
  return true;
}

/** About the bytes that an edit costs to keep or send. Limits on batches are stated in it. */
export function weightOf(edit: Edit): number {
  return BASE_WEIGHT + (edit.stamp ? stampWeight(edit.stamp.saw.length) : 0) + contentWeight(edit);
}

export function stampWeight(sawCount: number): number {
  return 4 + 4 * sawCount;
}

export function totalWeight(edits: readonly Edit[]): number {
  return edits.reduce((sum, edit) => sum + weightOf(edit), 0);
}

function contentWeight(edit: Edit): number {
  switch (edit.kind) {
    case "insert":
      return edit.text.length;
    case "delete":
      return DELETE_WEIGHT;
    case "field":
      return edit.name.length + edit.value.length;
    case "sign-off":
      return edit.statement.length;
    case "annotation":
      return edit.body.length;
  }
}

function checkedEnd(author: Author, number: number, length: number, stamp?: CausalStamp): number {
  checkArgument(0 <= number && number + length <= MAX_STEPS, "a step number is out of range");
  if (stamp) {
    const { epochSeconds, saw, transactionSteps } = stamp;
    checkStamp(number, epochSeconds, saw.length, transactionSteps);
    for (const seen of saw) checkArgument(seen.author !== author, "a stamp names its own author");
  }
  return number + length;
}

/** @param number the step that it stamps */
export function checkStamp(
  number: number,
  epochSeconds: number,
  sawCount: number,
  transactionSteps: number,
): void {
  checkArgument(transactionSteps !== 1, "a transaction has fewer than two steps");
  checkArgument(number + transactionSteps <= MAX_STEPS, "a transaction ends out of range");
  checkArgument(0 <= epochSeconds && epochSeconds < MAX_SECONDS, "a time is out of range");
  checkArgument(sawCount <= MAX_SAW, "a stamp names more than 16 bursts");
}
