import { expect, test } from "vitest";
import { htmlOf } from "../../src/laptop";
import { choose, keptFormatting } from "../../src/page/formatting/kept-formatting";
import { ON } from "../../src/text";
import { Screen } from "./support/screen";

function type(screen: Screen, keys: string): void {
  for (const key of keys)
    screen.dispatch({ ...screen.state.replaceSelection(key), userEvent: "input.type" });
}

/** The names decide whose words come first. */
function bothAfterToll(name: string, rest: string, isBold: boolean) {
  const [ana, other] = [new Screen("m", keptFormatting), new Screen(name, keptFormatting)];
  if (isBold) ana.dispatch({ effects: choose.of({ bold: ON }) });
  type(ana, `Toll:${rest}`);
  other.receive(ana);
  for (const screen of [ana, other]) screen.dispatch({ selection: { anchor: 5 } });
  return [ana, other] as const;
}

const lettersIn = (screen: Screen, tag: string) =>
  [...htmlOf(screen.story.formatted()).matchAll(new RegExp(`<${tag}>(.*?)</${tag}>`, "g"))]
    .map(([, words]) => words)
    .join("");

for (const name of ["a", "z"])
  for (const rest of ["", " up", "\nNext"]) {
    const place = `${name}, before ${JSON.stringify(rest)}`;

    test(`new styles leave plain the words that a colleague types there at once (${place})`, () => {
      const [ana, other] = bothAfterToll(name, rest, false);
      ana.dispatch({ effects: choose.of({ bold: ON, italic: ON }) });

      type(ana, "AAA");
      type(other, "BB");

      other.receive(ana);
      expect(lettersIn(other, "em").replace(/<.*?>/g, "")).toBe("AAA");
      expect(lettersIn(other, "strong").replace(/<.*?>/g, "")).toBe("AAA");
    });

    test(`plain words leave bold those that a colleague types there at once (${place})`, () => {
      const [ana, other] = bothAfterToll(name, rest, true);
      ana.dispatch({ effects: choose.of({ bold: undefined }) });

      type(ana, "AAA");
      type(other, "BB");

      other.receive(ana);
      expect(lettersIn(other, "strong")).toMatch(/^Toll:BB[^A]*$/);
    });
  }

test("words that are added to new bold ones later are bold, with no mark of their own", () => {
  const [ana, other] = bothAfterToll("z", "", false);
  ana.dispatch({ effects: choose.of({ bold: ON }) });
  type(ana, "AA");
  other.receive(ana);

  other.dispatch({ selection: { anchor: 7 } });
  type(other, "BB");

  expect(lettersIn(other, "strong")).toBe("AABB");
  expect(other.story.formatting.count).toBe(1);
});
