/**
 * The rule for undo and redo: **they take back only what is still as their user left it.**
 *
 * A step has a part for each place that it changed. A part stays as it is if a colleague has since
 * - typed or deleted in it, or in a word that it is a piece of;
 * - typed or deleted right where it would put words back, unless a line break parts the two;
 * - typed in a paragraph, row or cell that it would join to another;
 * - brought back the words that it would put back, or changed their pasted copy;
 * - or changed the rows or columns that its tabs must line up with.
 *
 * `undo-rule.test.ts` checks two people's random edits against an oracle.
 */
import type { ChangeSet, Text } from "@codemirror/state";
import type { AttributedText, Step, Story } from "../../laptop";
import type { Range } from "../anchored-range";
import { isRow, tableAround } from "../formatting/table";
import type { Size } from "./undo";

/** A word is followed no further than this. */
const WORD_LENGTH = 64;
const WORDS = new Intl.Segmenter(undefined, { granularity: "word" });

/** What a reversal would do in one place. Its range has any words that a colleague has typed inside. */
export interface Part extends Range {
  readonly changes: (Range & { readonly insert: string; readonly newFrom: number })[];
}

export type Deed = Pick<Step, "author" | "step">;

/** What has happened to a text since the step that is to be reversed began. */
export class LaterChanges {
  readonly #text: Story;
  readonly #doc: Text;
  readonly #isLater: (step: Deed) => boolean;
  readonly #isForeign: (step: Deed) => boolean;
  readonly #formerPlacesOf: (at: number) => number[];

  /**
   * @param isForeign whether a step is later, and not the user's to take back
   * @param formerPlacesOf where the tombstones are of a character that the user's undos have typed again.
   *   Whatever a colleague deleted beside it lies there too.
   */
  constructor(
    text: Story,
    doc: Text,
    isLater: (step: Deed) => boolean,
    isForeign: (step: Deed) => boolean,
    formerPlacesOf: (at: number) => number[],
  ) {
    this.#text = text;
    this.#doc = doc;
    this.#isLater = isLater;
    this.#isForeign = isForeign;
    this.#formerPlacesOf = formerPlacesOf;
  }

  partsOf(changes: ChangeSet): Part[] {
    const parts: Part[] = [];
    changes.iterChanges((from, to, newFrom, _, inserted) => {
      const change = { from, to, insert: inserted.toString(), newFrom };
      const last = parts.at(-1);
      if (last && this.#pastForeign(last.to, 1) >= from) {
        last.to = to;
        last.changes.push(change);
      } else parts.push({ from, to, changes: [change] });
    });
    return parts;
  }

