/** An edit that was chosen before a colleague's change opens a card, and its table waits for a check, though nothing crossed. */
import { createHash } from "node:crypto";
import { afterEach, expect, test } from "vitest";
import { cluster, forgive, savedText, story, tokenOf } from "./support/fixtures";
import { clickCell, command, copied, hasRows, twoWithRows } from "./support/spreadsheet";
import type { Tab } from "./support/tab";
import { replace, twoWith } from "./support/two-writers";

// Chromium reports the styles in pasted HTML, though that is only parsed, and every refusal.
afterEach(() => forgive(/inline style|status of 409/));

const ROWS = "Party|Votes|Seats\nLab|12,400|31\nCon|9,850|22\nLib|4,120|8";
const UNDECLARED = "Party|Votes|Seats\nLab|12,400|\nCon|9,850|\nLib|4,120|8";

/** The status of a script's release of the whole story. */
async function release(): Promise<number> {
  const url = `${cluster.node(2).url}/api/stories/${story}`;
  const headers = {
    Authorization: `Bearer ${tokenOf("cleo")}`,
    "Content-Type": "application/json",
  };
  const { version, text } = await (await fetch(`${url}/proof`, { headers })).json();
  const sha256 = createHash("sha256").update(text).digest("hex");
  const words = { version, from: 0, to: [...text].length, sha256 };
  const body = JSON.stringify({ kind: "release", signedAt: new Date().toISOString(), words });
  return (await fetch(`${url}/sign-offs`, { method: "POST", headers, body })).status;
}

/** Waits until the other has read what one has done. */
async function settle(one: Tab, other: Tab): Promise<void> {
  await one.says("Saved");
  await other.shows(await one.text());
  await other.read();
}

async function pasteAt(tab: Tab, row: number, column: number, cells: string): Promise<void> {
  await clickCell(tab, row, column);
  await tab.paste(copied(cells));
}

async function isHeldBack(tab: Tab, text: string): Promise<void> {
  await expect.poll(savedText).toContain(text.replaceAll("|", "\t"));
  await expect.poll(() => tab.cardCount()).toBeGreaterThan(0);
  expect(await release()).toBe(409);
}

test.each([
  ["after a space", "would ", "not resign.", 0],
  ["with a space", "would", " not resign.", 0],
  ["long afterwards", "would ", "not resign.", 3_500],
])(
  "finishing a sentence %s that a colleague has changed opens a card",
  async (_, end, keys, wait) => {
    const [ana, ben] = await twoWith(`The minister said he ${end}\nEnd.`);
    await ana.press("ControlOrMeta+Home");
    await ana.press("End");
    await replace(ben, "said", "denied");
    await ana.shows(`The minister denied he ${end}\nEnd.`);
    await ana.page.waitForTimeout(wait);

    await ana.type(keys);

    await ben.cards([expect.stringMatching(/^The minister denied he would n/)]);
  },
);

test("End, pressed as a colleague's change arrives, does not count as reading it", async () => {
  const [ana, ben] = await twoWith("The minister said he would\nEnd.");
  await ana.press("ControlOrMeta+Home");
  await ana.press("End");
  await ana.onShowing("denied", { key: "End" });
  await replace(ben, "said", "denied");
  await ana.shows("The minister denied he would\nEnd.");

  await ana.type(" not resign.");
  await settle(ana, ben);

  expect(await ben.cardCount(), "the cards").toBe(1);
});

test("a new sentence after one that a colleague has changed opens none", async () => {
  const [ana, ben] = await twoWith("The minister said so.\nEnd.");
  await ana.press("ControlOrMeta+Home");
  await ana.press("End");
  await replace(ben, "said", "denied");
  await settle(ben, ana);

  await ana.type(" He left.");
  await settle(ana, ben);

  expect(await ben.cardCount()).toBe(0);
});

test("a copy that lacks a correction opens a card if it is pasted after its original was deleted", async () => {
  const [ana, ben] = await twoWith("A fire broke out.\nPolice said 12 people died.\nThe end.");
  await ana.select("Police said 12 people died.");
  await ana.press("ControlOrMeta+c");
  await replace(ben, "12", "21");
  await settle(ben, ana);
  await ana.page.waitForTimeout(2_500);
  await replace(ana, "Police said 21 people died.", "");

  await ana.press("ControlOrMeta+End");
  await ana.press("Enter");
  await ana.press("ControlOrMeta+v");

  await ben.cards(["Police said 12 people died."]);
});

test("so does one that is pasted over its corrected original", async () => {
  const [ana, ben] = await twoWith("Police said 12 people died.\nThe end.");
  await ana.select("Police said 12 people died.");
  await ana.press("ControlOrMeta+c");
  await replace(ben, "12", "21");
  await settle(ben, ana);
  await ana.page.waitForTimeout(2_500);
  await ana.select("Police said 21 people died.");

  await ana.press("ControlOrMeta+v");

  await ben.cards(["Police said 12 people died."]);
});

test("two people fill one cell a moment apart", async () => {
  const [ana, ben] = await twoWithRows(UNDECLARED);
  for (const tab of [ana, ben]) await clickCell(tab, 2, 2);
  await ben.type("22");
  await ana.shows(UNDECLARED.replace("9,850|", "9,850|22").replaceAll("|", "\t"));

  await ana.type("22");

  await isHeldBack(ana, "2222");
});

test("a figure is typed where a colleague has since put another party", async () => {
  const [ana, ben] = await twoWithRows(UNDECLARED);
  await clickCell(ana, 2, 2);
  await pasteAt(ben, 1, 0, "Con|12,900\nLab|12,400");
  await ana.editor.blur();
  await settle(ben, ana);

  await ana.editor.focus();
  await ana.type("22");

  await isHeldBack(ana, "Lab|12,400|22");
});

