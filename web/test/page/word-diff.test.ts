import fc from "fast-check";
import { expect, test } from "vitest";
import { differences } from "../../src/page/sign-off/word-diff";

test("a changed figure is one difference, of that word", () => {
  expect(differences("Toll\nAt least 12 died.", "Toll\nAt least 14 died.")).toEqual([
    { from: 14, to: 16, removed: "12" },
  ]);
});

test("taking the differences back gives the old words, so none is left out", () => {
  const text = fc
    .array(fc.constantFrom("not", "guilty", " ", " ", "\n", "\r\n", ".", "😀", "判決", "\u200f"))
    .map((parts) => parts.join(""));
  fc.assert(
    fc.property(text, text, (old, now) => {
      const undone = differences(old, now).reduceRight(
        (words, { from, to, removed }) => words.slice(0, from) + removed + words.slice(to),
        now,
      );
      expect(undone).toBe(old);
    }),
    { numRuns: 2_000 },
  );
});
