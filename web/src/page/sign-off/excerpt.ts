import { parseId, type Story } from "../../laptop";
import { placeOf } from "../anchored-range";
import type { Excerpt } from "./sign-offs";

export interface Range {
  from: number;
  to: number;
}

/**
 * Where an excerpt that was signed off lies in `text`, the story as it is now. Undefined if this
 * replica lacks its characters, or if they are all deleted and several lines stand in their place.
 *
 * The range runs from its first character to its last, and includes what has since been typed
 * against either end on the same line, such as a replaced figure. It never includes a new paragraph
 * beyond its ends, or a character that was there and was left out.
 */
export function findExcerpt(story: Story, text: string, excerpt: Excerpt): Range | undefined {
  if (excerpt.first === null || excerpt.last === null) return { from: 0, to: 0 };
  const place = (spelled: string) => placeOf(story, parseId(spelled));
  const [first, last] = [place(excerpt.first), place(excerpt.last)];
  const before = excerpt.before === null ? { to: 0 } : place(excerpt.before);
  const after = excerpt.after === null ? { from: text.length } : place(excerpt.after);
  if (!first || !last || !before || !after) return undefined;
  const isGone = first.from === last.to;
  if (isGone && text.slice(before.to, after.from).includes("\n")) return undefined;
  const lineStart = first.from === 0 ? 0 : text.lastIndexOf("\n", first.from - 1) + 1;
  const endsWithLine = last.to > last.from && text[last.from] === "\n";
  const lineEnd = endsWithLine ? last.to : text.indexOf("\n", last.to);
  return {
    from: Math.max(before.to, lineStart),
    to: Math.min(after.from, lineEnd < 0 ? text.length : lineEnd),
  };
}

/** Whether a selection is whole lines or sentences, and so is unlikely to be a stray one. */
export function looksDeliberate(text: string, { from, to }: Range): boolean {
  const boundary = /(^|\n|[.!?。！？؟…]["'”’»)]*)\s*$/;
  const endsThere = (at: number) => boundary.test(text.slice(Math.max(0, at - 8), at) || "\n");
  return endsThere(from) && (endsThere(to) || /^\s*(\n|$)/.test(text.slice(to, to + 8)));
}
