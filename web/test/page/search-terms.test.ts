import { expect, test } from "vitest";
import { bestHit, termOf, termsOf } from "../../src/page/search-terms";

test.each([
  ["«\u202fMacron\u202f»", "Macron"],
  ["10:30\u202fAM", "AM"],
  ["Apple\u200f", "Apple"],
  ["Bundes\u00adkanzler", "Bundeskanzler"],
  ["à l’Élysée", "Elysee"],
  ["เดินทางไปกรุงเทพวันนี้", "กรุงเทพ"],
])("%s is found by %s, whatever stands beside that word", (written, sought) => {
  expect([...termsOf(written)]).toEqual(expect.arrayContaining([...termsOf(sought)]));
  expect(bestHit(written, sought)).toBeDefined();
});

test.each(["UN", "Dell"])("%s with a possessive is not taken for an elided article", (name) => {
  expect(termOf(`${name}’s`)).toBe(termOf(name));
});
