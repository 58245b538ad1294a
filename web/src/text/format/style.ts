/** From the outermost in HTML. */
export const INLINE_STYLES = ["link", "bold", "italic", "superscript"] as const;
/** A row is a table's, with tabs between its cells. */
export const PARAGRAPH_STYLES = ["subhead", "bullet", "number", "row"] as const;

export type InlineStyle = (typeof INLINE_STYLES)[number];
export type ParagraphStyle = (typeof PARAGRAPH_STYLES)[number];
export type Style = InlineStyle | ParagraphStyle;

export const STYLES: readonly Style[] = [...INLINE_STYLES, ...PARAGRAPH_STYLES];

/** Marks of one layer replace each other. A paragraph has at most one style, so those share one. */
export type Layer = InlineStyle | "paragraph";

/** The value of every style but a link, whose value is its address. */
export const ON = "+";

const MAX_ADDRESS_LENGTH = 2_000;
/** It lists the spaces and invisible characters, since Java's and browsers' classes may differ. */
const ADDRESS =
  /^(?:https?:\/\/|mailto:|tel:)[^\0- \x7f-\xa0\xad\u061c\u2000-\u200f\u2028-\u202f\u205f-\u206f\ufeff]+$/i;

/** Gives the characters from `from` up to `to` a style, or with no value takes it off. */
export interface Restyle {
  readonly from: number;
  readonly to: number;
  readonly style: Style;
  readonly value: string | undefined;
}

/** Those characters have the style. */
export interface Span extends Restyle {
  readonly value: string;
}

/** Spans are in the order of their starts. Each paragraph has its own, without the line break. */
export interface FormattedText {
  readonly text: string;
  readonly spans: readonly Span[];
}

export function layerOf(style: Style): Layer {
  return INLINE_STYLES.find((each) => each === style) ?? "paragraph";
}

export function takes(style: Style, value: string): boolean {
  return style === "link"
    ? value.length <= MAX_ADDRESS_LENGTH && ADDRESS.test(value)
    : value === ON;
}

/** The parts of `spans` from `from` up to `to`, moved so that `from` is at `start`. */
export function spansBetween(
  spans: readonly Span[],
  from: number,
  to: number,
  start = from,
): Span[] {
  return spans
    .filter((span) => Math.max(from, span.from) < Math.min(to, span.to))
    .map((span) => ({
      ...span,
      from: Math.max(from, span.from) - from + start,
      to: Math.min(to, span.to) - from + start,
    }));
}
