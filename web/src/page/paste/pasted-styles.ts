import { ON, type Span, type Style, takes } from "../../laptop";
import type { CopiedPage } from "./copied-page";

const HEADING = "h1, h2, h3, h4, h5, h6";

/** A link's address, if a story can have it. A relative one would point at this site. */
export function linkOf(element: Element): string | undefined {
  const isAbsolute =
    element instanceof HTMLAnchorElement && URL.canParse(element.getAttribute("href") ?? "");
  return isAbsolute && takes("link", element.href) ? element.href : undefined;
}

/** The page's bold and italic words, links and subheads, by its letters. */
export function stylesOf(page: CopiedPage): Span[] {
  const spans = [
    ...inherited(page, "bold", "b, strong, th", "font-weight", /^(bold|[6-9]00)/),
    ...inherited(page, "italic", "i, em, cite", "font-style", /^(italic|oblique)/),
  ];
  for (const [element, letters] of page.elements) {
    const value = linkOf(element);
    if (value) spans.push({ ...letters, style: "link", value });
    if (element.matches(HEADING)) spans.push({ ...letters, style: "subhead", value: ON });
  }
  return spans;
}

/** The innermost element decides. Google Docs puts all that it copies in a `b` of normal weight. */
function inherited(
  page: CopiedPage,
  style: Style,
  tags: string,
  property: string,
  on: RegExp,
): Span[] {
  const [whole] = page.elements.values();
  const letters = new Uint8Array((whole?.to ?? 0) + 1);
  for (const [element, { from, to }] of page.elements) {
    const declared = page.style(element, property).replace(/^(inherit|unset).*/, "");
    // A subhead is bold of itself.
    const isOn =
      (declared ? on.test(declared) : true) && !(style === "bold" && element.closest(HEADING));
    if (declared || element.matches(tags)) letters.fill(Number(isOn), from, to);
  }
  const spans: Span[] = [];
  for (let from = letters.indexOf(1); from >= 0; ) {
    const to = letters.indexOf(0, from);
    spans.push({ from, to, style, value: ON });
    from = letters.indexOf(1, to);
  }
  return spans;
}
