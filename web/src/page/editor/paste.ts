import type { Extension } from "@codemirror/state";
import { EditorView } from "@codemirror/view";

const BLOCKS = "p, div, li, tr, h1, h2, h3, h4, h5, h6, blockquote, pre, dt, dd, figcaption";

/** Stands for a line break while the spaces of a page's source are being collapsed. */
const BREAK = "\u2029";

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

/** The text of `html`, if `plain` is empty or lacks its links. Otherwise `plain` is preferred. */
function textBeyond(plain: string, html: string): string | undefined {
  if (plain !== "" && !/href/i.test(html)) return undefined;
  // A parsed document runs no script and loads nothing.
  const { body } = new DOMParser().parseFromString(html, "text/html");
  const links = [...body.querySelectorAll("a")].filter(
    // A relative address would be resolved against this site, so it is skipped.
    (link) =>
      /^https?:/i.test(link.getAttribute("href") ?? "") && !shows(link.textContent, link.href),
  );
  if (plain !== "" && links.length === 0) return undefined;
  for (const link of links) link.after(` (${link.href})`);
  for (const unread of body.querySelectorAll("script, style, template, [hidden]")) unread.remove();
  for (const pre of body.querySelectorAll("pre"))
    pre.textContent = pre.textContent.replaceAll("\n", BREAK);
  for (const cell of body.querySelectorAll("td, th")) cell.after(" ");
  for (const lineBreak of body.querySelectorAll("br")) lineBreak.replaceWith(BREAK);
  for (const block of body.querySelectorAll(BLOCKS)) {
    block.before(BREAK);
    block.after(BREAK);
  }
  return body.textContent
    .split(BREAK)
    .map((line) => line.replace(/[ \t\r\n]+/g, " ").trim())
    .filter(Boolean)
    .join("\n");
}

/** Whether a link's words are its address already. */
function shows(words: string, href: string): boolean {
  return words.includes(href.replace(/^https?:\/\/(www\.)?|\/$/g, ""));
}
