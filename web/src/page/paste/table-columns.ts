import { type CopiedPage, lettersOf } from "./copied-page";

export const QUOTED_CELL = /(?<=^|[\t\r\n])"([^"]*(?:""[^"]*)*)"(?=$|[\t\r\n])/g;

/**
 * In their plain text, spreadsheets put quotes around a cell that has a line break, and double those
 * in it. They are taken off if the text then has just the page's letters.
 */
export function unquoted(plain: string, page: CopiedPage): string {
  const bare = plain.replace(QUOTED_CELL, (cell, words: string) =>
    /[\t\r\n]/.test(words) ? words.replaceAll('""', '"') : cell,
  );
  return bare !== plain && lettersOf(bare) === lettersOf(page.text) ? bare : plain;
}

/** How a cell with words follows the last such cell of its row, or else the start of the line. */
export interface CellStart {
  isFirst: boolean;
  /** Whether no row above it has any words. */
  isInFirstRow: boolean;
  /** The line of each empty row between its row and the last that has words. */
  emptyRows: string[];
  tabs: number;
  /** Whether its table is inside another's cell, where a bar stands for each tab. */
  isNested: boolean;
}

/** A table that only lays a page out is skipped, and so is one with too few columns. */
export function dataTables(page: CopiedPage, leastColumns: number): HTMLTableElement[] {
  return [...page.elements.keys()]
    .filter((element) => element instanceof HTMLTableElement)
    .filter((table) => !isLayout(table, page))
    .filter(({ rows }) => [...rows].some(({ cells }) => cells.length >= leastColumns));
}

/** The tabs and line breaks that keep each cell of the page's tables in its place, past empty and merged cells. */
export function cellStarts(page: CopiedPage, leastColumns: number): Map<Element, CellStart> {
  const tables = dataTables(page, leastColumns);
  const outer = new Set<Element | null>(tables);
  const isNested = (part: Element | null): boolean =>
    !!part && (outer.has(part.parentElement) || isNested(part.parentElement));
  return new Map(tables.flatMap((table) => [...startsIn(table, page, isNested(table))]));
}

/** It holds another table, and says that it is none, or has its words in one row or one to a row. */
function isLayout(table: HTMLTableElement, page: CopiedPage): boolean {
  if (!table.querySelector("table")) return false;
  const hasWords = (cell: Element) => {
    const letters = page.elements.get(cell);
    return !!letters && letters.from < letters.to;
  };
  const filled = [...table.rows].map(({ cells }) => [...cells].filter(hasWords).length);
  return (
    table.matches("[role=presentation]") ||
    filled.every((count) => count <= 1) ||
    filled.filter((count) => count > 0).length === 1
  );
}

/** Whether this is a table whose first row has fewer columns than its second. */
export function hasShortFirstRow(element: Element): boolean {
  const [first = 0, second = 0] = [...(element instanceof HTMLTableElement ? element.rows : [])]
    .slice(0, 2)
    .map(({ cells }) => [...cells].reduce((columns, { colSpan }) => columns + colSpan, 0));
  return first < second;
}

/** The rows that are shown, all of one width. A merged cell is in the first of its places, and nothing is in the others. */
export function gridOf(table: HTMLTableElement, page: CopiedPage): (Element | undefined)[][] {
  const isShown = (element: Element) => page.elements.has(element);
  /** For each column, the first row that no cell from above reaches into. */
  let freeFrom: number[] = [];
  let [width, group]: [number, Element | null] = [0, null];
  const grid = rowsOf(table, page).map(({ cells, parentElement }, row) => {
    // No cell reaches beyond its own head, body or foot.
    if (parentElement !== group) [freeFrom, group] = [[], parentElement];
    const placed: Element[] = [];
    let column = 0;
    for (const cell of [...cells].filter(isShown)) {
      while ((freeFrom[column] ?? 0) > row) column++;
      placed[column] = cell;
      for (let i = 0; i < cell.colSpan; i++) freeFrom[column++] = row + (cell.rowSpan || Infinity);
    }
    width = Math.max(width, column);
    return placed;
  });
  return grid.map((row) => Array.from({ length: width }, (_, column) => row[column]));
}

/** As they are drawn. `table.rows` has every head first and every foot last, and not only the first of each. */
function rowsOf(table: HTMLTableElement, page: CopiedPage): HTMLTableRowElement[] {
  const groups = [...table.children].filter((it) => it !== table.tHead && it !== table.tFoot);
  return [table.tHead, ...groups, table.tFoot]
    .flatMap((group) => (group?.matches("tr") ? [group] : [...(group?.children ?? [])]))
    .filter((row) => row instanceof HTMLTableRowElement)
    .filter((row) => page.elements.has(row));
}

function* startsIn(
  table: HTMLTableElement,
  page: CopiedPage,
  isNested: boolean,
): Generator<[Element, CellStart]> {
  let lastRow: number | undefined;
  for (const [row, cells] of gridOf(table, page).entries()) {
    const [isInFirstRow, between] = [lastRow === undefined, row - 1 - (lastRow ?? row - 1)];
    let lastFilled: number | undefined;
    for (const [column, cell] of cells.entries()) {
      const letters = cell && page.elements.get(cell);
      if (!letters || letters.from === letters.to) continue;
      const isFirst = lastFilled === undefined;
      const emptyRows = Array(isFirst && !isNested ? between : 0).fill(
        "\t".repeat(cells.length - 1),
      );
      yield [
        cell,
        { isFirst, isInFirstRow, emptyRows, tabs: column - (lastFilled ?? 0), isNested },
      ];
      [lastRow, lastFilled] = [row, column];
    }
  }
}
