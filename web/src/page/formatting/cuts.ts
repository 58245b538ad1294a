import { Annotation, StateEffect, type Text, type Transaction } from "@codemirror/state";
import { type FormattedText, type Id, type Span, type Story, spansBetween } from "../../laptop";
import { type Origin, originsBetween, originsIn } from "../origins";
import type { Range } from "../review/sentences";
import { type Look, spansIn } from "./patches";

/** Words that an edit deleted, with their formatting. An undo types them anew, and marks them anew. */
export interface Cut extends FormattedText {
  /** The parts of its text whose characters have consecutive ids. */
  readonly pieces: readonly (Range & { first: Id; text: string })[];
  /** The style of each paragraph that it touched, or null for an empty one. */
  readonly paragraphs: readonly (Look | null)[];
}

/** What one edit deleted, in order. */
export interface Deletion {
  readonly cuts: readonly Cut[];
  /** Whether they were ahead of the caret, and so of all that earlier keys of their undo step deleted. */
  readonly isAhead: boolean;
  /** The story's count at the time. After another rebase, the ids here may be a twin's or nobody's. */
  readonly rebaseCount: number;
  /** The first character that the edit typed. It is set once the story has that. */
  firstTyped?: Id | undefined;
}

/** On an undo or a redo, for each edit of its step, the latest first. It has no position, since the history maps those wrongly when it joins edits. */
export const returns = StateEffect.define<Deletion>();

/** On an undo or a redo that skips some of its step: each of the whole step's insertions, in order. */
export const partOfReversal = Annotation.define<readonly { length: number; isMade: boolean }[]>();

/** The formatting of what an undo or a redo brings back, by positions in its result. */
export interface Returned {
  /** By the start of each insertion. */
  readonly spans: Map<number, Span[]>;
  /** By the start of each paragraph that gets back words, or the line break before it. */
  readonly paragraphs: Map<number, { style: Look | null; age: number; isSplitOff: boolean }>;
  /** The characters that it types again, in order. */
  readonly origins: Origin[];
}

/** A range of a cut's text. An earlier edit has a higher `age`. */
type Part = { from: number; to: number; cut: Cut; age: number };

/** The story must not have the edit yet. */
export function deletionBy(story: Story, { changes, startState }: Transaction): Deletion {
  const cuts: Cut[] = [];
  let isAhead = true;
  changes.iterChangedRanges((from, to) => {
    if (from < to) cuts.push(cutOf(story, startState.doc, { from, to }));
    isAhead &&= from >= startState.selection.main.from;
  });
  return { cuts, isAhead, rebaseCount: story.rebaseCount };
}

function cutOf(story: Story, doc: Text, { from, to }: Range): Cut {
  const { formatting } = story;
  const [first, last] = [doc.lineAt(from).number, doc.lineAt(to).number];
  const text = doc.sliceString(from, to);
  let length = 0;
  return {
    text,
    spans: spansBetween(spansIn(formatting, doc, { from, to }), from, to, 0),
    pieces: originsIn(story, { from, to }).map((origin) => {
      length += origin.text.length;
      return { ...origin, from: length - origin.text.length, to: length };
    }),
    paragraphs: Array.from({ length: last - first + 1 }, (_, index) => {
      const line = doc.line(first + index);
      return line.length > 0 ? formatting.paragraphStyle(line.from, line.to) : null;
    }),
  };
}

/**
 * An undo inserts all that its step deleted and had not itself typed, in the order of the story. So the
 * two are matched by counting characters, wherever later edits have left the tombstones.
 */
