import { pixels } from "./copied-styles";

export const OFF_THE_SCREEN_PIXELS = -999;
/** Letters that are scaled so far are about a pixel high. */
const SMALLEST = 0.07;

/**
 * Whether an element's transforms shrink it away, turn it edge on, or move it out of sight. The node's
 * `Transforms` has the same rules. Where that depends on the layout an import is refused, and a paste keeps the words.
 *
 * @param isClipped whether the element around it cuts off what overflows
 */
export function transformsConceal(
  style: (property: string) => string,
  isClipped: boolean,
): boolean {
  const turned = /^[xy] (.*)/.exec(style("rotate"))?.[1] ?? "";
  const all = `${style("transform")} scale(${style("scale")}) translate(${style("translate")}) rotatex(${turned})`;
  const isTiny = (factor: string) => Math.abs(pixels(factor, 1)) <= SMALLEST;
  const isAtLeftEdge = style("position") === "fixed" && pixels(style("left")) === 0;
  const isAway = (distance = "") => {
    const far = distance.endsWith("%") ? 0 : pixels(distance);
    return (isClipped ? -Math.abs(far) : far) <= OFF_THE_SCREEN_PIXELS;
  };
  return [...all.matchAll(/([a-z3]+)\(([^()]+)\)/g)].some(([, name = "", list = ""]) => {
    const given = list.trim().split(/[ ,]+/);
    const [x = "", y = ""] = given;
    if (/^scale(x|y|3d|)$/.test(name)) return isTiny(x) || isTiny(y);
    if (/^translate(x|3d|)$/.test(name))
      return isAway(x) || isAway(y) || (isAtLeftEdge && x.endsWith("%") && pixels(x, 1) <= -1);
    if (name === "translatey") return isAway(x);
    if (/^rotate[xy]$/.test(name)) {
      const unit = x.endsWith("turn") ? 2 * Math.PI : x.endsWith("deg") ? Math.PI / 180 : 1;
      const cosine = Math.cos(unit * Number.parseFloat(x));
      return (style("backface-visibility") === "hidden" ? cosine : Math.abs(cosine)) <= SMALLEST;
    }
    const [a = 1, b = 0, c = 0, d = 1] = given.map(Number);
    const isFlat = Math.abs(a * d - b * c) <= SMALLEST ** 2;
    return name === "matrix" && (isFlat || isAway(given[4]) || isAway(given[5]));
  });
}
