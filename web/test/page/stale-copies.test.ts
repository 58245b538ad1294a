import { Text } from "@codemirror/state";
import { expect, test, vi } from "vitest";
import { changesThatCopiesLack } from "../../src/page/review/stale-copies";
import { Screen } from "./support/screen";

const TOLL = "At least 12 people died.";
const PARAGRAPH = `Police came. ${TOLL}`;

function change(screen: Screen, old: string, insert: string, nth: "first" | "last" = "last"): void {
  const from = nth === "last" ? screen.text.lastIndexOf(old) : screen.text.indexOf(old);
  screen.seconds += 10;
  screen.dispatch({ changes: { from, to: from + old.length, insert } });
}

/** Ben pastes `copied` at the top while Ana changes the original. Everybody then has both. */
function afterCopying(copied: string, old: string, wanted: string) {
  const [ana, ben, cleo] = ["ana", "ben", "cleo"].map((user) => new Screen(user)) as [
    Screen,
    Screen,
    Screen,
  ];
  change(cleo, "", `Lisbon shook.\n${PARAGRAPH}\nMore follows.`);
  for (const each of [ana, ben]) each.receive(cleo);
  change(ana, old, wanted);
  change(ben, "", `${copied}\n`, "first");
  ben.receive(ana);
  cleo.receive(ben);
  return { ben, cleo };
}

/** Whose changes a delete of the third line would lose. */
function lostWithTheOriginal(screen: Screen, user: string): string[] {
  const doc = Text.of(screen.text.split("\n"));
  const lost = changesThatCopiesLack(screen.story, doc, doc.line(3), user);
  return [...new Set(lost.map(({ author }) => author.user))];
}

test.each([
  ["a corrected figure", PARAGRAPH, "12", "14"],
  ["a corrected figure, in one copied sentence", TOLL, "12", "14"],
  ["a deleted word", PARAGRAPH, "At least ", ""],
  ["a deleted sentence", PARAGRAPH, "Police came. ", ""],
  ["an added sentence", PARAGRAPH, "died.", "died. Two are missing."],
])("a copy lacks %s, whoever deletes the original", (_, copied, old, wanted) => {
  const { ben, cleo } = afterCopying(copied, old, wanted);

  expect(lostWithTheOriginal(ben, "ben")).toEqual(["ana"]);
  expect(lostWithTheOriginal(cleo, "cleo")).toEqual(["ana"]);
});

test("a copy that was reworded still lacks the correction", () => {
  const { ben } = afterCopying(PARAGRAPH, "12", "14");

  change(ben, "died", "drowned", "first");

  expect(lostWithTheOriginal(ben, "ben")).toEqual(["ana"]);
});

test.each([
  ["has the correction too", "12", "14"],
  ["is gone", `${PARAGRAPH}\n`, ""],
])("nothing is lost if the copy %s", (_, old, wanted) => {
  const { ben } = afterCopying(PARAGRAPH, "12", "14");

  change(ben, old, wanted, "first");
  if (wanted === "") change(ben, "", "Top.\n", "first");

  expect(lostWithTheOriginal(ben, "ben")).toEqual([]);
});

test("nothing is lost if other words were pasted, or the corrected ones", () => {
  for (const copied of ["Police came.", "Police came. At least 14 people died."])
    expect(lostWithTheOriginal(afterCopying(copied, "12", "14").ben, "ben")).toEqual([]);
});

test("nothing is lost if the copy has a sentence that was added", () => {
  const { ben } = afterCopying(`${PARAGRAPH} Two are missing.`, "died.", "died. Two are missing.");

  expect(lostWithTheOriginal(ben, "ben")).toEqual([]);
});

test("a sentence that thousands of pastes repeat is compared with each changed one only once", () => {
  const [ana, ben] = [new Screen("ana"), new Screen("ben")];
  const lines = 1_000;
  change(ben, "", `${TOLL}\n`.repeat(lines));
  ana.receive(ben);
  for (let line = 0; line < lines; line++) change(ana, " 12 ", ` ${100 + line} `, "first");
  const { length } = ana.text;
  for (let line = 0; line < lines; line++) change(ben, "", `${TOLL}\n`);
  ben.receive(ana);
  const doc = Text.of(ben.text.split("\n"));
  const lookUps = vi.spyOn(Set.prototype, "has");

  const lost = changesThatCopiesLack(ben.story, doc, { from: 0, to: length }, "ben");

  const { calls } = lookUps.mock;
  const compared = calls.filter(([words]) => typeof words === "string").length;
  lookUps.mockRestore();
  expect(lost.length).toBeGreaterThanOrEqual(lines);
  expect(compared).toBeLessThan(20 * lines);
});
