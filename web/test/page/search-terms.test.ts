import { expect, test } from "vitest";
import { bestHit, termOf, termsOf } from "../../src/page/search-terms";

test.each([
  ["«\u202fMacron\u202f»", "Macron"],
  ["10:30\u202fAM", "AM"],
  ["Apple\u200f", "Apple"],
  ["Bundes\u00adkanzler", "Bundeskanzler"],
  ["FLOOD_INQUIRY", "inquiry"],
  ["à l’Élysée", "Elysee"],
  ["เดินทางไปกรุงเทพวันนี้", "กรุงเทพ"],
])("%s is found by %s, whatever stands beside that word", (written, sought) => {
  expect([...termsOf(written)]).toEqual(expect.arrayContaining([...termsOf(sought)]));
  expect(bestHit(written, sought)).toBeDefined();
});

test.each([
  ["政府はインフルエンザワクチンを承認した。", "ワクチン"],
  ["대통령이 서울에서 회견을 열었다.", "서울"],
])("%s is opened at %s, which is part of a longer word", (written, sought) => {
  const hit = bestHit(written, sought);

  expect(written.slice(hit?.from, hit?.to)).toContain(sought.slice(0, 2));
});

test.each(["UN", "Dell"])("%s with a possessive is not taken for an elided article", (name) => {
  expect(termOf(`${name}’s`)).toBe(termOf(name));
});
