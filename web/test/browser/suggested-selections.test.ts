import { expect, test } from "vitest";
import { savedText } from "./support/fixtures";
import {
  acceptAll,
  acceptFirst,
  desk,
  expectSameEitherWay,
  offers,
  threads,
} from "./support/suggesting";
import type { Tab } from "./support/tab";
import { replace } from "./support/two-writers";

const drawn = async (tab: Tab, selector: string) =>
  (await tab.editor.locator(selector).allTextContents()).join("");

async function pressAll(tab: Tab, keys: string): Promise<void> {
  for (const key of keys.split(" ")) await tab.press(key);
}

/** The point just before a character of the first line as it is drawn, or just after the one before that. */
function pointAt(tab: Tab, index: number, side: "left" | "right"): Promise<[number, number]> {
  return tab.editor
    .locator(".cm-line")
    .first()
    .evaluate(
      (line, [index, side]): [number, number] => {
        const nodes = document.createTreeWalker(line, NodeFilter.SHOW_TEXT);
        let left = side === "left" ? index : index - 1;
        while (nodes.nextNode() && left >= (nodes.currentNode as Text).length)
          left -= (nodes.currentNode as Text).length;
        const range = new Range();
        range.setStart(nodes.currentNode, left);
        range.setEnd(nodes.currentNode, left + 1);
        const box = range.getBoundingClientRect();
        return [side === "left" ? box.left + 2 : box.right - 1, (box.top + box.bottom) / 2];
      },
      [index, side] as const,
    );
}

/** Dev has selected "5 m 27" of "a 1345 m 2789 b", in which 345 and 789 are his suggestions. */
async function selectedAcrossTwo(way: string) {
  const { ana, dev } = await desk((tab) => tab.paste("a 1 m 2 b"));
  await dev.caretAfter("2");
  await dev.type("789");
  await dev.caretAfter("1");
  await dev.type("345");
  await offers(ana, "345", "789");
  await (way === "Right" ? dev.press("ArrowLeft") : dev.press("ArrowRight", 5));
  await dev.press(`Shift+Arrow${way}`, 6);
  return { ana, dev };
}

test("a suggestion that has a reply is still its writer's to edit, and keeps the reply", async () => {
  const { ana, dev } = await desk((tab) => tab.paste("Toll is 12 now."));
  await replace(dev, "12", "130");
  await offers(ana, "130");
  await threads(ana).locator(".quote").click();
  await threads(ana).getByRole("textbox").fill("Police say 135");
  await ana.press("Enter");
  await dev.page.getByText("Police say 135").waitFor();

  await pressAll(dev, "Backspace 5");

  await offers(ana, "135");
  await threads(ana).getByText("Police say 135").waitFor();
  await acceptFirst(ana);
  expect(await savedText()).toBe("Toll is 135 now.");
});

test.each([
  ["Right", "Accept", "a 1345 m 2789 b"],
  ["Right", "Reject", "a 1 m 2789 b"],
  ["Left", "Accept", "a 1345 m 2789 b"],
  ["Left", "Reject", "a 1 m 2789 b"],
])(
  "Delete takes nothing else if a selection by Shift+%s is ended by %s",
  async (way, answer, left) => {
    const { ana, dev } = await selectedAcrossTwo(way);
    await threads(ana).first().locator(".outcome:not([aria-disabled])").getByText(answer).click();
    await expect.poll(() => drawn(dev, "ins")).toBe("789");
    await dev.shows(left);

    // For three seconds, a delete of the accepted words is refused because they are new.
    const isTold = async () => {
      await dev.press("Delete");
      return dev.page.getByText("has ended your selection").isVisible();
    };
    await expect.poll(isTold).toBe(true);

    await acceptAll(dev);
    expect(await savedText()).toBe(left);
  },
);

test("a selection that a colleague types in still ends inside the suggested figure", async () => {
  const { ana, dev } = await desk((tab) => tab.paste("a m 2 b"));
  await replace(dev, "2", "789");
  await dev.press("ArrowLeft", 2);
  await dev.press("Shift+ArrowLeft", 4);
  await ana.caretAfter("m");
  await ana.type("X");
  await dev.shows("a mX 2789 b");

  await dev.press("Delete");

  await acceptAll(dev);
  expect(await savedText()).toBe("aX89 b");
});

test.each([
  ["Lead.", "Lead.", "Enter A Enter B C Shift+Home D"],
  ["Lead.", "Lead.", "Enter A Enter B ArrowUp Home Shift+End D"],
  ["Lead.", "Lead.", "Enter A Enter B Shift+Home Shift+ArrowLeft Shift+Home D"],
  ["Lead.", "Lead.", "A B ArrowLeft Shift+Home D"],
  ["Lead.", "Lead.", "Enter A Control+Home Shift+End D"],
  ["12 died.", "12", "Control+Home O Space Control+Shift+Home Delete"],
  ["12 died.", "12", "Control+Home A B ArrowLeft Control+Shift+End D"],
  ["12 died.", "12", "Control+Home A B ArrowLeft Control+a D"],
  ["12 died.", "12", "Backspace Backspace End Home Shift+ArrowRight D"],
  [
    "a 12 died.",
    "12",
    "Backspace Backspace Control+ArrowLeft ArrowRight Shift+ArrowRight Shift+ArrowRight D",
  ],
  ["Lead.", "Lead.", "Enter A Enter Control+Shift+ArrowLeft D"],
  ["Lead.\nToll 12", "Lead.", "Enter Control+ArrowRight D"],
  ["Toll:", "Toll:", "1 2 0 ArrowLeft Control+Shift+End Backspace"],
  ["Lead.\nToll.", "Toll.", "Enter A Enter B Shift+ArrowUp Backspace"],
  ["Lead.\nToll.", "Toll.", "Enter A Enter B Enter C Shift+ArrowUp Shift+ArrowUp Backspace"],
  ["Lead.\nToll.", "Lead.", "Enter A Enter B ArrowUp Shift+ArrowDown Backspace"],
  ["Lead.\nToll.", "Lead.", "Enter A Enter B ArrowRight Shift+ArrowUp Backspace"],
])("in %j after %s, %s selects the same, typed or suggested", async (text, after, keys) => {
  await expectSameEitherWay({ "text/plain": text }, after, keys.split(" "));
});

