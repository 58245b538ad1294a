import { animationParts, framesAtRest, type Keyframes, UNKNOWN_ANIMATION } from "./animations";

const OTHER_NAMES: Record<string, string> = {
  "text-decoration": "text-decoration-line",
  "white-space-collapse": "white-space",
  "font-variant": "font-variant-position",
  "list-style": "list-style-type",
  "-webkit-background-clip": "background-clip",
  "-webkit-animation": "animation",
  "-webkit-text-stroke": "-webkit-text-stroke-width",
  "-webkit-transform": "transform",
};
/** A name, and a value that may have semicolons in its strings and brackets. */
const DECLARATION = /([\w-]+)\s*:((?:"[^"]*"|'[^']*'|\([^()]*\)|[^;])*)/g;
const VARIABLE = /var\(\s*([\w-]+)\s*(?:,\s*((?:\([^()]*\)|[^()])*))?\)/g;
const FONT =
  /(?<![\w.-])([\d.]+(?:[a-z]+|%)|0|[a-z-]*(?:small|large)[a-z]*|medium)(?:\s*\/\s*\S+)?\s+(.+)/;
const NO_COLOUR =
  /^[-+.\d/]|(url|gradient|image-set)\(|repeat|-box|^(none|scroll|fixed|local|left|right|top|bottom|center|auto|cover|contain|space|round|initial|text)\b/;
const PIXELS: Record<string, number> = {
  "": 1,
  px: 1,
  pt: 4 / 3,
  pc: 16,
  in: 96,
  cm: 37.8,
  mm: 3.78,
  rem: 16,
  vw: 12.8,
  vh: 7.2,
};
const EMS: Record<string, number> = { em: 1, "%": 0.01, ex: 0.5, ch: 0.5 };

/**
 * What a copy's own style sheets and attributes declare of each element, in lower case but for variables
 * and markers, and as their animations leave it. The content security
 * policy leaves `element.style` empty, and a page that is only parsed has no computed styles.
 */
export class CopiedStyles {
  readonly #rules = new Map<Element, { specificity: number; css: string }[]>();
  readonly #values = new Map<Element, Map<string, string>>();
  readonly #keyframes = new Map<string, Keyframes>();
  /** Blink and WebKit put every rule into the copy, even such defaults. Firefox leaves the sheets behind. */
  readonly #areInlined: boolean;

  constructor(page: Document) {
    // Word and Excel format by class.
    for (const { textContent, media } of page.querySelectorAll("style")) {
      const sheet = new CSSStyleSheet();
      sheet.replaceSync(textContent);
      if (matchMedia(media || "all").matches) this.#addRules(sheet.cssRules, page, undefined);
    }
    this.#areInlined = !!page.querySelector("[style*='-webkit-text-stroke-width']");
  }

  /** Whether the copy says what the element's classes do. */
  knowsClassesOf(element: Element): boolean {
    return this.#areInlined || this.#rules.has(element);
  }

  /** Blink gives the outermost elements the colour of whatever is behind them, even through a picture. */
  hasBorrowedBackground(element: Element): boolean {
    return this.#areInlined && element.parentElement?.localName === "body";
  }

  /** Blink leaves an animation's frames out of a copy, so only its other parts say how it ends. */
  mayFadeIn(element: Element): boolean {
    const part = (name: string) => this.get(element, `animation-${name}`);
    if (part("name") === UNKNOWN_ANIMATION) return true;
    return (
      this.#keyframes.size === 0 &&
      !/^(none)?$/.test(part("name")) &&
      part("play-state") !== "paused" &&
      /forwards|both|infinite/.test(part("fill-mode") + part("iteration-count"))
    );
  }

  /** Whether anything is declared of it. */
  has(element: Element): boolean {
    return element.hasAttribute("style") || this.#rules.has(element);
  }

  get(element: Element | null, property: string): string {
    const value = element && this.has(element) ? (this.#valuesOf(element).get(property) ?? "") : "";
    return value.replace(VARIABLE, (_, variable: string, otherwise = "") => {
      for (let at = element; at; at = at.parentElement) {
        const set = this.#valuesOf(at).get(variable);
        if (set !== undefined) return set;
      }
      return otherwise;
    });
  }

  /** Puts an element with another tag in its place, which keeps its styles. */
  retag(element: Element, tag: string): void {
    const other = element.ownerDocument.createElement(tag);
    this.#values.set(other, this.#valuesOf(element));
    this.#rules.set(other, []);
    other.append(...element.childNodes);
    element.replaceWith(other);
  }

  #addRules(rules: CSSRuleList, page: Document, outer: string | undefined): void {
    for (const rule of rules) {
      const applies =
        rule instanceof CSSLayerBlockRule ||
        (rule instanceof CSSMediaRule && matchMedia(rule.conditionText).matches) ||
        (rule instanceof CSSSupportsRule && CSS.supports(rule.conditionText));
      if (applies) this.#addRules(rule.cssRules, page, outer);
      if (rule instanceof CSSKeyframesRule)
        this.#keyframes.set(rule.name.toLowerCase(), framesOf(rule));
      // A selector with a namespace means nothing outside its sheet.
      if (!(rule instanceof CSSStyleRule) || rule.selectorText.includes("|")) continue;
      const selectors = rule.selectorText.replaceAll("&", () => `:is(${outer ?? ":root"})`);
      const alternatives = /[(["]/.test(selectors) ? [selectors] : selectors.split(/(?<!\\),/);
      for (const selector of alternatives) {
        const matched = { specificity: specificityOf(selector), css: rule.style.cssText };
        for (const each of page.querySelectorAll(selector))
          this.#rules.set(each, [...(this.#rules.get(each) ?? []), matched]);
      }
      if (rule.cssRules) this.#addRules(rule.cssRules, page, selectors);
    }
  }

  #valuesOf(element: Element): Map<string, string> {
    const known = this.#values.get(element);
    if (known) return known;
    const rules = (this.#rules.get(element) ?? []).sort((a, b) => a.specificity - b.specificity);
    const css = [...rules.map(({ css }) => css), element.getAttribute("style") ?? ""].join(";");
    const [values, important] = declaredIn(css);
    for (const frame of framesAtRest(new Map([...values, ...important]), this.#keyframes))
      for (const [name, value] of frame) values.set(name, value);
    for (const [name, value] of important) values.set(name, value);
    this.#values.set(element, values);
    return values;
  }
}

/** The normal values, and the important ones. */
function declaredIn(css: string): [Map<string, string>, Map<string, string>] {
  const [values, important] = [new Map<string, string>(), new Map<string, string>()];
  const plain = css.replace(/\/\*.*?\*\//gs, " ").replace(/\s+/g, " ");
  for (const [, property = "", written = ""] of plain.matchAll(DECLARATION)) {
    const name = lowered(property);
    const value = written.replace(/! ?important ?$/i, "");
    const isMarker = name.startsWith("list-style") && /["']/.test(value);
    const spelled = unescaped((isMarker ? value : lowered(value)).trim());
    for (const [part, its] of partsOf(OTHER_NAMES[name] ?? name, spelled))
      (value === written ? values : important).set(part, its);
  }
  return [values, important];
}

function lowered(css: string): string {
  return css.replace(/(--[\w-]+)|[A-Z]+/g, (all, variable) => variable ?? all.toLowerCase());
}

function framesOf({ cssRules }: CSSKeyframesRule): Keyframes {
  const frames: Keyframes = new Map();
  for (const { keyText, style } of cssRules as unknown as CSSKeyframeRule[])
    for (const percent of keyText.split(",").map(Number.parseFloat))
      frames.set(
        percent,
        new Map([...(frames.get(percent) ?? []), ...declaredIn(style.cssText)[0]]),
      );
  return frames;
}

/** NaN if it is no plain length. */
export function pixels(value: string, em = 16): number {
  const [, figure, unit = ""] = /^([-+]?[\d.]+)([a-z%]*)$/.exec(value) ?? [];
  return Number(figure) * (PIXELS[unit] ?? em * (EMS[unit] ?? Number.NaN));
}

function unescaped(value: string): string {
  return value.replace(/\\([\da-f]{1,4}) ?/g, (_, code) =>
    String.fromCharCode(Number.parseInt(code, 16)),
  );
}

function specificityOf(selector: string): number {
  const count = (pattern: RegExp) => selector.match(pattern)?.length ?? 0;
  return 1e6 * count(/#/g) + 1e3 * count(/[.[:]/g) + count(/(^|[\s>+~])[a-z]/gi);
}

/** Takes a shorthand apart. */
function partsOf(name: string, value: string): [string, string][] {
  const words: string[] = value.match(/(?:\((?:\([^()]*\)|[^()])*\)|\S)+/g) ?? [];
  if (name === "animation") return animationParts(value);
  if (name === "margin" || name === "padding") {
    const [top = "", right = top, bottom = top, left = right] = words;
    return Object.entries({ top, right, bottom, left }).map(([side, its]) => [
      `${name}-${side}`,
      its,
    ]);
  }
  if (name === "background") {
    const colour = words.find((word) => !NO_COLOUR.test(word)) ?? "transparent";
    const pictures = words.filter((word) => /(url|gradient|image-set)\(/.test(word));
    const [, size = "auto"] = /\/([^()]*)$/.exec(value) ?? [];
    return Object.entries({
      "background-color": colour,
      "background-image": pictures.join(" ") || "none",
      "background-size": size.replace("no-repeat", "").trim(),
      "background-clip": words.includes("text") ? "text" : "border-box",
    });
  }
  if (/^overflow-[xy]$/.test(name)) return value === "visible" ? [] : [["overflow", value]];
  const font = name === "font" && FONT.exec(value);
  if (!font) return value === "" && !name.startsWith("--") ? [] : [[name, value]];
  const [before, [, size = "", family = ""]] = [value.slice(0, font.index), font];
  return Object.entries({
    "font-size": size,
    "font-family": family,
    "font-weight": /bold|[6-9]00/.test(before) ? "bold" : "normal",
    "font-style": /italic|oblique/.test(before) ? "italic" : "normal",
  });
}
