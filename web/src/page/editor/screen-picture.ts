import { type ChangeDesc, MapMode } from "@codemirror/state";
import type { EditorView } from "@codemirror/view";

export interface Point {
  readonly x: number;
  readonly y: number;
}

/** One UTF-16 unit on the screen: of the story, of a widget such as suggested words, or an empty line's end. */
export interface Letter {
  /** Where it, or its widget, is in the text. */
  readonly position: number;
  /** For one in a widget: its writer, its offset there, and the unit itself. */
  readonly inWidget: string | undefined;
}

/** The letter that was nearest to a point. */
export interface Sighting extends Letter {
  /** From the letter's top left corner to that point. */
  readonly within: Point;
}

/** A text node or a line break element, with the position at which it, or its widget, is drawn. */
interface Run {
  readonly node: Node;
  readonly position: number;
}

/**
 * What an editor showed at one moment, kept so that it can be asked later which letter was where.
 * Taking it copies the drawn elements and measures no text. Only a question lays the copy out.
 */
export class ScreenPicture {
  /** All that has happened to the text since, in order. */
  readonly changes: ChangeDesc[] = [];
  readonly #view: EditorView;
  readonly #copy: HTMLElement;
  readonly #positions: readonly number[];
  readonly #box: DOMRect;
  readonly #screen: DOMRect;
  readonly #tableScrolls: readonly number[];

  constructor(view: EditorView) {
    const { contentDOM } = view;
    this.#view = view;
    this.#copy = contentDOM.cloneNode(true) as HTMLElement;
    this.#positions = runsIn(view).map(({ position }) => position);
    this.#box = contentDOM.getBoundingClientRect();
    this.#screen = view.scrollDOM.getBoundingClientRect();
    this.#tableScrolls = tablesIn(contentDOM).map(({ scrollLeft }) => scrollLeft);
  }

  /** Whether the editor's text, or the blank around it, was at this point. */
  covers(spot: Point): boolean {
    return distance(this.#box, spot) === 0 && distance(this.#screen, spot) === 0;
  }

  /** With its position in the text as it was. Undefined if the editor was empty. */
  letterAt(spot: Point): Sighting | undefined {
    const [copy, box] = [this.#copy, this.#box];
    copy.style.cssText += `; position: fixed; visibility: hidden; margin: 0; box-sizing: border-box; width: ${box.width}px`;
    this.#view.scrollDOM.append(copy);
    try {
      for (const [i, table] of tablesIn(copy).entries())
        table.scrollLeft = this.#tableScrolls[i] ?? 0;
      const { left, top } = copy.getBoundingClientRect();
      const runs = nodesIn(copy).map((node, i) => ({ node, position: this.#positions[i] ?? 0 }));
      return nearest(runs, { x: spot.x - box.left + left, y: spot.y - box.top + top });
    } finally {
      copy.remove();
    }
  }
}

/** The letter that is nearest to a point now. */
export function letterAt(view: EditorView, spot: Point): Sighting | undefined {
  return nearest(runsIn(view), spot);
}

/** Where a letter is drawn now. Undefined if it is not. */
export function boxOf(view: EditorView, letter: Letter): DOMRect | undefined {
  for (const run of runsIn(view)) {
    const words = widgetOf(run.node);
    if (!words !== !letter.inWidget || (words && run.position !== letter.position)) continue;
    const offset = words
      ? Number.parseInt(letter.inWidget ?? "", 10) - startIn(words, run.node)
      : letter.position - run.position;
    if (offset >= 0 && offset < sizeOf(run.node) && isSame(letterOf(run, offset), letter))
      return boxesOf(run.node, offset, offset + 1).at(-1);
  }
  return undefined;
}

/** The same letter after `changes`, unless they have deleted it. */
export function followed<T extends Letter>(letter: T, changes: ChangeDesc): T | undefined {
  const { position, inWidget } = letter;
  // Suggested words stay with the text before them.
  if (inWidget || position >= changes.length)
    return { ...letter, position: changes.mapPos(position, -1) };
  if (changes.mapPos(position, 1, MapMode.TrackAfter) === null) return undefined;
  return { ...letter, position: changes.mapPos(position + 1, -1) - 1 };
}

export function isSame(one: Letter | undefined, other: Letter): boolean {
  return one?.position === other.position && one.inWidget === other.inWidget;
}

/** A pixel up or down counts for more than any distance along a row, as it does for a caret. */
export function distance({ left, right, top, bottom }: DOMRect, { x, y }: Point): number {
  return Math.max(0, left - x, x - right) + 1e5 * Math.max(0, top - y, y - bottom);
}

/** Halves the nearest run until one unit is left, which also works where directions are mixed. */
function nearest(runs: readonly Run[], spot: Point): Sighting | undefined {
  const away = (node: Node, from: number, to: number) =>
    Math.min(...boxesOf(node, from, to).map((box) => distance(box, spot)));
  const distances = runs.map(({ node }) => away(node, 0, sizeOf(node)));
  const run = runs[distances.indexOf(Math.min(...distances))];
  if (!run) return undefined;
  let [from, to] = [0, sizeOf(run.node)];
  while (to - from > 1) {
    const middle = (from + to) >> 1;
    if (away(run.node, from, middle) <= away(run.node, middle, to)) to = middle;
    else from = middle;
  }
  const box = boxesOf(run.node, from, to).at(-1);
  return box && { ...letterOf(run, from), within: { x: spot.x - box.left, y: spot.y - box.top } };
}

function letterOf({ node, position }: Run, offset: number): Letter {
  const words = widgetOf(node);
  if (!words) return { position: position + offset, inWidget: undefined };
  const unit = node.nodeValue?.[offset];
  return { position, inWidget: `${startIn(words, node) + offset} ${words.dataset.by} ${unit}` };
}

/** A suggestion's words are drawn in parts, each of which says where it starts. */
function startIn(words: HTMLElement, node: Node): number {
  const before = new Range();
  before.setStart(words, 0);
  before.setEndBefore(node);
  return Number(words.dataset.start ?? 0) + before.toString().length;
}

function widgetOf(node: Node): HTMLElement | undefined {
  return node.parentElement?.closest<HTMLElement>(".cm-line [contenteditable=false]") ?? undefined;
}

function boxesOf(node: Node, from: number, to: number): DOMRect[] {
  if (node instanceof Element) return [...node.getClientRects()];
  const range = new Range();
  range.setStart(node, from);
  range.setEnd(node, to);
  return [...range.getClientRects()];
}

function sizeOf(node: Node): number {
  return node.nodeValue?.length ?? 1;
}

function runsIn(view: EditorView): Run[] {
  return nodesIn(view.contentDOM).map((node) => ({ node, position: view.posAtDOM(node) }));
}

function nodesIn(content: HTMLElement): Node[] {
  const nodes: Node[] = [];
  if (content.querySelector(".cm-placeholder")) return nodes;
  for (const all = document.createTreeWalker(content); all.nextNode(); ) {
    const node = all.currentNode;
    if (node.nodeValue || (node.nodeName === "BR" && !node.previousSibling)) nodes.push(node);
  }
  return nodes;
}

/** Each scrolls sideways by itself. */
function tablesIn(content: HTMLElement): Element[] {
  return [...content.querySelectorAll(".table")];
}
