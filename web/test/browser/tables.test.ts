import fc from "fast-check";
import { afterEach, expect, test } from "vitest";
import { CLIPBOARDS, expectCellsKept, freshLetters } from "../page/support/table-oracle";
import { arrive, forgive, savedText } from "./support/fixtures";
import { copied, hasRows } from "./support/spreadsheet";
import type { Tab } from "./support/tab";

// Chromium reports the styles in pasted HTML, though that is only parsed.
afterEach(() => forgive(/inline style/));

const ROWS = "2023|110|130\n2024|210|230";

async function withTable(rows = ROWS) {
  const ana = await arrive("ana");
  await ana.paste(copied(rows));
  return ana;
}

test.each([
  ["typed", (tab: Tab) => tab.type("5")],
  ["composed", (tab: Tab) => tab.compose("g", "go").then(() => tab.page.keyboard.insertText("5"))],
])(
  "a figure that is %s over a whole row, or two cells, stays out of the next",
  async (_, write) => {
    const ana = await withTable();
    await ana.editor.getByText("110").click({ clickCount: 3 });
    await write(ana);
    await ana.select("2024");
    await ana.press("Shift+ArrowRight", 4);
    await write(ana);

    await hasRows("5\n5||230");
  },
);

test("Backspace twice at a row's start joins it neither to a row nor to a paragraph", async () => {
  const ana = await arrive("ana");
  await ana.paste("Out of 650\n");
  await ana.paste(copied(ROWS));
  for (const year of ["2024", "2023"]) {
    await ana.caretAfter(year);
    await ana.press("Home");
    await ana.press("Backspace", 2);
  }

  await hasRows("Out of 65\n2023|110|13\n2024|210|230");
  expect(await ana.editor.locator(".style-row").count()).toBe(2);
});

test("two cells are refused in place of one, and one in place of two leaves an empty cell", async () => {
  const ana = await withTable();
  await ana.select("110");
  await ana.paste(copied("1|2", "\r\n"));
  await ana.select("2024");
  await ana.press("Shift+ArrowRight", 4);
  await ana.paste(copied("7", "\r\n"));

  await hasRows("2023|110|130\n7||230");
  await ana.page.getByText("Select as many whole cells first.").waitFor();
});

test.each([
  ["without", 4],
  ["with", 5],
])("cells that were cut %s their last tab can be pasted back", async (_, more) => {
  const ana = await withTable();
  await ana.select("2023");
  await ana.press("Shift+ArrowRight", more);
  await ana.press("ControlOrMeta+x");
  await hasRows("||130\n2024|210|230");

  await ana.press("ControlOrMeta+v");

  await hasRows(ROWS);
});

test("a spreadsheet's cell goes after a pound sign, or in place of a figure among words", async () => {
  const ana = await withTable("North|£|130\nSouth|210 seats|230");
  await ana.caretAfter("£");
  await ana.paste(copied("7", "\r\n"));
  await ana.select("210");
  await ana.paste(copied("8", "\r\n"));

  await hasRows("North|£7|130\nSouth|8 seats|230");
});

test("a spreadsheet's cell leaves a line of plain tabs whole", async () => {
  const ana = await arrive("ana");
  await ana.paste(ROWS.replaceAll("|", "\t"));
  await ana.select("110");
  await ana.paste(copied("7", "\r\n"));

  await hasRows(ROWS.replace("110", "7"));
});

test("a row that is dragged to another's end becomes the row below it", async () => {
  const ana = await withTable();
  await ana.editor.getByText("110").click({ clickCount: 3 });
  const boxOf = async (cell: string) =>
    (await ana.editor.getByText(cell).boundingBox()) ?? expect.fail(cell);
  const [start, end] = [await boxOf("2023"), await boxOf("230")];
  await ana.read();

  await ana.page.mouse.move(start.x + 10, start.y + 12);
  await ana.page.mouse.down();
  await ana.page.mouse.move(start.x + 30, start.y + 12, { steps: 20 });
  await ana.page.mouse.move(end.x + end.width - 2, end.y + 12, { steps: 5 });
  await ana.page.mouse.up();

  await hasRows("2024|210|230\n2023|110|130");
  expect(await ana.editor.locator(".style-row").count()).toBe(2);
});