  /** The parts that must stay. Rows and columns stay or go whole, and so does a move. */
  overtaken(parts: readonly Part[], resized: ReadonlySet<Part>, isMove: boolean): Part[] {
    const shaping = parts.filter((part) => /\t/.test(this.#wordsOf(part)));
    const columns = shaping.filter((part) => !this.#wordsOf(part).includes("\n"));
    const touched = parts.filter((part) => resized.has(part) || this.#isOvertaken(part));
    if (columns.length > 1 && this.#hasNewShape(this.#tableAround(columns))) return [...parts];
    return touched.length > 0 && (isMove || shaping.length > 0) ? [...parts] : touched;
  }

  /** A part with the words that it is a piece of, and those that a colleague has typed against it. */
  surroundingsOf(part: Part): Range {
    const { from, to } = this.#wholeWords(part);
    return { from: this.#pastForeign(from, -1), to: this.#pastForeign(to, 1) };
  }

  #isOvertaken(part: Part): boolean {
    const doc = this.#doc;
    const { from, to } = part;
    const [removed, putBack] = [doc.sliceString(from, to), putBackBy(part)];
    const words = this.#wholeWords(part);
    if (this.#typedIn(words).length > 0) return true;

    const around = this.surroundingsOf(part);
    const cuts = this.#cutsIn(around);
    const isOwn = (step: Deed) => this.#isLater(step) && !this.#isForeign(step);
    const isInPart = ({ at, text, typedLast, deleted }: AttributedText) =>
      (words.from < at && at < words.to) ||
      isOwn(typedLast) ||
      deleted.some(isOwn) ||
      (from < to && at === words.from && joins(text, doc.sliceString(at, at + 2))) ||
      (from < to && at === words.to && joins(doc.sliceString(at - 2, at), text));
    if (cuts.some(isInPart)) return true;

    const [before, after] = [doc.sliceString(from - 1, from), doc.sliceString(to, to + 1)];
    const touches = (neighbour: string, at: number) =>
      /[^\r\n]/.test(neighbour) && this.#typedIn({ from: at, to: at + 1 }).length > 0;
    const [touchesBefore, touchesAfter] = [touches(before, from - 1), touches(after, to)];
    if (removed === "") {
      const cut = cuts.reduce((all, { text }) => all + text, "");
      const isParagraphs =
        (/^\r?\n/.test(putBack) && /^[\r\n]?$/.test(after)) ||
        (putBack.endsWith("\n") && /^\n?$/.test(before));
      if (cut !== "" && !(/^\r?\n|\n$/.test(cut) && isParagraphs)) return true;
      const former = [from - 1, from].flatMap(this.#formerPlacesOf);
      if (former.some((at) => at !== from && this.#cutsIn({ from: at, to: at }).length > 0))
        return true;
      // A colleague's line break may have carried the place off into their own paragraph.
      if (touchesBefore && !/^\r?\n/.test(putBack)) return true;
      if (before === "\n" && around.from < from && !putBack.endsWith("\n")) return true;
      if (touchesAfter && !putBack.endsWith("\n")) return true;
    } else if (removed.includes("\n")) {
      const joinsLines = !putBack.includes("\n") && /^[^\r\n]{2}$/.test(before + after);
      if (joinsLines && (touchesBefore || touchesAfter)) return true;
    } else if (removed.includes("\t")) {
      const isFirstCell = !doc.sliceString(doc.lineAt(from).from, from).includes("\t");
      if (touchesAfter || (touchesBefore && isFirstCell)) return true;
    }
    if (!(putBack + (removed.includes("\n") ? "" : removed)).includes("\t")) return false;
    const reach = Number(putBack.includes("\n"));
    return this.#hasNewShape({
      from: doc.lineAt(Math.max(0, from - reach)).from,
      to: doc.lineAt(Math.min(doc.length, to + reach)).to,
    });
  }

  /** With the rest of any word that either of its ends is in, now or once it is reversed. */
  #wholeWords(part: Part): Range {
    const { from, to } = part;
    const near = (start: number, end: number) => this.#doc.sliceString(Math.max(0, start), end);
    const [before, after] = [near(from - WORD_LENGTH, from), near(to, to + WORD_LENGTH)];
    const putBack = putBackBy(part);
    const starts = [near(from, from + WORD_LENGTH), putBack.slice(0, WORD_LENGTH) + after];
    const ends = [near(to - WORD_LENGTH, to), before + putBack.slice(-WORD_LENGTH)];
    return {
      from: from - Math.max(...starts.map((start) => wordAcross(before, start).before)),
      to: to + Math.max(...ends.map((end) => wordAcross(end, after).after)),
    };
  }

  /** What a colleague has deleted there, unless they had only just typed it. */
  #cutsIn(range: Range): AttributedText[] {
    return this.#stretches(range).filter(
      ({ length, typed, deleted }) =>
        length === 0 && deleted.some(this.#isForeign) && !this.#isForeign(typed),
    );
  }

  #hasNewShape(range: Range): boolean {
    return (
      this.#typedIn(range).some(({ from, to }) => this.#doc.sliceString(from, to).includes("\t")) ||
      this.#stretches(range).some(
        ({ deleted, text }) => deleted.some(this.#isForeign) && text.includes("\t"),
      )
    );
  }

  #tableAround(parts: readonly Part[]): Range {
    const [doc, { formatting }] = [this.#doc, this.#text];
    const rowsAt = (part?: Part) => {
      const line = doc.lineAt(part?.from ?? 0);
      return isRow(formatting, line) ? tableAround(doc, formatting, line, Infinity) : [line];
    };
    return { from: rowsAt(parts[0])[0]?.from ?? 0, to: rowsAt(parts.at(-1)).at(-1)?.to ?? 0 };
  }

  #wordsOf(part: Part): string {
    return part.changes
      .map(({ from, to, insert }) => this.#doc.sliceString(from, to) + insert)
      .join("");
  }

  /** The far end of the colleagues' characters that go one way from a position. */
  #pastForeign(start: number, way: -1 | 1): number {
    for (let at = start; ; ) {
      const next = way < 0 ? at - 1 : at;
      if (next < 0 || next >= this.#doc.length) return at;
      const stretch = this.#stretches({ from: next, to: next + 1 }).find(
        (each) => each.at <= next && next < each.at + each.length,
      );
      const run =
        stretch && this.#foreignIn(stretch).find(({ from, to }) => from <= next && next < to);
      if (!run) return at;
      at = way < 0 ? run.from : run.to;
    }
  }

  #typedIn(range: Range): Range[] {
    return this.#stretches(range)
      .flatMap((stretch) => this.#foreignIn(stretch))
      .map(({ from, to }) => ({ from: Math.max(from, range.from), to: Math.min(to, range.to) }))
      .filter(({ from, to }) => from < to);
  }

  /** One burst can hold characters from both before and after the step. */
  #foreignIn({ at, length, typed, typedLast, text }: AttributedText): Range[] {
    if (length === 0 || !this.#isLater(typedLast)) return [];
    const runs: Range[] = [];
    let [from, { step }] = [at, typed];
    for (const character of text) {
      const [to, last] = [from + character.length, runs.at(-1)];
      if (this.#isForeign({ author: typed.author, step: step++ })) {
        if (last?.to === from) last.to = to;
        else runs.push({ from, to });
      }
      from = to;
    }
    return runs;
  }

  #stretches({ from, to }: Range): readonly AttributedText[] {
    return this.#text.stretches(from, to, (step) => !this.#isLater(step));
  }
}

/**
 * Finds the parts that no longer have just the characters that their step typed. The story cannot always
 * show that: once the user has deleted a passage and undone that, the traces of a colleague's deletes lie beside it.
 *
 * @param edits the step's, the latest first
 */
export function comparedWith(
  edits: readonly (readonly Size[])[],
  found: readonly Part[],
): { parts: readonly Part[]; resized: Set<Part> } {
  const removedBy = ({ changes }: Part) => sumOf(changes, ({ from, to }) => to - from);
  const places = edits.at(-1) ?? [];
  if (edits.length > 1 || places.some(({ deleted }) => deleted === 0)) {
    const grown = sumOf(edits.flat(), ({ typed, deleted }) => typed - deleted);
    const isSame =
      found.length <= places.length &&
      sumOf(found, (part) => removedBy(part) - putBackBy(part).length) === grown;
    return { parts: found, resized: new Set(isSame ? [] : found) };
  }
  // As after Replace all, each place puts words back, which tells where its part begins.
  const parts: Part[] = [];
  for (const part of found) {
    const last = putBackBy(part) === "" ? parts.pop() : undefined;
    parts.push(
      last ? { from: last.from, to: part.to, changes: [...last.changes, ...part.changes] } : part,
    );
  }
  let next = 0;
  const isResized = (part: Part) => {
    let typed = 0;
    for (let left = putBackBy(part).length; left > 0 && next < places.length; next++) {
      left -= (places[next] as Size).deleted;
      typed += (places[next] as Size).typed;
    }
    return removedBy(part) !== typed || part.to - part.from !== typed;
  };
  return { parts, resized: new Set(parts.filter(isResized)) };
}

function sumOf<Item>(items: readonly Item[], size: (item: Item) => number): number {
  return items.reduce((sum, item) => sum + size(item), 0);
}

export function putBackBy({ changes }: Part): string {
  return changes.map(({ insert }) => insert).join("");
}

/** How far a word that runs from one text into the next reaches into each. */
function wordAcross(left: string, right: string): { before: number; after: number } {
  const word = WORDS.segment(left + right).containing(left.length);
  return word?.isWordLike && word.index < left.length
    ? { before: left.length - word.index, after: word.index + word.segment.length - left.length }
    : { before: 0, after: 0 };
}

function joins(left: string, right: string): boolean {
  return wordAcross(left.slice(-WORD_LENGTH), right.slice(0, WORD_LENGTH)).before > 0;
}
