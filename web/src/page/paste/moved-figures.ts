/**
 * Finds the figures that a copied page has moved off the line by styles alone.
 *
 * Digits on the two sides of an element's edge are one number only if the page is known to have
 * drawn them alike. If one side was clearly raised or lowered, it is spelled so. In every other case
 * the two are kept apart for the user to decide, since a clipboard has no layout. The node's `MovedFigures`
 * and `Position` have the same rules for an import.
 */
import type { CopiedPage, Letters, Run } from "./copied-page";
import { pixels } from "./copied-styles";

const FIGURE = /^[-−–+]?\d+$/;
const KEYWORD_PIXELS: Record<string, number> = {
  "x-small": 10,
  small: 13,
  medium: 16,
  large: 18,
  "x-large": 24,
};
/** Of the font's size. Word lowers a figure by a little more, and layouts nudge by less. */
const CLEAR_SHIFT = 1 / 6;

export type Shift = "super" | "sub";

export interface MovedFigures {
  shifted: { letters: Letters; shift: Shift }[];
  /** Each begins with a digit that touches another, and that may not belong with it. */
  doubtful: Letters[];
}

/** How a run is drawn, in pixels. */
interface Look {
  size: number;
  height: number;
  isAtTop: boolean;
  /** What else may have moved it, in ways that cannot be worked out. */
  unknown: string;
}

/** @param isSpelledOut says which elements get marks of their own, and so join nothing */
export function movedFigures(
  page: CopiedPage,
  isSpelledOut: (element: Element) => boolean,
): MovedFigures {
  const found: MovedFigures = { shifted: [], doubtful: [] };
  const looks = new Map<Element, Look | undefined>();
  // Each element comes before those inside it.
  for (const element of page.elements.keys()) {
    const parent = element.parentElement;
    const outer = parent && looks.has(parent) ? looks.get(parent) : PLAIN;
    looks.set(element, outer && !isSpelledOut(element) ? lookOf(element, outer, page) : undefined);
  }
  let level: Look | undefined;
  let lastShift: Shift | undefined;
  page.runs.forEach((run, index) => {
    const [before, after] = [page.runs[index - 1], page.runs[index + 1]];
    const look = looks.get(run.element);
    if (run.follows === "break") level = undefined;
    let shift: Shift | undefined;
    if (look && (FIGURE.test(run.text.trim()) || (touches(run) && /^\S+\s*$/.test(run.text)))) {
      const next = after && touches(after) ? looks.get(after.element) : undefined;
      if (level) shift = shiftFrom(level, look);
      if (next && !(level && touches(run))) shift ??= shiftFrom(next, look);
    }
    if (shift) found.shifted.push({ letters: run.letters, shift });
    else if (!lastShift && before && digitsTouch(page.runs, index)) {
      const other = looks.get(before.element);
      if (look && other && (run.follows === "room" || !areAlike(look, other)))
        found.doubtful.push(run.letters);
    }
    if (look && !shift) level = look;
    lastShift = shift;
  });
  return found;
}

const PLAIN: Look = { size: 16, height: 0, isAtTop: false, unknown: "" };

function touches({ follows }: Run): boolean {
  return follows === "letter" || follows === "room";
}

/** Whether that run would go on with a figure. A point or a comma does not end one. */
function digitsTouch(runs: readonly Run[], index: number): boolean {
  const [earlier, left, right] = [runs[index - 2], runs[index - 1], runs[index]];
  if (!left || !right || !touches(right) || left.isStruck !== right.isStruck) return false;
  const before = (earlier && touches(left) ? earlier.text.slice(-2) : "") + left.text.slice(-8);
  return /\p{Nd}[.,]?\p{Cf}*$/u.test(before) && /^\p{Cf}*[-−–+]?\p{Nd}/u.test(right.text);
}

function areAlike(one: Look, other: Look): boolean {
  const areClose = (a: number, b: number) => Math.abs(a - b) < 0.1;
  return (
    areClose(one.size, other.size) &&
    areClose(one.height, other.height) &&
    one.unknown === other.unknown
  );
}

/** Of two runs at different heights, the smaller has been moved, or else the one further from the line. */
function shiftFrom(level: Look, look: Look): Shift | undefined {
  const isSmaller = look.size < level.size;
  if (look.isAtTop && isSmaller) return "super";
  const rise = look.height - level.height;
  const isTheMovedOne =
    isSmaller || (look.size === level.size && Math.abs(look.height) > Math.abs(level.height));
  if (!isTheMovedOne || Math.abs(rise) < CLEAR_SHIFT * level.size) return undefined;
  return rise > 0 ? "super" : "sub";
}

function lookOf(element: Element, outer: Look, page: CopiedPage): Look {
  const style = (property: string) => page.style(element, property);
  const unknown: string[] = [];
  const length = (value: string, em: number, otherwise: number) => {
    if (!Number.isNaN(pixels(value, em))) return pixels(value, em);
    if (!/^(|auto|baseline|inherit|initial|unset|(text-)?top)$/.test(value)) unknown.push(value);
    return otherwise;
  };
  const declared =
    style("font-size") || (element.matches("small") ? "80%" : element.matches("big") ? "120%" : "");
  const size = KEYWORD_PIXELS[declared] ?? length(declared, outer.size, outer.size);
  if (page.isBlock(element)) return { ...PLAIN, size };

  const [alignment, position] = [style("vertical-align"), style("position")];
  const moved =
    position === "relative"
      ? -length(style("top"), size, 0) || length(style("bottom"), size, 0)
      : 0;
  const height = outer.height + length(alignment, size, 0) + moved;
  unknown.push(
    ...[style("transform"), style("translate"), style("float")].filter((it) => it !== "none"),
    /absolute|fixed/.test(position) ? position : "",
    element.getAttribute("size") ?? "",
    page.hasStylesOf(element) ? "" : (element.getAttribute("class") ?? ""),
  );
  return {
    size,
    height,
    isAtTop: outer.isAtTop || alignment.endsWith("top"),
    unknown: [outer.unknown, ...unknown].filter(Boolean).join(" "),
  };
}