test("Shift+Right from before struck-out words selects the letter after them", async () => {
  const { dev } = await desk((tab) => tab.paste("Toll: about 912"));
  await dev.select("about ");
  await dev.press("Delete");
  await dev.caretAfter("Toll: ");

  await pressAll(dev, "Shift+ArrowRight 8");

  await acceptAll(dev);
  expect(await savedText()).toBe("Toll: 812");
});

test.each([
  [10, 14, "1300", "Toll is 14 now"],
  [14, 10, "1300", "Toll is 14 now"],
  [11, 13, "30", "Toll is 1140 now"],
  [12, 16, "00", "Toll is 1314ow"],
  [16, 12, "00", "Toll is 1314ow"],
  [5, 12, "13", "Toll 1400 now"],
  [12, 5, "13", "Toll 1400 now"],
  [5, 16, "", "Toll 14ow"],
  [8, 10, "", "Toll is 14 now"],
])(
  "a sweep from %i to %i of “Toll is 121300 now” selects what it passes",
  async (from, to, chosen, wanted) => {
    const { dev } = await desk((tab) => tab.paste("Toll is 12 now"));
    await replace(dev, "12", "1300");
    const start = await pointAt(dev, from, from < to ? "left" : "right");
    const end = await pointAt(dev, to, from < to ? "right" : "left");

    await dev.page.mouse.move(...start);
    await dev.page.mouse.down();
    await dev.page.mouse.move(...end, { steps: 12 });
    await dev.page.mouse.up();

    expect(await drawn(dev, "ins.chosen")).toBe(chosen);
    await dev.type("14");
    await acceptAll(dev);
    expect(await savedText()).toBe(wanted);
  },
);

test("on a Mac, Cmd+Shift+Left stays in its paragraph, and Cmd+Backspace takes no other", async () => {
  const { dev } = await desk(async (tab) => {
    await tab.page.addInitScript(() =>
      Object.defineProperty(navigator, "platform", { value: "MacIntel" }),
    );
    await tab.page.reload();
    await tab.editor.focus();
    await tab.paste("Lead.");
  });

  await pressAll(dev, "Enter A Enter B Meta+Backspace");
  await dev.page.getByText("Select the words first.").waitFor();
  await pressAll(dev, "Meta+Shift+ArrowLeft C");

  await acceptAll(dev);
  expect(await savedText()).toBe("Lead.\nA\nC");
});

test.each([
  ["9", ["12"]],
  ["12", []],
])("a slow laptop draws suggested digits once, for 12 in place of %s", async (old, wanted) => {
  const { dev } = await desk((tab) => tab.paste(`Toll is ${old}`));
  await replace(dev, old, "1");

  const shown = await dev.editor.evaluate((content) => {
    const now = performance.now.bind(performance);
    let lostMillis = 0;
    performance.now = () => {
      lostMillis += 5;
      return now() + lostMillis;
    };
    const clipboardData = new DataTransfer();
    clipboardData.setData("text/plain", "2");
    content.dispatchEvent(new ClipboardEvent("paste", { clipboardData, bubbles: true }));
    performance.now = () => now() + lostMillis;
    return [...content.querySelectorAll("ins")].map(({ textContent }) => textContent);
  });

  expect(shown).toEqual(wanted);
});

test.each(["Home Enter ArrowLeft 7", "Enter Control+Home Control+End 7"])(
  "a new list item that is left and then written in keeps its style: %s",
  async (keys) => {
    const list = { "text/html": "<ul><li>c 5</li><li>d 6</li></ul>" };
    await expectSameEitherWay(list, "d 6", keys.split(" "));
  },
);

test("a reply that crosses a key brings no earlier wording back under the caret", async () => {
  const { ana, dev } = await desk((tab) => tab.paste("Toll is 12 now."));
  await replace(dev, "12", "130");
  await offers(ana, "130");
  dev.proxy.cut();
  await threads(ana).locator(".quote").click();
  await threads(ana).getByRole("textbox").fill("Police say 125");
  await ana.press("Enter");
  await dev.press("Backspace");
  dev.proxy.mend();
  await dev.page.getByText("Police say 125").waitFor();

  await pressAll(dev, "Backspace 2 5");

  await dev.shows("Toll is 125 now.");
  await offers(ana, "5");
  await threads(ana).getByText("Police say 125").waitFor();
  await acceptFirst(ana);
  expect(await savedText()).toBe("Toll is 125 now.");
});
