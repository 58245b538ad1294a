import { expect, test } from "vitest";
import { expectNothingFromAxe } from "./support/accessibility";
import { onTheWire } from "./support/feed-client";
import { arrive } from "./support/fixtures";
import type { Tab } from "./support/tab";
import { addLine, dialogOf, hasMargins, send } from "./support/wire-dialog";

async function withOneTake(): Promise<Tab> {
  const ana = await arrive("ana");
  await ana.page.getByLabel("Headline").fill("The trial");
  await ana.editor.focus();
  await ana.type("The jury is out.");
  await ana.button("Wire").click();
  await ana.button("New take…").click();
  await send(ana);
  await hasMargins(ana, "Take 1, sent");
  return ana;
}

test("a live story goes out in numbered takes, and every margin says which have changed since", async () => {
  const [ana, ben] = await Promise.all([withOneTake(), arrive("ben", 2)]);
  await addLine(ana, "It has found him guilty.");
  await ana.button("New take…").click();
  await ana.page.getByLabel("own title").fill("Guilty");
  await expectNothingFromAxe(ana);
  await send(ana);
  await hasMargins(ben, "Take 1, sent", "Take 2, sent");
  await ana.page
    .locator(".card", { hasText: "Take 2: Guilty" })
    .getByText("It has found")
    .waitFor();

  await ben.caretAfter("him ");
  await ben.type("not ");
  await hasMargins(ana, "Take 1, sent", "Take 2, changed since sent");
  await ben.press("Backspace", 4);
  await hasMargins(ana, "Take 1, sent", "Take 2, sent");
  await ben.select("jury");
  await ben.press("Control+b");
  await hasMargins(ana, "Take 1, changed since sent", "Take 2, sent");

  await ana.button("Update").last().click();
  await send(ana);
  await hasMargins(ben, "Take 1, sent", "Take 2, sent");
  const sent = (await onTheWire()).map(({ kind, fields, text }) => [
    kind,
    fields.take,
    fields.headline,
    text,
  ]);
  expect(sent.sort()).toEqual([
    ["release", "1", "The trial", "The jury is out."],
    ["release", "2", "Guilty", "It has found him guilty."],
    ["update", "1", "The trial", "The jury is out."],
  ]);
});

test("words that a live take has already go again only once that is confirmed", async () => {
  const ana = await withOneTake();
  await ana.button("New take…").click();
  await ana.page.getByText("There is nothing new since the last take.").waitFor();
  await ana.press("Escape");
  await addLine(ana, "It is back.");
  await ana.press("Control+a");

  await ana.button("New take…").click();

  await ana.page.getByText("Some of these words are in take 1 already.").waitFor();
  await ana.button("Send the take").click();
  expect(await dialogOf(ana).locator("input:invalid").count()).toBe(1);
  await ana.page.getByLabel("Send them again").check();
  await send(ana);
  await hasMargins(ana, "Take 1, sent; Take 2, sent");
});

test("a take is not sent if a colleague has sent one since its dialog opened", async () => {
  const [ana, ben] = await Promise.all([withOneTake(), arrive("ben", 1)]);
  await addLine(ana, "It is back.");
  await ana.says("Saved");
  await ben.shows("The jury is out.\nIt is back.");
  await ben.button("Wire").click();
  await hasMargins(ben, "Take 1, sent");
  for (const tab of [ana, ben]) {
    await tab.button("New take…").click();
    await dialogOf(tab).waitFor();
  }
  await send(ben);

  await ana.button("Send the take").click();

  await ana.page.getByText(/has just sent take 2.*Nothing was sent/).waitFor();
  expect(await onTheWire()).toHaveLength(2);
});

async function sendAllThatIsNew(tab: Tab): Promise<void> {
  await tab.button("New take…").click();
  await send(tab);
}

const textOfTake = async (number: number) =>
  (await onTheWire()).findLast(({ fields }) => fields.take === String(number))?.text;

test("a killed take keeps its margin, is not new, and goes again only once that is confirmed", async () => {
  const ana = await withOneTake();
  await ana.button("Kill").click();
  await dialogOf(ana).getByText("The jury is out.").waitFor();
  await ana.page.getByLabel("Reason").fill("It is wrong.");
  await send(ana);
  await hasMargins(ana, "Take 1, killed");
  await addLine(ana, "The mayor leaves.");

  await ana.button("New take…").click();
  await ana.page.getByLabel("Send it as a new item").check();
  await send(ana);

  await expect.poll(() => textOfTake(2)).toBe("The mayor leaves.");
  await ana.select("The jury is out.");
  await ana.button("New take…").click();
  await ana.page.getByText("Some of these words were killed, in take 1.").waitFor();
});

test("a take that is cut and pasted is followed to its new place", async () => {
  const ana = await withOneTake();
  await addLine(ana, "The mayor leaves.");
  await sendAllThatIsNew(ana);
  await ana.editor.focus();
  for (const key of ["Control+Home", "Shift+End", "Control+x", "Delete"]) await ana.press(key);
  await hasMargins(ana, "Take 1, deleted since sent; Take 2, sent");

  for (const key of ["Control+End", "Enter", "Control+v"]) await ana.press(key);

  await ana.shows("The mayor leaves.\nThe jury is out.");
  await hasMargins(ana, "Take 2, sent", "Take 1, sent");
  await ana.button("New take…").click();
  await ana.page.getByText("There is nothing new since the last take.").waitFor();
});

test("a sentence that is added to a take's paragraph is new, and a digit that is added is not", async () => {
  const ana = await withOneTake();
  await ana.editor.focus();
  await ana.press("Control+End");
  await ana.type(" The dead are 12");

  await sendAllThatIsNew(ana);

  await expect.poll(() => textOfTake(2)).toBe("The dead are 12");
  await hasMargins(ana, "Take 1, sent; Take 2, sent");
  await ana.editor.focus();
  await ana.press("Control+End");
  await ana.type("0");
  await hasMargins(ana, "Take 1, sent; Take 2, changed since sent");
  await ana.button("New take…").click();
  await ana.page.getByText("There is nothing new since the last take.").waitFor();
});
