import { type CopiedPage, lettersOf } from "./copied-page";

const STYLE_OF_TYPE: Record<string, string> = {
  a: "lower-alpha",
  A: "upper-alpha",
  i: "lower-roman",
  I: "upper-roman",
};
/** A marker with none of these is a bullet, as a hyphen or a dash alone is. */
const MEANINGFUL = /[\p{L}\p{N}\p{Sc}−+±<≤≥≈~%✓✔✗✘✕×☑☒☐▲▼↑↓]/u;
// biome-ignore format: a table
const ROMAN = { m: 1000, cm: 900, d: 500, cd: 400, c: 100, xc: 90, l: 50, xl: 40, x: 10, ix: 9, v: 5, iv: 4, i: 1 };

/**
 * The number or letter that the source drew before each item of its numbered lists, or undefined if the
 * copy cannot prove it. Browsers copy a part of a list as if it were the whole, so a number is proved
 * only by an item's own `value`, or by copied words beyond the end that the list is counted from.
 * A marker that the source spelled out ends in a space.
 */
export function listNumbers(page: CopiedPage): Map<Element, string | undefined> {
  const numbers = new Map<Element, string | undefined>();
  const end = lettersOf(page.text).length;
  const styleOf = (element: Element) =>
    page.style(element, "list-style-type") || STYLE_OF_TYPE[element.getAttribute("type") ?? ""];
  for (const [list, { from, to }] of page.elements) {
    if (!list.matches("ol, ul")) continue;
    const isOrdered = list instanceof HTMLOListElement;
    const { reversed, start } = isOrdered ? list : { reversed: false, start: 1 };
    const items = [...list.children].filter((it) => it.matches("li") && page.elements.has(it));
    const isCountedFromEnd = reversed && !list.hasAttribute("start");
    let number = isCountedFromEnd ? items.length : start;
    let isProved = isCountedFromEnd ? to < end : from > 0;
    for (const item of items) {
      if (item.hasAttribute("value")) [number, isProved] = [(item as HTMLLIElement).value, true];
      const style = styleOf(item) || styleOf(list) || (isOrdered ? "decimal" : "disc");
      const isUnnumbered = /none|disc|circle|square/.test(style) && !/decimal|er-/.test(style);
      const [, , marker] = /(["'])(.*)\1/.exec(style) ?? [];
      if (marker !== undefined) {
        if (MEANINGFUL.test(marker)) numbers.set(item, `${marker.trim()} `);
      } else if (!isUnnumbered) numbers.set(item, isProved ? spelled(number, style) : undefined);
      number += reversed ? -1 : 1;
    }
  }
  return numbers;
}

function spelled(number: number, style: string): string {
  const [, letterCase, system] = /(lower|upper)-(alpha|latin|roman)/.exec(style) ?? [];
  if (!system || number < 1 || number > 3_999) return String(number);
  const letters = system === "roman" ? roman(number) : alphabetic(number);
  return letterCase === "upper" ? letters.toUpperCase() : letters;
}

function roman(number: number): string {
  const largest = Object.entries(ROMAN).find(([, value]) => value <= number);
  return largest ? largest[0] + roman(number - largest[1]) : "";
}

function alphabetic(number: number): string {
  if (number === 0) return "";
  return alphabetic(Math.floor((number - 1) / 26)) + String.fromCharCode(97 + ((number - 1) % 26));
}
