/**
 * Where sentences begin and end. The rule is our own, because `Intl.Segmenter` differs between
 * browsers and breaks at "Mr.", and every screen must mark the same sentences.
 *
 * When it cannot tell, it does not break: a sentence that is taken to be too long may get a mark
 * that nobody needed, while one that is too short may miss one.
 */
import type { Story } from "../../laptop";

export interface Range {
  readonly from: number;
  readonly to: number;
}

/** A sentence, or a part of one that is too long to look at whole. */
export interface Segment extends Range {
  /** Whether the same sentence goes on in the next. */
  readonly runsOn?: true;
}

/** A sentence is cut into parts only where it has this many characters on each side. */
const UNCUT_LENGTH = 4_096;
/** About one space in this many ends a part. */
const WORDS_IN_A_PART = 96;

const BREAKS = "\\n\\v\\f\\r\\u0085\\u2028\\u2029";
/** Chinese and Japanese stops, which need no space after them. */
const WIDE_STOPS = "。！？｡";
/** With Arabic, Urdu, Devanagari, Armenian, Ethiopic, Burmese and Khmer stops. */
const STOPS = `.!?؟۔।॥։።፧။។${WIDE_STOPS}`;
/** Quotation marks, brackets, and the direction marks that right-to-left text puts after a stop. */
const CLOSERS = "\"'”’»›)\\]」』）】》\\u200e\\u200f\\u061c";

export const LINE_BREAK = new RegExp(`[${BREAKS}]`);
export const ENDING_PUNCTUATION = new RegExp(`^[${STOPS}${CLOSERS}]+`);
const POSSIBLE_END = new RegExp(`[${BREAKS}]|([${STOPS}]+)([${CLOSERS}]*)`, "g");
const WIDE_STOP = new RegExp(`[${WIDE_STOPS}]`);
const STOP = new RegExp(`[${STOPS}]`);
const CLOSER = new RegExp(`[${CLOSERS}]`);
const NOT_SPACE = /[^\s\u0085]/g;
const SPACE = /[\s\u0085]/;

const ABBREVIATIONS = new Set(
  `mr mrs ms messrs mme mlle dr prof rev hon st sr sra jr gov sen sens rep reps pres sec amb atty
  gen lt col maj capt cmdr adm sgt cpl pvt brig det insp supt msgr fr
  jan feb aug sep sept oct nov dec mt ft ave blvd rd inc corp co ltd pty pte bros dept univ assn
  vs etc approx est cf vol pp bzw ca nr
  ala ariz calif colo conn fla ga kan ky md mich minn mont neb nev okla tenn va vt wis wyo`.split(
    /\s+/,
  ),
);
/** States whose short names are also words, so they are abbreviations only with a capital. */
const CAPITALISED = /(?:^|\P{L})(?:Ark|Del|Ill|Ind|La|Mass|Miss|Mo|Ore|Pa|Tex|Wash)$/u;
/** These are also words that end sentences, so they are abbreviations only before a figure. */
const BEFORE_FIGURES = new Set(["no", "nos", "art", "fig", "mar", "apr", "jun", "jul"]);
/** The rule looks no further back than this from a stop. */
const LOOK_BEHIND = 16;

/** The sentences of `text`, without the spaces around them. O(its length). */
export function sentencesOf(text: string): Segment[] {
  const sentences: Segment[] = [];
  let start = 0;
  const endAt = (end: number) => {
    let [from, to] = [start, end];
    while (from < to && SPACE.test(text.charAt(from))) from++;
    while (from < to && SPACE.test(text.charAt(to - 1))) to--;
    for (const cut of cutsWithin(text, from, to)) {
      sentences.push({ from, to: cut, runsOn: true });
      from = cut + 1;
    }
    if (from < to) sentences.push({ from, to });
    start = end;
  };
  for (const { index, 0: whole, 1: stops, 2: closers = "" } of text.matchAll(POSSIBLE_END)) {
    if (stops === undefined || endsSentence(text, index, stops, closers))
      endAt(index + whole.length);
  }
  endAt(text.length);
  return sentences;
}

/**
 * The spaces at which a huge sentence is cut, so that a key in it costs no more than in any other.
 * Each is chosen by the characters just before it, so it stays put while the rest is edited.
 */
