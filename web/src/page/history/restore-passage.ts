import type { Deed, Story, StoryVersion } from "../../laptop";
import type { Origin } from "../origins";
import { possibleSentencesOf, type Range, sentencesOf } from "../review/sentences";
import {
  afterPreviousSentence,
  beforeNextSentence,
  besideNewSentences,
  doubtfulSentences,
  type Replacement,
} from "./new-sentences";
import {
  breaksRows,
  endOfCell,
  mixesRows,
  STRUCK_OUT,
  type Versions,
  withWholeRows,
} from "./restored-rows";
import type { Run } from "./timeline";
import { endOfLastWord, startOfFirstWord } from "./word-ends";

/** Changes to the story as it is now, in order, and where the passage lies before they are made. */
export interface Restoration {
  readonly changes: { from: number; to: number; insert: string }[];
  readonly from: number;
  readonly to: number;
  readonly parts: readonly RestoredPart[];
  /** The characters that the changes type again. */
  readonly origins: readonly Origin[];
  /**
   * Whether the passage was replaced together with its neighbours, so that it would run into their
   * new words ("15" and "12" make "1512") or delete them.
   */
  readonly splitsRewrite?: boolean;
  /** Whether the changes would join, split or shift a table's cells. */
  readonly breaksTable?: boolean;
  /** What is restored, by positions in the version. It has the rest of any deleted row that was selected in part. */
  readonly passage?: Range;
  /** Words that the changes remove but that may be new sentences, and the changes that keep them. */
  readonly doubt?: { sentences: string[]; changes: Restoration["changes"] } | undefined;
}

/** Consecutive characters of the passage that the story will have. New words may stay between two parts. */
export interface RestoredPart extends Range {
  /** Where they stand before the changes, unless those type them again. */
  readonly keptAt: number | undefined;
}

const NOTHING: Restoration = { changes: [], parts: [], origins: [], from: 0, to: 0 };

type Source = Pick<Story, "length" | "stretches" | "positionOf" | "text">;
type Character = Pick<Deed, "author" | "step"> & { text: string };

/** The characters of a version that were selected, and those on either side of them. */
interface Passage {
  before: Character | undefined;
  wanted: Character[];
  after: Character | undefined;
}

/**
 * The changes that make a passage of `runs` read as it did in that version: its deleted characters
 * are typed again, and whatever has been inserted between its ends is deleted. Characters that are
 * still there are left alone, so they keep their author, and others' edits to them still apply.
 * Words that the version itself deleted appear in `runs`, but are not restored.
 *
 * A passage returns beside any sentence that is wholly new. With no range given, the result is exactly that version, but for the steps that
 * `listed` lacks. Those came after the user opened the history, so what they typed is never deleted,
 * and what they deleted is never typed again.
 */
export function restoration(
  story: Source,
  listed: StoryVersion,
  runs: readonly Run[],
  start = 0,
  end = Infinity,
): Restoration {
  if (end === Infinity) {
    const whole = changesBetween(story, listed, 0, story.length, passageBetween(runs, 0, end));
    const changes = whole.changes.map((change) =>
      isTypedBeside(story, listed, change) ? { ...change, insert: "" } : change,
    );
    const breaksTable = mixesRows(textFrom(runs, 0), story.text(), changes);
    return { ...whole, changes, from: 0, to: story.length, breaksTable };
  }
  const versions: Versions = {
    old: runs
      .map(({ text, change }) => (change === "cut" ? STRUCK_OUT.repeat(text.length) : text))
      .join(""),
    present: story.text(),
    placeOf(at) {
      const { from, to } = placeOf(story, characterAt(runs, at));
      return from < to ? from : undefined;
    },
  };
  const passage = withWholeRows(versions, { from: start, to: end });
  if (!passage) return { ...NOTHING, breaksTable: true };
  const restored = passageRestoration(story, listed, runs, passage.from, passage.to);
  const breaksTable = [restored.changes, restored.doubt?.changes ?? []].some((changes) =>
    breaksRows(versions, passage, changes),
  );
  return { ...restored, passage, breaksTable };
}

