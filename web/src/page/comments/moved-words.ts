import type { Id, IdRange, ReadonlyReplica, Step } from "../../laptop";
import type { AnchoredRange } from "../anchored-range";
import { DISTINCTIVE_LENGTH, noteOn, withoutBreaks } from "./paste-notes";

/** So much of what was cut on each side must have been pasted with the words. */
const CONTEXT_LENGTH = 40;
/** A paste is looked for in so many of its author's steps after the cut, and no longer cut is followed. */
const STEPS_SEARCHED = 20_000;

type Cut = NonNullable<ReturnType<typeof lastCutOf>>;

/**
 * The copy of some deleted words that was made by whoever cut them, if they pasted it in one go, with
 * the words that were cut around it. So "12" is followed when its sentence moves, however far.
 *
 * @param earlier the words of which these are a copy. The clipboard may still have those.
 */
export function pastedCopyOf(
  replica: ReadonlyReplica,
  words: AnchoredRange,
  earlier: readonly AnchoredRange[] = [],
): AnchoredRange | undefined {
  const { history } = replica;
  const cut = lastCutOf(replica, words);
  if (!cut) return undefined;
  const { author, first, last } = cut;
  const deletedBy = (from: number, to: number) =>
    withoutBreaks(textDeleted(replica, cut, from, to));
  const before = deletedBy(first - CONTEXT_LENGTH, first).trimStart();
  const own = deletedBy(first, last + 1);
  if (own === "") return undefined;
  const all = before + own + deletedBy(last + 1, last + CONTEXT_LENGTH).trimEnd();
  const isWholeCut =
    cut.from >= first - CONTEXT_LENGTH &&
    textDeleted(replica, cut, last + CONTEXT_LENGTH, last + CONTEXT_LENGTH + 1) === "";
  const inserts = history
    .editsOf(author, cut.from, cut.to + STEPS_SEARCHED)
    .filter((edit) => edit.kind === "insert");
  const isMovedBy = (paste: IdRange) => {
    const note = noteOn(replica, paste);
    if (note) return [words, ...earlier].some((it) => wasCutWith(replica, it, note.source));
    const next = inserts.find(({ number, text }) => number > last && text.trim() !== "");
    return cut.to - cut.from > 1 && !(next && tookPlaceOf(replica, words, cut, next));
  };
  for (const edit of inserts) {
    const at = withoutBreaks(edit.text).indexOf(all);
    const paste = at >= 0 && history.transactionOf(author, edit.number);
    if (!paste) continue;
    // A few letters could well be in other words by chance, so they must be all that was pasted.
    const pasted = withoutBreaks([...edit.text].slice(0, paste.to - edit.number).join(""));
    if (isWholeCut && all.length < CONTEXT_LENGTH && pasted.trim() !== all.trim()) continue;
    const isShort = isWholeCut && all.length < DISTINCTIVE_LENGTH;
    if (isShort && !isMovedBy(paste) && !tookPlaceOf(replica, words, cut, edit)) continue;
    const idAt = (offset: number) => ({ author, number: edit.number + stepAt(edit.text, offset) });
    return { first: idAt(at + before.length), last: idAt(at + before.length + own.length - 1) };
  }
  return undefined;
}

/** Which character of `text` has this UTF-16 unit of `withoutBreaks(text)`. */
function stepAt(text: string, offset: number): number {
  let passed = 0;
  return [...text].findIndex((character) => {
    passed += withoutBreaks(character).length;
    return passed > offset;
  });
}

function wasCutWith(replica: ReadonlyReplica, words: AnchoredRange, id: Id | undefined): boolean {
  const cut = lastCutOf(replica, words);
  if (!cut || !id) return false;
  return replica.history
    .editsOf(cut.author, cut.from, cut.to)
    .flatMap((edit) => (edit.kind === "delete" ? edit.target : []))
    .some(({ author, from, to }) => author === id.author && from <= id.number && id.number < to);
}

/** How some deleted words last read, if one edit took them. */
export function lastWordingOf(replica: ReadonlyReplica, words: AnchoredRange): string | undefined {
  const cut = lastCutOf(replica, words);
  return cut && textDeleted(replica, cut, cut.first, cut.last + 1);
}

function textDeleted({ history }: ReadonlyReplica, cut: Cut, from: number, to: number): string {
  return history
    .editsOf(cut.author, Math.max(cut.from, from), Math.min(cut.to, to))
    .flatMap((edit) => (edit.kind === "delete" ? edit.target : []))
    .map((target) => history.logs.of(target.author).characters.text(target.from, target.to))
    .join("");
}

/** Whether no text from before the cut stands between some deleted words and a later character. */
function tookPlaceOf(
  replica: ReadonlyReplica,
  words: AnchoredRange,
  cut: Cut,
  { author, number }: Id,
): boolean {
  let isFound = false;
  for (const way of ["previous", "next"] as const) {
    let room = STEPS_SEARCHED;
    replica.walk(words.first, way, { isPast: () => false }, ({ typed, size, length }) => {
      isFound ||= typed.author === author && typed.step <= number && number < typed.step + size;
      const isLater =
        typed.author === cut.author ? typed.step >= cut.from : typed.burst > cut.burst;
      return !isFound && (length === 0 || isLater) && --room > 0;
    });
  }
  return isFound;
}

/**
 * The edit that deleted what was left of some words, with its `first` and `last` steps among them. Their
 * ends may have been replaced before that.
 */
function lastCutOf(replica: ReadonlyReplica, { first, last }: AnchoredRange) {
  const deletions: Step[] = [];
  replica.walk(first, "next", { isPast: () => false }, (stretch) => {
    const [start, end] = [first, last].map(({ author, number }) => {
      const offset = number - stretch.typed.step;
      return author === stretch.typed.author && 0 <= offset && offset < stretch.size
        ? offset
        : undefined;
    });
    for (const offset of [start ?? 0, end ?? stretch.size - 1])
      deletions.push(...stretch.stepsOn(offset).slice(1, 2));
    return end === undefined && deletions.length < 2 * STEPS_SEARCHED;
  });
  const [latest] = deletions.toSorted((a, b) => b.burst - a.burst || b.step - a.step);
  if (!latest) return undefined;
  // A single character's delete is no transaction.
  const single = { author: latest.author, from: latest.step, to: latest.step + 1 };
  const cut = replica.history.transactionOf(latest.author, latest.step) ?? single;
  if (cut.to - cut.from > STEPS_SEARCHED) return undefined;
  const own = deletions.filter(
    ({ author, step }) => author === cut.author && cut.from <= step && step < cut.to,
  );
  const [from = 0, to = 0] = [own[0]?.step, own.at(-1)?.step];
  // One letter of several says nothing about where the rest went.
  const isEnough = from < to || (from === to && own.length === deletions.length);
  return isEnough ? { ...cut, burst: latest.burst, first: from, last: to } : undefined;
}