function cutsWithin(text: string, from: number, to: number): number[] {
  const cuts: number[] = [];
  for (let at = from + UNCUT_LENGTH; at < to - UNCUT_LENGTH; at++) {
    if (text.charCodeAt(at) !== 0x20) continue;
    let hash = 0;
    for (let before = at - 8; before < at; before++)
      hash = Math.imul(hash ^ text.charCodeAt(before), 0x9e3779b1) >>> 1;
    const isBetweenWords = () => !SPACE.test(text.charAt(at - 1) + text.charAt(at + 1));
    if ((hash >>> 8) % WORDS_IN_A_PART === 0 && isBetweenWords()) cuts.push(at);
  }
  return cuts;
}

/** Whether it ends in a stop, and not just with its line. */
export function hasStop(sentence: string): boolean {
  let last = sentence.length - 1;
  while (CLOSER.test(sentence.charAt(last))) last--;
  return STOP.test(sentence.charAt(last));
}

function endsSentence(text: string, at: number, stops: string, closers: string): boolean {
  const end = at + stops.length + closers.length;
  // In 「行く。」と言った, the sentence goes on after the quotation.
  if (WIDE_STOP.test(stops)) return closers === "" || !/[\u3041-\u3096，、]/.test(text.charAt(end));
  if (!SPACE.test(text.charAt(end))) return false;
  NOT_SPACE.lastIndex = end;
  const next = NOT_SPACE.exec(text)?.[0] ?? "";
  // Georgian has no capitals, though Unicode calls its letters lower case.
  if (/(?![\u10d0-\u10ff])[\p{Ll},;]/u.test(next)) return false;
  // "Why?" Ana asked.
  if (/[!?]$/.test(stops)) return !/["'”’»]/.test(closers);
  if (stops !== "." || closers !== "") return !stops.endsWith("..");
  const before = text.slice(Math.max(0, at - LOOK_BEHIND), at);
  const word = /[\p{L}\p{M}\p{N}.'’]*$/u.exec(before)?.[0].toLowerCase() ?? "";
  // An initial, or the last letters of "U.S." or "Ph.D.".
  if (/^\p{L}$|\p{L}\.\p{L}{1,2}$/u.test(word) || CAPITALISED.test(before)) return false;
  return !ABBREVIATIONS.has(word) && !(BEFORE_FIGURES.has(word) && /\d/.test(next));
}

export type Readable = Pick<Story, "length" | "slice" | "caretAt" | "positionOf">;

/** Some of a text, read by the text's own positions. */
export class Excerpt implements Range {
  readonly from: number;
  readonly to: number;
  readonly text: string;

  constructor(story: Readable, from: number, to: number) {
    const between = (position: number) =>
      story.positionOf(story.caretAt(Math.max(0, Math.min(position, story.length)))) ?? 0;
    this.from = between(from);
    this.to = between(to);
    this.text = story.slice(this.from, this.to);
  }

  slice(from: number, to: number): string {
    return this.text.slice(Math.max(0, from - this.from), Math.max(0, to - this.from));
  }
}

/** A sentence, with the sentences on each side of it, if there are any. */
export interface Sentence extends Segment {
  readonly excerpt: Excerpt;
  readonly previous: Segment | undefined;
  readonly next: Range | undefined;
}

/** The sentences that touch a range, and `before` and `after` more. O(their length). */
export function sentencesAround(
  story: Readable,
  { from, to }: Range,
  before = 0,
  after = 0,
): Sentence[] {
  for (let margin = 512 * (1 + after); ; margin *= 6) {
    const excerpt = new Excerpt(story, from - margin, to + margin);
    const [isStart, isEnd] = [excerpt.from === 0, excerpt.to === story.length];
    // Drop the sentences at the excerpt's cut edges, where `sentencesOf` lacks context.
    const all = sentencesOf(excerpt.text)
      .filter(({ from: start }, index, each) => {
        const unsure = 2 * LOOK_BEHIND + (each[index - 1]?.runsOn ? UNCUT_LENGTH : 0);
        return isStart || (index > 0 && start > unsure);
      })
      .slice(0, isEnd ? undefined : -1)
      .map((sentence) => ({
        ...sentence,
        from: excerpt.from + sentence.from,
        to: excerpt.from + sentence.to,
      }));
    const first = all.findLastIndex((sentence) => sentence.to < from) + 1 - before;
    const last = all.findLastIndex((sentence) => sentence.from <= to) + after;
    if ((first > 0 || isStart) && (last < all.length - 1 || isEnd)) {
      return all
        .map((range, index) => ({
          ...range,
          excerpt,
          previous: all[index - 1],
          next: all[index + 1],
        }))
        .slice(Math.max(0, first), last + 1);
    }
  }
}
