import { afterEach, expect, test } from "vitest";
import { forgive, savedText } from "./support/fixtures";
import { acceptAll, desk, offers, savedHtml } from "./support/suggesting";
import type { Tab } from "./support/tab";
import { replace } from "./support/two-writers";

// Chromium reports the styles in dragged HTML, though that is only parsed.
afterEach(() => forgive(/inline style/));

const PLAIN = "Toll is 12 now.\nMore.\nEnd:";
const BOLD = { "text/html": "<p>Toll is <b>12</b> now.</p><p>More.</p><p>End:</p>" };

/** Dev has suggested 130 in place of 12. */
async function withNewToll(text: Parameters<Tab["paste"]>[0] = PLAIN) {
  const { ana, dev } = await desk((tab) => tab.paste(text));
  await replace(dev, "12", "130");
  await offers(ana, "130");
  return { ana, dev };
}

/** Drags the first paragraph's words to the story's end. */
async function dragToEnd(tab: Tab, key?: string): Promise<void> {
  const { mouse, keyboard } = tab.page;
  const lines = tab.editor.locator(".cm-line");
  await tab.select("Toll is 12 now");
  await tab.read();
  // Find may have scrolled the headline under the top bar.
  await tab.editor.evaluate((editor) => editor.closest(".cm-scroller")?.scrollTo(0, 0));
  const start = (await tab.editor.locator("del").boundingBox()) ?? expect.fail("no figure");
  const end = (await lines.last().boundingBox()) ?? expect.fail("no target");
  const [x, y] = [start.x - 30, start.y + start.height / 2];
  await mouse.move(x, y);
  await mouse.down();
  await mouse.move(x + 14, y, { steps: 7 });
  if (key) await keyboard.down(key);
  await mouse.move(end.x + end.width / 2, end.y + end.height / 3, { steps: 8 });
  // A browser drops only where the pointer has moved again after entering.
  await mouse.move(end.x + end.width / 2 + 4, end.y + end.height / 3, { steps: 2 });
  await mouse.up();
  if (key) await keyboard.up(key);
}

test("a drag that copies has the suggested figure, and not the struck-out one", async () => {
  const { ana, dev } = await withNewToll();

  await dragToEnd(dev, "Control");

  await offers(ana, "130", "Toll is 130 now");
});

test("it keeps that figure's formatting", async () => {
  const { ana, dev } = await withNewToll(BOLD);

  await dragToEnd(dev, "Control");

  await offers(ana, "130", "Toll is 130 now");
  await acceptAll(dev);
  expect(await savedHtml()).toContain("End:Toll is <strong>130</strong> now");
});

test("a drag that moves has the suggested figure too", async () => {
  const { ana, dev } = await withNewToll();

  await dragToEnd(dev);

  await offers(ana, "", "Toll is 130 now");
  await acceptAll(dev);
  expect(await savedText()).toBe(".\nMore.\nEnd:Toll is 130 now");
});

test("so has a copy of the caret's paragraph", async () => {
  const { ana, dev } = await withNewToll();

  for (const key of ["Control+c", "Control+End", "Control+v"]) await dev.press(key);

  await offers(ana, "130", "Toll is 130 now.");
});