test.each([
  ["pasted row", (tab: Tab) => tab.paste(copied("West||320")), "West", "\nWest|7|320", "\n|7"],
  ["new cell", (tab: Tab) => tab.press("Tab"), "230", "|7", "|7"],
])(
  "undoing a %s leaves a colleague's figure in its own cell",
  async (_, add, left, made, undone) => {
    const ben = await arrive("ben");
    await ben.paste(copied(ROWS));
    await hasRows(ROWS);
    const ana = await arrive("ana");
    await ana.caretAfter("230");
    await add(ana);
    await ben.shows(await ana.text());
    await ben.caretAfter(left);
    for (const key of ["Tab", "7"]) await ben.press(key);
    await ana.shows(await ben.text());

    for (const [key, rows] of [
      ["z", undone],
      ["y", made],
      ["z", undone],
      ["y", made],
    ]) {
      await ana.press(`Control+${key}`);
      await ana.shows((ROWS + rows).replaceAll("|", "\t"));
      await hasRows(ROWS + rows);
      expect(await ana.editor.locator(".cm-line:not(.style-row)").count()).toBe(0);
    }
  },
);

/** Ana has pasted a row at one edge of the last, Ben has filled its empty cell, and she has undone it. */
async function withUndoneRow(edge: "Home" | "End") {
  const ben = await arrive("ben");
  await ben.paste(copied(ROWS));
  await hasRows(ROWS);
  const ana = await arrive("ana");
  await ana.caretAfter("210");
  await ana.press(edge);
  await ana.paste(copied("West||320", "\r\n"));
  await ben.shows(await ana.text());
  await ben.caretAfter("West");
  for (const key of ["Tab", "7"]) await ben.press(key);
  await ana.shows(await ben.text());
  await ana.press("Control+z");
  await ben.shows(await ana.text());
  return [ana, ben] as const;
}

test("so does undoing a row that was pasted above another", async () => {
  const [ana] = await withUndoneRow("Home");
  await hasRows("2023|110|130\n|7\n2024|210|230");

  await ana.press("Control+y");

  await hasRows("2023|110|130\nWest|7|320\n2024|210|230");
});

test("a redo joins nothing that a colleague has typed in the row that was left", async () => {
  const [ana, ben] = await withUndoneRow("End");
  await ben.caretAfter("7");
  for (const key of ["Home", "9"]) await ben.press(key);
  await ana.shows(await ben.text());

  await ana.press("Control+y");

  const rows = (await ana.text()).split("\n").map((row) => row.trimEnd().replaceAll("\t", "|"));
  expect(rows.slice(0, 2).join("\n")).toBe(ROWS);
  const cells = (column: number) => rows.slice(2).flatMap((row) => row.split("|")[column] || []);
  expect([cells(0).sort(), cells(1), cells(2)]).toEqual([["9", "West"], ["7"], ["320"]]);
});

const MOVES = ["ArrowLeft", "ArrowRight", "ArrowUp", "ArrowDown", "Home", "End", "Tab"];
const KEYS = ["Backspace", "Delete", "Control+Backspace", "Control+Delete", "Control+x", "Enter"];

/** The text with the suggestions that are drawn in it made. */
function wanted(tab: Tab): Promise<string> {
  return tab.editor.evaluate((editor) => {
    const copy = editor.cloneNode(true) as Element;
    for (const each of copy.querySelectorAll("del, .cm-placeholder")) each.remove();
    const lines = [...copy.querySelectorAll(".cm-line")].map((line) => line.textContent);
    return lines.join("\n").replaceAll("¶", "\n");
  });
}

test.each(["made", "suggested"])("random actions that are %s keep every cell", async (how) => {
  const action = fc.record({
    moves: fc.array(fc.constantFrom(...MOVES), { maxLength: 3 }),
    extensions: fc.array(fc.constantFrom(...MOVES), { maxLength: 2 }),
    deed: fc.constantFrom(...KEYS, ...KEYS, "type", "type", "type", ...CLIPBOARDS),
  });
  const fresh = freshLetters();
  const ana = await withTable(
    fresh("xx|xx|xx\nxx||xx\n|xx|xx\n".repeat(5).trim()).replaceAll("\t", "|"),
  );
  await ana.press("ArrowUp", 7);
  if (how === "suggested") await ana.button("Suggest").click();

  let before = await wanted(ana);
  const original = new Set(before.replace(/\s/g, ""));
  // A pasted line may be prose, which has no columns to keep.
  const followed = (text: string, brought: string) =>
    text.replace(/\S/g, (it) => (original.has(it) || brought.includes(it) ? it : ""));
  for (const { moves, extensions, deed } of fc.sample(action, 80)) {
    const keys = [...moves, ...extensions.map((key) => `Shift+${key}`)];
    for (const key of keys) await ana.press(key);
    const brought = KEYS.includes(deed) ? "" : fresh(deed === "type" ? "x" : deed);
    if (brought === "") await ana.press(deed);
    else if (deed === "type") await ana.type(brought);
    else await ana.paste(brought);

    const after = await wanted(ana);
    expectCellsKept(followed(before, ""), followed(after, brought), brought, `${keys} ${deed}`);
    before = after;
  }
  expect([...before].filter((it) => /\S/.test(it) && !original.has(it))).not.toEqual([]);
  if (how === "made") await expect.poll(savedText).toBe(before);
});
