import { expect, test } from "vitest";
import { expectNothingFromAxe } from "./support/accessibility";
import { arrive } from "./support/fixtures";

const DRAFT = "She was found not guilty on Monday.\nSentencing is in May.";

test("a reporter steps back, sees who changed a verdict, and restores it, all offline", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ana.paste(DRAFT);
  await ben.shows(DRAFT);
  await ben.select("not guilty");
  await ben.type("to blame");
  await ben.select("May");
  await ben.type("June");
  await ben.page.getByLabel("Headline").fill("Minister blamed");
  await ana.shows("She was found to blame on Monday.\nSentencing is in June.");
  await ana.shows("Minister blamed", ana.headline);
  ana.proxy.cut();

  await ana.button("History").click();
  const past = ana.page.getByRole("textbox", { name: "The story as it was" });
  await past.waitFor();
  expect(await past.locator("del").allTextContents()).toEqual(["not guilty", "May"]);
  expect(
    await ana.page.getByRole("list", { name: "Revisions" }).getByRole("button").allTextContents(),
  ).toEqual([
    expect.stringMatching(/^ben.*added 12, cut 13, changed headline$/),
    expect.stringMatching(/^ana.*added 57$/),
  ]);
  await expectNothingFromAxe(ana);

  await ana.button("Earlier").click();
  await past.focus();
  await ana.press("ControlOrMeta+Home");
  await ana.press("Shift+End");
  await ana.button("Restore selection").click();
  ana.proxy.mend();
  await ben.shows("She was found not guilty on Monday.\nSentencing is in June.");

  await ana.press("ControlOrMeta+z");
  await ben.shows("She was found to blame on Monday.\nSentencing is in June.");
});

test("restoring a version gives exactly its text and headline, and struck-out words never come back", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ana.paste("At least 12 people died");
  await ben.shows("At least 12 people died");
  await ben.select("12");
  await ben.type("14");
  await ben.headline.fill("14 dead");
  await ana.shows("14 dead", ana.headline);
  await ana.caretAfter("least ");
  await ana.type("DRAFT ");
  await ana.press("ControlOrMeta+End");
  await ana.type("\nMy last line");
  await ana.headline.fill("Dozens dead");
  const now = await ana.text();

  await ana.button("History").click();
  await ana.button("Earlier").click();
  await ana.page.getByRole("textbox", { name: "The story as it was" }).focus();
  await ana.press("ControlOrMeta+a");
  await ana.button("Restore selection").click();
  await ben.shows("At least 14 people died\nMy last line");
  await ana.press("ControlOrMeta+z");
  await ben.shows(now);

  await ana.button("History").click();
  await ana.page
    .getByRole("list", { name: "Revisions" })
    .getByRole("button", { name: /^ben/ })
    .click();
  await ana.button("Restore this version").click();
  await ben.shows("At least 14 people died");
  await ben.shows("14 dead", ben.headline);
});

test("a restored paragraph returns beside those that a colleague has written in its place", async () => {
  const [ana, dev] = await Promise.all([arrive("ana"), arrive("dev", 1)]);
  await dev.paste("One.\nThe mayor spoke.\nEnd.");
  await ana.shows("One.\nThe mayor spoke.\nEnd.");
  await ana.select("The mayor spoke.");
  await ana.press("Delete");
  await dev.shows("One.\n\nEnd.");
  await dev.press("ArrowUp");
  await dev.type("Nine died.\nPolice agree.");
  await ana.shows("One.\nNine died.\nPolice agree.\nEnd.");
  await ana.button("History").click();
  await ana.press("Home");
  await ana.page.getByRole("textbox", { name: "The story as it was" }).focus();
  for (const key of ["ControlOrMeta+Home", "ArrowDown", "Shift+End"]) await ana.press(key);

  await ana.button("Restore selection").click();

  await dev.shows("One.\nThe mayor spoke.\nNine died.\nPolice agree.\nEnd.");
});

test("a paragraph that two people restore, one after the other, is there once", async () => {
  const [ana, dev] = await Promise.all([arrive("ana"), arrive("dev", 1)]);
  await dev.paste("One.\nThe mayor spoke.\nEnd.");
  await ana.shows("One.\nThe mayor spoke.\nEnd.");
  await ana.select("The mayor spoke.");
  await ana.press("Delete");
  await dev.shows("One.\n\nEnd.");
  for (const tab of [ana, dev]) {
    await tab.button("History").click();
    await tab.press("Home");
    await tab.page.getByRole("textbox", { name: "The story as it was" }).focus();
    for (const key of ["ControlOrMeta+Home", "ArrowDown", "Shift+End"]) await tab.press(key);
  }
  await ana.button("Restore selection").click();
  await ana.caretAfter("spoke");
  await ana.type(" today");
  await dev.shows("One.\nThe mayor spoke today.\nEnd.");

  await dev.button("Restore selection").click();

  await dev.page.getByText("Those words have already been brought back.").waitFor();
  expect(await dev.text()).toBe("One.\nThe mayor spoke today.\nEnd.");
});

