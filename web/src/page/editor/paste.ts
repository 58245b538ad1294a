import type { Extension } from "@codemirror/state";
import { EditorView } from "@codemirror/view";

/** Any other element is taken for a block, since a needless break is safer than joined figures. */
const INLINE =
  "a, abbr, b, bdi, bdo, big, cite, code, data, del, dfn, em, font, i, img, ins, kbd, label, mark, nobr, q, s, samp, small, span, strike, strong, sub, sup, time, tt, u, var, wbr";

/** These stand for a line break and a tab while the spaces of a page's source are being collapsed. */
const BREAK = "\u2029";
const TAB = "\u001f";

/** Bounds the search for links' words, in characters compared. */
const MAX_SEARCH = 200_000_000;

/**
 * Turns what is pasted or dropped into plain text. Every kind of line break becomes a new
 * paragraph, and control characters other than tab are removed. A link keeps its address, in
 * brackets.
 */
export const cleanPaste: Extension = [
  EditorView.clipboardInputFilter.of((text) =>
    text
      .replace(/\r\n|[\r\v\f\u0085\u2028\u2029]/g, "\n")
      .replace(/[^\P{Cc}\t\n]/gu, "")
      .toWellFormed(),
  ),
  EditorView.domEventHandlers({
    paste({ clipboardData }, view) {
      const { state } = view;
      const html = clipboardData?.getData("text/html");
      const text =
        html && !state.readOnly && textBeyond(clipboardData?.getData("text/plain") ?? "", html);
      if (!text) return false;
      const clean = state
        .facet(EditorView.clipboardInputFilter)
        .reduce((each, filter) => filter(each, state), text);
      view.dispatch(state.replaceSelection(clean), {
        userEvent: "input.paste",
        scrollIntoView: true,
      });
      return true;
    },
  }),
];

/** What to paste, if `plain` is empty or lacks the links of `html`. */
function textBeyond(plain: string, html: string): string | undefined {
  if (plain !== "" && !/href/i.test(html)) return undefined;
  // A parsed document runs no script and loads nothing.
  const { body } = new DOMParser().parseFromString(html, "text/html");
  for (const unread of body.querySelectorAll("script, style, template, [hidden]")) unread.remove();
  const links = [...body.querySelectorAll("a")].filter(
    // A relative address would be resolved against this site, so it is skipped.
    (link) =>
      /^https?:/i.test(link.getAttribute("href") ?? "") && !shows(link.textContent, link.href),
  );
  if (plain !== "" && links.length === 0) return undefined;
  // Only the program that was copied from knows where its lines and columns were.
  return withAddresses(plain || textOf(body.cloneNode(true) as HTMLElement), body, new Set(links));
}

/** Adds each link's address to `text`, if it is clear where its words are, and changes nothing else. */
function withAddresses(text: string, body: HTMLElement, links: ReadonlySet<Node>): string {
  // The two are compared without their spaces.
  const shown = withoutSpaces(text);
  let source = "";
  const starts = new Map<HTMLAnchorElement, number>();
  const walker = body.ownerDocument.createTreeWalker(body);
  for (let node = walker.nextNode(); node; node = walker.nextNode()) {
    if (links.has(node)) starts.set(node as HTMLAnchorElement, source.length);
    if (node.nodeType === Node.TEXT_NODE) source += withoutSpaces(node.nodeValue ?? "");
  }
  const isSame = source === shown;
  if (!isSame && links.size * (source.length + shown.length) > MAX_SEARCH) return text;
  const addresses = new Map<number, string>();
  for (const [link, start] of starts) {
    const words = withoutSpaces(link.textContent);
    const at = isSame ? start : words ? sameOccurrence(words, source, start, shown) : undefined;
    if (words && at !== undefined) addresses.set(at + words.length, ` (${link.href})`);
  }
  const parts: string[] = [];
  let [copied, count] = [0, 0];
  for (const { index } of text.matchAll(/\S/g)) {
    const address = addresses.get(++count);
    if (address === undefined) continue;
    parts.push(text.slice(copied, index + 1), address);
    copied = index + 1;
  }
  return parts.join("") + text.slice(copied);
}

/** Where `shown` has the `words` that `source` has at `start`, if both have them equally often. */
function sameOccurrence(
  words: string,
  source: string,
  start: number,
  shown: string,
): number | undefined {
  let found: number | undefined;
  let [inSource, inShown] = [source.indexOf(words), shown.indexOf(words)];
  while (inSource >= 0 && inShown >= 0) {
    if (inSource === start) found = inShown;
    inSource = source.indexOf(words, inSource + words.length);
    inShown = shown.indexOf(words, inShown + words.length);
  }
  return inSource < 0 && inShown < 0 ? found : undefined;
}

function withoutSpaces(text: string): string {
  return text.replace(/\s+/g, "");
}

/** For a clipboard with no plain text. It changes `body`. */
function textOf(body: HTMLElement): string {
  const styleOf = (element: Element | null) => element?.getAttribute("style") ?? "";
  for (const element of body.querySelectorAll("*")) {
    const style = styleOf(element);
    if (element.matches("pre") || /white-space[^;]*:\s*(pre|break)/i.test(style)) {
      const walker = body.ownerDocument.createTreeWalker(element, NodeFilter.SHOW_TEXT);
      for (let node = walker.nextNode(); node; node = walker.nextNode())
        node.nodeValue = (node.nodeValue ?? "").replaceAll("\n", BREAK).replaceAll("\t", TAB);
    }
    if (element.matches("td, th")) {
      if (element.nextElementSibling) element.after(TAB);
    } else if (
      !element.matches(INLINE) ||
      /display\s*:\s*(block|flex|grid|list-item|table)/i.test(style) ||
      /display\s*:[^;]*(flex|grid)/i.test(styleOf(element.parentElement))
    ) {
      element.before(BREAK);
      element.after(BREAK);
    }
  }
  return body.textContent
    .split(BREAK)
    .map((line) =>
      line
        .split(TAB)
        .map((cell) => cell.replace(/[ \t\r\n]+/g, " ").trim())
        .join("\t"),
    )
    .filter(Boolean)
    .join("\n");
}

/** Whether a link's words are its address already. */
function shows(words: string, href: string): boolean {
  return words.includes(href.replace(/^https?:\/\/(www\.)?|\/$/g, ""));
}
