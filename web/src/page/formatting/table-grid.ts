/**
 * Draws rows as a grid. A cell's words are a box, and the tab after them stops at the next column, so every
 * position in the text is drawn in its own cell. The rules between the columns belong to the row, so a
 * short row shows them all.
 */
import type { Line, Range } from "@codemirror/state";
import { BlockWrapper, Decoration, type EditorView } from "@codemirror/view";
import { startsRightToLeft } from "../editor/text-direction";
import { cellSelection } from "./cell-caret";
import { cellsOf, columnAt, endOf } from "./table";

/** Widths are in ems. A column widens in steps, so that most keys move nothing. */
const STEP = 1.5;
const NARROWEST = 4.5;
/** A longer cell wraps, and a longer word breaks. */
const WIDEST = 24;
/** The room between two cells' words, as `--gap` in the style sheet. */
const GAP = 1.2;
/** The last of these holds the rest of its row. */
const MAX_COLUMNS = 200;
const MAX_KNOWN_WIDTHS = 5_000;
/** Letters' widths in the table's typeface, when bold. Those that are not listed take 0.66. */
const LETTER_WIDTHS: readonly [RegExp, number][] = [
  [/[ijlI.,:;'’!| ]/, 0.32],
  [/[frt()-]/, 0.46],
  [/[\t\nmwMW%@—\u2e80-\uffff]/, 1.02],
  [/\p{Lu}/u, 0.78],
];

/** A column is as wide as its longest cell if there is room, and never narrower than its longest word. */
interface Width {
  least: number;
  most: number;
}

export interface Grid {
  readonly frame: Range<BlockWrapper>;
  readonly rows: Range<Decoration>[];
  readonly cells: Range<Decoration>[];
}

/** @param rows those of one table that are on the screen */
export function gridOf(view: EditorView, rows: readonly Line[], drawnWords: DrawnWords): Grid {
  const widths: Width[] = [];
  const cells = rows.flatMap((row) => {
    const ranges = cellsOf(row).slice(0, MAX_COLUMNS);
    const last = ranges.length - 1;
    return ranges.flatMap(({ from, to }, column) => {
      const words = row.text.slice(from - row.from, to - row.from);
      const drawn = drawnWords(from, to);
      const own = widthOfWords(words + drawn);
      const isLast = column === last;
      // CodeMirror may leave a widget at a box's end outside it, under the next heading. So a cell with
      // widgets has no box, or if it must wrap, one that goes on over its tab.
      const wraps = drawn === "" || own.most >= WIDEST;
      widths[column] = wider(widths[column], wraps ? own : { ...own, least: own.most });
      if (isLast) return wraps && from < endOf(row) ? box(column).range(from, endOf(row)) : [];
      if (wraps && drawn !== "") return box(column, "cell with-tab").range(from, to + 1);
      const tab = gap(column).range(to, to + 1);
      return wraps && from < to ? [box(column).range(from, to), tab] : tab;
    });
  });
  const edges = edgesOf(widths);
  const isRightToLeft = startsRightToLeft(rows.find(({ text }) => /\p{L}/u.test(text))?.text ?? "");
  const style = [
    ...edges.map((edge, index) => `--edge${index}: ${edge}`),
    `--width: var(--edge${widths.length})`,
    `--rules: ${widths.map((_, index) => `calc(var(--way) * var(--edge${index + 1})) 0 var(--edge)`)}`,
  ].join("; ");
  const { from: caret, to, column: missing } = cellSelection(view.state);
  const lines = rows.map((row) => {
    const column = missing ?? columnAt(row, caret);
    const isCurrent =
      row.from <= caret && to <= row.to && (missing ?? columnAt(row, to)) === column;
    if (!isCurrent || column >= widths.length)
      return Decoration.line({ attributes: { style } }).range(row.from);
    const attributes = {
      class: missing === undefined ? "has-caret" : "has-caret lacks-cell",
      style: `${style}; --start: var(--edge${column}); --end: var(--edge${column + 1})`,
    };
    return Decoration.line({ attributes }).range(row.from);
  });
  const attributes = { class: "table", dir: isRightToLeft ? "rtl" : "ltr" };
  const frame = BlockWrapper.create({ tagName: "div", attributes });
  // A wrapper leaves out a line that starts at its end, as an empty last row would.
  const last = rows.at(-1) as Line;
  const end = Math.max(last.to, last.from + 1);
  return { frame: frame.range((rows[0] as Line).from, end), rows: lines, cells };
}

/** The words that are drawn in a range but are not in the text, such as suggested ones. */
export type DrawnWords = (from: number, to: number) => string;

/** The row under a point, and the column in it. Past either side it is the nearest. */
export function pointedCell(
  view: EditorView,
  { x, y }: { x: number; y: number },
): { row: Line; column: number } | undefined {
  const drawn = [...view.contentDOM.querySelectorAll(".style-row")].find((each) => {
    const { top, bottom } = each.getBoundingClientRect();
    return top <= y && y < bottom;
  });
  if (!drawn) return undefined;
  const { left, right } = drawn.getBoundingClientRect();
  const along = getComputedStyle(drawn).direction === "rtl" ? right - x : x - left;
  // Only the browser knows the columns' widths in pixels. Each rule is a shadow of the row's first.
  const rules = getComputedStyle(drawn, "::before").boxShadow.matchAll(/\) -?([\d.]+)px/g);
  const edges = [...rules].map(([, pixels]) => Number(pixels)).slice(0, -1);
  const column = edges.filter((edge) => edge <= along).length;
  return { row: view.state.doc.lineAt(view.posAtDOM(drawn)), column };
}

/** Scrolls a wide table sideways, so that the caret's cell is in sight. */
export function showCurrentCell(view: EditorView): void {
  view.requestMeasure({
    key: showCurrentCell,
    read() {
      const row = view.contentDOM.querySelector(".has-caret");
      const frame = row?.parentElement;
      if (!row || !frame || frame.scrollWidth <= frame.clientWidth) return undefined;
      const cell = getComputedStyle(row, "::after");
      const shown = frame.getBoundingClientRect();
      const width = Number.parseFloat(cell.width);
      if (width > shown.width) return undefined;
      const left = row.getBoundingClientRect().left + Number.parseFloat(cell.left);
      return { frame, by: Math.min(left - shown.left, Math.max(0, left + width - shown.right)) };
    },
    write: (wanted) => wanted?.frame.scrollBy(wanted.by, 0),
  });
}

/** Each key draws all the cells on the screen again, and nearly all read as they did. */
const knownWidths = new Map<string, Width>();

function widthOfWords(text: string): Width {
  const own = knownWidths.get(text) ?? widthFor(text);
  if (knownWidths.size >= MAX_KNOWN_WIDTHS) knownWidths.clear();
  knownWidths.set(text, own);
  return own;
}

function wider(width: Width | undefined, own: Width): Width {
  return {
    least: Math.max(width?.least ?? 0, own.least),
    most: Math.max(width?.most ?? 0, own.most),
  };
}

function widthFor(text: string): Width {
  const stepped = (words: string) => {
    let ems = GAP;
    for (let at = 0; at < words.length && ems < WIDEST; at++)
      ems += LETTER_WIDTHS.find(([kind]) => kind.test(words.charAt(at)))?.[1] ?? 0.66;
    return Math.max(NARROWEST, STEP * Math.ceil(ems / STEP));
  };
  const words = text.slice(0, 1_000).split(/ |(?<=[\u2e80-\ud7af])/);
  return { least: Math.max(...words.map(stepped)), most: stepped(text) };
}

/** Where each column starts, and the last ends. The columns that can wrap share the room that is left. */
function edgesOf(widths: readonly Width[]): string[] {
  const sums = [{ least: 0, most: 0 }];
  for (const { least, most } of widths) {
    const last = sums.at(-1) as Width;
    sums.push({ least: last.least + least, most: last.most + most });
  }
  const all = sums.at(-1) as Width;
  return sums.map(({ least, most }) => {
    if (least === most) return `${least}em`;
    const share = ((most - least) / (all.most - all.least)).toFixed(4);
    return `clamp(${least}em, ${least}em + ${share} * (100cqw - 2px - ${all.least}em), ${most}em)`;
  });
}

/** Further out than the side of any inline widget, and not as far as that of a mark which excludes its ends. */
const AROUND_WIDGETS = 2e8;

/** It takes in any widget at its ends, which CodeMirror's `inclusive` does not. */
function box(column: number, kind = "cell"): Decoration {
  const style = `--size: calc(var(--edge${column + 1}) - var(--edge${column}))`;
  const mark = Decoration.mark({ class: kind, attributes: { style } });
  const sides = { startSide: -AROUND_WIDGETS, endSide: AROUND_WIDGETS };
  return Object.assign(mark, kind === "cell" ? sides : { startSide: sides.startSide });
}

/**
 * It is no span, since Chromium types nothing into a span that holds a tab. An input method's letters
 * would get a node of their own, which CodeMirror loses at a table's start.
 */
function gap(column: number): Decoration {
  const attributes = { style: `tab-size: var(--edge${column + 1})` };
  return Decoration.mark({ tagName: "cell-gap", class: "cell-gap", attributes });
}
