import fc from "fast-check";
import { afterEach, expect, test } from "vitest";
import { CLIPBOARDS, expectCellsKept, freshLetters } from "../page/support/table-oracle";
import { arrive, forgive, savedText } from "./support/fixtures";
import { clickCell, copied, hasRows, twoWithRows } from "./support/spreadsheet";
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
    await ana.press("Shift+ArrowRight");
    await write(ana);

    await hasRows("5||\n5||230");
  },
);

test("an input method writes in an empty first cell, and the other cells stay in their columns meanwhile", async () => {
  const ana = await withTable("|110|130\n2024|210|230");
  await clickCell(ana, 0, 0);
  await ana.compose("g", "go");
  const [own, below] = await Promise.all(
    ["110", "210"].map((cell) => ana.editor.getByText(cell).boundingBox()),
  );
  await ana.page.keyboard.insertText("5");

  expect(own?.x).toBe(below?.x);
  await hasRows("5|110|130\n2024|210|230");
});

test("Backspace at a cell's or a row's start neither joins it to another nor leaves it", async () => {
  const ana = await arrive("ana");
  await ana.paste("Out of 650\n");
  await ana.paste(copied(ROWS));
  for (const cell of ["2024", "2023", "230"]) {
    await ana.caretAfter(cell);
    await ana.press("Backspace", 6);
    await ana.press("Control+Backspace");
    await ana.type("7");
  }

  await hasRows("Out of 650\n7|110|130\n7|210|7");
  expect(await ana.editor.locator(".style-row").count()).toBe(2);
});

test("a pasted block or column fills cells, adds the rows that it needs, and is refused past the last column", async () => {
  const ana = await withTable();
  await ana.caretAfter("110");
  await ana.paste(copied("1|2\n3|4\n5|6", "\r\n"));
  await hasRows("2023|1|2\n2024|3|4\n|5|6");
  await clickCell(ana, 1, 0);
  await ana.paste("a\r\nb\r\n");
  await ana.caretAfter("6");
  await ana.paste(copied("8|9", "\r\n"));

  await ana.page.getByText("Those cells reach past the last column.").waitFor();
  await hasRows("2023|1|2\na|3|4\nb|5|6");
  expect(await ana.editor.locator(".style-row").count()).toBe(3);
});

test("a pasted block replaces no figure that a colleague has only just changed", async () => {
  const [ana, ben] = await twoWithRows(ROWS);
  await ana.caretAfter("110");
  await ben.caretAfter("210");
  await ana.editor.evaluate((editor) =>
    new MutationObserver((_, observer) => {
      if (!editor.textContent.includes("2105")) return;
      observer.disconnect();
      const clipboardData = new DataTransfer();
      clipboardData.setData("text/plain", "1\n2\n");
      editor.dispatchEvent(new ClipboardEvent("paste", { clipboardData, cancelable: true }));
    }).observe(editor, { subtree: true, childList: true, characterData: true }),
  );

  await ben.type("5");

  await ana.page.getByText("A colleague has just changed those words.").waitFor();
  await hasRows("2023|110|130\n2024|2105|230");
});

test("cells that were cut from the middle of one row to the middle of another can be pasted back", async () => {
  const ana = await withTable();
  await ana.select("130");
  await ana.press("Shift+ArrowRight");
  await ana.press("ControlOrMeta+x");
  await hasRows("2023|110|\n|210|230");

  await ana.press("ControlOrMeta+v");

  await hasRows(ROWS);
});

test("a row that is cut and pasted at another's start goes above it", async () => {
  const ana = await withTable(`${ROWS}\n2025|310|330`);
  await ana.editor.getByText("110").click({ clickCount: 3 });
  await ana.press("ControlOrMeta+x");
  await ana.select("2025");
  await ana.press("ArrowLeft");
  await ana.press("ControlOrMeta+v");

  await hasRows("2024|210|230\n2023|110|130\n2025|310|330");
});

test("a selection that leaves its cell takes whole cells, which can be cut and pasted back", async () => {
  const ana = await withTable();
  await ana.caretAfter("202");
  await ana.press("Shift+ArrowRight", 3);
  await ana.press("Shift+ArrowLeft");
  await ana.press("ControlOrMeta+x");
  await hasRows("||130\n2024|210|230");

  await ana.press("ControlOrMeta+v");

  await hasRows(ROWS);
});

test("a spreadsheet's cell takes the place of the caret's cell, or of a figure among words", async () => {
  const ana = await withTable("North|95|130\nSouth|210 seats|230");
  await ana.caretAfter("95");
  await ana.paste(copied("7", "\r\n"));
  await ana.select("210");
  await ana.paste(copied("8", "\r\n"));

  await hasRows("North|7|130\nSouth|8 seats|230");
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
