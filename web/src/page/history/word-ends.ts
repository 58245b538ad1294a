import type { Range } from "../review/sentences";

/** A passage of an old version, with that version's text on either side of it. */
export interface InContext {
  readonly before: string;
  readonly own: string;
  readonly after: string;
}

/** No word or figure is longer, and a pattern need not read the whole story. */
const REACH = 200;

/** What carries a word or a figure on: letters and digits, and a separator between two digits. */
const GOES_ON = /^(?:[\p{L}\p{N}\p{M}]|[.,](?=\p{N}))*/u;

/** The same from the other side, with a figure's sign. */
const LEADS_IN =
  /(?:(?<![\p{L}\p{N}])[-+−](?=\p{N}|$))?(?:[\p{L}\p{N}\p{M}]|(?<=\p{N})[.,](?=\p{N}|$))*$/u;

/**
 * What has been typed onto the passage's last word, which ends at `end` of the present `text`. It is
 * empty unless the passage ended with a whole word.
 *
 * @param isAdded whether a range of `text` has nothing of the old version
 */
export function addedAfter(
  text: string,
  end: number,
  old: InContext,
  isAdded: (range: Range) => boolean,
): Range {
  const rest = (after: string) => GOES_ON.exec(after.slice(0, REACH))?.[0] ?? "";
  let to = end;
  if (/[\p{L}\p{N}\p{M}]$/u.test(old.own) && rest(old.after) === "") {
    for (const character of rest(text.slice(end, end + REACH))) {
      if (!isAdded({ from: to, to: to + character.length })) break;
      to += character.length;
    }
  }
  return { from: end, to };
}

/** The same for the passage's first word, which begins at `start`. */
export function addedBefore(
  text: string,
  start: number,
  old: InContext,
  isAdded: (range: Range) => boolean,
): Range {
  const rest = (before: string) => LEADS_IN.exec(before.slice(-REACH))?.[0] ?? "";
  let from = start;
  if (/^[\p{L}\p{N}]/u.test(old.own) && !/[\p{L}\p{N}\p{M}][.,]?$/u.test(rest(old.before))) {
    for (const character of [...rest(text.slice(Math.max(0, start - REACH), start))].reverse()) {
      if (!isAdded({ from: from - character.length, to: from })) break;
      from -= character.length;
    }
  }
  return { from, to: start };
}
