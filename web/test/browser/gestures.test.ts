import type { Locator } from "playwright-core";
import { expect, test } from "vitest";
import { arrive, cluster, savedText } from "./support/fixtures";
import type { Tab } from "./support/tab";

test("a double click acts once, whatever takes the button's place", async () => {
  const ana = await arrive("ana");
  const state = () => ana.page.locator(".state-controls [role=status]").textContent();

  await ana.button("Ready for the desk").dblclick({ delay: 30 });
  expect(await state()).toMatch(/^Ready/);
  await ana.button("Spike").dblclick({ delay: 30 });
  expect(await state()).toMatch(/^Spiked/);

  await ana.button(/^Comments/).dblclick();
  for (const text of ["One", "Two"]) {
    await ana.page.getByRole("textbox", { name: "Add a comment" }).fill(text);
    await ana.press("Enter");
  }
  await ana.button("Resolve").first().dblclick({ delay: 30 });
  await ana.button("Open (1)").waitFor();
});

test("a press acts on its own button, though a colleague redraws or moves that meanwhile", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  const card = (tab: Tab, hasText: string) => tab.page.getByRole("article").filter({ hasText });
  const press = async (control: Locator, meanwhile: () => Promise<void>) => {
    await control.hover();
    await ana.page.mouse.down();
    await meanwhile();
    await ana.page.mouse.up();
  };
  for (const tab of [ana, ben]) await tab.button(/^Comments/).click();
  for (const text of ["First", "Second", "Third"]) {
    await ben.page.getByRole("textbox", { name: "Add a comment" }).fill(text);
    await ben.press("Enter");
  }
  await ana.button("Open (3)").waitFor();

  await press(card(ana, "Second").getByText("Resolve"), async () => {
    await card(ben, "First").getByText("Resolve").click();
    await ana.button("Open (2)").waitFor();
  });
  await press(ana.button("Spike"), async () => {
    await ben.button("Ready for the desk").click();
    await ana.button("Back to draft").waitFor();
  });

  await expect.poll(() => ben.page.locator(".said p").allTextContents()).toEqual(["Third"]);
  await ben.button("Bring it back").waitFor();
});

test("a double click replaces once, but steps twice, and still selects a word", async () => {
  const ana = await arrive("ana");
  await ana.type("Johns met Johns and Johns.");
  await ana.find("Johns", "Johnson");

  await ana.button("Replace all").dblclick();
  expect(await ana.text()).toBe("Johnson met Johnson and Johnson.");
  await ana.button("Next").dblclick();
  await ana.page.getByText("2 of 3 matches").waitFor();
  await ana.editor.locator(".cm-line").dblclick({ position: { x: 10, y: 10 } });
  await ana.page.getByText("1 selected").waitFor();
});

test("a key that is held on a dialog's button does not go on into the text", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ben.type("Two died.");
  await ana.shows("Two died.");
  await ana.type("DRAFT ");
  await ana.button("History").click();
  await ana.button("Earlier").click();
  await ana.button("Restore this version").focus();

  for (let repeat = 0; repeat < 3; repeat++) await ana.page.keyboard.down("Enter");

  expect(await ana.text()).toBe("Two died.");
});

test("an input method's Enter and Escape post nothing, replace nothing and close nothing", async () => {
  const ana = await arrive("ana");
  // Safari sends the first kind, just after the composition has ended, and the others the second.
  const pressInInputMethod = async (box: Locator) => {
    for (const sign of [{ keyCode: 229 }, { isComposing: true }])
      for (const key of ["Enter", "Enter", "Escape"])
        await box.dispatchEvent("keydown", { key, ...sign });
    expect(await box.isVisible()).toBe(true);
  };
  await ana.type("津波");
  await ana.button(/^Comments/).click();
  const comment = ana.page.getByRole("textbox", { name: "Add a comment" });
  await comment.fill("かくにん");

  await pressInInputMethod(comment);
  await ana.find("津波", "じしん");
  await pressInInputMethod(ana.page.getByRole("textbox", { name: "Replace" }));

  expect(await comment.inputValue()).toBe("かくにん");
  expect(await ana.text()).toBe("津波");
});

test("every key that follows New story is kept, also with no connection", async () => {
  const ana = await arrive("ana");
  await ana.readyForOffline();
  await ana.page.goto(cluster.node(0).url);
  await ana.says("Connected");
  ana.proxy.cut();

  await ana.button("New story").click({ noWaitAfter: true });
  await ana.type("FLASH: quake hits");

  await ana.shows("FLASH: quake hits");
  ana.proxy.mend();
  await expect.poll(() => savedText(ana.page.url().split("/").at(-1))).toBe("FLASH: quake hits");
  await ana.page.goBack();
  await ana.button("New story").waitFor();
});
