/**
 * Finds the words of a copy that its reader never saw as a part of the text, though a browser copies many of
 * them. The node's `ElementStyle`, `Look` and `MarginNotes` have the same rules for an import.
 */
import { areAlike, colourOf, colourOfGradients, over } from "./colours";
import { type CopiedStyles, pixels } from "./copied-styles";
import { OFF_THE_SCREEN_PIXELS, transformsConceal } from "./transforms";

/** The comments of Word, Excel and Google Docs, and their marks. They may name a source. */
const MARGIN_NOTE =
  ".msocomtxt, .MsoCommentText:has(a.msocomoff), div:has(> p:first-child > a[href*='#cmnt_ref']:first-child)";
const NOTES_MARK = /#(_msocom_|cmnt)\d+$/;
const CLIPS_ALL = /^(rect\(([01](px)?[, ]*){4}\)|inset\((50|100)%\)|circle\(0(px)?\))$/;
/** Larger letters can be read through a blur. */
const LARGE_PIXELS = 32;
const FAINTEST = 0.02;
const FILTERS_AWAY = /opacity\(0%?\)|blur\(([4-9]|[1-9]\d+)(\.\d+)?px\)/;
const CUTS_OFF = /hidden|clip|auto|scroll/;
/** A smaller gradient may be only a line under the words. */
const FILLING = /^(|initial|auto|cover|contain|100%|100% 100%)$/;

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
  const blendsIn =
    colour !== "" && background !== "" && areAlike(over(colour, background), background);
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
  const fill = colourOf(style("-webkit-text-fill-color").replace(/^(currentcolor|initial)$/, ""));
  // An outline shows the words whatever fills them.
  const isOutlined = style("-webkit-text-stroke-width")
    .split(" ")
    .some((it) => pixels(it) > 0);
  const colour =
    (isOutlined && "outlined") ||
    fill ||
    (own === "currentcolor" ? outer.colour : own || outer.colour);
  const plain = /^(initial|)$/.test(behind)
    ? outer.background
    : over(behind === "currentcolor" ? colour : behind, outer.background);
  const pictures = style("background-image").replace(/^(none|initial)$/, "");
  const isUneven = element.hasAttribute("background") || style("background-clip").includes("text");
  const isFilled = FILLING.test(style("background-size"));
  const painted = pictures ? (isFilled ? colourOfGradients(pictures, plain, colour) : "") : plain;
  const background = isUneven ? "" : painted;
  const isClipped = CUTS_OFF.test(styles.get(element.parentElement, "overflow"));
  const atRest = (property: string) =>
    /^(opacity|transform|scale|translate|filter)$/.test(property) && styles.mayFadeIn(element)
      ? ""
      : style(property);
  return {
    isConcealed: outer.isConcealed || conceals(atRest, hasSize, isClipped),
    isVisible: visibility ? !/hidden|collapse/.test(visibility) : outer.isVisible,
    isTiny: size ? pixels(size, outer.isTiny ? 0 : 16) <= 1 : outer.isTiny,
    // Such words are drawn with that picture.
    colour: (isUneven || pictures) && !background && colour === "transparent" ? "" : colour,
    background,
  };
}

function conceals(
  style: (property: string) => string,
  hasSize: boolean,
  isClipped: boolean,
): boolean {
  const isAtMost = (most: number, ...properties: string[]) =>
    properties.map(style).some((value) => pixels(value) <= most && !/[1-9].*%/.test(value));
  // What overflows is cut off outside the padding.
  const isPadded = pixels(style("padding-top")) > 1 || pixels(style("padding-bottom")) > 1;
  const isOutOfFlow = /absolute|fixed/.test(style("position"));
  const isMoved = isOutOfFlow || style("position") === "relative";
  const isSized = hasSize || isOutOfFlow || /left|right/.test(style("float"));
  return (
    pixels(style("opacity"), 1) <= FAINTEST ||
    (FILTERS_AWAY.test(style("filter")) && !(pixels(style("font-size")) > LARGE_PIXELS)) ||
    (isMoved && isAtMost(OFF_THE_SCREEN_PIXELS, "left", "top")) ||
    (isOutOfFlow && CLIPS_ALL.test(style("clip"))) ||
    CLIPS_ALL.test(style("clip-path")) ||
    (isSized &&
      (style("content-visibility") === "hidden" ||
        isAtMost(OFF_THE_SCREEN_PIXELS, "text-indent", "margin-left") ||
        transformsConceal(style, isClipped) ||
        (CUTS_OFF.test(style("overflow")) &&
          (isAtMost(1, "width", "max-width") ||
            (isAtMost(1, "height", "max-height") && !isPadded)))))
  );
}
