/**
 * The author under which withdrawn steps are made again (R8). It follows from the first of them, so a
 * laptop and its backups all use the same one, and the story can take only one remake. It is the twin
 * of Java's `RemakeAuthor`.
 *
 * A remake is either by `copySteps`, which is the same wherever it is made, or by `Rebase.draft`, which is
 * not. The latter begins with a note, so that the two differ from their first step.
 */
import { Author, type Edit, type History, type Id } from "../text";
import { fingerprintOf } from "./transaction-fingerprint";

const NOTE = /^retyped (\d{1,9})$/;

/** Undefined if `history` lacks that step. */
export function remakeAuthorOf(history: History, { author, number }: Id): Author | undefined {
  const [first] = history.editsOf(author, number, number + 1);
  return first && Author.of(author.user, fingerprintOf(first, history));
}

/** The body of the annotation that begins a remake which retypes the steps from `first` on. */
export function noteOfRetyping(first: Id): string {
  return `retyped ${first.number}`;
}

export function hasRetyped(history: History, author: Author): boolean {
  const [first] = history.editsOf(author, 0, 1);
  return first?.kind === "annotation" && NOTE.test(first.body);
}

/**
 * The steps of `typists` from which `start`, an author's first edit, begins a remake. A copy names the
 * step before its original, and a note names the original.
 */
export function originalsOf(start: Edit, typists: readonly Author[], history: History): Id[] {
  const noted = start.kind === "annotation" && NOTE.exec(start.body)?.[1];
  const numbers = [0, ...(start.stamp?.saw ?? []).map(({ number }) => number + 1)];
  if (noted) numbers.push(Number(noted));
  return typists
    .filter(({ user }) => user === start.author.user)
    .flatMap((author) => numbers.map((number) => ({ author, number })))
    .filter((step) => remakeAuthorOf(history, step) === start.author);
}
