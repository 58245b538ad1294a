import type { BrowserContextOptions } from "playwright-core";
import { expect, test } from "vitest";
import { arrive, savedText } from "./support/fixtures";
import type { Tab } from "./support/tab";
import { replace } from "./support/two-writers";

const TOLL = "12 people died.\n87 people were hurt.";
const PHONE = { viewport: { width: 360, height: 1_000 }, isMobile: true, hasTouch: true };

/** Ana's pointer rests on the first digit of the story, which she has read. */
async function restingOnTheToll(anasScreen?: BrowserContextOptions) {
  const [ana, ben] = await Promise.all([arrive("ana", 0, anasScreen), arrive("ben", 1)]);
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

async function tap(tab: Tab, spot: { x: number; y: number }, timestamp: number) {
  const finger = await tab.page.context().newCDPSession(tab.page);
  const send = (type: "touchStart" | "touchEnd", touchPoints: (typeof spot)[]) =>
    finger.send("Input.dispatchTouchEvent", { type, touchPoints, timestamp });
  await Promise.all([send("touchStart", [spot]), send("touchEnd", [])]);
}

/** A tap's mouse events, with which the browser places the caret, come in a later task. */
async function tapTheText(tab: Tab, spot: { x: number; y: number }, timestamp: number) {
  const clicked = await tab.editor.evaluateHandle((editor) => ({
    done: new Promise((resolve) => editor.addEventListener("click", () => resolve(true))),
  }));
  await tap(tab, spot, timestamp);
  await clicked.evaluate(({ done }) => done);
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

test.each([
  ["types", 2, "s"],
  ["types", 3_000, "s"],
  ["presses an arrow", 20, "ArrowLeft"],
])(
  "a click takes the line that was seen, though its user %s just after %i lines have come above it",
  async (_, lines, key) => {
    const { ana, ben, spot } = await restingOnTheToll();
    await ana.editor.focus();
    await ana.press("ControlOrMeta+Home");
    await ana.press("ArrowRight", "Lisbon".length);
    await ben.press("ControlOrMeta+Home");
    const pasted = "Porto is calm.\n".repeat(lines);
    // The page's clock stands still, so that the key comes in time however slow the machine is.
    await ana.page.evaluate(() => {
      const now = performance.now();
      performance.now = () => now;
    });
    const stoppedAt = Date.now() / 1_000;
    await whenShown(ana, "Porto", () => ben.paste(pasted));
    await ana.press(key);
    await ana.page.evaluate(
      () => new Promise((next) => requestAnimationFrame(() => requestAnimationFrame(next))),
    );

    await press(ana, spot, 1, stoppedAt);
    await ana.page.evaluate(() => Reflect.deleteProperty(performance, "now"));
    await ana.type("#");

    const top = `${pasted}Lisbon${key === "s" ? "s" : ""}.\n`;
    await expect
      .poll(async () => (await savedText()).replace(top, ""))
      .toMatch(/^1?#1?2 people died/);
  },
);

test("a click takes the line that its user's own key has moved, though a colleague has just typed elsewhere", async () => {
  const { ana, ben, spot } = await restingOnTheToll();
  await ana.editor.focus();
  await ana.press("ControlOrMeta+Home");
  await ben.press("ControlOrMeta+End");
  const before = Date.now() / 1_000;
  await ana.onShowing("Two more", { key: "Enter" });
  await ben.paste(" Two more.");
  await ana.shows(`\nLisbon.\n${TOLL} Two more.`);

  await press(ana, spot, 1, before);
  await ana.type("#");

  await expect.poll(() => savedText()).toMatch(/^\nL?#L?isbon/);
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

test("a double click takes the figure that a moving pointer was going to, though a colleague has just moved it", async () => {
  const { ana, ben, spot } = await restingOnTheToll();
  await ana.page.mouse.move(spot.x + 300, spot.y + 200);
  const movedAt = await cutFirstLine(ana, ben);

  await ana.page.mouse.move(spot.x, spot.y);
  for (const count of [1, 2]) await press(ana, spot, count, movedAt + 0.15 * count);
  await ana.type("14");

  await expect.poll(() => savedText()).toBe("14 people died.\n87 people were hurt.");
});

test("a click after the end of a line takes that line, though a colleague has just moved it", async () => {
  const { ana, ben, spot } = await restingOnTheToll();
  const movedAt = await cutFirstLine(ana, ben);

  await press(ana, { x: spot.x + 400, y: spot.y }, 1, movedAt + 0.2);
  await ana.type(" Police");

  await expect.poll(() => savedText()).toBe("12 people died. Police\n87 people were hurt.");
});

test("a tap on a figure that a colleague has just moved is refused aloud, and no key is typed until the next tap", async () => {
  const { ana, ben, spot } = await restingOnTheToll(PHONE);
  await ana.editor.focus();
  const movedAt = await cutFirstLine(ana, ben);

  await tap(ana, spot, movedAt + 0.2);
  await ana.page.getByText("Your caret was not placed.").waitFor();
  await ana.type("0");

  await ana.page.getByText("That edit was not made.").waitFor();
  await ana.shows(TOLL);
  await ana.read();
  await tapTheText(ana, { x: spot.x - 5, y: spot.y }, Date.now() / 1_000);
  await ana.type("1");
  await expect.poll(() => savedText()).toBe("12 people died.\n187 people were hurt.");
});

test("a tap on a line that a colleague's edit has not moved places the caret", async () => {
  const { ana, ben, spot } = await restingOnTheToll(PHONE);
  const changedAt = await whenShown(ana, "xLisbon", async () => {
    await ben.press("ControlOrMeta+Home");
    await ben.type("x");
  });

  await tapTheText(ana, { x: spot.x - 5, y: spot.y }, changedAt + 0.2);
  await ana.type("1");

  await expect.poll(() => savedText()).toBe(`xLisbon.\n1${TOLL}`);
});

/** Ana has suggested new words for some, and her pointer rests on the new ones. */
async function restingOnASuggestion(old: string, suggested: string) {
  const { ana, ben } = await restingOnTheToll();
  await ana.button("Suggest").click();
  await replace(ana, old, suggested);
  await ben.editor.locator("ins").getByText(suggested).waitFor();
  await ana.press("ControlOrMeta+End");
  const box = (await ana.editor.locator("ins").boundingBox()) ?? expect.fail("no suggestion");
  const spot = { x: box.x + box.width / 2, y: box.y + box.height / 2 };
  await ana.page.mouse.move(spot.x, spot.y);
  return { ana, ben, spot };
}

test("a double click takes the suggested word that was under the pointer, though a colleague has just moved it", async () => {
  const { ana, ben, spot } = await restingOnASuggestion("died", "fell");
  const movedAt = await cutFirstLine(ana, ben);

  for (const count of [1, 2]) await press(ana, spot, count, movedAt + 0.15 * count);
  await ana.type("fled");

  await expect.poll(() => ben.editor.locator("ins").allTextContents()).toEqual(["fled"]);
  expect(await ben.editor.locator("del").allTextContents()).toEqual(["died"]);
});

test("a press on a suggestion that a colleague has just outdated is refused, and no key is suggested elsewhere", async () => {
  const { ana, ben, spot } = await restingOnASuggestion("12", "130");
  const movedAt = await cutFirstLine(ana, ben);

  for (const count of [1, 2]) await press(ana, spot, count, movedAt + 0.15 * count);
  await ana.type("14");

  await ana.page.getByText("That edit was not made.").waitFor();
  await ana.shows(TOLL);
});

test("a double click takes the figure that was under the pointer, though a colleague's suggestion has just pushed it along", async () => {
  const { ana, ben, spot } = await restingOnTheToll();
  await ben.button("Suggest").click();
  await ben.editor.focus();
  const movedAt = await whenShown(ana, "Lisbon.At least", async () => {
    await ben.press("ControlOrMeta+Home");
    await ben.press("ArrowDown");
    await ben.paste("At least ");
  });

  for (const count of [1, 2]) await press(ana, spot, count, movedAt + 0.15 * count);
  await ana.type("14");

  await expect.poll(() => savedText()).toBe("Lisbon.\n14 people died.\n87 people were hurt.");
});
