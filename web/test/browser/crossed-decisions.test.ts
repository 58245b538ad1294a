/** Two decisions that crossed open a card, though no two edits of the text were unaware of each other. */
import { expect, test } from "vitest";
import { knownBug } from "../known-bug";
import { expectNothingFromAxe } from "./support/accessibility";
import { arrive, savedText } from "./support/fixtures";
import { acceptFirst, desk, offers, threads } from "./support/suggesting";
import type { Tab } from "./support/tab";
import { apartWith, replace, twoWith, warnings } from "./support/two-writers";

async function suggested21() {
  const { ana, dev } = await desk();
  await replace(dev, "12", "21");
  await offers(ana, "21");
  return { ana, dev };
}

const answer = (tab: Tab, name: string) =>
  threads(tab).locator(".outcome:not([aria-disabled])").getByRole("button", { name }).click();

test("a rejection that crosses an acceptance opens a card, which a sign-off asks about", async () => {
  const { ana, dev } = await suggested21();
  const cleo = await arrive("cleo", 2);
  await cleo.button(/^Comments/).click();
  await offers(cleo, "21");
  cleo.proxy.cut();
  await answer(cleo, "Reject");
  await acceptFirst(ana);

  cleo.proxy.mend();

  for (const tab of [ana, cleo, dev]) await expect.poll(() => tab.cardCount()).toBe(1);
  expect(await warnings(ana)).toEqual([expect.stringMatching(/^1 card /)]);
  await ana.button(/^Review/).click();
  await ana.page
    .getByText("cleo rejected dev’s suggestion to change “12” to “21”. ana accepted")
    .waitFor();
  await expectNothingFromAxe(ana);
  await ana.button("Checked").click();
  await expect.poll(() => cleo.cardCount()).toBe(0);
  expect(await warnings(ana)).toEqual([]);
});

test("a suggestion that was rejected, reopened and accepted has no card", async () => {
  const { ana } = await suggested21();
  await answer(ana, "Reject");
  await ana.page.getByText(/^Resolved/).click();
  await answer(ana, "Reopen");

  await answer(ana, "Accept");

  await expect.poll(() => savedText()).toContain("21 people");
  await expect.poll(() => ana.text()).toContain("21 people");
  expect(await warnings(ana)).toEqual([]);
});

test("a writer who corrected her figure again after a reload has one wording, with the last figure", async () => {
  const [ana, ben] = await twoWith("At least 12 people died.");
  await ana.readyForOffline();
  ana.proxy.cut();
  await replace(ana, "12", "14");
  await ana.says(/^Offline/);
  await ana.read();
  await ana.page.reload();
  await ana.shows("At least 14 people died.");
  await replace(ana, "14", "19");
  await replace(ben, "died", "drowned");

  ana.proxy.mend();

  await ben.cards(["At least 19 people drowned."]);
  await ben.press("F8");
  await ben.button("Keep ben’s wording").waitFor();
  expect((await ben.page.locator(".wording blockquote").allTextContents()).sort()).toEqual([
    "At least 12 people drowned.",
    "At least 19 people died.",
  ]);
  expect(await ben.page.locator(".undoes").count()).toBe(0);
  await ben.button("Keep ana’s wording").click();
  await ana.shows("At least 19 people died.");
});

test("deleting the original of a copy that lacks a colleague's correction opens a card", async () => {
  const toll = "At least 12 people died.";
  const [ana, ben] = await twoWith(`Lisbon shook.\n${toll}\nMore follows.`);
  ana.proxy.cut();
  await replace(ana, "12", "14");
  await ben.select(toll);
  for (const key of ["Control+c", "Control+Home", "Control+v", "Enter"]) await ben.press(key);
  ana.proxy.mend();
  await ben.shows(`${toll}\nLisbon shook.\nAt least 14 people died.\nMore follows.`);
  await ben.page.reload();
  await ben.says("Saved");
  await ben.page.waitForTimeout(3_100);

  await replace(ben, "At least 14 people died.", "");

  for (const tab of [ana, ben]) await expect.poll(() => tab.cardCount()).toBe(1);
  await ben.press("F8");
  await ben.page.getByText("a copy of them elsewhere lacks the change by ana").waitFor();
});

test.each([
  ["the same Keep", "ana", "At least 14 people died."],
  ["opposite Keeps", "ben", "At least 15 people died."],
])("%s at once leave a wording that somebody kept, and the card open", async (_, bens, kept) => {
  const [ana, ben] = await apartWith(
    "At least 12 people died.",
    (ana) => replace(ana, "12", "14"),
    (ben) => (bens === "ana" ? replace(ben, "died", "drowned") : replace(ben, "12", "15")),
  );
  for (const tab of [ana, ben]) {
    await expect.poll(() => tab.cardCount()).toBe(1);
    await tab.press("F8");
  }
  ana.proxy.cut();
  await ana.button("Keep ana’s wording").click();
  await ben.button(`Keep ${bens}’s wording`).click();
  await ana.shows("At least 14 people died.");
  await ben.says("Saved");

  ana.proxy.mend();

  await ana.says("Saved");
  await expect.poll(() => ben.cardCount()).toBe(1);
  await expect.poll(() => savedText()).toBe(kept);
  for (const tab of [ana, ben]) await tab.cards([kept]);
});

