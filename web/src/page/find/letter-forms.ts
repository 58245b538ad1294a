/**
 * Two ways to compare words. Find uses the loose one, so that it misses nothing. Replace all changes
 * matches that the user has not seen, so it uses the strict one.
 */

/** With the Arabic tatweel, which only stretches a word. */
const INVISIBLE = /[\p{Default_Ignorable_Code_Point}\u0640]/gu;
/** Raised and lowered characters, fractions and circled figures: Unicode folds them, but "m²" is not "m2". */
const NOT_SET_APART = /[^\p{No}\p{Lm}ªº™⁺-⁾₊-₎]|[ｰﾞﾟ]/gu;
/** Those of Latin, Greek and Cyrillic, and the optional vowels of Hebrew and Arabic. */
const ACCENTS = /(?=\p{Mn})[\u0300-\u06ff]/gu;

/** Each character of a group is drawn like its first. The letters after a Latin one are Cyrillic or Greek. */
const LOOK_ALIKES = [
  "'‘’‚‛ʼ′׳",
  '"“”„‟״',
  "-\u2010\u2212",
  "–\u2012",
  "—\u2015",
  ...["A\u0410\u0391", "B\u0412\u0392", "C\u0421", "E\u0415\u0395", "H\u041d\u0397"],
  ...["I\u0406\u0399", "J\u0408", "K\u041a\u039a", "M\u041c\u039c", "N\u039d", "O\u041e\u039f"],
  ...["P\u0420\u03a1", "S\u0405", "T\u0422\u03a4", "X\u0425\u03a7", "Y\u03a5", "Z\u0396"],
  ...["a\u0430", "c\u0441", "e\u0435", "i\u0456", "j\u0458", "o\u043e\u03bf", "p\u0440"],
  ...["s\u0455", "x\u0445", "y\u0443"],
  // A cedilla and a comma below, as in Romanian.
  "\u0327\u0326",
  // Arabic and Persian keyboards have their own kaf, yeh and figures.
  "\u0643\u06a9",
  "\u064a\u06cc",
  ...Array.from({ length: 10 }, (_, digit) => String.fromCharCode(0x660 + digit, 0x6f0 + digit)),
];

const FIRST_ALIKE = firstOfEach(LOOK_ALIKES);
const FIRST_ALIKE_IN_ANY_CASE = firstOfEach(LOOK_ALIKES.map(lowerCase));
const searchForms = { cased: new Map<string, string>(), uncased: new Map<string, string>() };

/** The loose form: no accents, and one kind of dash and figure. It is that of each character in turn. */
export function searchForm(text: string, matchesCase: boolean): string {
  const known = matchesCase ? searchForms.cased : searchForms.uncased;
  const alike = matchesCase ? FIRST_ALIKE : FIRST_ALIKE_IN_ANY_CASE;
  const form = text.replace(/\P{ASCII}/gu, (character) => {
    let loose = known.get(character);
    if (loose === undefined) {
      const bare = character.normalize("NFKD").replace(INVISIBLE, "").replace(ACCENTS, "");
      loose = Array.from(matchesCase ? bare : lowerCase(bare), (it) => alike.get(it) ?? it)
        .join("")
        .replace(/\p{Pd}/gu, "-");
      known.set(character, loose);
    }
    return loose;
  });
  return (matchesCase ? form : form.toLowerCase()).replaceAll("\t", " ");
}

/** The strict comparison: whether the two are drawn alike, whichever characters they are made of. */
export function looksTheSame(one: string, other: string, matchesCase: boolean): boolean {
  if (one === other) return true;
  const cased = (letter: string) => (matchesCase ? letter : lowerCase(letter));
  const shape = (letter: string) => cased(FIRST_ALIKE.get(letter) ?? letter);
  const isAlike = (a: string, b = "") => cased(a) === cased(b) || shape(a) === shape(b);
  const [these, those] = [drawn(one), drawn(other)];
  return these.length === those.length && these.every((letter, at) => isAlike(letter, those[at]));
}

function drawn(text: string): string[] {
  const unfolded = text.replace(NOT_SET_APART, (character) => character.normalize("NFKD"));
  return [...unfolded.replace(INVISIBLE, "").normalize("NFD")];
}

/** Greek has a second small sigma, for the end of a word. */
function lowerCase(text: string): string {
  return text.toLowerCase().replaceAll("ς", "σ");
}

function firstOfEach(groups: string[]): Map<string, string> {
  return new Map(groups.flatMap((group) => [...group].map((it) => [it, group.charAt(0)] as const)));
}
