import type { Story } from "../../laptop";
import { locate } from "../anchored-range";
import { formsOf } from "../comments/copied-words";
import { count, quoted } from "../format";
import { versionNamed } from "../saved-version";
import type { Range } from "./excerpt";
import { typedBy } from "./sent-words";
import { likelySentences, possibleSentences } from "./sentence-ends";
import type { SignOff } from "./sign-offs";
import { anchorOf, linesOf, spentBy } from "./takes";
import { confirmation, warning } from "./warning";

const QUOTED_LENGTH = 80;

/**
 * Those words of an excerpt that its place lacks, and that stand elsewhere in the story. A cut and a paste is
 * followed by its characters. What a script has moved, or somebody has typed again, is known as a sentence
 * that went out, or as a row of the same table with a name that did. O(story).
 *
 * @param others the places of other takes, whose own sentences may read the same
 */
export function movedWords(
  story: Story,
  text: string,
  earlier: SignOff,
  sentText: string,
  place: Range,
  others: readonly Range[],
): Range[] {
  const textOf = ({ from, to }: Range) => text.slice(from, to);
  const kept = textOf(place);
  const lacking = (piecesOf: (text: string) => string[]) => {
    const pieces = new Set(piecesOf(sentText));
    for (const piece of piecesOf(kept)) pieces.delete(piece);
    return pieces;
  };
  const [sentences, names] = [lacking(sentencesIn), lacking(namesIn)];
  const outside = [
    { from: 0, to: place.from },
    { from: place.to, to: text.length },
  ];
  const version = earlier.words ? versionNamed(earlier.words.version) : undefined;
  // Words that stood there when the excerpt went have not come from it.
  const isNew = ({ from, to }: Range) =>
    !version ||
    !typedBy(
      story.stretches(from, to, () => true),
      version,
    ).some((old) => old.from <= from && to <= old.to);
  const again = (sentences.size > 0 ? outside : []).flatMap((side) =>
    sentenceRanges(textOf(side))
      .map(({ from, to }) => ({ from: side.from + from, to: side.from + to }))
      .filter((it) => sentences.has(textOf(it)) && isNew(it)),
  );
  const rows = rowsBeside(text, place).filter((row) =>
    nameCells(textOf(row)).some(
      ({ index, 0: name }) =>
        (names.has(name) || names.has(jointName(textOf(row)))) &&
        isNew({ from: row.from + index, to: row.from + index + name.length }),
    ),
  );
  const pasted = copiesSince(story, earlier)
    .flatMap((copy) =>
      outside.map((it) => ({ from: Math.max(it.from, copy.from), to: Math.min(it.to, copy.to) })),
    )
    .filter((it) => /\S/.test(textOf(it)))
    .map((it) => {
      // A figure may have been changed at either end since.
      const side = outside[it.from < place.from ? 0 : 1] as Range;
      const { from, to } = spentBy(text, { ...linesOf(text, it), sent: [it] });
      return { from: Math.max(side.from, from), to: Math.min(side.to, to) };
    });
  const isOfOther = (it: Range) => others.some(({ from, to }) => from <= it.from && it.to <= to);
  let end = 0;
  return [...pasted, ...[...again, ...rows].filter((it) => !isOfOther(it))]
    .sort((a, b) => a.from - b.from || b.to - a.to)
    .filter(({ to }) => {
      const isBeyond = to > end;
      end = Math.max(end, to);
      return isBeyond;
    });
}

/** A copy that the sign-off's version had already was outside the words that went. */
function copiesSince(story: Story, { excerpt, words }: SignOff): Range[] {
  const anchor = anchorOf(excerpt);
  const version = words ? versionNamed(words.version) : undefined;
  return (anchor ? formsOf(story, anchor) : [])
    .filter(({ first }, at) => at === 0 || first.number >= (version?.get(first.author) ?? 0))
    .flatMap((form) => locate(story, form) ?? []);
}

const sentenceRanges = (text: string) => [...likelySentences(text), ...possibleSentences(text)];

function sentencesIn(text: string): string[] {
  return sentenceRanges(text).map(({ from, to }) => text.slice(from, to));
}

/** A row's first cell that is not empty, and any others that have a letter. */
function nameCells(row: string): RegExpExecArray[] {
  return [...row.matchAll(/[^\t]+/g)].filter(([cell], at) => at === 0 || /\p{L}/u.test(cell));
}

/** Two rows may differ only in how they combine their names. */
function jointName(row: string): string {
  return nameCells(row).join("\t");
}

function namesIn(text: string): string[] {
  return text
    .split("\n")
    .filter((line) => line.includes("\t"))
    .flatMap((row) => [jointName(row), ...nameCells(row).map(([name]) => name)]);
}

/** The rest of the tables in which a place begins and ends. */
function rowsBeside(text: string, place: Range): Range[] {
  const rows: Range[] = [];
  const add = (from: number, to: number) => {
    const isRow = text.slice(from, to).includes("\t");
    if (isRow) rows.push({ from, to });
    return isRow;
  };
  for (let to = place.from - (text[place.from - 1] === "\n" ? 1 : 0); to > 0; ) {
    const from = text.lastIndexOf("\n", to - 1) + 1;
    if (!add(from, to)) break;
    to = from - 1;
  }
  for (let from = place.to + (text[place.to] === "\n" ? 1 : 0); from < text.length; ) {
    const lineEnd = text.indexOf("\n", from);
    const to = lineEnd < 0 ? text.length : lineEnd;
    if (!add(from, to)) break;
    from = to + 1;
  }
  return rows;
}

export function leftOutWarning(text: string, leftOut: readonly Range[]): HTMLElement | undefined {
  const [first, ...rest] = leftOut;
  if (!first) return undefined;
  const words = text.slice(first.from, first.to).trim().replace(/\s+/g, " ");
  const brief = words.length > QUOTED_LENGTH ? `${words.slice(0, QUOTED_LENGTH)}…` : words;
  const more = rest.length > 0 ? `, and ${count(rest.length, "more passage")}` : "";
  return warning(
    "This leaves out words that went out, and have been moved.",
    `Clients would lose ${quoted(brief.toWellFormed())}${more}.`,
    confirmation("Leave them out"),
  );
}
