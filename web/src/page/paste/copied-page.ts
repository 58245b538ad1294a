/** Any other element is taken for a block, since a needless break is safer than joined figures. */
const INLINE =
  "a, abbr, b, bdi, bdo, big, cite, code, data, del, dfn, em, font, i, img, ins, kbd, label, mark, nobr, q, s, samp, small, span, strike, strong, sub, sup, time, tt, u, var, wbr, math, math *";
const UNSHOWN =
  "script, style, template, title, noscript, annotation, [hidden], .MsoCommentReference:has([href^='#_msocom'])";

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
  /** What comes just before its first letter. */
  follows: "letter" | "space" | "break";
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
  readonly #plain: string;
  /** The pictures' descriptions that the plain text has more often than the page's own words do. */
  readonly #described: Set<string>;
  readonly #sheetStyles = new Map<Element, string>();
  readonly #parts: string[] = [];
  readonly #blocks = new Set<Element>();
  readonly #hasInlinedStyles: boolean;
  #letters = 0;
  #last: Run["follows"] = "break";

  constructor(html: string, plain = "") {
    this.#plain = plain;
    // A parsed document runs no script and loads nothing.
    const page = new DOMParser().parseFromString(html, "text/html");
    for (const { textContent } of page.querySelectorAll("style"))
      this.#readSheet(textContent, page);
    // Blink and WebKit put every rule into the copy, even such defaults. Firefox leaves the sheets behind.
    this.#hasInlinedStyles = !!page.querySelector("[style*='-webkit-text-stroke-width']");
    const words = page.body.textContent;
    this.#described = new Set(
      [...new Set([...page.querySelectorAll("img")].map(({ alt }) => alt))].filter(
        (alt) => alt !== "" && plain.split(alt).length > words.split(alt).length,
      ),
    );
    this.#read(page.body, false);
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
  }

  /** Whether the copy says what the element's classes do. */
  hasStylesOf(element: Element): boolean {
    return this.#hasInlinedStyles || this.#sheetStyles.has(element);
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

  /** What the element itself declares. The content security policy leaves `element.style` empty. */
  style(element: Element | null, property: string): string {
    if (!element || !(element.hasAttribute("style") || this.#sheetStyles.has(element))) return "";
    const all = `;${this.#sheetStyles.get(element) ?? ""};${element.getAttribute("style") ?? ""}`;
    const declarations = all
      .toLowerCase()
      .matchAll(new RegExp(`;\\s*${property}\\s*:([^;]*)`, "g"));
    return [...declarations].at(-1)?.[1]?.trim() ?? "";
  }

  /** Word and Excel format by class. */
  #readSheet(css: string, page: Document): void {
    const sheet = new CSSStyleSheet();
    sheet.replaceSync(css);
    for (const rule of sheet.cssRules) {
      // A selector with a namespace means nothing outside its sheet.
      if (!(rule instanceof CSSStyleRule) || rule.selectorText.includes("|")) continue;
      for (const each of page.querySelectorAll(rule.selectorText))
        this.#sheetStyles.set(each, (this.#sheetStyles.get(each) ?? "") + rule.style.cssText);
    }
  }

  /** Such a description is left unread, so that its paste is still doubted. */
  #wouldJoinFigures(alt: string): boolean {
    return /\d$/.test(this.#parts.at(-1) ?? "") && /^\d/.test(alt);
  }

  #readText(data: string, element: Element, keepsSpaces: boolean): void {
    const text = data.replaceAll(TAB, " ");
    this.#parts.push(keepsSpaces ? text.replaceAll("\n", BREAK).replaceAll("\t", TAB) : text);
    const letters = { from: this.#letters, to: this.#letters + lettersOf(text).length };
    if (/^\s/.test(text) && this.#last === "letter") this.#last = "space";
    if (letters.from === letters.to) return;
    this.runs.push({ element, text, letters, follows: this.#last });
    this.#letters = letters.to;
    this.#last = /\s$/.test(text) ? "space" : "letter";
  }

  #readPicture(picture: HTMLImageElement): void {
    const { alt } = picture;
    const [word] = /^\S+/.exec(picture.nextSibling?.textContent ?? "") ?? [];
    if (alt !== "" && word && this.#plain.includes(alt + word)) {
      this.icons.push([alt, word]);
      this.#readText(`${alt} `, picture, false);
    } else if (this.#described.has(alt) && !this.#wouldJoinFigures(alt))
      this.#readText(alt, picture, false);
    else this.hasPicture = true;
    if (picture.closest("figure")) this.hasPicture = true;
  }

  #breakLine(): void {
    this.#parts.push(BREAK);
    this.#last = "break";
  }

  #read(node: Element, keepsSpaces: boolean): void {
    const display = this.style(node, "display");
    if (node.matches(UNSHOWN) || display === "none") return;
    if (node instanceof HTMLImageElement) this.#readPicture(node);
    const isBlock =
      !node.matches(INLINE) ||
      /^(block|flex|grid|list-item|table)/.test(display) ||
      /flex|grid/.test(this.style(node.parentElement, "display"));
    const isPreformatted =
      node.matches("pre") || /^(pre|break)/.test(this.style(node, "white-space(?:-collapse)?"));
    const letters = { from: this.#letters, to: this.#letters };
    this.elements.set(node, letters);
    if (isBlock) {
      this.#blocks.add(node);
      this.#breakLine();
    }
    for (const child of node.childNodes) {
      if (child instanceof Text) this.#readText(child.data, node, keepsSpaces || isPreformatted);
      else if (child instanceof Element) this.#read(child, keepsSpaces || isPreformatted);
    }
    if (isBlock) this.#breakLine();
    letters.to = this.#letters;
  }
}

export function lettersOf(text: string): string {
  return text.replace(/\s+/g, "");
}
