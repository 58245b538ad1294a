/**
 * What the user expects the formatting to be after an edit. Marks mostly give that by themselves, but
 * they cannot know that Enter continues a list, or that pasted or restored words had a style.
 *
 * - Words that are pasted, moved or brought back have their own formatting.
 * - Other words have the styles that were chosen for them, or those of what they replace or follow.
 * - A paragraph keeps the style of its first old words. Enter continues a list or a table, and nothing else.
 * - A paragraph that an undo splits off again, or brings back whole, has the style that it had.
 */
import { Annotation, type Line, type Text, type Transaction } from "@codemirror/state";
import {
  INLINE_STYLES,
  type Layer,
  layerOf,
  ON,
  type Span,
  type Story,
  type Style,
  spansBetween,
} from "../../laptop";
import { differingPart } from "../differing-part";
import type { Range } from "../review/sentences";
import { type Cut, type Deletion, deletionBy, type Returned, returnedBy } from "./cuts";
import { type Look, type Patch, patchesIn, type Styles, wholeLines } from "./patches";

/** Styles for what is typed next. A layer that is there with no look is to be plain. */
export type Looks = Readonly<Partial<Record<Layer, Look>>>;

/**
 * The formatting of all that a transaction inserts, by positions in its result. If it `isRestored`, it
 * also decides the paragraphs that those words join.
 */
export const formattedAs = Annotation.define<{ spans: readonly Span[]; isRestored?: true }>();

/** In these layers, the range is to have just these spans. */
export interface Wish extends Range {
  readonly layers: readonly Layer[];
  readonly spans: readonly Span[];
}

export interface EditPlan {
  readonly wishes: Wish[];
  readonly deletion: Deletion;
  /** The paragraphs that it leaves empty, and the styles that they would have had. */
  readonly emptied: EmptyParagraph[];
  /** For an undo, what its redo needs to give paragraphs their present styles again. */
  readonly redoPatches: Patch[];
  pending: Looks;
  /** The story has no formatting, and the edit brings none. */
  readonly isPlain?: true;
}

export interface EmptyParagraph {
  readonly at: number;
  readonly style: Look;
}

/** The inline styles that words get if they are typed in place of a range. */
export function looksAt(formatting: Styles, doc: Text, { from, to }: Range): Looks {
  const throughout = (start: number, end: number): Looks =>
    Object.fromEntries(
      formatting
        .inlineSpans(start, end)
        .filter((span) => span.from === start && span.to === end)
        .map(({ style, value }) => [style, value]),
    );
  if (from < to) return throughout(from, to);
  const line = doc.lineAt(from);
  const left = from > line.from ? throughout(from - 1, from) : undefined;
  const right = from < line.to ? throughout(from, from + 1) : {};
  const ifInside = (layer: Layer) => (left?.[layer] === right[layer] ? right[layer] : undefined);
  return { ...(left ?? right), link: ifInside("link"), superscript: ifInside("superscript") };
}

export function spansOf(looks: Looks, from: number, to: number): Span[] {
  return INLINE_STYLES.flatMap((style) => {
    const value = looks[style];
    return value && from < to ? { from, to, style, value } : [];
  });
}

/**
 * The inline styles of words that Replace puts in place of a range, from their own start. Each part has
 * those of the part that it stands for: word for word if there are as many, and else by what is unchanged.
 */
