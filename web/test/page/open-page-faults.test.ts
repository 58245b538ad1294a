import { expect } from "vitest";
import { htmlOf } from "../../src/laptop";
import { choose, keptFormatting } from "../../src/page/formatting/kept-formatting";
import { ON } from "../../src/text";
import { knownBug } from "../known-bug";
import { merged, Reviewer } from "./support/reviewer";
import { Screen } from "./support/screen";

for (const [stop, text] of [
  ["an ordinal", "Er starb am 3. Oktober in Bonn."],
  ["a quotation", "Er sagte “Nein. Nie” und ging nach Bonn."],
] as const)
  knownBug(`two changes to a sentence with a stop in ${stop} have a card`, /their cards/, () => {
    const first = new Reviewer("first").rewrite(`[|${text}]`);
    const ana = new Reviewer("ana").receive(first).rewrite("[Er|Sie]");
    const ben = new Reviewer("ben").receive(first).rewrite("[Bonn|Köln]");

    expect(merged(ana, ben).cards().length, "their cards").toBe(1);
  });

knownBug(
  "bold words at a paragraph's end leave plain those that a colleague types there at once",
  /his words/,
  () => {
    const [ana, ben] = [new Screen("ana", keptFormatting), new Screen("ben", keptFormatting)];
    const type = (screen: Screen, key: string) =>
      screen.dispatch({ ...screen.state.replaceSelection(key), userEvent: "input.type" });
    type(ana, "Toll:");
    ben.receive(ana);
    ben.dispatch({ selection: { anchor: 5 } });
    ana.dispatch({ effects: choose.of({ bold: ON }) });

    type(ana, "A");
    type(ben, "B");

    ben.receive(ana);
    expect(htmlOf(ben.story.formatted()), "his words").toBe("<p>Toll:<strong>A</strong>B</p>");
  },
);