const draft = "One.\nThe mayor spoke.\nEnd.";

async function restoredTwice(isSuggesting: boolean) {
  const [ana, ben] = await twoWith(draft);
  await replace(ben, "The mayor spoke.", "");
  await ana.shows("One.\n\nEnd.");
  ana.proxy.cut();
  for (const tab of [ana, ben]) {
    await tab.button("History").click();
    await tab.press("Home");
    await tab.button("Restore this version").click();
    await tab.shows(draft);
    if (isSuggesting) await tab.button("Suggest").click();
  }
  await ben.says("Saved");

  ana.proxy.mend();

  await ana.says("Saved");
  await expect.poll(() => ben.cardCount()).toBe(1);
  return [ana, ben] as const;
}

test("a paragraph that two people restore at once is there once, and has a card", async () => {
  const tabs = await restoredTwice(false);

  await expect.poll(() => savedText()).toBe(draft);
  for (const tab of tabs) await tab.cards(["The mayor spoke."]);
});

knownBug("so it is if they have since turned Suggest on", /spoke.The mayor/, async () => {
  await restoredTwice(true);

  await expect.poll(() => savedText(), { timeout: 3_000 }).toBe(draft);
});

test("a card shows changes at both ends of a long sentence", async () => {
  const [ana] = await apartWith(
    `First ${"and so on ".repeat(150)}the toll is 12.`,
    (ana) => replace(ana, "12", "14"),
    async (ben) => {
      await replace(ben, "First", "Then");
      await replace(ben, "12", "15");
    },
  );
  await expect.poll(() => ana.cardCount()).toBe(1);

  await ana.press("F8");

  const card = ana.page.getByRole("region", { name: "Cards to check" });
  const typed = () => card.locator("blockquote ins").allTextContents();
  await expect.poll(async () => (await typed()).sort()).toEqual(["14", "15", "Then"]);
});

test("a writer is told when a suggestion that she has left stops fitting, and can copy its words", async () => {
  const { ana, dev } = await desk();
  await dev.editor.focus();
  await dev.press("Control+End");
  await dev.type("\nHe denies it.\nA trial is due.");
  await offers(ana, "¶He denies it.¶A trial is due.");
  await dev.press("Control+Home");

  await replace(ana, "police say", "police said");

  await dev.page.getByText("The words under your suggestion have changed").waitFor();
  await dev.button("Show").click();
  await threads(dev).locator("blockquote").click();
  expect(await dev.page.evaluate(() => String(getSelection()).trim())).toBe(
    "He denies it.\nA trial is due.",
  );
  await expectNothingFromAxe(dev);
});

test("an undo leaves an embargo that a colleague has moved and moved back", async () => {
  const [ana, ben] = await twoWith("Smith has won.");
  const embargoOf = ({ page }: Tab) => page.locator("input[name=embargo]");
  for (const [setter, other, time] of [
    [ana, ben, "2099-05-01T06:00"],
    [ben, ana, "2099-05-02T09:00"],
    [ben, ana, "2099-05-01T06:00"],
  ] as const) {
    await embargoOf(setter).fill(time);
    await setter.editor.focus();
    await expect.poll(() => embargoOf(other).inputValue()).toBe(time);
  }

  await ana.press("Control+z");

  await ana.page.getByText("That edit was not undone.").waitFor();
  expect(await embargoOf(ana).inputValue()).toBe("2099-05-01T06:00");
});

test("three Keeps at once, which arrive one by one, leave a wording that somebody kept", async () => {
  const [ana, ben] = await apartWith(
    "At least 12 people died.",
    (ana) => replace(ana, "12", "14"),
    (ben) => replace(ben, "died", "drowned"),
  );
  const cleo = await arrive("cleo", 2);
  for (const tab of [ana, ben, cleo]) {
    await tab.cards(["At least 14 people drowned."]);
    await tab.press("F8");
    tab.proxy.cut();
  }
  await ana.button("Keep ana’s wording").click();
  await ben.button("Keep ana’s wording").click();
  await cleo.button("Keep ben’s wording").click();

  for (const tab of [ana, ben]) {
    tab.proxy.mend();
    await tab.says("Saved");
  }
  await expect.poll(() => savedText()).toBe("At least 14 people died.");
  cleo.proxy.mend();

  for (const tab of [ana, ben, cleo]) await tab.cards(["At least 12 people drowned."]);
});
