import { CopiedStyles, pixels } from "./copied-styles";
import { isFontOfSymbols, shownIn } from "./symbol-fonts";
import { type Ink, inkOf, isMarginNote, isSeen, PLAIN_INK } from "./unseen-words";

/** An element that is neither inline nor a block is on the line in running text, and else a block. */
const INLINE =
  "a, abbr, acronym, b, bdi, bdo, big, cite, code, data, del, dfn, em, font, i, img, ins, kbd, label, mark, nobr, output, q, s, samp, small, span, strike, strong, sub, sup, time, tt, u, var, wbr, math, math *";
const BLOCKS =
  "address, article, aside, blockquote, body, br, caption, center, dd, details, dialog, dir, div, dl, dt, fieldset, figcaption, figure, footer, form, h1, h2, h3, h4, h5, h6, header, hgroup, hr, legend, li, listing, main, menu, nav, ol, p, pre, search, section, summary, table, tbody, td, tfoot, th, thead, tr, ul, xmp, button, select, option, textarea";
const RUNNING_TEXT = "p, h1, h2, h3, h4, h5, h6, li, td, th, ruby";
const UNSHOWN =
  "script, style, template, title, noscript, noembed, noframes, annotation, datalist, rp, iframe, video, audio, canvas, [hidden], dialog:not([open])";
/** Word writes a list as paragraphs, each with its bullet or number in such an element. It may wrap the style. */
export const WORD_LABEL = '[style*="mso-list" i][style*="Ignore" i]';
/** They are given other displays so that their table scrolls or shrinks, and keep their places. */
const TABLE_PARTS = "table, tbody, thead, tfoot, tr, td, th";
const TABLE_TAGS: Record<string, string> = {
  table: "table",
  "table-row-group": "tbody",
  "table-header-group": "thead",
  "table-footer-group": "tfoot",
  "table-row": "tr",
  "table-cell": "td",
};

/** These stand for a line break and a tab while the spaces of a page's source are being collapsed. */
const BREAK = "\u2029";
const TAB = "\u001f";

/** Some of a text's letters, by their numbers. A letter is any UTF-16 unit but white space. */
export interface Letters {
  from: number;
  to: number;
}

/** The letters of one text node. */
export interface Run {
  element: Element;
  text: string;
  letters: Letters;
  /** What comes just before its first letter. Room is a margin, or something that cannot be seen. */
  follows: "letter" | "room" | "space" | "break";
  isStruck: boolean;
}

/** What an element passes on to those inside it. */
interface Within {
  readonly keepsSpaces: boolean;
  readonly isRunningText: boolean;
  readonly isStruck: boolean;
  readonly font: string;
  readonly ink: Ink;
}

/** The HTML on a clipboard: its text, and which letters of that each element holds. */
export class CopiedPage {
  readonly text: string;
  /** The elements that are shown, each before those inside it. */
  readonly elements = new Map<Element, Letters>();
  readonly runs: Run[] = [];
  /** Whether it shows a picture that is no icon within a line, for which its description stands in. */
  hasPicture = false;
  /** The description of each picture that the plain text joins to the word after it, and that word. */
  readonly icons: [string, string][] = [];
  /** Whether the plain text has words that nobody saw as a part of the text. */
  readonly plainHasUnseenWords: boolean;
  /** Whether the plain text has a font's symbols as letters, a formula in pieces, or rows in another order. */
  isPlainMisleading = false;
  readonly #plain: string;
  /** The pictures' descriptions that the plain text has more often than the page's own words do. */
  readonly #described: Set<string>;
  readonly #styles: CopiedStyles;
  readonly #unseen = new Set<string>();
  readonly #inSymbols = new Set<Element>();
  readonly #parts: string[] = [];
  readonly #blocks = new Set<Element>();
  #letters = 0;
  #last: Run["follows"] = "break";

