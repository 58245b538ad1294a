/**
 * A paste has the words of the clipboard's plain text, since only the program that was copied from
 * knows what it showed, unless its HTML proves that text false. What its HTML says by formatting alone is then spelled out in those words, so that
 * they are true as plain text too. In the body, the rest of its formatting becomes styles.
 */
import { type FormattedText, ON, type Span } from "../../laptop";
import { AlignedText } from "./aligned-text";
import { CopiedPage, type Letters } from "./copied-page";
import { listNumbers } from "./list-numbers";
import { movedFigures, type Shift } from "./moved-figures";
import { styleLists } from "./pasted-lists";
import { linkOf, stylesOf } from "./pasted-styles";
import { type CellStart, cellStarts, hasShortFirstRow, unquoted } from "./table-columns";

const ON_THE_LINE = "0123456789+-−–=()";
const RAISED = { forms: "⁰¹²³⁴⁵⁶⁷⁸⁹⁺⁻⁻⁻⁼⁽⁾", sign: "^" };
const LOWERED = { forms: "₀₁₂₃₄₅₆₇₈₉₊₋₋₋₌₍₎", sign: "_" };
/** These read the same on the line: signs, a note in brackets, and the endings of ordinals. */
const NEEDS_NO_RAISING = /^([^\p{L}\p{Nd}¼-¾⅐-⅞]+|\[[^\]]*\]|st|nd|rd|th|er?|re|ère|ème|[oºª])$/iu;

const NOT_FOUND =
  "A link, a table, a list or some raised or struck-out words could not be carried over.";
/** Browsers copy a part of a table as if it were the whole. */
const CUT_SHORT = "If you began to copy in the middle of a table’s row, its columns are off.";
const UNNUMBERED =
  "A list’s numbers may be missing. To keep them, copy the list with the words around it.";

/** Goes between two digits that may not be one number. */
const APART = "[?]";
const KEPT_APART = `Two figures touch in what you copied, but may not be one number. Check each ${APART}, and take it out.`;
const NO_PICTURE = "A picture was left out, since a story cannot hold one.";
const NO_STYLE_SHEET =
  "The page’s style sheet was not copied, so words that it struck out are plain now. Take out any such words.";
const UNSEEN = "Words that the page hid, or its reviewers’ comments, were left out.";
const BACKWARDS =
  "The page drew some figures or words backwards. They are pasted as they were written.";
const QUOTATION_MARK = /\p{Quotation_Mark}/u;

type Spelling = (text: AlignedText, letters: Letters) => void;

/** A box of one line gets no links' addresses, and only the body and its cells have styles. */
export type Destination = "line" | "lines" | "body" | "cells";

export interface SpelledOut extends FormattedText {
  /** For the user: why the text may not state what its source did. */
  doubt: string | undefined;
  page?: CopiedPage;
  /** Where some of the page's letters are in the text, if they are. */
  rangeOf?(letters: Letters): Letters | undefined;
}

