/**
 * Where sentences begin and end. The rule is our own, because `Intl.Segmenter` differs between
 * browsers and breaks at "Mr.", and every screen must have the same cards.
 *
 * When it cannot tell, it does not break: a sentence that is taken to be too long may get a card
 * that nobody needed, while one that is too short may miss one.
 */

export interface Range {
  readonly from: number;
  readonly to: number;
}

const BREAKS = "\\n\\v\\f\\r\\u0085\\u2028\\u2029";
/** Chinese and Japanese stops, which need no space after them. */
const WIDE_STOPS = "。！？｡";
/** With Arabic, Urdu, Devanagari, Armenian, Ethiopic, Burmese and Khmer stops. */
const STOPS = `.!?؟۔।॥։።፧။។${WIDE_STOPS}`;
/** Quotation marks, brackets, and the direction marks that right-to-left text puts after a stop. */
const CLOSERS = "\"'”’»›)\\]」』）】》\\u200e\\u200f\\u061c";

export const LINE_BREAK = new RegExp(`[${BREAKS}]`);
const POSSIBLE_END = new RegExp(`[${BREAKS}]|([${STOPS}]+)([${CLOSERS}]*)`, "g");
const WIDE_STOP = new RegExp(`[${WIDE_STOPS}]`);
const MAY_END = new RegExp(`[${BREAKS}${STOPS}]`);
export const IN_ENDING = new RegExp(`[${STOPS}${CLOSERS}]`);
const CLOSER = new RegExp(`[${CLOSERS}]`);
const NOT_SPACE = /[^\s\u0085]/g;
export const SPACE = /[\s\u0085]/;

const ABBREVIATIONS = new Set(
  `mr mrs ms messrs mme mlle dr prof rev hon st sr sra jr gov sen sens rep reps pres sec amb atty
  gen lt col maj capt cmdr adm sgt cpl pvt brig det insp supt msgr fr
  jan feb aug sep sept oct nov dec mt ft ave blvd rd inc corp co ltd pty pte bros dept univ assn
  vs etc approx est cf vol pp bzw ca nr
  abs bspw ehem evtl ggf hr hl inkl mio mrd okt dez sog str usw vgl zzgl dipl ing mag
  mgr av bd env janv févr juil déc srta dra ud uds lic avda gral pág núm dña exmo exma eng
  sig dott avv geom dhr mevr drs ir blz bijv kl jf ul tzw np tys mln mld gén doç
  ул тов гр проф акад руб тыс млн млрд св пр κκ
  ala ariz calif colo conn fla ga kan ky md mich minn mont neb nev okla tenn va vt wis wyo`.split(
    /\s+/,
  ),
);
/** States whose short names are also words, so they are abbreviations only with a capital. */
const CAPITALISED = /(?:^|\P{L})(?:Ark|Del|Ill|Ind|La|Mass|Miss|Mo|Ore|Pa|Tex|Wash)$/u;
/** These are also words that end sentences, so they are abbreviations only before a figure. */
const BEFORE_FIGURES = new Set(["no", "nos", "art", "fig", "mar", "apr", "jun", "jul"]);
/** An ordinal has a stop in German and many other languages. After one of these a short figure is seldom anything else. */
const ORDINAL =
  /(?:^|\P{L})(?:[aiz]u?m|vom|beim|zur|ins|de[rnms]|die|das|[sk]?ein(?:e[mnrs]?)?|ihr(?:e[mnrs]?)?|ab|bis|seit|und|dne|dňa|od|dana)\s(?:\d{1,3}|[IVX]{1,5})$/iu;
/** The rule looks no further back than this from a stop. */
export const LOOK_BEHIND = 16;

/** Nothing before a space, or further back than this, bears on `sentencesOf` from some unit on. */
export const CONTEXT = 2 * LOOK_BEHIND;

/** What a UTF-16 unit is to the rule. A break is a space too. */
export const Unit = { OTHER: 1, CLOSER: 2, STOP: 3, BREAK: 4, SPACE: 5 } as const;
const kinds = new Uint8Array(1 << 16);

