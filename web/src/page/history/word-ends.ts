/**
 * The rule for a restored passage's ends: its first and last word or figure read as they did. What was
 * typed onto them goes. If older characters stand in the way, the restore is refused.
 */
import type { Range } from "../review/sentences";

/** A passage of an old version, with that version's text on either side of it. */
export interface InContext {
  readonly before: string;
  readonly own: string;
  readonly after: string;
}

/** What must be deleted beside one end of the passage, which may be nothing. */
export interface WordEnd extends Range {
  /** Whether a figure would still read otherwise than it did. */
  readonly runsOn: boolean;
}

/** No word or figure is longer, and the whole story need not be split into words. */
const REACH = 200;
const WORDS = new Intl.Segmenter("en", { granularity: "word" });

/** What stands before a figure's first digit and belongs to it: a sign, a currency or a bare point. */
const FIGURES_START = /(?<![\p{L}\p{N}])(?:[-+−–‒]?\p{Sc}?|\p{Sc}[-+−–‒])\.?$/u;

/** Thousands that are set off by a space may as well be a figure of their own. */
const GROUP_AFTER = /^[ \u00a0\u2009]\p{N}{3}(?!\p{N})/u;
const GROUP_BEFORE = /(?<!\p{N})\p{N}{1,3}[ \u00a0\u2009]$/u;

/**
 * For the passage's last word, which ends at `end` of the present `text`.
 *
 * @param isAdded whether a range of `text` has nothing of the old version
 */
export function endOfLastWord(
  text: string,
  end: number,
  old: InContext,
  isAdded: (range: Range) => boolean,
): WordEnd {
  const own = old.own.slice(-REACH);
  const restIn = (after: string) => {
    const probe = own + after.slice(0, REACH);
    const word = WORDS.segment(probe).containing(own.length - 1);
    return word?.isWordLike ? probe.slice(own.length, word.index + word.segment.length) : "";
  };
  if (restIn(old.after) !== "") return { from: end, to: end, runsOn: false };
  const rest = { from: end, to: end + restIn(text.slice(end, end + REACH)).length };
  const to = isAdded(rest) ? rest.to : end;
  const gainsGroup = GROUP_AFTER.test(text.slice(to, to + REACH)) && !GROUP_AFTER.test(old.after);
  return { from: end, to, runsOn: /\p{N}$/u.test(own) && (to < rest.to || gainsGroup) };
}

/** The same for the passage's first word, which begins at `start`. */
export function startOfFirstWord(
  text: string,
  start: number,
  old: InContext,
  isAdded: (range: Range) => boolean,
): WordEnd {
  const own = old.own.slice(0, REACH);
  const isFigure = /^\p{Sc}?\p{N}/u.test(own);
  const restIn = (all: string) => {
    const before = all.slice(-REACH);
    const word = WORDS.segment(before + own).containing(before.length);
    const from = word?.isWordLike ? word.index : before.length;
    const sign = isFigure ? FIGURES_START.exec(before.slice(0, from))?.[0] : undefined;
    return (sign ?? "") + before.slice(from);
  };
  const presentBefore = (at: number) => text.slice(Math.max(0, at - REACH), at);
  const [was, is] = [restIn(old.before), restIn(presentBefore(start))];
  if (/[\p{L}\p{N}]/u.test(was)) return { from: start, to: start, runsOn: false };
  // A currency says what the figure is, as a word beside it would.
  const readsSame = was.replace(/\p{Sc}/u, "") === is.replace(/\p{Sc}/u, "");
  const rest = { from: start - is.length, to: start };
  const goes = !readsSame && was === "" && isAdded(rest);
  const from = goes ? rest.from : start;
  const gainsGroup =
    /^\p{N}{3}(?!\p{N})/u.test(own) &&
    GROUP_BEFORE.test(presentBefore(from)) &&
    !GROUP_BEFORE.test(old.before.slice(-REACH));
  return { from, to: start, runsOn: isFigure && (!(readsSame || goes) || gainsGroup) };
}
