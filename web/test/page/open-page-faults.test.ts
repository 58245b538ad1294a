import { expect, test } from "vitest";
import { knownBug } from "../known-bug";
import { merged, Reviewer } from "./support/reviewer";

function cardsAfterChangesTo(text: string): number {
  const first = new Reviewer("first").rewrite(`[|${text}]`);
  const ana = new Reviewer("ana").receive(first).rewrite("[Er|Sie]");
  const ben = new Reviewer("ben").receive(first).rewrite("[Bonn|Köln]");
  return merged(ana, ben).cards().length;
}

test("two changes to a sentence with a stop in an ordinal have a card", () => {
  expect(cardsAfterChangesTo("Er starb am 3. Oktober in Bonn.")).toBe(1);
});

for (const [stop, text] of [
  ["a quotation", "Er sagte “Nein. Nie” und ging nach Bonn."],
  ["an abbreviation that the page does not know", "Er traf Oberstlt. Weiß in Bonn."],
] as const)
  knownBug(`two changes to a sentence with a stop in ${stop} have a card`, /their cards/, () => {
    expect(cardsAfterChangesTo(text), "their cards").toBe(1);
  });

knownBug(
  "one check closes a long sentence that a colleague has partly checked",
  /still open/,
  () => {
    const first = new Reviewer("first").rewrite(`[|Begin ${"and so on ".repeat(300)}end.]`);
    const writers = [1506, 1306, 1806, 2306, 2406].map((at, index) => {
      const writer = new Reviewer(`w${index}`).receive(first);
      writer.splice(at, 0, "x ");
      return writer;
    });
    const eva = new Reviewer("eva").receive(...writers.slice(0, 4)).check(true);

    const eli = new Reviewer("eli").receive(eva, ...writers).check(true);

    expect(eli.cards().length, "the cards that are still open").toBe(0);
  },
);
