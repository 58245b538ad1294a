/**
 * What is pasted or dropped in a table is first made into a rectangle of cells, empty ones included, or is refused.
 * Only words that are no cell pass as they are. `pastedCells` then puts the rectangle in its place.
 */
import { type FormattedText, spansBetween } from "../../laptop";
import { hasOwnCells, ownCopyIn } from "../formatting/formatted-copy";
import { NO_PARAGRAPHS, rectangle } from "../formatting/pasted-cells";
import type { Range } from "../review/sentences";
import { lettersOf } from "./copied-page";
import { type SpelledOut, spellOut } from "./spell-out";
import { dataTables, gridOf, hasShortFirstRow, QUOTED_CELL } from "./table-columns";

const OTHER_WORDS =
  "That has other words beside the cells of one table. Copy only the cells, or paste it outside this table.";
const UNREADABLE = "Those cells could not be read for certain. Copy them from a spreadsheet.";
const CUT_SHORT =
  "That copy seems to begin or end in the middle of a row. Copy whole rows, or one row.";
const WOULD_JOIN =
  "That would run two figures together. Select what it should replace, and paste again.";

const BARE_FIGURE = /^\p{Nd}+([.,'’٫٬\p{Zs}]\p{Nd}+)*$/u;
/** These break a line within a cell, and never end a row. */
const SOFT_BREAK = /[\v\f\u0085\u2028\u2029]/g;

/** A cell's words on each side of the caret. */
export interface AroundCaret {
  readonly before: string;
  readonly after: string;
}

/**
 * The text to paste, or why it is refused.
 *
 * @param caret undefined if something is selected
 */
export function intoCells(
  data: DataTransfer,
  plain: string,
  caret: AroundCaret | undefined,
): (FormattedText & { doubt?: string | undefined }) | string {
  const own = ownCopyIn(data);
  if (hasOwnCells(data))
    return own ? rectangle(cellsOfLines(own)) : { text: `${plain}\n`, spans: [] };
  if (own?.spans.some(({ style }) => style === "row")) return own;

  const given = own ? "" : data.getData("text/html");
  // Google Sheets copies a single cell with no table around it.
  const html = /^(?!.*<table).*\sdata-sheets-/is.test(given) ? `<table><td>${given}` : given;
  const spelled = spellOut(
    plain.replace(SOFT_BREAK, " / "),
    html.replace(SOFT_BREAK, " / "),
    "cells",
  );
  const [table, ...others] = spelled.page ? dataTables(spelled.page, 1) : [];
  if (table) return others.length > 0 ? OTHER_WORDS : cellsOfTable(table, spelled);

  const words = own ?? spelled;
  if (!/[\t\r\n]/.test(words.text)) return caret ? atCaret(caret, words) : words;
  const isOurs = data.types.some((type) => type.startsWith("application/x-quillhouse"));
  if (html === "" && !isOurs) return unquotedCells(words.text);
  const isProse = !words.text.includes("\t") || /<(p|li|table)\b/i.test(html);
  return isProse && /[\r\n]/.test(words.text) ? NO_PARAGRAPHS : words;
}

function cellsOfTable(table: HTMLTableElement, spelled: SpelledOut): SpelledOut | string {
  const { text, spans, page, rangeOf } = spelled as Required<SpelledOut>;
  const grid = gridOf(table, page);
  const ranges = grid.map((row) =>
    row.map((cell) => {
      const letters = cell && page.elements.get(cell);
      return letters && letters.from < letters.to ? rangeOf(letters) : { from: 0, to: 0 };
    }),
  );
  if (!ranges.every((row): row is Range[] => !row.includes(undefined))) return UNREADABLE;
  const cells = ranges.map((row) => row.map((range) => partOf({ text, spans }, range)));
  const inCells = cells.flat().reduce((sum, cell) => sum + lettersOf(cell.text).length, 0);
  if (inCells !== lettersOf(text).length) return OTHER_WORDS;
  const hasWords = (row?: FormattedText[]) => row?.some((cell) => cell.text !== "");
  if (hasShortFirstRow(table) && hasWords(cells[0])) return CUT_SHORT;
  const endsShort = !table.querySelector("[rowspan], [colspan]") && !grid.at(-1)?.at(-1);
  if (endsShort && hasWords(cells.at(-1))) return CUT_SHORT;
  return cells.flat().length === 0 ? UNREADABLE : { ...rectangle(cells), doubt: spelled.doubt };
}

function cellsOfLines(copy: FormattedText): FormattedText[][] {
  let to = -1;
  return copy.text.split("\n").map((line) =>
    line.split("\t").map(({ length }) => {
      to += length + 1;
      return partOf(copy, { from: to - length, to });
    }),
  );
}

function partOf({ text, spans }: FormattedText, { from, to }: Range): FormattedText {
  return { text: text.slice(from, to), spans: spansBetween(spans, from, to, 0) };
}

/** A spreadsheet's plain text has quotation marks around a cell with a line break. Ditto marks look much the same. */
function unquotedCells(plain: string): FormattedText | string {
  let isSure = true;
  const text = plain.replace(QUOTED_CELL, (cell, words: string) => {
    if (!/[\t\r\n]/.test(words)) return cell;
    isSure &&= !words.includes("\t") && !/^[\r\n]|[\r\n]$/.test(words);
    return words
      .trim()
      .replaceAll('""', '"')
      .replace(/\s*[\r\n]\s*/g, " / ");
  });
  if (!isSure) return UNREADABLE;
  // A bare line break would be taken for Enter, and one cell with none for words.
  return { text: /[\t\r\n]/.test(text) ? text.replace(/^\r?\n$/, "") : `${text}\n`, spans: [] };
}

/**
 * One line with no mark of a cell is typed at the caret, so a sign or a unit that is there stays. Only a bare figure
 * is taken for a cell, and only in a cell that is one too. Any other two figures that would run together are refused.
 */
function atCaret({ before, after }: AroundCaret, words: FormattedText): FormattedText | string {
  if (BARE_FIGURE.test(before + after) && BARE_FIGURE.test(words.text))
    return { ...words, text: `${words.text}\n` };
  const joins = (left: string, right: string) =>
    /\p{N}[%\p{L}]{0,2}$/u.test(left) && /^[-−+\p{Sc}]?\p{N}/u.test(right);
  return joins(before, words.text) || joins(words.text, after) ? WOULD_JOIN : words;
}
