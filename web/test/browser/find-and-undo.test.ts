import { expect, test } from "vitest";
import { arrive, savedText } from "./support/fixtures";

test("Replace all changes the headline, the note and the body, says how often, and is undone whole", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ana.type("Jonson quit. Jonson left.");
  await ana.headline.fill("Jonson quits");
  await ana.note.fill("Adds Jonson");
  await ana.page.getByLabel("Byline").fill("Kim Jonson");
  await ana.find("Jonson", "Johnson");
  await ana.page.getByText("4 matches", { exact: true }).waitFor();

  await ana.button("Replace all").click();

  await ana.page.getByText("Replaced 4 matches. Also in the byline").waitFor();
  await ben.shows("Johnson quits", ben.headline);
  expect([await ben.text(ben.note), await ben.text()]).toEqual([
    "Adds Johnson",
    "Johnson quit. Johnson left.",
  ]);
  await ana.press("ControlOrMeta+z");
  await ben.shows("Jonson quits", ben.headline);
  expect([await ben.text(ben.note), await ben.text()]).toEqual([
    "Adds Jonson",
    "Jonson quit. Jonson left.",
  ]);
});

test("Next and Replace go on from the body into the headline, and Undo works from their box", async () => {
  const ana = await arrive("ana");
  await ana.headline.fill("12 dead");
  await ana.editor.fill("Toll: 12");
  await ana.press("Home");
  await ana.find("12", "14");

  await ana.press("Enter", 3);

  await ana.shows("14 dead", ana.headline);
  await ana.shows("Toll: 14");
  await ana.press("ControlOrMeta+z");
  await ana.shows("12 dead", ana.headline);
});

test("Replace all changes all that looks the same, and names what it leaves", async () => {
  const ana = await arrive("ana");
  await ana.paste("Jose-Li, Jo\u00adse\u2011Li, J\u043ese-Li, José-Li");
  await ana.find("Jose-Li", "Ali");

  await ana.button("Replace all").click();

  await expect.poll(savedText).toBe("Ali, Ali, Ali, José-Li");
  await ana.page
    .getByText("Replaced 3 matches. Left 1 written differently, such as “José-Li”.")
    .waitFor();
});

test("Undo takes back my last action wherever it was, and Redo returns them in order", async () => {
  const ana = await arrive("ana");
  const byline = ana.page.getByLabel("Byline");
  const page = async () => [await ana.text(), await byline.inputValue()];
  await ana.paste("Johns quit.");
  await ana.find("Johns", "Johnson");
  await ana.button("Replace all").click();
  await byline.pressSequentially("By Ana");

  await ana.button("Undo my last edit").click();
  expect(await page()).toEqual(["Johnson quit.", ""]);
  await ana.press("ControlOrMeta+z");
  expect(await page()).toEqual(["Johns quit.", ""]);
  await ana.button("Redo").click();
  expect(await page()).toEqual(["Johnson quit.", ""]);
  await ana.press("ControlOrMeta+Shift+Z");
  expect(await page()).toEqual(["Johnson quit.", "By Ana"]);
});

test("Undo leaves a field that a colleague has changed since, and takes back nothing else in its place", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ana.paste("Johnson quit.");
  await ana.page.getByLabel("Urgency").selectOption("2");
  await expect.poll(() => ben.page.getByLabel("Urgency").inputValue()).toBe("2");
  await ben.page.getByLabel("Urgency").selectOption("5");
  await expect.poll(() => ana.page.getByLabel("Urgency").inputValue()).toBe("5");

  await ana.button("Undo my last edit").click();

  expect(await ana.page.getByLabel("Urgency").inputValue()).toBe("5");
  expect(await ana.text()).toBe("Johnson quit.");
  await ana.button("Undo my last edit").click();
  expect(await ana.text()).toBe("");
});

test("one undo takes back a restored version's headline and body together", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ben.type("Two died.");
  await ben.headline.fill("Two dead");
  await ana.shows("Two dead", ana.headline);
  await ana.editor.fill("Nine died.");
  await ana.headline.fill("Nine dead");
  await ana.button("History").click();
  await ana.page
    .getByRole("list", { name: "Revisions" })
    .getByRole("button", { name: /^ben/ })
    .click();
  await ana.button("Restore this version").click();
  await ana.shows("Two dead", ana.headline);

  await ana.press("ControlOrMeta+z");

  expect([await ana.text(ana.headline), await ana.text()]).toEqual(["Nine dead", "Nine died."]);
});
