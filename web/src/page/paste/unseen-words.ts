/**
 * Finds the words of a copy that its reader never saw as a part of the text, though a browser copies many of
 * them. The node's `ElementStyle`, `Look` and `MarginNotes` have the same rules for an import.
 */
import { type CopiedStyles, pixels } from "./copied-styles";

/** The comments of Word, Excel and Google Docs, and their marks. They may name a source. */
const MARGIN_NOTE =
  ".msocomtxt, .MsoCommentText:has(a.msocomoff), div:has(> p:first-child > a[href*='#cmnt_ref']:first-child)";
const NOTES_MARK = /#(_msocom_|cmnt)\d+$/;
const CLIPS_ALL = /^(rect\(([01](px)?[, ]*){4}\)|inset\((50|100)%\)|circle\(0(px)?\))$/;
const OFF_THE_SCREEN_PIXELS = -999;
/** In each of red, green and blue. No eye tells such colours apart. */
const LIKE_LEVELS = 8;
const NAMED: Record<string, string> = {
  white: "#ffffff",
  window: "#ffffff",
  black: "#000000",
  windowtext: "#000000",
};

/** What an element passes on about whether its words can be seen. A colour is empty if it is unknown. */
export interface Ink {
  readonly isConcealed: boolean;
  readonly isVisible: boolean;
  readonly isTiny: boolean;
  readonly colour: string;
  readonly background: string;
}

export const PLAIN_INK: Ink = {
  isConcealed: false,
  isVisible: true,
  isTiny: false,
  colour: "",
  background: "",
};

export function isMarginNote(element: Element, styles: CopiedStyles): boolean {
  return (
    NOTES_MARK.test(element.getAttribute("href") ?? "") ||
    element.matches(MARGIN_NOTE) ||
    styles.get(element, "mso-element").startsWith("comment")
  );
}

export function isSeen({ isConcealed, isVisible, isTiny, colour, background }: Ink): boolean {
  const blendsIn = colour !== "" && areAlike(colour, background);
  return !isConcealed && isVisible && !isTiny && !blendsIn && colour !== "transparent";
}

/** @param hasSize whether a width and a height apply to it, as they do not to a `span` */
export function inkOf(element: Element, outer: Ink, hasSize: boolean, styles: CopiedStyles): Ink {
  if (element.attributes.length === 0 && !styles.has(element)) return outer;
  const style = (property: string) =>
    styles.get(element, property).replace(/^(inherit|unset)$/, "");
  const attribute = (name: string) => element.getAttribute(name)?.trim().toLowerCase() ?? "";
  const [visibility, size] = [
    style("visibility"),
    style("font-size") || (element.matches("font[size]") ? "medium" : ""),
  ];
  const isPlainLink = attribute("href") !== "" && styles.get(element, "color") === "";
  const own = isPlainLink ? "linktext" : colourOf(style("color") || attribute("color"));
  const behind = styles.hasBorrowedBackground(element)
    ? ""
    : colourOf(style("background-color") || attribute("bgcolor"));
  const hasPicture =
    element.hasAttribute("background") || !/^(none|initial|)$/.test(style("background-image"));
  const colour = own === "currentcolor" ? outer.colour : own || outer.colour;
  return {
    isConcealed: outer.isConcealed || conceals(style, hasSize),
    isVisible: visibility ? !/hidden|collapse/.test(visibility) : outer.isVisible,
    isTiny: size ? pixels(size, outer.isTiny ? 0 : 16) <= 1 : outer.isTiny,
    // Such words are drawn with that picture.
    colour: hasPicture && colour === "transparent" ? "" : colour,
    background: hasPicture
      ? ""
      : /^(transparent|initial|)$/.test(behind)
        ? outer.background
        : behind === "currentcolor"
          ? colour
          : behind,
  };
}

function conceals(style: (property: string) => string, hasSize: boolean): boolean {
  const isAtMost = (most: number, ...properties: string[]) =>
    properties.map(style).some((value) => pixels(value) <= most && !/[1-9].*%/.test(value));
  // What overflows is cut off outside the padding.
  const isPadded = pixels(style("padding-top")) > 1 || pixels(style("padding-bottom")) > 1;
  const isOutOfFlow = /absolute|fixed/.test(style("position"));
  const isMoved = isOutOfFlow || style("position") === "relative";
  const isSized = hasSize || isOutOfFlow || /left|right/.test(style("float"));
  return (
    (pixels(style("opacity")) === 0 && /^(none)?$/.test(style("animation-name"))) ||
    (isMoved && isAtMost(OFF_THE_SCREEN_PIXELS, "left", "top")) ||
    (isOutOfFlow && CLIPS_ALL.test(style("clip"))) ||
    CLIPS_ALL.test(style("clip-path")) ||
    (isSized &&
      (style("content-visibility") === "hidden" ||
        isAtMost(OFF_THE_SCREEN_PIXELS, "text-indent", "margin-left") ||
        style("scale") === "0" ||
        /scale[xy]?\(0\)/.test(style("transform")) ||
        (/hidden|clip|auto|scroll/.test(style("overflow")) &&
          (isAtMost(1, "width", "max-width") ||
            (isAtMost(1, "height", "max-height") && !isPadded)))))
  );
}

function areAlike(one: string, other: string): boolean {
  const level = (colour: string, at: number) => Number(`0x${colour.slice(at, at + 2)}`);
  const areHex = /^(#[\da-f]{6}){2}$/.test(one + other);
  return areHex
    ? [1, 3, 5].every((at) => Math.abs(level(one, at) - level(other, at)) <= LIKE_LEVELS)
    : one === other;
}

/** One spelling for the usual ways to write a colour. */
function colourOf(value: string): string {
  const [, ...rgb] = /^rgba?\( *(\d+)[, ]+(\d+)[, ]+(\d+)(?:[, /]+1)? *\)$/.exec(value) ?? [];
  if (rgb.length > 0)
    return `#${rgb.map((it) => Number(it).toString(16).padStart(2, "0")).join("")}`;
  const [, lightness] =
    /^hsla?\( *[\w.]+[, ]+[\d.]+%[, ]+(0|100)%(?:[, /]+1)? *\)$/.exec(value) ?? [];
  if (lightness) return lightness === "0" ? "#000000" : "#ffffff";
  // An attribute such as `bgcolor` needs no `#`.
  if (/^[\da-f]{6}$/.test(value)) return `#${value}`;
  if (/^#...$/.test(value)) return value.replace(/[^#]/g, "$&$&");
  const isClear = /^(none|(rgb|hsl)a?\(([^,]*,){3} *[0.]+%? *\)|.*\/ *0%? *\)|#(.{3}0|.{6}00))$/;
  return isClear.test(value) ? "transparent" : (NAMED[value] ?? value);
}
