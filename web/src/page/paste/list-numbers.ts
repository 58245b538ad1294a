import type { CopiedPage } from "./copied-page";

const STYLE_OF_TYPE: Record<string, string> = {
  a: "lower-alpha",
  A: "upper-alpha",
  i: "lower-roman",
  I: "upper-roman",
};
// biome-ignore format: a table
const ROMAN = { m: 1000, cm: 900, d: 500, cd: 400, c: 100, xc: 90, l: 50, xl: 40, x: 10, ix: 9, v: 5, iv: 4, i: 1 };

/** The number or letter that a browser draws before each item of the page's numbered lists. */
export function listNumbers(page: CopiedPage): Map<Element, string> {
  const numbers = new Map<Element, string>();
  const styleOf = (element: Element) =>
    page.style(element, "list-style(?:-type)?") ||
    STYLE_OF_TYPE[element.getAttribute("type") ?? ""];
  for (const list of page.elements.keys()) {
    if (!(list instanceof HTMLOListElement)) continue;
    const items = [...list.children].filter((it) => it.matches("li") && page.elements.has(it));
    // One item that is copied from a list comes as a list of one, whatever its number was.
    if (items.length === 1 && page.elements.get(list)?.from === 0 && !list.hasAttribute("start"))
      continue;
    let number = list.reversed && !list.hasAttribute("start") ? items.length : list.start;
    for (const item of items) {
      if (item.hasAttribute("value")) number = (item as HTMLLIElement).value;
      const style = styleOf(item) || styleOf(list) || "decimal";
      const isUnnumbered = /none|disc|circle|square/.test(style) && !/decimal|er-/.test(style);
      if (!isUnnumbered) numbers.set(item, spelled(number, style));
      number += list.reversed ? -1 : 1;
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
