import { type CopiedPage, lettersOf } from "./copied-page";

const QUOTED_CELL = /(?<=^|[\t\r\n])"([^"]*(?:""[^"]*)*)"(?=$|[\t\r\n])/g;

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
  tabs: number;
}

/**
 * The tabs that keep each cell of the page's tables in its column, past empty and merged cells. A
 * table that only lays a page out is skipped: it says so, holds another, or has a single column.
 */
export function cellStarts(page: CopiedPage): Map<Element, CellStart> {
  const tables = [...page.elements.keys()]
    .filter((element) => element instanceof HTMLTableElement)
    .filter((table) => !table.matches("[role=presentation], :has(table)"))
    .filter(({ rows }) => [...rows].some(({ cells }) => cells.length > 1));
  return new Map(tables.flatMap((table) => [...startsIn(table, page)]));
}

/** Whether this is a table whose first row has fewer columns than its second. */
export function hasShortFirstRow(element: Element): boolean {
  const [first = 0, second = 0] = [...(element instanceof HTMLTableElement ? element.rows : [])]
    .slice(0, 2)
    .map(({ cells }) => [...cells].reduce((columns, { colSpan }) => columns + colSpan, 0));
  return first < second;
}

function* startsIn(table: HTMLTableElement, page: CopiedPage): Generator<[Element, CellStart]> {
  /** For each column, the first row that no cell from above reaches into. */
  const freeFrom: number[] = [];
  let firstRow: number | undefined;
  for (const [row, { cells }] of [...table.rows].entries()) {
    let column = 0;
    let lastFilled: number | undefined;
    for (const cell of cells) {
      const letters = page.elements.get(cell);
      if (!letters) continue;
      while ((freeFrom[column] ?? 0) > row) column++;
      if (letters.from < letters.to) {
        firstRow ??= row;
        yield [
          cell,
          {
            isFirst: lastFilled === undefined,
            isInFirstRow: row === firstRow,
            tabs: column - (lastFilled ?? 0),
          },
        ];
        lastFilled = column;
      }
      for (let i = 0; i < cell.colSpan; i++) freeFrom[column++] = row + cell.rowSpan;
    }
  }
}
