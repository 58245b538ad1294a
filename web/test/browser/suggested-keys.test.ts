import { expect, test } from "vitest";
import { savedText } from "./support/fixtures";
import { acceptAll, desk, offers, savedHtml, threads } from "./support/suggesting";
import { replace } from "./support/two-writers";

test("undoing the keys since a colleague's reply leaves the suggestion that she answered", async () => {
  const { ana, dev } = await desk((tab) => tab.paste("Toll is 12 now."));
  await replace(dev, "12", "130");
  await offers(ana, "130");
  await threads(ana).locator(".quote").click();
  await threads(ana).getByRole("textbox").fill("Police say 135");
  await ana.press("Enter");
  await dev.page.getByText("Police say 135").waitFor();
  for (const key of ["Backspace", "5"]) await dev.press(key);
  await offers(ana, "135");

  await dev.press("Control+z");
  await offers(ana, "130");
  await dev.press("Control+y");
  await offers(ana, "135");

  await threads(ana).getByText("Police say 135").waitFor();
});

test("a raised figure that is retyped with one more digit is all raised", async () => {
  const { dev } = await desk(async (tab) => {
    await tab.paste("Dose 102 units");
    await tab.select("2");
    await tab.button("Superscript").click();
  });

  await replace(dev, "2", "23");

  await acceptAll(dev);
  expect(await savedHtml()).toContain("Dose 10<sup>23</sup> units");
});

test("a key after a raised one that was deleted is level", async () => {
  const { dev } = await desk((tab) => tab.paste("Dose 45 units"));
  await dev.caretAfter("45");

  for (const key of ["ControlOrMeta+.", "2", "Backspace", "0"]) await dev.press(key);

  await acceptAll(dev);
  expect(await savedHtml(), "the saved figure").toContain("Dose 450 units");
});

test("superscript's own key switches it off after a raised figure was retyped", async () => {
  const { dev } = await desk(async (tab) => {
    await tab.paste("Dose 102 units");
    await tab.select("2");
    await tab.button("Superscript").click();
  });
  await replace(dev, "2", "3");

  for (const key of ["ControlOrMeta+.", "g"]) await dev.press(key);

  await acceptAll(dev);
  expect(await savedHtml()).toContain("Dose 10<sup>3</sup>g units");
});

for (const [key, word, wanted] of [
  ["Home", "tw", "XOne two"],
  ["End", "On", "One twoX"],
] as const) {
  test(`${key} passes a struck-out line break`, async () => {
    const { dev } = await desk((tab) => tab.paste("One \ntwo"));
    await dev.caretAfter("One ");
    await dev.press("Delete");
    await dev.caretAfter(word);

    for (const each of [key, "X"]) await dev.press(each);

    await acceptAll(dev);
    expect(await savedText(), "the accepted text").toBe(wanted);
  });
}

for (const key of ["Shift+Home", "Shift+ArrowUp"]) {
  test(`${key} takes one row of a suggestion that wraps`, async () => {
    const { dev } = await desk((tab) => tab.paste("Lead."));
    await dev.paste(` First${" and more".repeat(40)}`);

    for (const each of [key, "X"]) await dev.press(each);

    await acceptAll(dev);
    expect(await savedText(), "the accepted text").toMatch(/^Lead\. First and more.*X$/);
  });
}

test("Home, End and Down stay with the rows of a suggestion that wraps", async () => {
  const { dev } = await desk((tab) => tab.paste("Lead."));
  await dev.paste(` First${" and more".repeat(40)}`);

  for (const key of "ArrowUp Home A End B ArrowDown Home C".split(" ")) await dev.press(key);

  await acceptAll(dev);
  expect(await savedText()).toMatch(/^Lead\. First .{150,} A.{30,90}B ?C.*e$/);
});
