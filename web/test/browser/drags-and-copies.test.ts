import { afterEach, expect, test } from "vitest";
import { arrive, forgive, savedText } from "./support/fixtures";
import type { Tab } from "./support/tab";

// Chromium reports the styles in dragged HTML, though that is only parsed.
afterEach(() => forgive(/inline style/));

/** Ana has selected "10⁶ units". */
async function withRaisedFigure() {
  const ana = await arrive("ana");
  await ana.paste("Dose of 106 units given\nEnd: ");
  await ana.select("6");
  await ana.button("Superscript").click();
  await ana.select("106 units");
  await ana.says("Saved");
  return ana;
}

/** @param steps how many moves the pointer's first 14 pixels take */
async function drag(tab: Tab, target: Tab["editor"], { steps = 7, key = "" } = {}) {
  const { mouse, keyboard } = tab.page;
  await tab.read();
  // Find may have scrolled the headline under the top bar.
  await tab.editor.evaluate((editor) => editor.closest(".cm-scroller")?.scrollTo(0, 0));
  const start = (await tab.editor.locator("sup").boundingBox()) ?? expect.fail("no figure");
  const end = (await target.boundingBox()) ?? expect.fail("no target");
  const [x, y] = [start.x + 2, start.y + start.height - 2];
  await mouse.move(x, y);
  await mouse.down();
  await mouse.move(x + 14, y, { steps });
  if (key) await keyboard.down(key);
  await mouse.move(end.x + end.width / 2, end.y + end.height / 3, { steps: 8 });
  // A browser drops only where the pointer has moved again after entering.
  await mouse.move(end.x + end.width / 2 + 4, end.y + end.height / 3, { steps: 2 });
  await mouse.up();
  if (key) await keyboard.up(key);
}

const lastLine = (tab: Tab) => tab.editor.locator(".cm-line").last();
const raised = (tab: Tab) => expect.poll(() => tab.editor.locator("sup").allTextContents());

async function openSignOff(tab: Tab): Promise<void> {
  await tab.button(/^Wire/).click();
  await tab.button("Sign off…").click();
}

test("a quick drag moves all that was selected", async () => {
  const ana = await withRaisedFigure();

  await drag(ana, lastLine(ana), { steps: 1 });

  await expect.poll(savedText).toBe("Dose of  given\nEnd: 106 units");
  await raised(ana).toEqual(["6"]);
});

test("a drag that copies keeps a raised figure", async () => {
  const ana = await withRaisedFigure();

  await drag(ana, lastLine(ana), { key: "Control" });

  await raised(ana).toEqual(["6", "6"]);
});

test.each(["headline", "note"] as const)("so does a drag to the %s", async (section) => {
  const ana = await withRaisedFigure();

  await drag(ana, ana[section]);

  await ana.shows("10⁶ units", ana[section]);
});

test.each([
  ["History", (tab: Tab) => tab.button("History").click()],
  ["a sign-off", openSignOff],
])("so does a copy from %s", async (_, open) => {
  const ana = await withRaisedFigure();
  await ana.press("Control+End");
  await open(ana);
  await ana.page.locator("dialog .cm-content").click();
  for (const key of ["Control+a", "Control+c", "Escape"]) await ana.press(key);

  await ana.editor.press("Control+v");

  await raised(ana).toEqual(["6", "6"]);
});

test("so does a copy of the caret's paragraph", async () => {
  const ana = await withRaisedFigure();

  for (const key of ["ArrowLeft", "Control+c", "Control+End", "Control+v"]) await ana.press(key);

  await raised(ana).toEqual(["6", "6"]);
});

test("a version that was sent is read with its raised figure", async () => {
  const ana = await withRaisedFigure();
  await ana.press("Control+End");
  await ana.type("\n\n");
  await ana.paste({
    "text/plain": 'One\nTwo\n"A"\t\t7',
    "text/html": '<ol><li>One<li>Two</ol><table><tr><td>"A"<td><td>7</table>',
  });
  await openSignOff(ana);
  await ana.page.getByLabel("Send it as it is").check();
  await ana.button("Send to the wire").click();

  await ana.button("Read").click();

  await ana.page.getByLabel("Words signed off").locator("sup").waitFor();
});
