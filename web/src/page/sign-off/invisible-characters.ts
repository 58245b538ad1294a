/**
 * Finds the characters that a reader cannot see and that honest writing does not need. They can
 * make a screen show other words than a customer's system reads, or carry a hidden message.
 *
 * Joiners, direction marks and variation selectors are part of Arabic, Hebrew, Persian, the Indic
 * scripts and emoji, so each is judged by its neighbours. O(text).
 */

import { RIGHT_TO_LEFT, scripts } from "../writing-systems";

/** Consecutive invisible characters, in UTF-16 units. */
export interface InvisibleRun {
  from: number;
  to: number;
}

/** Format characters, but for the Arabic, Syriac and Kaithi number signs, which are drawn. */
const CANDIDATES =
  /(?![\t\n\u0600-\u0605\u06dd\u070f\u0890\u0891\u08e2\u{110bd}\u{110cd}])[\p{Cc}\p{Cf}\p{Default_Ignorable_Code_Point}\u2028\u2029\u2800]/gu;

/** How far to look for a neighbouring letter, or for the end of an isolate. */
const REACH = 200;

/**
 * Judging a direction control means reading its line. In a text with more than this many, the rest
 * are shown without being judged, so that nobody can hang the dialog with a million of them.
 */
const MAX_JUDGED = 20_000;
const DIRECTION_CONTROL = /\p{Bidi_Control}/u;

const USES_JOINERS = scripts(
  "Arabic Hebrew Syriac Thaana Nko Adlam Mongolian Tibetan Myanmar Khmer Sinhala Devanagari " +
    "Bengali Gurmukhi Gujarati Oriya Tamil Telugu Kannada Malayalam",
);
const HAS_NO_SPACES = scripts("Thai Lao Khmer Myanmar");
const HAN = scripts("Han");
const MONGOLIAN = scripts("Mongolian");
const PICTURE = /[\p{Extended_Pictographic}\p{Emoji_Modifier}]/u;

/** England, Scotland and Wales: the only emoji that are spelled with tag characters. */
const FLAGS = ["gbeng", "gbsct", "gbwls"].map((code) =>
  String.fromCodePoint(0x1f3f4, ...[...code].map((it) => 0xe0000 + it.charCodeAt(0)), 0xe007f),
);

/** An isolate or an embedding with no other direction control inside it. */
const ISOLATE =
  /^(?:[\u2066-\u2068][^\n\u202a-\u202e\u2066-\u2069]+\u2069|[\u202a\u202b][^\n\u202a-\u202e\u2066-\u2069]+\u202c)/;

export function findInvisible(text: string): InvisibleRun[] {
  const runs: InvisibleRun[] = [];
  const excused = new Set<number>();
  let judged = 0;
  for (const { 0: character, index: from } of text.matchAll(CANDIDATES)) {
    if (excused.delete(from)) continue;
    const mayJudge = !DIRECTION_CONTROL.test(character) || judged++ < MAX_JUDGED;
    if (mayJudge && isLegitimate(text, from, character, excused)) continue;
    const last = runs.at(-1);
    if (last?.to === from) last.to += character.length;
    else runs.push({ from, to: from + character.length });
  }
  return runs;
}