export function carriedOver(formatting: Styles, doc: Text, old: Range, text: string): Span[] {
  const spans = formatting.inlineSpans(old.from, old.to);
  if (spans.every(({ from, to }) => from === old.from && to === old.to))
    return spansOf(looksAt(formatting, doc, old), 0, text.length);
  const was = doc.sliceString(old.from, old.to);
  const [olds = [], news = []] = [was, text].map((each) => [...each.matchAll(/\s+|\S+/g)]);
  if (olds.length > 1 && olds.length === news.length)
    return olds.flatMap(({ 0: word, index }, count) => {
      const { 0: replacement, index: start } = news[count] as RegExpExecArray;
      const range = { from: old.from + index, to: old.from + index + word.length };
      return spansBetween(carriedOver(formatting, doc, range, replacement), 0, Infinity, start);
    });
  const { from, to, insert } = differingPart(was, text);
  const [changed, end] = [{ from: old.from + from, to: old.from + to }, from + insert.length];
  const { superscript, ...looks } = looksAt(formatting, doc, changed);
  // The 5 of "25th" does not stand for the raised letters of "2nd".
  const number = /^(?:[,.'’٫٬\p{Zs}]?\p{Nd})+/u.exec(insert)?.[0] ?? "";
  const figures = /^\P{Nd}+$/u.test(was.slice(from, to)) ? number.length : 0;
  return [
    ...spansBetween(spans, old.from, changed.from, 0),
    ...spansOf(looks, from, end),
    ...spansOf({ superscript }, from + figures, end),
    ...spansBetween(spans, changed.to, old.to, end),
  ];
}

/** The story must not have the edit yet. */
export function planEdit(story: Story, transaction: Transaction, pending: Looks): EditPlan {
  const deletion = deletionBy(story, transaction);
  const moved = transaction.isUserEvent("move") ? deletion.cuts[0] : undefined;
  const isReversal = transaction.isUserEvent("undo") || transaction.isUserEvent("redo");
  const returned = returnedBy(story, transaction);
  const plan = planWishes(
    story.formatting,
    transaction,
    isReversal ? {} : pending,
    returned,
    moved,
  );
  return { ...plan, deletion };
}

/**
 * A line break ends a mark's growth, so the old words after a new one may need marks of their own.
 *
 * @param formatting that of the text before the edit, with the transaction's patches made
 */
export function wishesAfterBreaks(
  formatting: Styles,
  { changes, newDoc, startState: { doc } }: Transaction,
): Wish[] {
  const wishes: Wish[] = [];
  let [previousEnd, brokenUntil] = [0, 0];
  changes.iterGaps((oldFrom, from, length) => {
    if (newDoc.lineAt(from).from > previousEnd) brokenUntil = doc.lineAt(oldFrom).to;
    previousEnd = from + length;
    const oldTo = Math.min(brokenUntil, oldFrom + length);
    if (oldTo <= oldFrom) return;
    const spans = spansBetween(formatting.inlineSpans(oldFrom, oldTo), oldFrom, oldTo, from);
    wishes.push({ from, to: from + oldTo - oldFrom, layers: INLINE_STYLES, spans });
  });
  return wishes;
}

/** By the start of each paragraph that an edit touches, where its first old character was before. */
function firstOldCharacters({ changes, newDoc }: Transaction): Map<number, number> {
  const firsts = new Map<number, number>();
  changes.iterGaps((oldFrom, from, length) => {
    for (const line of [newDoc.lineAt(from), newDoc.lineAt(from + length)]) {
      const at = Math.max(from, line.from);
      if (at < Math.min(from + length, line.to) && !firsts.has(line.from))
        firsts.set(line.from, oldFrom + at - from);
    }
  });
  return firsts;
}

/** @param formatting that of the text before the edit */
export function planWishes(
  formatting: Styles,
  transaction: Transaction,
  pending: Looks,
  returned?: Returned,
  moved?: Cut,
): Omit<EditPlan, "deletion"> {
  const { changes, newDoc } = transaction;
  const { doc } = transaction.startState;
  const plan: Omit<EditPlan, "deletion"> = {
    wishes: [],
    emptied: [],
    redoPatches: [],
    pending: {},
  };
  const given = transaction.annotation(formattedAs);
  const restyled = patchesIn(transaction).filter(({ layer }) => layer === "paragraph");
  const styleAt = (at: number): Look => {
    const { from, to } = doc.lineAt(at);
    if (from === to) return pending.paragraph;
    const style = formatting.paragraphStyle(from, to);
    const patched = restyled.find((each) => each.from <= at && at < each.to && each.was === style);
    return patched ? patched.is : style;
  };
  const firstOld = firstOldCharacters(transaction);
  let previousLine = 0;
  for (const [start, kept] of returned ? firstOld : []) {
    const [earlier, { number }] = [returned?.paragraphs.get(start), doc.lineAt(kept)];
    if (
      earlier?.isSplitOff &&
      earlier.style !== null &&
      number > previousLine &&
      earlier.style !== styleAt(kept)
    ) {
      const [from, was, is] = [changes.mapPos(kept, 1), earlier.style, styleAt(kept)];
      plan.redoPatches.push({ from, to: from + 1, layer: "paragraph", was, is });
    }
    previousLine = number;
  }

  changes.iterChanges((oldFrom, oldTo, from, to, inserted) => {
    const old = { from: oldFrom, to: oldTo };
    const [head, tail] = [doc.lineAt(oldFrom), doc.lineAt(oldTo)];
    const back = returned?.spans.get(from);
    const own =
      back ??
      (moved
        ? spansBetween(moved.spans, 0, to - from, from)
        : given && spansBetween(given.spans, from, to));
    const hasLines = inserted.lines > 1;

    const looks = { ...looksAt(formatting, doc, old), ...pending };
    const typed =
      transaction.isUserEvent("input.replace") && !hasLines
        ? spansBetween(carriedOver(formatting, doc, old, inserted.toString()), 0, Infinity, from)
        : spansOf(looks, from, from + inserted.line(1).length);
    plan.wishes.push({ from, to, layers: INLINE_STYLES, spans: own ?? typed });

    const lines = wholeLines(newDoc, { from, to });
    const ownStyles = new Map(
      (given?.isRestored ? spansBetween(given.spans, lines.from, lines.to) : (own ?? []))
        .filter(({ style }) => layerOf(style) === "paragraph")
        .map((span) => [newDoc.lineAt(span.from).from, span.style]),
    );
    const first = styleAt(head.from);
    const continued = first !== "subhead" && head.from === tail.from ? first : undefined;
    const wishedFor = (line: Line): Look => {
      if (given?.isRestored) return ownStyles.get(line.from);
      const [kept, earlier] = [firstOld.get(line.from), returned?.paragraphs.get(line.from)];
      if (earlier && kept === undefined) return earlier.style ?? undefined;
      if (earlier?.isSplitOff && earlier.style !== null) return earlier.style;
      if (kept !== undefined) return styleAt(kept);
      if (own && hasLines) return ownStyles.get(line.from);
      return (
        ownStyles.get(line.from) ??
        (line.from === from && head.from === tail.from ? first : continued)
      );
    };
    const spans: Span[] = [];
    let paragraph: Look;
    for (let at = lines.from; at <= lines.to; ) {
      const line = newDoc.lineAt(at);
      const style = wishedFor(line) as Style | undefined;
      if (style && line.length > 0) spans.push({ from: at, to: line.to, style, value: ON });
      paragraph = line.length === 0 ? style : undefined;
      if (paragraph) plan.emptied.push({ at, style });
      at = line.to + 1;
    }
    plan.wishes.push({ ...lines, layers: ["paragraph"], spans });

    if (to !== transaction.newSelection.main.head) return;
    if (paragraph) plan.pending = { paragraph };
    else if (transaction.isUserEvent("input.type") && !hasLines) {
      const { paragraph: _, ...inline } = oldFrom < oldTo ? looks : pending;
      plan.pending = inline;
    }
  });
  return plan;
}
