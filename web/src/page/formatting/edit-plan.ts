/**
 * What the user expects the formatting to be after an edit. Marks mostly give that by themselves, but
 * they cannot know that Enter continues a list, or that pasted or restored words had a style.
 *
 * - Words that are pasted, moved or brought back have their own formatting.
 * - Other words have the styles that were chosen for them, or those of what they replace or follow.
 * - A paragraph keeps the style of its first old words. Enter continues a list or a table, and nothing else.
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
import { type Cut, cutFinder, cutOf, returns } from "./cuts";
import { type Look, patchesIn, type Styles, wholeLines } from "./patches";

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
  readonly cuts: Cut[];
  /** The paragraphs that it leaves empty, and the styles that they would have had. */
  readonly emptied: EmptyParagraph[];
  pending: Looks;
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
  const { changes, effects, startState } = transaction;
  const cuts: Cut[] = [];
  changes.iterChangedRanges(
    (from, to) => from < to && cuts.push(cutOf(story, startState.doc, { from, to })),
  );
  const findCut = cutFinder(
    story,
    effects.flatMap((effect) => (effect.is(returns) ? effect.value : [])),
  );
  const moved = transaction.isUserEvent("move") ? cuts[0] : undefined;
  return { ...planWishes(story.formatting, transaction, pending, findCut, moved), cuts };
}

/**
 * @param formatting that of the text before the edit
 * @param findCut finds the words that an undo brings back
 */
export function planWishes(
  formatting: Styles,
  transaction: Transaction,
  pending: Looks,
  findCut?: ReturnType<typeof cutFinder>,
  moved?: Cut,
): Omit<EditPlan, "cuts"> {
  const { changes, newDoc } = transaction;
  const { doc } = transaction.startState;
  const plan: Omit<EditPlan, "cuts"> = { wishes: [], emptied: [], pending: {} };
  const given = transaction.annotation(formattedAs);
  const restyled = patchesIn(transaction).filter(({ layer }) => layer === "paragraph");
  const styleOf = ({ from, to }: Line): Look => {
    if (from === to) return pending.paragraph;
    const patched = restyled.find((each) => each.from < to && from < each.to);
    return patched ? patched.is : formatting.paragraphStyle(from, to);
  };

  changes.iterChanges((oldFrom, oldTo, from, to, inserted) => {
    const old = { from: oldFrom, to: oldTo };
    const [head, tail] = [doc.lineAt(oldFrom), doc.lineAt(oldTo)];
    const back = findCut?.(old, inserted.toString());
    const cut = back ?? moved;
    const own = cut
      ? spansBetween(cut.spans, 0, to - from, from)
      : given && spansBetween(given.spans, from, to);
    const hasLines = inserted.lines > 1;

    const looks = { ...looksAt(formatting, doc, old), ...pending };
    const typed =
      transaction.isUserEvent("input.replace") && !hasLines
        ? spansBetween(carriedOver(formatting, doc, old, inserted.toString()), 0, Infinity, from)
        : spansOf(looks, from, from + inserted.line(1).length);
    // A line break ends a mark's growth, so the words after it may need marks of their own.
    const end = hasLines ? changes.mapPos(tail.to, 1) : to;
    const rest = hasLines ? formatting.inlineSpans(oldTo, tail.to) : [];
    const kept = rest.map((span) => ({
      ...span,
      from: changes.mapPos(span.from, 1),
      to: changes.mapPos(span.to),
    }));
    plan.wishes.push({ from, to: end, layers: INLINE_STYLES, spans: (own ?? typed).concat(kept) });

    const lines = wholeLines(newDoc, { from, to });
    const ownStyles = new Map(
      (given?.isRestored ? spansBetween(given.spans, lines.from, lines.to) : (own ?? []))
        .filter(({ style }) => layerOf(style) === "paragraph")
        .map((span) => [newDoc.lineAt(span.from).from, span.style]),
    );
    const first = styleOf(head);
    const continued = first !== "subhead" && head.from === tail.from ? first : undefined;
    const wishedFor = (line: Line): Look => {
      if (given?.isRestored) return ownStyles.get(line.from);
      if (line.from < from) return first;
      if (line.to > to) return back && hasLines ? back.styleAfter : styleOf(tail);
      if (back || (own && hasLines)) return ownStyles.get(line.from);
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
