import { afterEach, expect, test } from "vitest";
import { PROSE, TABLE, UndoOracle, type Writer } from "../page/support/undo-oracle";
import { Writing } from "../page/support/writing";
import { arrive, forgive, savedText } from "./support/fixtures";
import { clickCell, command, copiedRow, hasRows, twoWithRows } from "./support/spreadsheet";
import { savedHtml } from "./support/suggesting";
import type { Tab } from "./support/tab";
import { replace, twoWith } from "./support/two-writers";

// Chromium reports the styles in pasted HTML, though that is only parsed.
afterEach(() => forgive(/inline style/));

const TURNS = 40;
const ROWS = "Party|Votes|Seats\nTory|9,850|22\nLiberal|4,120|8";
const SKIPPED = /^(That edit was not|Only a part was) (un|re)done/;

function writerAt(tab: Tab): Writer {
  const typeAfter = async (word: string, typed: string) => {
    await tab.caretAfter(word);
    await tab.type(typed);
  };
  return {
    text: () => tab.text(),
    notice: async () =>
      (await tab.page.locator(".notice").allTextContents()).find((it) => SKIPPED.test(it)) ?? "",
    replace: (words, typed) => replace(tab, words, typed),
    typeAfter,
    async typeInNextCell(word, typed) {
      await tab.caretAfter(word);
      await tab.press("Tab");
      await tab.type(typed);
    },
    async deleteLine(firstWord) {
      await tab.select(firstWord);
      await tab.read();
      for (const key of ["Home", "Shift+End", "Shift+ArrowRight", "Delete"]) await tab.press(key);
    },
    async replaceAll(old, typed) {
      await tab.find(old, typed);
      await tab.button("Replace all").click();
      await tab.press("Escape");
    },
    async command(word, name, typed) {
      await tab.caretAfter(word);
      await command(tab, name);
      await tab.type(typed);
    },
    reverse: (direction) => tab.button(direction === "undo" ? "Undo my last edit" : "Redo").click(),
  };
}

test("no undo or redo of two people's random edits joins, doubles or moves words, or takes back the other's", async ({
  onTestFailed,
}) => {
  const [ana, ben] = await twoWithRows(TABLE.replaceAll("\t", "|"));
  const cleo = await arrive("cleo");
  await cleo.press("ControlOrMeta+End");
  await cleo.press("Enter", 2);
  await cleo.paste(PROSE);
  const text = `${TABLE}\n${PROSE}`;
  await hasRows(text, ana, ben);
  await cleo.page.close();
  const random = new Writing(Number(process.env.SEED));
  const oracle = new UndoOracle(text, random);
  onTestFailed(() => console.error(oracle.log.join("\n")));
  const writers = [
    ["ana", ana, ben, writerAt(ana)],
    ["ben", ben, ana, writerAt(ben)],
  ] as const;

  for (let turn = 0; turn < TURNS; turn++) {
    const [name, tab, other, writer] = random.pick(writers);
    await oracle.turn(name, writer);
    await other.shows(await tab.text());
  }

  await expect.poll(savedText).toBe(await ana.text());
  expect(oracle.counts.made + oracle.counts.skipped).toBeGreaterThan(0);
}, 240_000);

test("undoing a new row or column leaves it once a colleague has filled a cell of it, and says so", async () => {
  const [ana, ben] = await twoWithRows(ROWS);
  await ana.caretAfter("Seats");
  await command(ana, "Add a column after");
  await ana.caretAfter("4,120");
  await command(ana, "Add a row below");
  await ana.type("Green");
  await hasRows("Party|Votes|Seats|\nTory|9,850|22|\nLiberal|4,120|8|\nGreen|||", ben);
  for (const [row, column, figure] of [
    [3, 1, "2,000"],
    [1, 3, "4"],
  ] as const) {
    await clickCell(ben, row, column);
    await ben.type(figure);
  }
  await ana.shows(await ben.text());

  await ana.press("Control+z", 3);

  await ana.page.getByText("That edit was not undone.").waitFor();
  await hasRows("Party|Votes|Seats|\nTory|9,850|22|4\nLiberal|4,120|8|\n|2,000||");
});

