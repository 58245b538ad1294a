import { Text } from "@codemirror/state";
import fc from "fast-check";
import { expect, test } from "vitest";
import { Query, SLICE_LENGTH } from "../../src/page/find/query";

function found(query: Query, text: string): string[] {
  return Array.from(query.matches(Text.of(text.split("\n"))), ({ from, to }) =>
    text.slice(from, to),
  );
}

test.each([
  ["a non-breaking space beside a quote", "O'Neil Jr", "O’Neil\u00a0Jr"],
  ["a soft hyphen and a zero-width space", "Johnson", "John\u00ads\u200bon"],
  ["a non-breaking hyphen", "F-16", "F\u201116"],
  ["a separate accent", "d'André", "d’Andre\u0301"],
  ["a ligature", "Griffin", "Gri\ufb03n"],
  ["Cyrillic letters in a Latin name", "Bob", "\u0412\u043eb"],
  ["a Persian keyboard's letters", "\u0643\u0631\u064a\u0645", "\u06a9\u0631\u06cc\u0645"],
  ["Arabic from a PDF", "\u0633\u0644\u0627\u0645", "\ufeb3\ufefc\ufee1"],
  ["half-width katakana", "データ", "ﾃﾞｰﾀ"],
  ["Hangul in parts", "서울", "서울".normalize("NFD")],
  ["a final sigma", "ΟΔΟΣ", "οδος"],
])("words with %s are found, and look the same", (_, typed, written) => {
  const query = new Query(typed, false, true);

  expect(found(query, `😀 ﬁ (${written}).`)).toEqual([written]);
  expect(query.looksLike(written)).toBe(true);
});

test.each([
  ["m2", "m²"],
  ["1", "½"],
  ["Rene", "Rene\u0301"],
  ["2-1", "2–1"],
  ["bot", "вот"],
  ["محمد", "مُحَمَّد"],
])("%s finds %s, which does not look the same", (typed, written) => {
  expect(found(new Query(typed), written)).toEqual([written]);
  expect(new Query(typed).looksLike(written)).toBe(false);
});

test("case and whole words count when they are asked for", () => {
  expect(found(new Query("us", true), "US us")).toEqual(["us"]);
  expect(found(new Query("son", false, true), "John\u00adson, sons, Son")).toEqual(["Son"]);
});

test.each([
  ["2", "41.2 2,850 2.5 1,2 .2 -2 2:30 1/2 2 400 2\u202f400 2’400 ٣٫2 12", 0],
  ["200", "1,200 1 200 200,000 200.5", 0],
  ["1,200", "1,200,000 21,200 1,200.5", 0],
  ["2", "2, 2. (2) £2 2% 2\t400 3-2 2019 2 12 said.2", 9],
  ["-2.5", "by -2.5, and -2.55", 1],
])("as a whole word, %s is no part of a longer figure in %j", (typed, text, count) => {
  expect(found(new Query(typed, false, true), text)).toHaveLength(count);
});

test("matches are those of a regular expression, wherever a slice ends", () => {
  const letters = (...unit: string[]) =>
    fc.string({ unit: fc.constantFrom(...unit), minLength: 1 });
  fc.assert(
    fc.property(
      letters("a", "á", "B", "😀", "\u00ad", "\n"),
      letters("a", "b", "😀"),
      fc.nat(12),
      (end, drawn, short) => {
        const words = [...drawn].slice(0, 2);
        const text = ".".repeat(SLICE_LENGTH - short) + end;
        const pattern = new RegExp(words.join("\u00ad*").replaceAll("a", "[aá]"), "giu");

        expect([...new Query(words.join("")).matches(Text.of(text.split("\n")))]).toEqual(
          Array.from(text.matchAll(pattern), (it) => ({
            from: it.index,
            to: it.index + it[0].length,
          })),
        );
      },
    ),
    { numRuns: 1000 },
  );
});

test.each([
  ["jonson", "johnson", "Jonson", "Johnson"],
  ["Jonson", "Johnson", "JONSON", "JOHNSON"],
  ["UN", "United Nations", "UN", "United Nations"],
  ["Police", "police", "Police", "police"],
  ["phone", "iPhone", "Phone", "iPhone"],
  ["a", "one", "A", "One"],
  ["mary jonson", "mary johnson", "Mary Jonson", "Mary Johnson"],
  ["mary jonson", "mary de johnson", "Mary JONSON", "Mary de JOHNSON"],
  ["o'brien-smith", "o'brian-smith", "O'Brien-Smith", "O'Brian-Smith"],
  ["police", "the police", "Police", "The police"],
])("replacing %s by %s turns %s into %s", (words, replacement, found, wanted) => {
  expect(new Query(words).replacementOf(found, replacement)).toBe(wanted);
});