function passageRestoration(
  story: Source,
  listed: StoryVersion,
  runs: readonly Run[],
  start: number,
  end: number,
): Restoration {
  const passage = passageBetween(runs, start, end);
  const { before, wanted, after } = passage;
  const [first, last] = [wanted[0], wanted.at(-1)];
  if (!first || !last) return NOTHING;

  // Words typed in place of the passage's first or last ones stand just outside it. They must be
  // deleted, or a "12" that became "14" would come back as "1412". But if the neighbouring
  // character was deleted too, they replaced more than this passage, and stay.
  const reaches = (end: Character, neighbour?: Character) =>
    isDeleted(story, end) && !(neighbour && isDeleted(story, neighbour));
  let { from } = placeOf(story, first);
  let { to } = placeOf(story, last);
  if (reaches(first, before)) from = before ? placeOf(story, before).to : 0;
  if (reaches(last, after)) to = after ? placeOf(story, after).from : story.length;
  const text = story.text();
  // So must letters and digits that were typed onto its ends, or a "15" that became "250" would
  // come back as "150".
  const old = {
    before: textUpTo(runs, start),
    own: wanted.map((it) => it.text).join(""),
    after: textFrom(runs, end),
  };
  const isAdded = (range: Range) => isNew(story, runs, range);
  const ends = [
    startOfFirstWord(text, from, old, isDeleted(story, first) ? () => false : isAdded),
    endOfLastWord(text, to, old, isDeleted(story, last) ? () => false : isAdded),
  ] as const;
  [from, to] = [ends[0].from, ends[1].to];
  const { changes: exact, parts, origins } = changesBetween(story, listed, from, to, passage);
  // A row or a column that was added after a cell stands before that cell's deleted words, and stays.
  const isInCell = before?.text === "\t" && wanted.every(({ text }) => !/[\t\n]/.test(text));
  if (isInCell) {
    to = Math.min(to, endOfCell(text, placeOf(story, before).to));
    from = Math.min(from, to);
    for (const change of exact)
      Object.assign(change, { from: Math.min(change.from, to), to: Math.min(change.to, to) });
  }
  const tail = exact.at(-1);
  if (tail?.to === to && tail.insert !== "") {
    Object.assign(
      tail,
      beforeNextSentence(text, tail, textFrom(runs, end), (range) => isNew(story, runs, range)),
    );
    [from, to] = [Math.min(from, tail.from), tail.to];
  }
  const [head] = exact;
  if (head?.from === from && head.insert !== "")
    from = Object.assign(head, afterPreviousSentence(text, head)).from;
  const changes = besideNewSentences(text, exact, sentencesOf);
  const sentences = doubtfulSentences(text, exact);
  const doubt =
    sentences.length > 0
      ? { sentences, changes: besideNewSentences(text, exact, possibleSentencesOf) }
      : undefined;
  const opening = changes[0]?.from === from ? changes[0].insert.charAt(0) : "";
  const closing = changes.findLast((change) => change.to === to)?.insert.slice(-1) ?? "";
  const joins = (neighbour: Character | undefined, own: string, position: number) =>
    neighbour !== undefined &&
    isDeleted(story, neighbour) &&
    /^[\p{L}\p{N}]{2}$/u.test(own + unitAt(story, position));
  const joinsWords = joins(before, opening, from - 1) || joins(after, closing, to);
  const wentWithNeighbour =
    placeOf(story, first).from === placeOf(story, last).to &&
    [before, after].some((neighbour) => neighbour && isDeleted(story, neighbour));
  const deletes = changes.some((change) => change.from < change.to);
  return {
    changes,
    parts,
    origins,
    from,
    to,
    doubt,
    splitsRewrite:
      joinsWords ||
      (wentWithNeighbour && deletes) ||
      ends.some((it) => it.runsOn || !isListed(story, listed, it)),
  };
}

function isListed(story: Source, listed: StoryVersion, { from, to }: Range): boolean {
  return story
    .stretches(from, to, () => true)
    .filter(({ at, length }) => length > 0 && Math.max(at, from) < Math.min(at + length, to))
    .every(({ typedLast }) => listed.has(typedLast));
}

/** Whether what a change would put back has been typed right there since History was opened, as by another restore. */
function isTypedBeside(
  story: Source,
  listed: StoryVersion,
  { from, to, insert }: Replacement,
): boolean {
  const isCopy = (start: number) => {
    const end = start + insert.length;
    if (insert === "" || start < 0 || end > story.length) return false;
    const standing = story
      .stretches(start, end, () => true)
      .filter(({ at, length }) => Math.max(at, start) < Math.min(at + length, end));
    const words = standing.map(({ at, text }) => text.slice(Math.max(0, start - at), end - at));
    return words.join("") === insert && standing.every(({ typedLast }) => !listed.has(typedLast));
  };
  return isCopy(from - insert.length) || isCopy(to);
}

function characterAt(runs: readonly Run[], position: number): Character {
  let at = position;
  for (const { first, text } of runs) {
    if (at < text.length)
      return { ...first, step: first.step + [...text.slice(0, at)].length, text: text.charAt(at) };
    at -= text.length;
  }
  throw new RangeError("past the version's end");
}

