/** Two decisions that crossed open a card, though no two edits of the text were unaware of each other. */
import { expect, test } from "vitest";
import { expectNothingFromAxe } from "./support/accessibility";
import { arrive, savedText } from "./support/fixtures";
import { acceptFirst, desk, offers, threads } from "./support/suggesting";
import type { Tab } from "./support/tab";
import { replace, twoWith, warnings } from "./support/two-writers";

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
