import { expect, test } from "vitest";
import { arrive, savedText } from "./support/fixtures";
import type { Tab } from "./support/tab";

const TOLL = "12 people died.\n87 people were hurt.";

/** Ana's pointer rests on the first digit of the story, which she has read. */
async function restingOnTheToll() {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ben.paste(`Lisbon.\n${TOLL}`);
  await ana.shows(`Lisbon.\n${TOLL}`);
  await ana.read();
  const spot = await ana.editor.evaluate((editor) => {
    const range = new Range();
    range.selectNodeContents(editor.querySelectorAll(".cm-line")[1] as Element);
    const { left, top, height } = range.getBoundingClientRect();
    return { x: left + 6, y: top + height / 2 };
  });
  await ana.page.mouse.move(spot.x, spot.y);
  await ben.editor.focus();
  return { ana, ben, spot };
}

/** Does `change`, and returns the time of day at which `tab` first began with `text`, in seconds. */
async function whenShown(tab: Tab, text: string, change: () => Promise<void>): Promise<number> {
  const shown = await tab.editor.evaluateHandle(
    (editor, text) => ({
      millis: new Promise<number>((resolve) => {
        new MutationObserver(
          () => editor.textContent.startsWith(text) && resolve(Date.now()),
        ).observe(editor, { subtree: true, childList: true, characterData: true });
      }),
    }),
    text,
  );
  await change();
  return (await shown.evaluate(({ millis }) => millis)) / 1_000;
}

/** A press with its own time, so that a slow machine does not change what the user could have seen. */
async function press(
  tab: Tab,
  spot: { x: number; y: number },
  clickCount: number,
  timestamp: number,
) {
  const mouse = await tab.page.context().newCDPSession(tab.page);
  for (const type of ["mousePressed", "mouseReleased"] as const)
    await mouse.send("Input.dispatchMouseEvent", {
      type,
      ...spot,
      button: "left",
      clickCount,
      timestamp,
    });
}

/** The line of 87 then stands where that of 12 did. */
function cutFirstLine(ana: Tab, ben: Tab): Promise<number> {
  return whenShown(ana, "12", async () => {
    await ben.press("ControlOrMeta+Home");
    await ben.press("Shift+ArrowDown");
    await ben.press("Delete");
  });
}

test("a double click takes the figure that was under the resting pointer, though a colleague has just moved it", async () => {
  const { ana, ben, spot } = await restingOnTheToll();
  const movedAt = await cutFirstLine(ana, ben);

  await press(ana, spot, 1, movedAt + 0.2);
  await press(ana, spot, 2, movedAt + 0.6);
  await ana.type("14");

  await expect.poll(() => savedText()).toBe("14 people died.\n87 people were hurt.");
});

test("a double click takes the figure of its first press, though a colleague moves it before the second", async () => {
  const { ana, ben, spot } = await restingOnTheToll();
  await press(ana, spot, 1, Date.now() / 1_000);
  const movedAt = await cutFirstLine(ana, ben);

  await press(ana, spot, 2, movedAt + 0.1);
  await ana.type("14");

  await expect.poll(() => savedText()).toBe("14 people died.\n87 people were hurt.");
});

test("a double click takes the figure that has come under the pointer, once there has been time to see it", async () => {
  const { ana, ben, spot } = await restingOnTheToll();
  await cutFirstLine(ana, ben);
  await ana.page.evaluate(() => new Promise(requestAnimationFrame));
  await ana.read();

  for (const count of [1, 2]) await press(ana, spot, count, Date.now() / 1_000);
  await ana.type("90");

  await expect.poll(() => savedText()).toBe("12 people died.\n90 people were hurt.");
});

test("a press on a figure that a colleague has just cut takes no other, and no key is typed until the next press", async () => {
  const { ana, ben, spot } = await restingOnTheToll();
  const cutAt = await whenShown(ana, "Lisbon.87", async () => {
    await ben.press("ControlOrMeta+Home");
    await ben.press("ArrowDown");
    await ben.press("Shift+ArrowDown");
    await ben.press("Delete");
  });

  for (const count of [1, 2]) await press(ana, spot, count, cutAt + 0.1 * count);
  await ana.type("14");

  await ana.page.getByText("changed the words that you clicked on").waitFor();
  await ana.shows("Lisbon.\n87 people were hurt.");
  await ana.read();
  for (const count of [1, 2]) await press(ana, spot, count, Date.now() / 1_000);
  await ana.type("90");
  await expect.poll(() => savedText()).toBe("Lisbon.\n90 people were hurt.");
});

test("a press takes what is under the pointer after its user has scrolled by a key", async () => {
  const { ana, ben, spot } = await restingOnTheToll();
  await ben.press("ControlOrMeta+End");
  await ben.paste("\n55 more were hurt.".repeat(200));
  await expect.poll(() => ana.text()).toContain("55 more");
  await ana.editor.focus();
  const movedAt = await cutFirstLine(ana, ben);

  await ana.press("ControlOrMeta+End");
  await expect.poll(() => ana.editor.textContent()).not.toContain("12 people");
  await press(ana, spot, 1, movedAt + 0.2);
  await ana.type("#");

  await expect.poll(() => savedText()).toMatch(/^12 people died\.\n87 people were hurt\.\n.*#/s);
});