/** Whether a range of the story has no character of the version that `runs` show. */
function isNew(story: Source, runs: readonly Run[], { from, to }: Range): boolean {
  return story
    .stretches(from, to, () => true)
    .filter(({ at, length }) => length > 0 && at < to && from < at + length)
    .every(
      ({ typed, typedLast }) =>
        !runs.some(
          ({ first, text }) =>
            first.author === typed.author &&
            first.step <= typedLast.step &&
            typed.step < first.step + [...text].length,
        ),
    );
}

/** Empty outside the text. */
function unitAt(story: Source, position: number): string {
  if (position < 0 || position >= story.length) return "";
  const [stretch] = story.stretches(position + 1, position + 1, () => true);
  return stretch?.text.charAt(position - stretch.at) ?? "";
}

/** The changes that leave exactly the `wanted` of the `listed` characters between two positions. */
function changesBetween(
  story: Source,
  listed: StoryVersion,
  from: number,
  to: number,
  { before, wanted, after }: Passage,
): { changes: Replacement[]; parts: RestoredPart[]; origins: Origin[] } {
  const changes: Replacement[] = [];
  // Characters never change their order, so one walk meets the wanted ones in turn.
  let met = 0;
  const change = (from: number, to: number, insert: string) => {
    const previous = changes.at(-1);
    const wasAfter = (wanted[met - (insert ? 2 : 1)] ?? before)?.text ?? "\n";
    const wasBefore = (wanted[met] ?? after)?.text ?? "\n";
    if (previous?.to === from)
      Object.assign(previous, { to, insert: previous.insert + insert, wasBefore });
    else changes.push({ from, to, insert, wasAfter, wasBefore });
  };
  const parts: RestoredPart[] = [];
  const origins: Origin[] = [];
  let offset = 0;
  const include = (length: number, keptAt: number | undefined) => {
    const last = parts.at(-1);
    const follows =
      last?.to === offset &&
      keptAt === (last.keptAt === undefined ? undefined : last.keptAt + last.to - last.from);
    if (follows) parts[parts.length - 1] = { ...last, to: offset + length };
    else parts.push({ from: offset, to: offset + length, keptAt });
  };
  for (const stretch of story.stretches(from, to)) {
    let { at } = stretch;
    let { step } = stretch.typed;
    for (const character of stretch.text) {
      const next = wanted[met];
      const width = stretch.length > 0 ? character.length : 0;
      if (next?.author === stretch.typed.author && next.step === step) {
        met++;
        if (width > 0) include(width, at);
        else if (stretch.deleted.some((deed) => listed.has(deed))) {
          change(at, at, character);
          origins.push({ first: { author: next.author, number: step }, text: character });
          include(character.length, undefined);
        }
        offset += character.length;
      } else if (
        width > 0 &&
        from <= at &&
        at < to &&
        listed.has({ author: stretch.typed.author, step })
      ) {
        change(at, at + width, "");
      }
      at += width;
      step++;
    }
  }
  return { changes, parts, origins };
}

/** Where a character stands now. A deleted one takes no room. */
function placeOf(story: Source, { author, step }: Character): { from: number; to: number } {
  const to = story.positionOf({ left: { author, number: step } }) as number;
  const own = story
    .stretches(to, to)
    .find(
      ({ typed, typedLast }) =>
        typed.author === author && typed.step <= step && step <= typedLast.step,
    );
  const width = own?.length ? ([...own.text][step - own.typed.step] as string).length : 0;
  return { from: to - width, to };
}

function isDeleted(story: Source, character: Character): boolean {
  const { from, to } = placeOf(story, character);
  return from === to;
}

/** The version's own text before a position in `runs`. */
function textUpTo(runs: readonly Run[], end: number): string {
  let at = 0;
  const parts = runs.map(({ text, change }) => {
    const left = end - at;
    at += text.length;
    return change === "cut" || left <= 0 ? "" : text.slice(0, left);
  });
  return parts.join("");
}

/** The version's own text after a position in `runs`. */
function textFrom(runs: readonly Run[], start: number): string {
  let at = 0;
  const parts = runs.map(({ text, change }) => {
    at += text.length;
    return change === "cut" || at <= start ? "" : text.slice(start - at);
  });
  return parts.join("");
}

function passageBetween(runs: readonly Run[], start: number, end: number): Passage {
  const passage: Passage = { before: undefined, wanted: [], after: undefined };
  let at = 0;
  for (const { first, text, change } of runs) {
    if (change === "cut") {
      at += text.length;
      continue;
    }
    let { step } = first;
    for (const letter of text) {
      const character = { author: first.author, step: step++, text: letter };
      if (at >= end) return { ...passage, after: character };
      if (at < start) passage.before = character;
      else passage.wanted.push(character);
      at += letter.length;
    }
  }
  return passage;
}
