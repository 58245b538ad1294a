import { StateEffect, type Text, type Transaction } from "@codemirror/state";
import {
  type Formatting,
  INLINE_STYLES,
  type Layer,
  layerOf,
  ON,
  type Restyle,
  type Span,
  type Style,
} from "../../laptop";
import type { Range } from "../review/sentences";

export const LAYERS: readonly Layer[] = [...INLINE_STYLES, "paragraph"];

/** The formatting of some text. */
export type Styles = Pick<Formatting, "count" | "inlineSpans" | "paragraphStyle">;

/** What one layer says at one place: a paragraph's style, a link's address, `ON`, or nothing. */
export type Look = string | undefined;

/** A change of formatting that can be reversed. */
export interface Patch extends Range {
  readonly layer: Layer;
  readonly was: Look;
  readonly is: Look;
  /** Where it ends with what has since been added at its end. */
  readonly reach?: number;
}

/** Its positions are in the text before its transaction, which is how the undo history maps them. */
export const patch = StateEffect.define<Patch>({
  map(value, changes) {
    const [from, to] = [changes.mapPos(value.from, 1), changes.mapPos(value.to, -1)];
    const reach = changes.mapPos(value.reach ?? value.to, 1);
    return from < reach ? { ...value, from, to: Math.max(from, to), reach } : undefined;
  },
});

/** Bold and italic grow over what is typed at their end, up to a line break or a colleague's mark, and so does their undoing. */
export function patchesIn(
  { effects, startState: { doc } }: Transaction,
  formatting?: Formatting,
): Patch[] {
  return effects.flatMap((effect) => {
    if (!effect.is(patch)) return [];
    const { reach = effect.value.to, ...own } = effect.value;
    const line = doc.lineAt(own.to);
    if (own.layer === "paragraph") {
      // A line break at either end would take in the paragraph beyond it.
      const from = own.from + Number(doc.lineAt(own.from).to === own.from);
      const to = own.to - Number(line.from === own.to);
      return from < to ? { ...own, from, to } : [];
    }
    const grows = (own.layer === "bold" || own.layer === "italic") && line.from < own.to;
    const last = Math.max(own.from, own.to - 1);
    const grown = grows && formatting?.endOfRun(own.layer, last, Math.min(reach, line.to));
    const to = Math.max(own.to, grown || 0);
    return own.from < to ? { ...own, to } : [];
  });
}

function lookOf({ style, value }: Span): string {
  return layerOf(style) === "paragraph" ? style : value;
}

export function restyleOf({ from, to, layer, is }: Patch): Restyle {
  return layer === "paragraph"
    ? { from, to, style: (is ?? "subhead") as Style, value: is && ON }
    : { from, to, style: layer, value: is };
}

export function wholeLines(doc: Text, { from, to }: Range): Range {
  return { from: doc.lineAt(from).from, to: doc.lineAt(to).to };
}

/** Inline spans are cut to the range. Each paragraph that it touches has its whole span. */
export function spansIn(formatting: Styles, doc: Text, { from, to }: Range): Span[] {
  const spans = formatting.inlineSpans(from, to);
  for (let at = from; at <= to && formatting.count > 0; ) {
    const line = doc.lineAt(at);
    const style = formatting.paragraphStyle(line.from, line.to);
    if (style) spans.push({ from: line.from, to: line.to, style, value: ON });
    at = line.to + 1;
  }
  return spans;
}

/**
 * The fewest patches that turn `actual` into `wanted`, within a range and a layer. Nobody can see the
 * style of a line break, so it is left as it is, or goes with the words on both its sides.
 */
export function differences(
  doc: Text,
  range: Range,
  layer: Layer,
  actual: readonly Span[],
  wanted: readonly Span[],
): Patch[] {
  const [olds, news] = [actual, wanted].map((spans) =>
    spans.filter(({ style }) => layerOf(style) === layer).sort((a, b) => b.from - a.from),
  ) as [Span[], Span[]];
  const isBlank = (from: number, to: number) =>
    doc.lineAt(to).number - doc.lineAt(from).number === to - from;
  const patches: Patch[] = [];
  for (let from = range.from; from < range.to; ) {
    const [[was, oldEnd], [is, newEnd]] = [lookAt(from, olds), lookAt(from, news)];
    const to = Math.min(range.to, oldEnd, newEnd);
    if (was !== is && !isBlank(from, to)) {
      const last = patches.at(-1);
      const continues = last && last.was === was && last.is === is && isBlank(last.to, from);
      patches.push({ from: continues ? (patches.pop() as Patch).from : from, to, layer, was, is });
    }
    from = to;
  }
  return patches;
}

/** The patches that give all of a range one look. */
export function patchesGiving(
  formatting: Formatting,
  doc: Text,
  part: Range,
  layer: Layer,
  is: Look,
): Patch[] {
  const range = layer === "paragraph" ? wholeLines(doc, part) : part;
  const wanted = is
    ? [restyleOf({ from: range.from, to: range.to, layer, was: undefined, is }) as Span]
    : [];
  return differences(doc, range, layer, spansIn(formatting, doc, range), wanted);
}

/** The look at a position, and where it ends. It drops those of `spans`, the last first, that are over. */
function lookAt(position: number, spans: Span[]): [Look, number] {
  while ((spans.at(-1)?.to ?? Infinity) <= position) spans.pop();
  const span = spans.at(-1);
  return span && span.from <= position
    ? [lookOf(span), span.to]
    : [undefined, span?.from ?? Infinity];
}