  constructor(html: string, plain = "") {
    this.#plain = plain;
    // A parsed document runs no script and loads nothing.
    const page = new DOMParser().parseFromString(html, "text/html");
    this.#styles = new CopiedStyles(page);
    for (const each of page.querySelectorAll(`body :not(${TABLE_PARTS})`)) {
      const tag = TABLE_TAGS[this.style(each, "display")];
      if (tag) this.#styles.retag(each, tag);
    }
    const words = page.body.textContent;
    this.#described = new Set(
      [...new Set([...page.querySelectorAll("img")].map(({ alt }) => alt))].filter(
        (alt) => alt !== "" && plain.split(alt).length > words.split(alt).length,
      ),
    );
    this.#read(page.body, {
      keepsSpaces: false,
      isRunningText: false,
      isStruck: false,
      font: "",
      ink: PLAIN_INK,
    });
    this.text = this.#parts
      .join("")
      .split(BREAK)
      .map((line) =>
        line
          .replace(/[ \t\r\n]+/g, " ")
          .trim()
          .replaceAll(TAB, "\t"),
      )
      .filter(Boolean)
      .join("\n");
    const given = lettersOf(plain);
    // Somebody who copied only such words has seen them after all.
    this.plainHasUnseenWords =
      this.text !== "" &&
      given !== lettersOf(this.text) &&
      [...this.#unseen].some((it) => it && given.includes(it));
  }

  /** Whether the copy says what the element's classes do. */
  hasStylesOf(element: Element): boolean {
    return this.#styles.knowsClassesOf(element);
  }

  /** Whether a sheet that was left behind may have drawn some of the words unlike the rest. */
  get lacksStyles(): boolean {
    return [...this.elements].some(
      ([element, { from, to }]) =>
        from < to &&
        to - from < this.#letters &&
        element.matches("[class], span:not([style], [lang])") &&
        !this.hasStylesOf(element),
    );
  }

  isBlock(element: Element): boolean {
    return this.#blocks.has(element);
  }

  /** Whether all its words are in a font of symbols. */
  isInSymbols(element: Element): boolean {
    return this.#inSymbols.has(element);
  }

  /** What the element itself declares. */
  style(element: Element | null, property: string): string {
    return this.#styles.get(element, property);
  }

  /** Such a description is left unread, so that its paste is still doubted. */
  #wouldJoinFigures(alt: string): boolean {
    return /\d$/.test(this.#parts.at(-1) ?? "") && /^\d/.test(alt);
  }

  #readText(data: string, element: Element, within: Within): void {
    const { keepsSpaces, isStruck, font, ink } = within;
    if (!isSeen(ink) && /\S/.test(data)) {
      this.#unseen.add(lettersOf(data));
      this.#passRoom();
      if (/^\s|\s$/.test(data)) this.#readText(" ", element, within);
      return;
    }
    // A list's bullet is taken out anyway.
    const shown =
      isFontOfSymbols(font) && !element.closest(WORD_LABEL) ? shownIn(font, data) : data;
    this.isPlainMisleading ||= shown !== data && !this.#plain.includes(shown.trim());
    const text = shown.replaceAll(TAB, " ");
    const letters = { from: this.#letters, to: this.#letters + lettersOf(text).length };
    const part = keepsSpaces ? text.replaceAll("\n", BREAK).replaceAll("\t", TAB) : text;
    if (/^\s/.test(text) && this.#last !== "break") this.#last = "space";
    this.#parts.push(part);
    if (letters.from === letters.to) return;
    this.runs.push({ element, text, letters, follows: this.#last, isStruck });
    this.#letters = letters.to;
    this.#last = /\s$/.test(text) ? "space" : "letter";
  }

  #passRoom(): void {
    if (this.#last === "letter") this.#last = "room";
  }

  #readPicture(picture: HTMLImageElement, within: Within): void {
    const { alt } = picture;
    const [word] = /^\S+/.exec(picture.nextSibling?.textContent ?? "") ?? [];
    if (alt !== "" && word && this.#plain.includes(alt + word)) {
      this.icons.push([alt, word]);
      this.#readText(`${alt} `, picture, within);
    } else if (this.#described.has(alt) && !this.#wouldJoinFigures(alt))
      this.#readText(alt, picture, within);
    else {
      this.hasPicture = true;
      this.#passRoom();
    }
    if (picture.closest("figure")) this.hasPicture = true;
  }

  #breakLine(): void {
    this.#parts.push(BREAK);
    this.#last = "break";
  }

  #read(node: Element, outer: Within): void {
    const style = (property: string) => this.style(node, property);
    const display = style("display");
    if (node.matches(UNSHOWN) || display === "none") return;
    if (isMarginNote(node, this.#styles)) {
      for (const each of [node, ...node.querySelectorAll("p")])
        this.#unseen.add(lettersOf(each.textContent));
      return;
    }
    const [isInline, around] = [node.matches(INLINE), this.style(node.parentElement, "display")];
    const isBlock =
      node.matches(`br, ${TABLE_PARTS}`) ||
      /^(flex|grid)/.test(around) ||
      (display
        ? !/^(inline|contents|initial|ruby|math)/.test(display)
        : !isInline && (!outer.isRunningText || node.matches(BLOCKS)));
    const within = this.#within(node, outer, isBlock);
    if (node instanceof HTMLImageElement) this.#readPicture(node, within);
    const isApart =
      !isInline ||
      /flex|grid/.test(around) ||
      display.startsWith("inline-") ||
      ["margin-left", "margin-right", "padding-left", "padding-right"].some(
        (side) => Math.abs(pixels(style(side))) > 1,
      );
    const passEdge = () => (isBlock ? this.#breakLine() : isApart && this.#passRoom());
    const letters = { from: this.#letters, to: this.#letters };
    this.elements.set(node, letters);
    if (isBlock) this.#blocks.add(node);
    if (isFontOfSymbols(within.font)) this.#inSymbols.add(node);
    passEdge();
    for (const child of this.#childrenOf(node)) {
      if (child instanceof Text) this.#readText(child.data, node, within);
      else if (child instanceof Element) this.#read(child, within);
    }
    passEdge();
    letters.to = this.#letters;
    // Chromium's plain text has each part of a formula on a line of its own.
    this.isPlainMisleading ||= node.localName === "math" && letters.from < letters.to;
  }

  #within(node: Element, outer: Within, isBlock: boolean): Within {
    const style = (property: string) => this.style(node, property).replace(/^(inherit|unset)$/, "");
    const family = style("font-family") || (node.getAttribute("face")?.toLowerCase() ?? "");
    const spaces = style("white-space");
    const hasSize = isBlock ? !node.matches(TABLE_PARTS) : style("display").startsWith("inline-");
    return {
      keepsSpaces: spaces ? /^(pre|break)/.test(spaces) : outer.keepsSpaces || node.matches("pre"),
      isRunningText:
        !isBlock ||
        node.matches(RUNNING_TEXT) ||
        [...node.childNodes].some((it) => it instanceof Text && /\S/.test(it.data)),
      isStruck:
        outer.isStruck ||
        node.matches("s, strike, del") ||
        style("text-decoration-line").includes("line-through"),
      font: family ? family.replace(/,.*|["']/g, "").trim() : outer.font,
      ink: inkOf(node, outer.ink, hasSize, this.#styles),
    };
  }

  /** Those that are drawn, in the order in which they are. */
  #childrenOf(node: Element): Node[] {
    const children: Node[] = [...node.childNodes];
    if (node.matches("details:not([open])"))
      return children.filter((it) => it === node.querySelector(":scope > summary"));
    if (!(node instanceof HTMLTableElement)) return children;
    const rankOf = (part: Node) => {
      if (part instanceof HTMLTableCaptionElement)
        return /bottom/.test(this.style(part, "caption-side")) ? 2 : -2;
      return part === node.tHead ? -1 : part === node.tFoot ? 1 : 0;
    };
    const written = children.filter((it) => /\S/.test(it.textContent ?? ""));
    this.isPlainMisleading ||= written.some(
      (it, at) => at > 0 && rankOf(it) < rankOf(written[at - 1] as Node),
    );
    return children.sort((a, b) => rankOf(a) - rankOf(b));
  }
}

export function lettersOf(text: string): string {
  return text.replace(/\s+/g, "");
}
