import { expect, test } from "vitest";
import { htmlOf, ON } from "../../src/text";
import { HeadlessWriter } from "./support/headless-writer";
import { PROSE, TABLE, UndoOracle } from "./support/undo-oracle";
import { Writing } from "./support/writing";

const STORIES = Number(process.env.STORIES ?? 150);
const TURNS = 40;

/** Two people with a text that neither can undo. Its lines with tabs are rows, and each sees the other's deeds at once. */
function twoWith(text: string) {
  const cleo = new HeadlessWriter("cleo", (story) => {
    story.insert(0, text);
    for (const { index, 0: row } of text.matchAll(/.*\t.*/g))
      story.mark({ from: index, to: index + row.length, style: "row", value: ON });
  });
  const [ana, ben] = [new HeadlessWriter("ana", cleo), new HeadlessWriter("ben", cleo)];
  const inTurn = (...deeds: (() => unknown)[]) => {
    for (const deed of deeds) {
      deed();
      ana.receive(ben);
      ben.receive(ana);
    }
    return ana.text();
  };
  return { ana, ben, inTurn };
}

test.each([
  ["prose", PROSE],
  ["a table", TABLE],
  ["prose around a table", `ko090 ka091\n${TABLE}\n${PROSE}`],
])(
  "in %s, no undo or redo of two people's random edits joins, doubles or moves words, or takes back the other's",
  async (_, text) => {
    const counts = { made: 0, skipped: 0 };
    for (let story = 0; story < STORIES; story++) {
      const { ana, ben, inTurn } = twoWith(text);
      const random = new Writing(1_000_003 * Number(process.env.SEED) + story);
      const oracle = new UndoOracle(text, random);
      try {
        for (let turn = 0; turn < TURNS; turn++) {
          await (random.below(2) ? oracle.turn("ana", ana) : oracle.turn("ben", ben));
          const rows = inTurn(() => {}).match(/.*\t.*/g) ?? [];
          expect(htmlOf(ana.story.formatted()).split("<tr>")).toHaveLength(rows.length + 1);
        }
      } catch (cause) {
        throw new Error(`Story ${story}:\n${oracle.log.join("\n")}`, { cause });
      }
      counts.made += oracle.counts.made;
      counts.skipped += oracle.counts.skipped;
    }
    expect(counts.skipped).toBeGreaterThan(STORIES);
    expect(counts.made).toBeGreaterThan(counts.skipped);
  },
);

test("all that one person did can be undone and redone with no notice, while another edits other paragraphs", async () => {
  for (let story = 0; story < STORIES; story++) {
    const own = `${TABLE}\n${PROSE}`;
    const { ana, ben, inTurn } = twoWith(`Ben's lines.\nA line between.\n${own}`);
    const random = new Writing(1_000_003 * Number(process.env.SEED) + story);
    const herText = () => ana.text().split("A line between.\n")[1] ?? "";
    const oracle = new UndoOracle(own, random);
    const hers = new Proxy(ana, {
      get: (_, name: "text" | "reverse") => (name === "text" ? herText : ana[name].bind(ana)),
    });
    const meanwhile = () =>
      inTurn(
        () => {},
        () => ben.typeAfter("Ben's", random.pick([" new", "\n"])),
      );
    for (let turn = 0; turn < 10; turn++) {
      await oracle.turn("ana", hers);
      meanwhile();
    }
    for (let turn = 0; turn < 20; turn++) inTurn(() => ana.reverse("redo"));
    const last = herText();

    for (const [direction, wanted] of [
      ["undo", own],
      ["redo", last],
    ] as const) {
      for (let turn = 0; turn < 20; turn++) {
        ana.reverse(direction);
        expect(ana.notice()).toBe("");
        meanwhile();
      }
      expect(herText()).toBe(wanted);
    }
  }
});

test("undoing Replace all leaves the matches that a colleague has deleted or rewritten, and names them", () => {
  const { ana, ben, inTurn } = twoWith(
    "Jonson spoke.\nJonson and Jonson.\nEnd, said Jonson, and Jonson left.",
  );

  const text = inTurn(
    () => ana.replaceAll("Jonson", "Johnson"),
    () => ben.deleteLine("Johnson and"),
    () => ben.replace("Johnson left", "“the minister” left"),
    () => ana.reverse("undo"),
  );

  expect(text).toBe("Jonson spoke.\nEnd, said Jonson, and “the minister” left.");
  expect(ana.notice()).toMatch(/^Only a part was undone.*the minister/);
  expect(inTurn(() => ana.reverse("redo"))).toBe(
    "Johnson spoke.\nEnd, said Johnson, and “the minister” left.",
  );
  expect(ana.notice()).toBe("");
});