test("a restore asks before it removes what may be a new sentence", async () => {
  const [ana, dev] = await Promise.all([arrive("ana"), arrive("dev", 1)]);
  await ana.paste("Nine left the U.S. Ends.");
  await dev.shows("Nine left the U.S. Ends.");
  await dev.caretAfter("U.S.");
  await dev.type(" Talks failed.");
  await dev.caretAfter("Nine");
  await dev.type("ty");
  await ana.shows("Ninety left the U.S. Talks failed. Ends.");

  await ana.button("History").click();
  await ana.page
    .getByRole("list", { name: "Revisions" })
    .getByRole("button", { name: /^ana/ })
    .click();
  await ana.page.getByRole("textbox", { name: "The story as it was" }).focus();
  await ana.press("ControlOrMeta+Home");
  await ana.press("Shift+End");
  await ana.button("Restore selection").click();
  await ana.page.getByText("“Talks failed.”").waitFor();
  await ana.button("Keep them").click();

  await dev.shows("Nine left the U.S. Talks failed. Ends.");
});

test("each change of a revision can be brought into view in a long story", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ana.paste("A line of copy.\n".repeat(2000));
  await expect.poll(() => ben.text()).toContain("copy");
  await ben.type("Top");
  await ben.press("ControlOrMeta+End");
  await ben.type("Tail");

  await ben.button("History").click();
  const added = ben.page.getByRole("textbox", { name: "The story as it was" }).locator("ins");
  await expect.poll(() => added.allTextContents()).toEqual(["Top"]);
  await ben.button("Next change").click();
  await expect.poll(() => added.allTextContents()).toContain("Tail");
});

test("a copy from the history leaves out the struck-out words, unless it has no others", async () => {
  const permissions = ["clipboard-read", "clipboard-write"];
  const [ana, ben] = await Promise.all([arrive("ana", 0, { permissions }), arrive("ben", 1)]);
  await ana.paste("12 died. He was not guilty.");
  await ana.headline.fill("Toll 12");
  await ben.shows("12 died. He was not guilty.");
  await ben.shows("Toll 12", ben.headline);
  await ben.read();
  await ben.select("12");
  await ben.type("15");
  await ben.select("not ");
  await ben.press("Delete");
  await ben.headline.focus();
  await ben.press("End");
  await ben.press("Backspace");
  await ben.type("5");
  await ana.shows("15 died. He was guilty.");
  await ana.shows("Toll 15", ana.headline);
  await ana.button("History").click();
  const past = ana.page.getByRole("textbox", { name: "The story as it was" });
  const copies = async (text: string) => {
    await ana.press("ControlOrMeta+c");
    await expect.poll(() => ana.page.evaluate(() => navigator.clipboard.readText())).toBe(text);
  };

  await past.focus();
  await ana.press("ControlOrMeta+a");
  await copies("15 died. He was guilty.");

  await ana.press("ControlOrMeta+End");
  await ana.press("ArrowLeft", "guilty.".length);
  await ana.press("Shift+ArrowLeft", "not ".length);
  await copies("not ");

  await ana.page.locator(".field-changes bdi").selectText();
  await copies("Toll 15");
});

test.each([
  ["a triple click", ""],
  ["its words", ""],
  ["a triple click, from two that went together", "Nine died.\n"],
])(
  "a lost paragraph that is chosen by %s takes no word from the next one",
  async (how, alsoLost) => {
    const [ana, dev] = await Promise.all([arrive("ana"), arrive("dev", 1)]);
    await ana.paste(`One.\n${alsoLost}The mayor spoke.\nPresident Ray left.`);
    await ana.press("ControlOrMeta+Shift+8");
    await dev.editor.locator(".style-bullet").waitFor();
    await dev.read();
    await dev.press("ArrowDown");
    await dev.press("Shift+ArrowRight", `${alsoLost}The mayor spoke.\n`.length);
    await dev.press("Backspace");
    await dev.type("Former ");
    await ana.shows("One.\nFormer President Ray left.");
    await ana.button("History").click();
    await ana.press("Home");
    const lost = ana.page.getByRole("dialog").locator(".cm-line", { hasText: "mayor" });
    await lost.click({ clickCount: 3 });
    if (how === "its words") for (const key of ["ArrowLeft", "Shift+End"]) await ana.press(key);

    await ana.button("Restore selection").click();

    await dev.shows("One.\nThe mayor spoke.\nFormer President Ray left.");
    // A card may redraw the line between finding it and reading it, which empties the one that was found.
    await expect
      .poll(() => dev.editor.locator(".style-bullet").allTextContents())
      .toEqual(["Former President Ray left."]);
  },
);
