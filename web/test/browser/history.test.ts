import { expect, test } from "vitest";
import { expectNothingFromAxe } from "./support/axe";
import { arrive } from "./support/newsroom";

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
  ana.line.cut();

  await ana.button("History").click();
  const past = ana.page.getByRole("textbox", { name: "The story as it was" });
  expect(await past.locator("del").allTextContents()).toEqual(["not guilty", "May"]);
  expect(
    await ana.page.getByRole("list", { name: "Revisions" }).getByRole("button").allTextContents(),
  ).toEqual([
    expect.stringMatching(/^ben.*added 12, cut 13, set headline$/),
    expect.stringMatching(/^ana.*added 57$/),
  ]);
  await expectNothingFromAxe(ana);

  await ana.button("Earlier").click();
  await past.focus();
  await ana.press("ControlOrMeta+Home");
  await ana.press("Shift+End");
  await ana.button("Restore selection").click();
  ana.line.mend();
  await ben.shows("She was found not guilty on Monday.\nSentencing is in June.");

  await ana.press("ControlOrMeta+z");
  await ben.shows("She was found to blame on Monday.\nSentencing is in June.");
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