test("the parts that are undone get their own formatting back, though an earlier part is skipped", () => {
  const { ana, ben, inTurn } = twoWith("A x one.\nB x two.\nC x three.");
  ben.story.mark({ from: 11, to: 12, style: "italic", value: ON });
  ben.story.mark({ from: 20, to: 21, style: "superscript", value: ON });

  inTurn(
    () => {},
    () => ana.replaceAll(" x", ""),
    () => ben.deleteLine("B"),
    () => ana.reverse("undo"),
  );

  expect(htmlOf(ana.story.formatted())).toBe("<p>A x one.</p>\n<p>C <sup>x</sup> three.</p>");
});

test.each([
  ["replaces it", "9,900", "9,975", "9,975"],
  ["changes a digit of it", "00", "75", "9,975"],
  ["adds a digit to it", " votes", "1 votes", "9,9001"],
])(
  "a changed figure is not undone once a colleague %s, but the edit before it is",
  (_, old, typed, left) => {
    const { ana, ben, inTurn } = twoWith("Tories got 9,850 votes.\nEnd.");

    const text = inTurn(
      () => ana.replace("End", "Ends"),
      () => ana.replace("9,850", "9,900"),
      () => ben.replace(old, typed),
      () => ana.reverse("undo"),
    );

    expect(text).toBe(`Tories got ${left} votes.\nEnds.`);
    expect(ana.notice()).toMatch(/^That edit was not undone/);
    expect(inTurn(() => ana.reverse("undo"))).toBe(`Tories got ${left} votes.\nEnd.`);
  },
);

test("nor is it after its paragraph has been deleted and brought back", () => {
  const { ana, ben, inTurn } = twoWith("At least 12 died.\nEnd.");

  const text = inTurn(
    () => ana.replace("12", "14"),
    () => ben.typeAfter("14", "0"),
    () => ana.deleteLine("At least"),
    () => ana.reverse("undo"),
    () => ana.reverse("undo"),
  );

  expect(text).toBe("At least 140 died.\nEnd.");
});

test("an undo of words that a colleague has deleted says so, and leaves the edit before them", () => {
  const { ana, ben, inTurn } = twoWith("One.\nTwo.");

  const text = inTurn(
    () => ana.replace("One", "First"),
    () => ana.typeAfter("Two.", " Three."),
    () => ben.replace(" Three.", ""),
    () => ana.reverse("undo"),
  );

  expect(text).toBe("First.\nTwo.");
  expect(ana.notice()).toMatch(/^That edit was not undone/);
});

test("a cleared cell is not refilled once its column is gone, though its row was deleted and brought back", () => {
  const { ana, ben, inTurn } = twoWith("Party\tVotes\tSeats\nTory\t9,850\t");

  const text = inTurn(
    () => ana.replace("9,850", ""),
    () => ben.command("Votes", "Delete the column"),
    () => ana.command("Tory", "Delete the row"),
    () => ana.reverse("undo"),
    () => ana.reverse("undo"),
  );

  expect(text).toBe("Party\tSeats\nTory\t");
});

test("a paragraph is not redone into the next, once a colleague has deleted the one above it", () => {
  const { ana, ben, inTurn } = twoWith("One.\nThree.");

  const text = inTurn(
    () => ana.typeAfter("One.", "\nTwo."),
    () => ana.reverse("undo"),
    () => ben.deleteLine("One."),
    () => ana.reverse("redo"),
  );

  expect(text).toBe("Three.");
});

test("a paragraph that comes back gives no style to the one that is now after it", () => {
  const { ana, ben, inTurn } = twoWith("One.\nTwo.\nA\tB");

  inTurn(
    () => ana.deleteLine("One."),
    () => ben.deleteLine("Two."),
    () => ana.reverse("undo"),
  );

  expect(htmlOf(ana.story.formatted())).toBe(
    "<p>One.</p>\n<table><tr><td>A</td><td>B</td></tr></table>",
  );
});

test("a slip that its own writer deleted at once neither costs an undo nor stops one", () => {
  const { ana, ben, inTurn } = twoWith("One.");

  const text = inTurn(
    () => ana.typeAfter("One.", " Two more."),
    () => ben.typeAfter("Two", "x\b"),
    () => ana.typeAfter("One", "y\b"),
    () => ana.reverse("undo"),
  );

  expect([text, ana.notice()]).toEqual(["One.", ""]);
});

test("a sentence is undone though a colleague has written the next one", () => {
  const { ana, ben, inTurn } = twoWith("One.");

  const text = inTurn(
    () => ana.typeAfter("One.", " Two."),
    () => ben.typeAfter("Two.", " Three."),
    () => ana.reverse("undo"),
  );

  expect([text, ana.notice()]).toEqual(["One. Three.", ""]);
});