export function returnedBy(story: Story, reversal: Transaction): Returned | undefined {
  const { changes, effects, newDoc } = reversal;
  const deletions = effects.flatMap((effect) => (effect.is(returns) ? effect.value : []));
  if (deletions.length === 0) return undefined;
  const parts = unskipped(partsOf(story, deletions), reversal).reverse();
  const returned: Returned = { spans: new Map(), paragraphs: new Map(), origins: [] };
  const hasIds = deletions.every((each) => each.rebaseCount === story.rebaseCount);
  let matches = true;
  changes.iterChangedRanges((_from, oldTo, start, end) => {
    const spans: Span[][] = [];
    for (let at = start; at < end; ) {
      const part = parts.pop();
      const length = part ? Math.min(part.to - part.from, end - at) : 0;
      if (!part?.cut.text.startsWith(newDoc.sliceString(at, at + length), part.from)) {
        matches = false;
        return;
      }
      const to = part.from + length;
      if (to < part.to) parts.push({ ...part, from: to });
      spans.push(spansBetween(part.cut.spans, part.from, to, at));
      for (const origin of hasIds ? originsBetween(part.cut.pieces, part.from, to) : [])
        returned.origins.push(origin);
      noteParagraphs(returned, newDoc, { from: at, to: at + length }, part);
      at += length;
    }
    if (start < end) returned.spans.set(start, spans.flat());
    // One cut of whole paragraphs left the next one's style alone, and that may be another paragraph by now.
    const next = returned.paragraphs.get(end);
    if (next && deletions.length === 1 && reversal.startState.doc.lineAt(oldTo).from === oldTo)
      next.isSplitOff = false;
  });
  return matches ? returned : undefined;
}

function unskipped(parts: Part[], reversal: Transaction): Part[] {
  const insertions = reversal.annotation(partOfReversal);
  if (!insertions) return parts;
  const [rest, made] = [parts.toReversed(), [] as Part[]];
  for (const { length, isMade } of insertions)
    for (let left = length; left > 0 && rest.length > 0; ) {
      const part = rest.pop() as Part;
      const to = Math.min(part.to, part.from + left);
      if (to < part.to) rest.push({ ...part, from: to });
      if (isMade) made.push({ ...part, to });
      left -= to - part.from;
    }
  return made;
}

/** A paragraph's earliest cut knows its style, since by a later one it may have joined another. */
function noteParagraphs(
  { paragraphs }: Returned,
  doc: Text,
  place: Range,
  { cut, from, age }: Part,
): void {
  const skipped = cut.text.slice(0, from).split("\n").length - 1;
  const [first, last] = [doc.lineAt(place.from), doc.lineAt(place.to)];
  for (let index = place.from < first.to ? 0 : 1; index <= last.number - first.number; index++) {
    const start = doc.line(first.number + index).from;
    const [known, style] = [paragraphs.get(start), cut.paragraphs[skipped + index]];
    paragraphs.set(start, {
      ...(known && known.style !== null && (known.age > age || style === null)
        ? known
        : { style, age }),
      isSplitOff: index > 0 || !!known?.isSplitOff,
    });
  }
}

function partsOf({ replica, rebaseCount }: Story, deletions: readonly Deletion[]): Part[] {
  if (deletions.length === 1)
    return deletions.flatMap(({ cuts }) =>
      cuts.map((cut) => ({ from: 0, to: cut.text.length, cut, age: 0 })),
    );
  const typedFrom = new Map(
    deletions.map(({ firstTyped }) => [firstTyped?.author, firstTyped?.number]),
  );
  const pieces = deletions.flatMap(({ cuts, isAhead }, age) => {
    const place = (deletions.length - age) * (isAhead ? 1 : -1);
    return cuts.flatMap((cut) => cut.pieces.map((piece) => ({ ...piece, cut, age, place })));
  });
  if (deletions.every((each) => each.rebaseCount === rebaseCount))
    pieces.sort((a, b) => (replica.precedes(a.first, b.first) ? -1 : 1));
  else pieces.sort((a, b) => a.place - b.place);
  const parts: Part[] = [];
  for (const { first, ...part } of pieces) {
    const older = Math.max(0, (typedFrom.get(first.author) ?? Infinity) - first.number);
    if (older < part.to - part.from)
      part.to =
        part.from + [...part.cut.text.slice(part.from, part.to)].slice(0, older).join("").length;
    const last = parts.at(-1);
    if (last?.cut === part.cut && last.to === part.from) last.to = part.to;
    else if (part.from < part.to) parts.push(part);
  }
  return parts;
}