/** Either `plain` or `html` may be empty. */
export function spellOut(plain: string, html: string, into: Destination): SpelledOut {
  if (html === "") return { text: plain, spans: [], doubt: undefined };
  const page = new CopiedPage(html, plain);
  const given = page.plainHasUnseenWords || page.isPlainMisleading ? "" : plain;
  const text = new AlignedText(apartFromIcons(unquoted(given, page), page) || page.text, page.text);
  const hasStyles = into === "body" || into === "cells";
  const [numbers, cells] = [listNumbers(page), cellStarts(page, into === "cells" ? 1 : 2)];
  const starts = [...page.elements].filter(([, { from }]) => from === 0).map(([it]) => it);
  let doubt = starts.some(hasShortFirstRow) ? CUT_SHORT : undefined;
  const items = hasStyles ? styleLists(page, text, numbers) : new Map<Element, Span>();
  if ([...numbers].some(([item, number]) => !number && items.get(item)?.style !== "number"))
    doubt = UNNUMBERED;
  const spans = (hasStyles ? stylesOf(page) : [])
    .flatMap((span) => {
      const found = text.find(span);
      if (!found && span.style === "link" && span.from < span.to) doubt = NOT_FOUND;
      return found ? { ...span, ...found } : [];
    })
    .concat([...items.values()]);
  const styled =
    (style: Span["style"]): Spelling =>
    (_, letters) =>
      spans.push({ ...letters, style, value: ON });
  const spellAt = (letters: Letters, spelling: Spelling) => {
    const found = text.find(letters);
    if (found) spelling(text, found);
    else doubt = NOT_FOUND;
  };
  const shifts = { super: offTheLine(RAISED, styled("superscript")), sub: offTheLine(LOWERED) };
  const moved = movedFigures(page, (it) => it.matches("math, rt, q") || !!markedShiftOf(it, page));
  for (const { letters, shift } of moved.shifted) spellAt(letters, shifts[shift]);
  // Inner elements first, so that an outer one's brackets go around theirs.
  const elements = [...page.elements].filter(([, { from, to }]) => from < to).reverse();
  const shifted = new Set<string>();
  for (const [element, letters] of elements) {
    const spell = (spelling: Spelling) => spellAt(letters, spelling);
    const shift = markedShiftOf(element, page);
    // Word processors nest two elements that say the same.
    const key = `${shift} ${letters.from} ${letters.to}`;
    if (shift && !shifted.has(key)) spell(shifts[shift]);
    shifted.add(key);
    if (element.matches("rt")) spell(between("(", ")"));
    if (element.matches("mfrac > *")) spell(inFraction(element));
    // Firefox puts the marks into the plain text itself.
    if (element.matches("q") && !plain.includes(`"${element.textContent}"`)) spell(quoted(element));
    if (isDrawnBackwards(element, page)) doubt = BACKWARDS;
  }
  for (const letters of struckIn(page)) spellAt(letters, between("[struck out: ", "]"));
  for (const [element, letters] of elements) {
    const spell = (spelling: Spelling, to = letters.to) =>
      spellAt({ from: letters.from, to }, spelling);
    const [address, number, cell] = [addressOf(element), numbers.get(element), cells.get(element)];
    if (element.matches("figure:has(img, picture, video) > figcaption"))
      spell(between("[Picture caption: ", "]"));
    if (address && (hasStyles ? !linkOf(element) : into === "lines"))
      spell(between("", ` (${address})`));
    if (number && !items.has(element)) spell(numbered(number), letters.from + 1);
    if (cell) spell(inColumn(cell));
    if (cell && !cell.isNested) spell(styled("row"));
  }
  for (const { from } of moved.doubtful)
    spellAt({ from, to: from + 1 }, (_, first) =>
      text.changeGaps(first, (gap) => {
        if (gap === "") doubt = KEPT_APART;
        return gap || APART;
      }),
    );
  if (page.plainHasUnseenWords) doubt ??= UNSEEN;
  if (page.hasPicture) doubt ??= NO_PICTURE;
  if (page.lacksStyles) doubt = doubt ? `${doubt} ${NO_STYLE_SHEET}` : NO_STYLE_SHEET;
  const locate = text.locator();
  const rangeOf = (letters: Letters) => {
    const found = text.find(letters);
    return found && locate(found);
  };
  const emptyRows = [...cells].flatMap(([cell, start]) => {
    const words = start.emptyRows.length > 0 && rangeOf(page.elements.get(cell) as Letters);
    return words ? spansOfEmptyRows(start, words.from) : [];
  });
  return {
    text: text.toString(),
    spans: spans.map((span) => ({ ...span, ...locate(span) })).concat(emptyRows),
    doubt,
    page,
    rangeOf,
  };
}

/** @param at where the words of the cell after them begin */
function spansOfEmptyRows({ emptyRows, tabs }: CellStart, at: number): Span[] {
  return emptyRows.map(({ length }, index) => {
    const from = at - tabs - (index + 1) * (length + 1);
    return { from, to: from + length, style: "row", value: ON };
  });
}

/** By an element or a style that says just that. */
function markedShiftOf(element: Element, page: CopiedPage): Shift | undefined {
  const is = (shift: Shift, selector: string) =>
    element.matches(selector) ||
    (page.style(element, "vertical-align") === shift && !page.isBlock(element)) ||
    page.style(element, "font-feature-settings").includes(shift === "super" ? "sups" : "subs") ||
    page.style(element, "font-variant-position") === shift;
  if (is("super", "sup, msup > :nth-child(2)")) return "super";
  return is("sub", "sub, msub > :nth-child(2)") ? "sub" : undefined;
}

