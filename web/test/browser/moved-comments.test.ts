import { afterEach, expect, test } from "vitest";
import { arrive, forgive } from "./support/fixtures";
import { copied, hasRows } from "./support/spreadsheet";
import type { Tab } from "./support/tab";

// Chromium reports the styles in pasted HTML, though that is only parsed.
afterEach(() => forgive(/inline style/));

async function commented(text: Parameters<Tab["paste"]>[0], words: string, more = 0) {
  const ana = await arrive("ana");
  await ana.paste(text);
  await ana.select(words);
  await ana.press("Shift+ArrowRight", more);
  await ana.press("Control+Alt+m");
  await ana.type("Source?\n");
  await ana.press("Escape");
  await ana.editor.locator(".commented").first().waitFor();
  await ana.select(words);
  return ana;
}

/** In a new browser, which has only the story's history to go by. */
async function isHighlighted(text: string, words: string): Promise<void> {
  await hasRows(text);
  const lit = (await arrive("dev", 1)).editor.locator(".commented");
  await expect.poll(async () => (await lit.allTextContents()).join("")).toBe(words);
}

test.each([
  ["cut and replaced", ["Control+x", "H", "e"], "He"],
  ["copied and typed over", ["Control+c", "H", "e"], "He"],
  ["copied and deleted", ["Control+c", "Backspace"], ""],
  ["cut, and pasted wrongly", ["Control+x", "ArrowRight", "Control+v", "Control+z"], ""],
  ["cut again by a redo", ["Control+x", "Control+z", "Control+Shift+Z"], ""],
])("a comment follows a name that is %s before its paste", async (_, keys, left) => {
  const ana = await commented("Smith said so. It was ", "Smith");

  for (const key of [...keys, "Control+End", "Control+v"]) await ana.press(key);

  await isHighlighted(`${left} said so. It was Smith`, "Smith");
});

test("a comment follows a single digit", async () => {
  const ana = await commented("5 died. Toll: ", "5");

  for (const key of ["Control+x", "Control+End", "Control+v"]) await ana.press(key);

  await isHighlighted(" died. Toll: 5", "5");
});

test.each([
  ["one", "110"],
  ["both", "110\t120"],
])("a comment on %s of two cells follows them from the middle of a row", async (_, words) => {
  const ana = await commented(
    copied("North|110|120|130\nSouth|||230"),
    "110",
    Math.sign(words.length - 3),
  );
  await ana.press("Shift+ArrowRight");
  await ana.press("Control+x");

  await ana.caretAfter("South");
  await ana.press("ArrowRight");
  await ana.press("Control+v");

  await isHighlighted("North|||130\nSouth|110|120|230", words);
});

test("a comment comes back with a figure that is typed over and undone", async () => {
  const ana = await commented("Of 12 men, 12 died.", "12");

  for (const key of ["1", "3", "Control+z"]) await ana.press(key);

  await isHighlighted("Of 12 men, 12 died.", "12");
});

test("a comment follows words that are cut in one tab and pasted in another", async () => {
  const ana = await commented("Smith said so. It was ", "Smith");
  await ana.press("Control+x");
  const other = await ana.machine.open();
  await other.shows(" said so. It was ");
  await other.editor.focus();

  for (const key of ["Control+End", "Control+v"]) await other.press(key);

  await isHighlighted(" said so. It was Smith", "Smith");
});

test("a comment stays off the same sentence if that is pasted from elsewhere", async () => {
  const ana = await commented("The minister will resign today. Or: ", "The minister will resign");
  for (const key of ["Delete", "Control+End"]) await ana.press(key);

  await ana.paste("The minister will resign");

  await ana.button(/^Comments/).click();
  await ana.page.getByText("These words have been deleted or moved.").waitFor();
});
