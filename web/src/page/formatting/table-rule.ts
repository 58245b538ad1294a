/**
 * The rule for every key, cut, paste, drop and replacement in a table, typed or suggested: **what an edit
 * leaves of a cell stays in its row and its column, and apart from every other cell.**
 *
 * So an edit spares the tabs and the line break that those cells need. Text that has tabs or line breaks
 * of its own is whole cells. If they do not fit, they become a row beside this one, or are refused.
 * A spreadsheet's single cell may also go among a cell's words, if it runs into no word or figure there.
 * `table-rule.test.ts` checks random edits against an oracle.
 */
import type { Line, Text } from "@codemirror/state";
import { type Span, spansBetween } from "../../laptop";
import type { Range } from "../anchored-range";
import type { Styles } from "./patches";

const SPLITS = "Those rows would split this one. Paste one row at a time, or between two rows.";
const SHIFTS = "Those cells would shift or join this row’s. Select as many whole cells first.";

/** Text in place of a range. */
export interface Edit extends Range {
  readonly text: string;
  /** From the start of `text`, if it brings its own formatting. */
  readonly spans?: readonly Span[] | undefined;
}

type ParagraphStyles = Pick<Styles, "paragraphStyle">;

export function endOf(line: Line): number {
  return line.to - Number(line.text.endsWith("\r"));
}

/** @param brought the formatting of what is put in it. To a table's cells, any line with tabs is a row. */
export function isRow(styles: ParagraphStyles, line: Line, brought: readonly Span[] = []): boolean {
  return (
    (line.from < endOf(line) && styles.paragraphStyle(line.from, line.to) === "row") ||
    (brought.some(({ style }) => style === "row") && line.text.includes("\t"))
  );
}

/**
 * What to do in place of one action's edits, or why it is refused. Undefined if they keep the rule.
 * A caret passes what it may not delete.
 *
 * @param edits in order, by positions in `doc`
 */
export function keepingCells(
  doc: Text,
  styles: ParagraphStyles,
  edits: readonly Edit[],
  selection: Range | undefined,
): { edits: Edit[]; caret: number } | string | undefined {
  const fitted = edits.flatMap<Edit | string>((edit) => fittedEdit(doc, styles, edit));
  if (!fitted.every((each) => typeof each !== "string"))
    return fitted.find((each) => typeof each === "string");
  const isSame = ({ from, to, text }: Edit, index: number) =>
    from === edits[index]?.from && to === edits[index].to && text === edits[index].text;
  if (fitted.length === edits.length && fitted.every(isSame)) return undefined;

  const { from, to } = edits[0] as Edit;
  const old = selection && selection.from === selection.to ? selection.to : undefined;
  if (fitted.length === 0) return { edits: [], caret: old === from ? to : from };
  const at = fitted.find(({ text }) => text !== "")?.to ?? old ?? from;
  const grown = fitted
    .filter((each) => each.to <= at)
    .reduce((sum, each) => sum + each.text.length - (each.to - each.from), 0);
  return { edits: fitted, caret: at + grown };
}

function fittedEdit(doc: Text, styles: ParagraphStyles, edit: Edit): Edit[] | string {
  const { from, to, spans } = edit;
  const [first, last] = [doc.lineAt(from), doc.lineAt(to)];
  const [isOneLine, isCells] = [first.from === last.from, /[\t\n]/.test(edit.text)];
  if (isOneLine && !isCells && !doc.sliceString(from, to).includes("\t")) return [edit];
  const [startsInRow, endsInRow] = [isRow(styles, first, spans), isRow(styles, last, spans)];
  if (!startsInRow && !endsInRow) return [edit];

  const [head, tail] = [doc.sliceString(first.from, from), doc.sliceString(to, endOf(last))];
  if (edit.text === "\n" && isOneLine)
    return to === last.from || head + tail === ""
      ? [edit]
      : [{ from: endOf(last), to: endOf(last), text: "\n" }];

  // A spreadsheet ends even a single cell with a line break.
  const words = edit.text.replace(/\n$/, "");
  const hasLines = words.includes("\n");
  const refusal = hasLines ? SPLITS : SHIFTS;
  let [before, after] = ["", ""];

  // At a row's edge a single cell is a row of its own, unless it replaces words or follows a sign such as £.
  const isAtEdge = from === to && (head === "" || (tail === "" && !/[\p{Sc}\p{Ps} ]$/u.test(head)));
  const isWords =
    isOneLine &&
    !isAtEdge &&
    !/[\t\n]/.test(words) &&
    !runTogether(head, words) &&
    !runTogether(words, tail);
  const staysApart = isCells && !isWords;

  const followsCell = /[^\t]$/.test(head);
  const joinsHead = hasLines ? head !== "" : staysApart && followsCell && /^[^\t]/.test(words);
  if (startsInRow && joinsHead && !words.startsWith("\n")) {
    if (from < endOf(first) || !followsCell) return refusal;
    before = "\n";
  }

  let spared: Range[] = endsInRow && tail !== "" ? tabsIn(last, edit) : [];
  if (!isOneLine) {
    const needsBreak = words !== edit.text || (tail !== "" && /[^\n]$/.test(head + words));
    if (needsBreak) spared.unshift({ from: endOf(doc.line(last.number - 1)), to: last.from });
  } else if (tail !== "") {
    const brought = words.split("\t").length - 1;
    // The tabs of the empty cells that follow are room too. The last is needed by the next cell.
    const room = (words.endsWith("\t") ? /^\t*/ : /^\t*(?=\t|$)/).exec(tail)?.[0].length ?? 0;
    const lacking = brought - spared.length;
    if (!hasLines && lacking > 0 && lacking <= room)
      return fittedEdit(doc, styles, { ...edit, to: to + lacking });
    const joinsTail = staysApart && !words.endsWith("\t") && !tail.startsWith("\t");
    if (hasLines || brought + Number(joinsTail) > spared.length) {
      if (to > last.from) return refusal;
      after = "\n";
    }
    spared = spared.slice(brought);
  }

  const inserted = {
    text: before + words + after,
    spans: spans && spansBetween(spans, 0, words.length, before.length),
  };
  return [...spared, { from: to }]
    .map((next, index) => ({
      from: spared[index - 1]?.to ?? from,
      to: next.from,
      ...(index === 0 ? inserted : { text: "" }),
    }))
    .filter((each) => each.from < each.to || each.text !== "");
}

/** Whether they would read as one word, or as one figure: 210 and 7 do in "210-7" and "210 7", but not in "210 (7". */
function runTogether(left: string, right: string): boolean {
  if (/[\p{L}\p{M}]$/u.test(left) && /^[\p{L}\p{N}]/u.test(right)) return true;
  if (/\p{N}[^\p{N}\s]*$/u.test(left) && /^\S*\p{N}/u.test(right)) return true;
  const [end, start] = [
    /\p{N}([^\p{N}\p{L}\t]*)$/u.exec(left),
    /^([^\p{N}\p{L}\t]*)\p{N}/u.exec(right),
  ];
  return !!end && !!start && /^\s*$/.test(`${end[1]}${start[1]}`);
}

function tabsIn(line: Line, { from, to }: Range): Range[] {
  return [...line.text.matchAll(/\t/g)]
    .map(({ index }) => ({ from: line.from + index, to: line.from + index + 1 }))
    .filter((tab) => from <= tab.from && tab.to <= to);
}