/** A browser draws its marks, and Chromium copies none. A page that turns them off writes its own. */
function quoted(quotation: Element): Spelling {
  const [open, close] = quotation.parentElement?.closest("q") ? ["‘", "’"] : ["“", "”"];
  return (text, letters) => {
    const hasMark = (at: number) => QUOTATION_MARK.test(text.read({ from: at, to: at + 1 }));
    const { from, to } = letters;
    const isMarked = (hasMark(from - 1) && hasMark(to)) || (hasMark(from) && hasMark(to - 1));
    if (!isMarked) text.wrap(letters, open, close);
  };
}

function inFraction(part: Element): Spelling {
  return (text, letters) => {
    const { from } = letters;
    if (!part.matches("mn, mi")) text.wrap(letters, "(", ")");
    text.changeGaps({ from, to: from + 1 }, (gap) => {
      if (part.previousElementSibling) return "/";
      return from > 0 && (gap === "" || part.parentElement?.previousElementSibling) ? " " : gap;
    });
  };
}

/** A browser copies a picture as its description, with no space before the next word. */
function apartFromIcons(plain: string, page: CopiedPage): string {
  return page.icons.reduce(
    (text, [name, word]) => text.replaceAll(name + word, () => `${name} ${word}`),
    plain,
  );
}

function between(before: string, after: string): Spelling {
  return (text, letters) => text.wrap(letters, before, after);
}

function offTheLine({ forms, sign }: typeof RAISED, ifTrueOnTheLine?: Spelling): Spelling {
  return (text, letters) => {
    const words = text.read(letters);
    if ([...words].every((letter) => ON_THE_LINE.includes(letter)))
      text.changeLetters(letters, (letter) => forms.charAt(ON_THE_LINE.indexOf(letter)));
    else if (NEEDS_NO_RAISING.test(words) && !text.isInsideFigure(letters))
      ifTrueOnTheLine?.(text, letters);
    else text.wrap(letters, `${sign}(`, ")");
  };
}

/** Some programs put the number in the plain text themselves. */
function numbered(number: string): Spelling {
  return (text, first) => {
    if (!text.followsOwnWord(first))
      text.wrap(first, number.endsWith(" ") ? number : `${number}. `, "");
  };
}

/** A row is one line, so a slash stands for each line break within a cell. An empty line would end the table. */
function inColumn({ isFirst, isInFirstRow, emptyRows, tabs, isNested }: CellStart): Spelling {
  return (text, { from, to }) => {
    const lineBreaks = (gap: string) => gap.replace(/[^\r\n]/g, "") || (from > 0 ? "\n" : "");
    const start = (gap: string) =>
      (!isFirst ? "" : isInFirstRow ? lineBreaks(gap) : ["", ...emptyRows, ""].join("\n")) +
      (isNested && tabs > 0 ? `${" |".repeat(tabs)} ` : "\t".repeat(tabs));
    text.changeGaps({ from, to: from + 1 }, start);
    text.changeGaps({ from: from + 1, to }, (gap) =>
      /[\r\n]/.test(gap) ? " / " : gap.replaceAll("\t", " "),
    );
  };
}

/** The mark ends with each line and each cell, so that no part of a story lacks it. */
function struckIn({ runs }: CopiedPage): Letters[] {
  const stretches: Letters[] = [];
  for (const { letters, follows } of runs.filter(({ isStruck }) => isStruck)) {
    const last = stretches.at(-1);
    if (last?.to === letters.from && follows !== "break") last.to = letters.to;
    else stretches.push({ ...letters });
  }
  return stretches;
}

function isDrawnBackwards(element: Element, page: CopiedPage): boolean {
  return (
    (element.matches("bdo") || page.style(element, "unicode-bidi").includes("override")) &&
    (page.style(element, "direction") === "rtl" || element.matches("[dir=rtl i]")) &&
    /[\p{Nd}\p{Script=Latin}]{2}/u.test(element.textContent)
  );
}

/** A link's address, unless its words are that already. A relative one would point at this site. */
function addressOf(link: Element): string | undefined {
  if (!(link instanceof HTMLAnchorElement)) return undefined;
  if (!/^(https?|ftp|mailto|tel):/i.test(link.getAttribute("href") ?? "")) return undefined;
  const address = link.host === "" ? link.pathname : link.href;
  const bare = address.replace(/^https?:\/\/(www\.)?|\/$/g, "");
  return link.textContent.includes(bare) ? undefined : address;
}
