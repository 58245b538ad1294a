import { expect, test } from "vitest";
import { devOffline, FILLER } from "./support/backlog";
import { arrive, savedText } from "./support/fixtures";
import { savedHtml } from "./support/suggesting";
import { replace } from "./support/two-writers";

const STORY = `Police said 12 people died.\nThe mayor is guilty.\n${FILLER}Polls close at nine.\n${FILLER}`;

test("a backlog that is merged in a worker leaves styles, comments, suggestions, cards, find and undo right", async () => {
  const ana = await arrive("ana");
  await ana.paste(STORY);
  await ana.says("Saved");
  const { dev, sendBacklog } = await devOffline(STORY);
  await ana.select("mayor");
  await ana.press("ControlOrMeta+b");
  await ana.select("Police");
  await ana.button(/^Comments/).click();
  await ana.page.getByRole("textbox", { name: "Add a comment" }).fill("Which force?");
  await ana.press("Enter");
  await ana.button("Suggest").click();
  await replace(ana, "guilty", "cleared");
  await ana.button("Suggest").click();
  await replace(ana, "12", "14");
  await ana.says("Saved");
  ana.proxy.cut();
  await replace(ana, "nine", "");
  await ana.press("ControlOrMeta+Home");
  dev.insert(dev.text().indexOf(" people"), "0");
  await sendBacklog();

  const worker = ana.page.waitForEvent("worker");
  ana.proxy.mend();
  await worker;
  await ana.says("Saved");

  await expect.poll(() => ana.text()).toContain("Thxe");
  expect(await ana.editor.locator("strong, .style-bold").allTextContents()).toEqual(["mayor"]);
  expect(await ana.editor.locator(".commented").allTextContents()).toEqual(["Police"]);
  expect(await ana.editor.locator("ins").allTextContents()).toEqual(["cleared"]);
  await expect
    .poll(async () => (await ana.underlined()).join(""))
    .toMatch(/^Police said \d+ people died\.$/);
  expect(await ana.download()).toBe(await savedText());
  await ana.editor.focus();
  await ana.press("ControlOrMeta+z");
  await expect.poll(() => savedText()).toContain("\nPolls close at nine.\n");
  await replace(ana, "close", "shut");
  await expect.poll(() => savedText()).toContain("\nPolls shut at nine.\n");
  expect(await savedHtml()).toContain("The <strong>mayor</strong> is guilty.");
  await ana.says("Saved");
  ana.proxy.cut();
  await ana.readyForOffline();
  await ana.page.reload();
  expect(await ana.download()).toBe(await savedText());
});
