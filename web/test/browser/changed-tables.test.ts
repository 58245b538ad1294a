import { expect, test } from "vitest";
import { arrive } from "./support/fixtures";
import { clickCell, command, copied, hasRows, twoWithRows } from "./support/spreadsheet";
import { acceptFirst } from "./support/suggesting";
import type { Tab } from "./support/tab";
import { replace, twoWith } from "./support/two-writers";

const RESULTS =
  "Party|Votes|Share|Seats\nLabour|12,400|41.2|31\nTory|9,850|32.7|22\nLiberal|4,120|13.7|8";
const WITHOUT_TORY = RESULTS.replace("Tory|9,850|32.7|22\n", "");
const WITHOUT_SHARE = "Party|Votes|Seats\nLabour|12,400|31\nTory|9,850|22\nLiberal|4,120|8";
const CANNOT_BE_KEPT = "The table’s columns have changed since";

/** Presses a key, or pastes, in the very turn in which some words leave the screen. */
async function onceGone(tab: Tab, words: string, deed: string | Record<string, string>) {
  await tab.editor.evaluate(
    (editor, { words, deed }) => {
      const observer = new MutationObserver(() => {
        if (editor.textContent.includes(words)) return;
        observer.disconnect();
        const clipboardData = new DataTransfer();
        if (typeof deed === "string")
          return void editor.dispatchEvent(
            new KeyboardEvent("keydown", { key: deed, cancelable: true }),
          );
        for (const [type, data] of Object.entries(deed)) clipboardData.setData(type, data);
        editor.dispatchEvent(new ClipboardEvent("paste", { clipboardData, cancelable: true }));
      });
      observer.observe(editor, { subtree: true, childList: true, characterData: true });
    },
    { words, deed },
  );
}

async function doubleClick(tab: Tab, words: string, within = tab.editor): Promise<void> {
  const { x, y } = await within.evaluate((text, words) => {
    const nodes = document.createTreeWalker(text, NodeFilter.SHOW_TEXT);
    while (!nodes.nextNode()?.nodeValue?.includes(words));
    const range = new Range();
    const end = (nodes.currentNode.nodeValue?.indexOf(words) ?? 0) + words.length;
    range.setStart(nodes.currentNode, end - 1);
    range.setEnd(nodes.currentNode, end);
    const { left, top, height } = range.getBoundingClientRect();
    return { x: left + 1, y: top + height / 2 };
  }, words);
  await tab.page.mouse.dblclick(x, y);
}

test.each([
  ["added", "Add a column after"],
  ["deleted", "Delete the column"],
])("a row's wording from before a column was %s cannot be kept", async (_, name) => {
  const [ana, ben] = await twoWithRows(RESULTS);
  ana.proxy.cut();
  await replace(ana, "32.7", "33.1");
  await clickCell(ben, 0, 1);
  await command(ben, name);
  await ben.says("Saved");
  ana.proxy.mend();
  await expect.poll(() => ben.cardCount()).toBe(1);

  await ben.press("F8");

  await ben.button("Keep ben’s wording").waitFor();
  await ben.page.getByText(CANNOT_BE_KEPT).waitFor({ timeout: 5_000 });
  expect(await ben.button("Keep ana’s wording").count()).toBe(0);
});

test("a wording that takes back a row's second padding can be kept", async () => {
  const [ana, ben] = await twoWithRows("Party|Votes|Seats\nLabour|12,400\nTory|9,850|22");
  ana.proxy.cut();
  for (const [tab, seats] of [
    [ana, "31"],
    [ben, "32"],
  ] as const) {
    await clickCell(tab, 1, 2);
    await tab.type(seats);
  }
  ana.proxy.mend();
  await expect.poll(() => ben.cardCount()).toBe(1);

  await ben.press("F8");
  await ben.button("Keep ana’s wording").click();

  await hasRows("Party|Votes|Seats\nLabour|12,400|31\nTory|9,850|22", ana, ben);
});

