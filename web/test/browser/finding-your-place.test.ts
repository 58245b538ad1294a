import type { BrowserContextOptions } from "playwright-core";
import { expect, test } from "vitest";
import { arrive, Machine, savedText, tokenOf } from "./support/fixtures";
import type { Tab } from "./support/tab";

const PHONE: BrowserContextOptions = { viewport: { width: 360, height: 720 }, hasTouch: true };
const QUOTE = "“We will appeal,” she said.";

const entries = (from: number, to: number) =>
  Array.from({ length: to - from }, (_, i) => `Entry ${from + i} of the night.\n`).join("");

async function writeLongStory() {
  const ana = await arrive("ana", 0, { permissions: ["clipboard-read", "clipboard-write"] });
  await ana.paste(`${entries(0, 200)}${QUOTE}\n${entries(200, 400)}`);
  await ana.says("Saved");
  return ana;
}

async function copyLink(tab: Tab): Promise<string> {
  await tab.button("Copy a link to this passage").click();
  await tab.page.getByText("Link copied.").waitFor();
  await tab.button("Dismiss").click();
  return tab.page.evaluate(() => navigator.clipboard.readText());
}

function linesOnScreen(tab: Tab): Promise<string> {
  return tab.editor.evaluate((editor) => {
    const screen = editor.parentElement?.getBoundingClientRect() as DOMRect;
    return [...editor.querySelectorAll(".cm-line")]
      .filter((line) => line.getBoundingClientRect().bottom > screen.top)
      .filter((line) => line.getBoundingClientRect().top < screen.bottom)
      .map((line) => line.textContent)
      .join("\n");
  });
}

const sees = (tab: Tab, words: string) => expect.poll(() => linesOnScreen(tab)).toContain(words);

const tinted = async (tab: Tab) =>
  (await tab.editor.locator(".cm-searchMatch").allTextContents()).join("");

test("a link follows its words through a merge, signs a newcomer in, and says when they are gone", async () => {
  const ana = await writeLongStory();
  const ben = await arrive("ben", 1);
  ben.proxy.cut();
  await ben.caretAfter("We will");
  await ben.type(" not");
  await ben.press("ControlOrMeta+Home");
  await ben.paste("New at the top.\n".repeat(80));
  await ana.select("We will appeal");
  const link = await copyLink(ana);
  expect(link).not.toContain("appeal");
  ben.proxy.mend();
  await ben.says("Saved");

  const phone = await Machine.start(PHONE);
  const cleo = await phone.visit(`${link}#token=${tokenOf("cleo")}`);

  await sees(cleo, "We will not appeal");
  expect(await tinted(cleo)).toBe("We will not appeal");
  expect(await cleo.page.evaluate(() => document.documentElement.scrollWidth)).toBe(360);
  expect(new URL(cleo.page.url()).search).toBe("");

  await ana.select("We will not appeal");
  await ana.press("Delete");
  await sees(cleo, "“,” she said.");
  await cleo.page.goto(link);
  await cleo.page.getByText("The linked words have been deleted or moved.").waitFor();
  await cleo.type("No");
  await expect.poll(() => savedText()).toContain("“No,” she said.");
});

test("offline, a link opens what the laptop has and waits for what it lacks", async () => {
  const ana = await writeLongStory();
  await ana.caretAfter("We will");
  const known = await copyLink(ana);
  const ben = await arrive("ben", 0);
  await ben.readyForOffline();
  ben.proxy.cut();
  await ana.editor.press("ControlOrMeta+End");
  await ana.type("Appeal lodged.");
  const unknown = await copyLink(ana);

  await ben.page.goto(known);
  await sees(ben, QUOTE);
  expect(await tinted(ben)).toBe(QUOTE);
  await ben.page.goto(known.slice(0, known.indexOf("last=") + 9));
  await ben.page.getByText("This link is damaged.").waitFor();
  await ben.page.goto(unknown);
  await ben.page.getByText("The linked passage is not on this laptop yet.").waitFor();
  ben.proxy.mend();
  await sees(ben, "Appeal lodged.");
  expect(await tinted(ben)).toBe("Appeal lodged.");
});

test("a passage that arrives late does not take the caret from somebody who is typing", async () => {
  const ana = await writeLongStory();
  ana.proxy.cut();
  await ana.type("Appeal lodged.");
  const ben = await (await Machine.start()).visit(`${await copyLink(ana)}#token=${tokenOf("ben")}`);
  await ben.page.getByText("The linked passage is not on this laptop yet.").waitFor();
  await ben.type("Top ");

  ana.proxy.mend();
  await ben.button("Show it").waitFor();
  await ben.type("line. ");
  await ben.button("Show it").click();

  await sees(ben, "Appeal lodged.");
  await expect.poll(() => savedText()).toMatch(/^Top line. Entry 0/);
});

test.each([
  ["laptop", {}],
  ["phone", PHONE],
])(
  "on a %s, following keeps a colleague in view through an outage, until you act",
  async (_, options) => {
    const ana = await writeLongStory();
    const ben = await arrive("ben", 1, options);
    await ben.button(/Who is here/).click();
    await ben.button("Follow ana").waitFor();
    await ben.button("Follow ana").click();
    await sees(ben, "Entry 399 ");

    await ana.caretAfter("We will");
    await sees(ben, QUOTE);
    ben.proxy.cut();
    await ben.page.getByText("Waiting for them, or for a connection.").waitFor();
    await ana.press("ControlOrMeta+End");
    await ana.type("Appeal lodged.");
    ben.proxy.mend();
    await sees(ben, "Appeal lodged.");

    await ben.editor.press("x");
    await ben.button("Stop following").waitFor({ state: "detached" });
    await ana.type(" More soon.");
    await expect.poll(() => savedText()).toMatch(/^xEntry 0.*More soon.$/s);
    await ben.page.waitForTimeout(400);
    await sees(ben, "xEntry 0 ");
  },
);

test("a phone with no signal opens a long story where it left off", async () => {
  await writeLongStory();
  const ben = await arrive("ben", 1, PHONE);
  await ben.caretAfter("We will");
  await ben.type(" not");
  await ben.says("Saved");
  await ben.readyForOffline();
  ben.proxy.cut();

  await ben.page.close({ runBeforeUnload: true });
  const again = await ben.machine.open(undefined, 1);

  await sees(again, "We will not appeal");
  await again.type(" yet");
  await sees(again, "We will not yet appeal");
});