test("a redo leaves a colleague's two figures in one row", async () => {
  const [ana, ben] = await twoWithRows(ROWS);
  await ana.caretAfter("4,120");
  await ana.paste(copiedRow("West||320"));
  await hasRows(`${ROWS}\nWest||320`, ben);
  await clickCell(ben, 3, 1);
  await ben.type("7");
  await hasRows(`${ROWS}\nWest|7|320`, ana);
  await ana.press("Control+z");
  await ana.page.getByText("That edit was not undone.").waitFor();
  for (const key of ["Home", "9"]) await ben.press(key);
  await hasRows(`${ROWS}\n9West|7|320`, ana);

  await ana.press("Control+y");

  expect(await ana.text()).toBe(`${ROWS}\n9West|7|320`.replaceAll("|", "\t"));
});

test("the browser's own Undo command leaves a figure that a colleague has changed again", async () => {
  const [ana, ben] = await twoWith("Tories got 9,850 votes.");
  await replace(ana, "9,850", "9,900");
  await ben.shows("Tories got 9,900 votes.");
  await replace(ben, "9,900", "9,975");
  await ana.shows("Tories got 9,975 votes.");

  await ana.editor.evaluate((editor) => {
    const command = { inputType: "historyUndo", bubbles: true, cancelable: true, composed: true };
    editor.dispatchEvent(new InputEvent("beforeinput", command));
  });

  await ana.page.getByText("changed, deleted or built on “9,975”").waitFor();
  expect(await ana.text()).toBe("Tories got 9,975 votes.");
});

test("a cut is not undone while its paste stays, which a colleague has corrected", async () => {
  const [ana, ben] = await twoWith("At least 12 died.\nPolice came.\n");
  await ana.editor.getByText("At least 12 died.").click({ clickCount: 3 });
  for (const key of ["x", "End", "v"]) await ana.press(`ControlOrMeta+${key}`);
  await ben.shows("Police came.\nAt least 12 died.\n");
  await replace(ben, "12", "14");
  await ana.shows("Police came.\nAt least 14 died.\n");

  await ana.press("Control+z", 2);

  await ana.page.getByText("That edit was not undone.").waitFor();
  expect(await ana.text()).toBe("Police came.\nAt least 14 died.\n");
});

test("the formatting buttons are off while the caret is in the headline, a field or another box", async () => {
  const ana = await arrive("ana");
  await ana.paste("The body");
  await ana.select("body");
  await ana.button("Find and replace").click();
  for (const name of ["Headline", "Byline", "Find"]) {
    await ana.editor.focus();
    await ana.page.getByRole("textbox", { name }).click();
    await ana.type("Words");
    await ana.press("Shift+Home");
    for (const name of ["Italic", "Subhead"]) {
      expect(await ana.button(name).isDisabled()).toBe(true);
      await ana.button(name).click({ force: true });
    }
  }
  await ana.page.getByText("Only the body has formatting.").waitFor();

  await ana.select("The");
  await ana.button("Bold").click();

  await expect.poll(savedHtml).toBe("<p><strong>The</strong> body</p>");
});

test("paragraphs that were pasted from a web page are numbered as one list, and one undo parts them again", async () => {
  const ana = await arrive("ana");
  const text = "One\n\nTwo\n\nThree";
  await ana.paste({ "text/plain": text, "text/html": "<p>One</p><p>Two</p><p>Three</p>" });
  await ana.press("ControlOrMeta+a");

  await ana.button("Numbered list").click();

  await expect.poll(savedHtml).toBe("<ol><li>One</li><li>Two</li><li>Three</li></ol>");
  expect(await ana.editor.locator(".cm-line").last().getAttribute("data-number")).toBe("3");
  await ana.press("Control+z");
  await expect.poll(savedHtml).toBe("<p>One</p><p>Two</p><p>Three</p>");
  await ana.shows(text);
});

test("a reader is told why Backspace, a paste and Ctrl+B do nothing", async () => {
  await twoWith("Some words");
  const rui = await arrive("rui");
  await rui.select("words");
  for (const attempt of [
    () => rui.press("Backspace"),
    () => rui.paste("x"),
    () => rui.press("Control+b"),
  ]) {
    await attempt();
    await rui.page.getByText("Your role is reader.").waitFor();
    await rui.button("Dismiss").click();
    await rui.editor.focus();
  }
  expect(await rui.text()).toBe("Some words");
});