test("a figure is typed beside a colleague's new figure in another row, and needs no check", async () => {
  const [ana, ben] = await twoWithRows(UNDECLARED);
  await clickCell(ana, 2, 2);
  await clickCell(ben, 1, 2);
  await ben.type("31");
  await settle(ben, ana);

  await ana.type("22");

  await hasRows(ROWS, ben);
  expect([await ben.cardCount(), await release()]).toEqual([0, 200]);
});

test("a row is cut, and pasted after a colleague has added a column", async () => {
  const [ana, ben] = await twoWithRows(ROWS);
  await clickCell(ana, 2, 0, 3);
  await ana.press("ControlOrMeta+x");
  await settle(ana, ben);
  await clickCell(ben, 0, 1);
  await command(ben, "Add a column after");
  await settle(ben, ana);
  await ana.select("Lab");
  await ana.press("ArrowLeft");

  await ana.press("ControlOrMeta+v");

  await isHeldBack(ana, "Con|9,850|22");
});

test("a deleted row is brought back by Undo after a colleague has swapped two columns", async () => {
  const [ana, ben] = await twoWithRows(ROWS);
  await clickCell(ana, 2, 0);
  await command(ana, "Delete the row");
  await settle(ana, ben);
  await pasteAt(ben, 0, 1, "Seats|Votes\n31|12,400\n8|4,120");
  await settle(ben, ana);

  await ana.editor.focus();
  await ana.press("ControlOrMeta+z");

  await isHeldBack(ana, "Con|9,850|22");
});

test("a figure is restored into a row that has become another party's", async () => {
  const [ana, ben] = await twoWithRows(ROWS);
  await pasteAt(ben, 1, 0, "Con|13,100|33\nLab|12,900|30");
  await settle(ben, ana);
  await ana.button("History").click();
  await ana.page.locator(".revisions button").last().click();
  await ana.page.getByRole("textbox", { name: "The story as it was" }).focus();
  await ana.press("ControlOrMeta+Home");
  await ana.press("ArrowRight", ROWS.indexOf("12,400"));
  await ana.press("Shift+ArrowRight", "12,400".length);

  await ana.button("Restore selection").click();

  await isHeldBack(ana, "Con|12,400");
});

test("a swap of columns is undone after a colleague has added a row", async () => {
  const [ana, ben] = await twoWithRows(
    "Party|Votes|Seats|Share\nLab|12,400|31|41\nCon|9,850|22|33",
  );
  await pasteAt(ana, 0, 1, "Seats|Votes\n31|12,400\n22|9,850");
  await settle(ana, ben);
  await clickCell(ben, 2, 0);
  await command(ben, "Add a row below");
  await ben.paste(copied("Ref|2|700|2"));
  await settle(ben, ana);

  await ana.editor.focus();
  await ana.press("ControlOrMeta+z");

  await isHeldBack(ana, "Party|Votes|Seats");
});

test.each<[string, (tab: Tab) => Promise<void>, (tab: Tab) => Promise<void>]>([
  [
    "figure is refused once its row is another party's",
    (tab) => clickCell(tab, 2, 2).then(() => tab.type("22")),
    (tab) => pasteAt(tab, 1, 0, "Con|12,900\nLab|12,400"),
  ],
  [
    "figure is refused once its heading has been retyped",
    (tab) => clickCell(tab, 2, 2).then(() => tab.type("22")),
    (tab) => replace(tab, "Seats", "Gains"),
  ],
  [
    "figure is refused once its row's name has been retyped",
    (tab) => clickCell(tab, 2, 2).then(() => tab.type("22")),
    (tab) => replace(tab, "Con", "Ref"),
  ],
  [
    "swap of columns is refused once a row has been added",
    (tab) => pasteAt(tab, 0, 0, "Votes|Party\n12,400|Lab\n9,850|Con\n4,120|Lib"),
    (tab) => clickCell(tab, 3, 0).then(() => command(tab, "Add a row below")),
  ],
])("a suggested %s", async (_, suggest, change) => {
  const [ana, ben] = await twoWithRows(UNDECLARED);
  await ben.button("Suggest").click();
  await suggest(ben);
  await ana.button(/^Comments/).click();
  await ana.button("Accept").waitFor();
  await ben.read();
  await ben.says("Saved");
  await change(ana);
  await ana.says("Saved");
  await ana.read();

  await ana.button("Accept").click();

  await ana.page.getByText("have changed since this was suggested").waitFor();
});

test("keeping a wording of a row does not count as the check of its table", async () => {
  const [ana, ben] = await twoWithRows(ROWS);
  ben.proxy.cut();
  await replace(ben, "22", "23");
  await pasteAt(ana, 1, 0, "Con|12,900|22\nLab|12,450|31");
  await ana.says("Saved");
  ben.proxy.mend();
  await ben.says("Saved");
  await ana
    .button(/^Review/)
    .first()
    .click();
  await ana.button("Keep ben’s wording").waitFor();
  await ana.read();

  await ana.button("Keep ben’s wording").click();

  await expect.poll(savedText).toContain("Con\t9,850\t23");
  await ana.says("Saved");
  expect(await release()).toBe(409);
});

test("headings that stand under a title are guarded like any others", async () => {
  const [ana, ben] = await twoWithRows(`Results||\n${ROWS}`);
  ben.proxy.cut();
  await replace(ben, "4,120", "4,220");
  await replace(ana, "Votes", "Majority");
  await ana.says("Saved");

  ben.proxy.mend();

  await expect.poll(savedText).toMatch(/Majority.*4,220/s);
  expect(await release()).toBe(409);
});