test("a column that is pasted just as a colleague deletes one of its rows is refused", async () => {
  const [ana, ben] = await twoWithRows(RESULTS);
  await clickCell(ana, 1, 1);
  await onceGone(ana, "Tory", copied("13,000\n9,900"));

  await clickCell(ben, 2, 0);
  await command(ben, "Delete the row");

  await ana.page.getByText("has just changed the rows or columns").waitFor({ timeout: 5_000 });
  await hasRows(WITHOUT_TORY, ana, ben);
  await ana.read();
  await ana.paste(copied("13,000\n4,200"));
  await hasRows(WITHOUT_TORY.replace("12,400", "13,000").replace("4,120", "4,200"), ana, ben);
});

test.each([
  { key: "Tab", line: "column", caret: [2, 1], gone: "Share", cell: [0, 2], left: WITHOUT_SHARE },
  { key: "ArrowDown", line: "row", caret: [1, 3], gone: "Tory", cell: [2, 0], left: WITHOUT_TORY },
] as const)(
  "$key into a $line that a colleague has just deleted is refused, with the keys after it",
  async ({ key, line, caret, gone, cell, left }) => {
    const [ana, ben] = await twoWithRows(RESULTS);
    await clickCell(ana, caret[0], caret[1]);
    await onceGone(ana, gone, key);

    await clickCell(ben, cell[0], cell[1]);
    await command(ben, `Delete the ${line}`);
    await hasRows(left, ana, ben);
    await ana.type("3");

    await ana.page.getByText("has just changed the rows or columns").waitFor({ timeout: 5_000 });
    await ana.read();
    await clickCell(ana, 0, 0);
    await ana.type("!");
    await hasRows(left.replace("Party", "Party!"), ana, ben);
  },
);

test("a tab that comes as text empties no cell", async () => {
  const [ana] = await twoWithRows(RESULTS);
  await clickCell(ana, 2, 0);

  await ana.page.keyboard.insertText("\t");
  await ana.paste("\t");
  await ana.type("!");

  await hasRows(RESULTS.replace("Tory", "Tory!"), ana);
});

test("a double click takes a figure with its sign, and not with the dash of a range", async () => {
  const ana = await arrive("ana");
  await ana.paste("A swing of -3.5 in 2024-25.");

  await doubleClick(ana, "3.5");
  await ana.type("-4.0");
  await doubleClick(ana, "25");
  await ana.type("26");

  await ana.shows("A swing of -4.0 in 2024-26.");
});

test("a double click in History takes a whole figure", async () => {
  const [, ben] = await twoWith("Tory has 9,850 votes.");
  await ben.button("History").click();
  const past = ben.page.getByRole("textbox", { name: "The story as it was" });
  await past.getByText("9,850").waitFor();

  await doubleClick(ben, "9,850", past);

  await expect.poll(() => ben.page.evaluate(() => `${getSelection()}`)).toBe("9,850");
});

test("typing over a selection that a colleague has replaced says so", async () => {
  const [ana, ben] = await twoWith("At least 12 died.");
  await ana.select("12");
  await replace(ben, "12", "13");
  await ana.shows("At least 13 died.");

  await ana.type("14");

  await ana.page.getByText("Your selection had changed.").waitFor({ timeout: 5_000 });
});

test("a suggested column is refused too, if a colleague has just deleted one of its rows", async () => {
  const [ana, ben] = await twoWithRows(RESULTS);
  await ana.button("Suggest").click();
  await clickCell(ana, 1, 1);
  await onceGone(ana, "Tory", copied("13,000\n9,900"));

  await clickCell(ben, 2, 0);
  await command(ben, "Delete the row");

  await ana.page.getByText("has just changed the rows or columns").waitFor({ timeout: 5_000 });
  expect(await ana.editor.locator("ins").count()).toBe(0);
});

test("a caret follows its suggested row into the story, with no refusal", async () => {
  const [ana, ben] = await twoWithRows(RESULTS);
  await ana.button("Suggest").click();
  await ana.caretAfter("31");
  await ana.press("Enter");
  await ana.type("Green");
  for (const cell of ["2,000", "6.6", "1"]) {
    await ana.press("Tab");
    await ana.type(cell);
  }
  await ana.says("Saved");
  await expect.poll(() => ben.text()).toContain("6.6\t1");

  await ben.button(/^Comments/).click();
  await acceptFirst(ben);

  await hasRows(RESULTS.replace("31\n", "31\nGreen|2,000|6.6|1\n"), ana, ben);
  expect(await ana.page.getByText("has just changed the rows or columns").count()).toBe(0);
});