/** @param excused gains the places of later characters that belong with this one */
function isLegitimate(text: string, at: number, character: string, excused: Set<number>): boolean {
  const end = at + character.length;
  const before = [...text.slice(Math.max(0, at - 2), at)].at(-1) ?? "";
  const after = [...text.slice(end, end + 2)][0] ?? "";
  const code = character.codePointAt(0) ?? 0;
  switch (character) {
    case "\r":
      return after === "\n";
    case "\u200b":
      return HAS_NO_SPACES.test(before) && HAS_NO_SPACES.test(after);
    case "\u200c":
    case "\u200d": {
      const joinsEmoji = PICTURE.test(after) && (PICTURE.test(before) || before === "\ufe0f");
      const isAlone = !/[\u200c\u200d]/.test(before);
      return (
        (character === "\u200d" && joinsEmoji) ||
        (isAlone && (USES_JOINERS.test(before) || USES_JOINERS.test(after)))
      );
    }
    case "\u034f":
      return USES_JOINERS.test(before) && before !== character;
    case "\ufe0e":
    case "\ufe0f":
      return PICTURE.test(before) || (/[\d#*]/.test(before) && after === "\u20e3");
    case "\u200e":
    case "\u200f":
    case "\u061c":
      return !/^[\u200e\u200f\u061c]{3}/.test(text.slice(at, at + 3)) && isLegitimateMark(text, at);
  }
  if ((code >= 0xfe00 && code <= 0xfe0d) || (code >= 0xe0100 && code <= 0xe01ef)) {
    return HAN.test(before);
  }
  if (code >= 0x180b && code <= 0x180f) return MONGOLIAN.test(before) && /\p{L}/u.test(before);
  const flag = FLAGS.find((it) => before === "\u{1f3f4}" && text.startsWith(it, at - 2));
  if (flag) {
    for (let tag = end; tag < at - 2 + flag.length; tag += 2) excused.add(tag);
    return true;
  }
  const isolate = ISOLATE.exec(text.slice(at, at + REACH))?.[0];
  if (!isolate || !isLegitimateIsolate(text, at, isolate)) return false;
  excused.add(at + isolate.length - 1);
  return true;
}

/**
 * A direction mark is legitimate beside right-to-left words, or at the edge of a line that has
 * some. Between Latin words or inside a number it can only change their order.
 */
function isLegitimateMark(text: string, at: number): boolean {
  const { left, right, letters } = surroundings(text, at, at + 1);
  if (splitsNumber(left, right) || !letters.some((it) => it === "rtl" || it === "none")) {
    return false;
  }
  return hasRightToLeftLetter(left + right);
}

/** Right-to-left words inside other text, or other text inside right-to-left words. */
function isLegitimateIsolate(text: string, at: number, isolate: string): boolean {
  const inside = isolate.slice(1, -1);
  const { left, right, letters } = surroundings(text, at, at + isolate.length);
  if (splitsNumber(left, inside) || splitsNumber(inside, right)) return false;
  if (hasRightToLeftLetter(inside)) return true;
  const staysInOrder = !/^[\u2067\u202b]/.test(isolate);
  return staysInOrder && letters.includes("rtl") && !letters.includes("ltr");
}

/** The rest of the line on each side, and which way the nearest letter there is written. */
function surroundings(text: string, from: number, to: number) {
  const visible = (part = "") => part.replace(CANDIDATES, "");
  const left = visible(
    text
      .slice(Math.max(0, from - REACH), from)
      .split("\n")
      .at(-1),
  );
  const right = visible(text.slice(to, to + REACH).split("\n")[0]);
  const letters = [/(\p{L})\P{L}*$/u.exec(left)?.[1], /\p{L}/u.exec(right)?.[0]].map((letter) =>
    letter === undefined ? "none" : RIGHT_TO_LEFT.test(letter) ? "rtl" : "ltr",
  );
  return { left, right, letters };
}

function hasRightToLeftLetter(text: string): boolean {
  return RIGHT_TO_LEFT.test(text.replace(/\P{L}/gu, ""));
}

function splitsNumber(left: string, right: string): boolean {
  return /\p{Nd}[.,:٫٬]?$/u.test(left.slice(-3)) && /^[.,:٫٬]?\p{Nd}/u.test(right);
}

const NAMES: Record<string, string> = {
  "\u00ad": "SHY",
  "\u061c": "ALM",
  "\u200b": "ZWSP",
  "\u200c": "ZWNJ",
  "\u200d": "ZWJ",
  "\u200e": "LRM",
  "\u200f": "RLM",
  "\u202a": "LRE",
  "\u202b": "RLE",
  "\u202c": "PDF",
  "\u202d": "LRO",
  "\u202e": "RLO",
  "\u2066": "LRI",
  "\u2067": "RLI",
  "\u2068": "FSI",
  "\u2069": "PDI",
  "\ufeff": "BOM",
};
const MAX_NAMED = 80;

/** What to draw in place of a run: Unicode's short names, and what any tag characters spell. */
export function nameInvisible(run: string): string {
  const parts = run.slice(0, MAX_NAMED).match(/[\u{e0020}-\u{e007e}]+|./gsu) ?? [];
  const names = parts.map((part) => {
    const codes = [...part].map((it) => it.codePointAt(0) ?? 0);
    const [code = 0] = codes;
    return code >= 0xe0020 && code <= 0xe007e
      ? `hidden “${String.fromCharCode(...codes.map((tag) => tag - 0xe0000))}”`
      : (NAMES[part] ?? `U+${code.toString(16).toUpperCase().padStart(4, "0")}`);
  });
  return names.join(" ") + (run.length > MAX_NAMED ? "…" : "");
}