export function kindOf(unit: number): number {
  if (kinds[unit] === 0) {
    const text = String.fromCharCode(unit);
    if (LINE_BREAK.test(text)) kinds[unit] = Unit.BREAK;
    else if (MAY_END.test(text)) kinds[unit] = Unit.STOP;
    else if (SPACE.test(text)) kinds[unit] = Unit.SPACE;
    else kinds[unit] = CLOSER.test(text) ? Unit.CLOSER : Unit.OTHER;
  }
  return kinds[unit] as number;
}

/** The sentences of `text` from `from` on, without the spaces around them. What comes before is only context. O(its length). */
export function sentencesOf(text: string, from = 0): Range[] {
  return split(text, endsSentence, from);
}

/** Whether a unit may be among the stops and closers that end a sentence. */
export function isInEnding(kind: number): boolean {
  return kind === Unit.STOP || kind === Unit.CLOSER;
}

/** As `sentencesOf`, but it breaks when it cannot tell: at any stop before a space, unless a lone "Dr." would be left. */
export function possibleSentencesOf(text: string): Range[] {
  return split(
    text,
    (_, at, stops, closers, start) =>
      endsSentence(text, at, stops, closers) ||
      (SPACE.test(text.charAt(at + stops.length + closers.length)) &&
        (SPACE.test(text.slice(start, at).trim()) || !followsAbbreviation(text, at, ""))),
  );
}

function split(
  text: string,
  ends: (text: string, at: number, stops: string, closers: string, start: number) => boolean,
  first = 0,
): Range[] {
  const sentences: Range[] = [];
  let start = first;
  const endAt = (end: number) => {
    let [from, to] = [start, end];
    while (from < to && SPACE.test(text.charAt(from))) from++;
    while (from < to && SPACE.test(text.charAt(to - 1))) to--;
    if (from < to) sentences.push({ from, to });
    start = end;
  };
  // The first unit may be in the middle of an ending.
  let skipped = first;
  while (
    skipped > Math.max(0, first - LOOK_BEHIND) &&
    isInEnding(kindOf(text.charCodeAt(skipped - 1)))
  )
    skipped--;
  for (const match of text.slice(skipped).matchAll(POSSIBLE_END)) {
    const { 0: whole, 1: stops, 2: closers = "" } = match;
    const at = skipped + match.index;
    if (stops === undefined || ends(text, at, stops, closers, start)) endAt(at + whole.length);
  }
  endAt(text.length);
  return sentences;
}

/** Whether a sentence ends inside `text`, whatever may come before it and after it. */
export function hasFirmEnd(text: string): boolean {
  if (!MAY_END.test(text)) return false;
  const { length } = text.trimEnd();
  for (const { index, 0: whole, 1: stops, 2: closers = "" } of text.matchAll(POSSIBLE_END)) {
    if (stops === undefined) return true;
    const hasContext = index >= LOOK_BEHIND && index + whole.length < length;
    if (hasContext && endsSentence(text, index, stops, closers)) return true;
  }
  return false;
}

/** Whether the `stops` at `at`, with the `closers` after them, end a sentence. It reads on to the first unit that is no space. */
export function endsSentence(text: string, at: number, stops: string, closers: string): boolean {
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
  return !followsAbbreviation(text, at, next);
}

/** A sweep asks about each stop once for every edit near it. */
const answers = new Map<string, boolean>();
const MAX_ANSWERS = 256;

function followsAbbreviation(text: string, at: number, next: string): boolean {
  if (at === 0) return false;
  const before = text.slice(Math.max(0, at - LOOK_BEHIND), at);
  if (/\d/.test(next)) return endsInAbbreviation(before, true);
  let answer = answers.get(before);
  if (answer === undefined) {
    if (answers.size === MAX_ANSWERS) answers.clear();
    answer = endsInAbbreviation(before, false);
    answers.set(before, answer);
  }
  return answer;
}

function endsInAbbreviation(before: string, isBeforeFigure: boolean): boolean {
  const word = /[\p{L}\p{M}\p{N}.'’]*$/u.exec(before)?.[0].toLowerCase() ?? "";
  // An initial, or the last letters of "U.S." or "Ph.D.".
  if (/^\p{L}$|\p{L}\.\p{L}{1,2}$/u.test(word) || CAPITALISED.test(before)) return true;
  if (ORDINAL.test(before)) return true;
  return ABBREVIATIONS.has(word) || (isBeforeFigure && BEFORE_FIGURES.has(word));
}
