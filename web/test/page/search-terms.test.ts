import { expect, test } from "vitest";
import { bestHit, ruledOutIn, termOf, termsOf } from "../../src/page/search-terms";

test.each([
  ["«\u202fMacron\u202f»", "Macron"],
  ["10:30\u202fAM", "AM"],
  ["Apple\u200f", "Apple"],
  ["Bundes\u00adkanzler", "Bundeskanzler"],
  ["L.Messi", "Messi"],
  ["J.K.Rowling", "JK Rowling"],
  ["J.O'Brien", "O'Brien"],
  ["U.S.와", "US"],
  ["$1,200m", "1200m"],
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

test.each([
  ["used", "use", "US"],
  ["using", "uses", "U.S"],
  ["aged", "ageing", "AG"],
  ["EVs", "EV", "eve"],
])("%s is a form of %s, and not of %s", (written, alike, other) => {
  expect(termOf(written)).toBe(termOf(alike));
  expect(termOf(written)).not.toBe(termOf(other));
});

test("a minus sign rules out a word that begins with a sign, but not a figure", () => {
  expect(ruledOutIn("-#MeToo -@ana -$TSLA -$5 -.5 --and")).toEqual(["-#MeToo", "-@ana", "-$TSLA"]);
});

test("any language's quotation marks make a phrase", () => {
  expect(ruledOutIn("-„die Wahl“ -« le vote » Ayr")).toEqual(["-„die Wahl“", "-« le vote »"]);
});
