/** Clients get what the sign-off's dialog shows, and the dialog asks about whatever they would read otherwise. */
import { expect, test } from "vitest";
import { onTheWire } from "./support/feed-client";
import { arrive } from "./support/fixtures";
import { savedHtml } from "./support/suggesting";
import type { Tab } from "./support/tab";
import { replace } from "./support/two-writers";
import { dialogOf, failToSend, send, shownWords } from "./support/wire-dialog";

async function editorWith(text: string, html?: string) {
  const ana = await arrive("ana");
  await ana.paste(html ? { "text/plain": text, "text/html": html } : text);
  await ana.button("Wire").click();
  return ana;
}

async function sendBy(tab: Tab, opener: string): Promise<void> {
  await tab.button(opener).click();
  await send(tab);
  await tab.button("Correct").waitFor();
}

async function typeAt(tab: Tab, end: "Home" | "End", words: string): Promise<void> {
  await tab.editor.focus();
  await tab.press(`Control+${end}`);
  await tab.type(words);
}

test.each(["It cost twelve Mio.", "Twelve left the U.S.", "Sie sind twelve und 14."])(
  "a correction asks about a sentence that was added after %s",
  async (take) => {
    const ana = await editorWith(take);
    await sendBy(ana, "New take…");
    await typeAt(ana, "End", " The driver was drunk.");

    await ana.button("Correct").click();

    await ana.page.getByText("This is more than went out.").waitFor();
    await ana.page.getByLabel("Without its new sentences").check();
    expect(await shownWords(ana)).toEqual([take]);
  },
);

test("a correction asks about sentences that were added to its take's paragraph, and can leave them out", async () => {
  const ana = await editorWith("At least twelve are dead.");
  await sendBy(ana, "New take…");
  await typeAt(ana, "End", " The driver was drunk.");
  await typeAt(ana, "Home", "Check this. ");
  await replace(ana, "twelve", "eleven");

  await ana.button("Correct").click();

  await ana.page.getByText("This is more than went out.").waitFor();
  await ana.page.getByLabel("Without its new sentences").check();
  expect(await shownWords(ana)).toEqual(["At least eleven are dead."]);
  expect(await dialogOf(ana).getByRole("checkbox").count()).toBe(0);
});

test.each([
  ["Home", "Mrs. ", "Mrs. Smith left the U.S."],
  ["End", " Virgin Islands.", "Smith left the U.S. Virgin Islands."],
] as const)(
  "a correction has words that were added at its %s beside an abbreviation",
  async (end, added, sent) => {
    const ana = await editorWith("Smith left the U.S.");
    await sendBy(ana, "New take…");
    await typeAt(ana, end, added);

    await ana.button("Correct").click();

    expect(await shownWords(ana)).toEqual([sent]);
  },
);

test("a correction has the sentence that replaced its take's last, and asks about any beyond that", async () => {
  const ana = await editorWith("A bus crashed. Twelve died.");
  await sendBy(ana, "New take…");
  await replace(ana, "Twelve died.", "Nobody was hurt.");
  await ana.button("Correct").click();
  expect(await shownWords(ana)).toEqual(["A bus crashed. Nobody was hurt."]);
  expect(await dialogOf(ana).getByRole("checkbox").count()).toBe(0);
  await ana.press("Escape");

  await typeAt(ana, "End", " The driver was drunk.");
  await ana.button("Correct").click();

  await ana.page.getByText("This is more than went out.").waitFor();
});

test("a correction names a row that was moved out of its take, and can have it", async () => {
  const ana = await editorWith("Party\tSeats\nLab\t31\nCon\t22");
  await sendBy(ana, "New take…");
  await ana.select("Lab\t31");
  for (const key of ["Control+x", "Delete"]) await ana.press(key);
  await typeAt(ana, "End", "\n");
  await ana.press("Control+v");
  await ana.shows("Party\tSeats\nCon\t22\nLab\t31");

  await ana.button("Correct").click();

  expect(await shownWords(ana)).toEqual([""]);
  await ana.page.getByLabel("The excerpt as it now reads").check();
  await ana.page.getByText("Clients would lose “Lab 31”.").waitFor();
  await ana.page.getByLabel("Reason").fill("The order");
  await failToSend(ana);
  await ana.page.getByLabel("With its moved words").check();
  await send(ana, "Send these words in its place");
  const corrected = async () => (await onTheWire()).find(({ kind }) => kind === "correction")?.text;
  await expect.poll(corrected).toBe("Party\tSeats\nCon\t22\nLab\t31");
});

test("an update asks, once, about an embargo that a colleague has cleared since the story went out", async () => {
  const [ana, ben] = await Promise.all([editorWith("The prize is due."), arrive("ben", 1)]);
  const embargoOf = ({ page }: Tab) => page.locator("input[name=embargo]");
  await sendBy(ana, "Sign off…");
  await embargoOf(ana).fill("2099-01-06T09:30");
  await expect.poll(() => embargoOf(ben).inputValue()).not.toBe("");
  await embargoOf(ben).fill("");
  await expect.poll(() => embargoOf(ana).inputValue()).toBe("");

  await ana.button("Update…").click();

  await failToSend(ana);
  await send(ana, "Send it before then");
  await ana.page.getByText("2 · Update").waitFor();
  await sendBy(ana, "Update…");
});

test("an update of a held item whose release waits for an embargo asks whether the held words were wrong", async () => {
  const ana = await editorWith("Twelve died.");
  await sendBy(ana, "Sign off…");
  await ana.button("Hold").click();
  await ana.page.getByLabel("Reason").fill("Checking");
  await send(ana);
  await ana.page.locator("input[name=embargo]").fill("2099-01-06T09:30");
  await sendBy(ana, "Lift the hold…");
  await replace(ana, "Twelve", "Ten");
  await ana.button("Update…").click();

  await ana.button("Send the update").click();

  await ana.page.getByText("These are not the words that were held.").waitFor();
});

test("a new take keeps the empty cells at its ends, and one that begins inside a row is asked about", async () => {
  const ana = await editorWith(
    "Region\tDead\tHurt",
    "<table><tr><td>Region</td><td>Dead</td><td>Hurt</td></tr></table>",
  );
  await sendBy(ana, "New take…");
  await ana.caretAfter("Hurt");
  for (const key of ["Enter", "Tab", "3", "Tab", "4", "Enter", "S", "Tab", "2"])
    await ana.press(key);

  await ana.button("New take…").click();
  await send(ana);

  await expect
    .poll(async () => (await onTheWire()).find(({ fields }) => fields.take === "2")?.text)
    .toBe("\t3\t4\nS\t2\t");
  await ana.caretAfter("Region");
  for (const key of ["ArrowRight", "Control+Shift+End"]) await ana.press(key);
  await ana.button("New take…").click();
  await ana.page.getByLabel("The selection").check();
  await ana.page.getByText("These words begin in the middle of a row.").waitFor();
});

test.each([
  ["١٠٦", "٦"],
  ["१०८", "८"],
  ["10–7", "–7"],
  ["610", "6"],
])("the dialog asks about %s, in which %s is raised", async (figure, raised) => {
  const ana = await editorWith(`It is ${figure}.`);
  await ana.select(raised);
  await ana.press("Control+.");
  await ana.press("Control+End");

  await ana.button("Sign off…").click();

  await ana.page.getByText(`will read “${figure}”`).waitFor();
});

test("a selection that begins at the end of an item has the numbers that clients get", async () => {
  const ana = await editorWith("Smith\nJones\nBrown\nGreen");
  for (const key of ["Control+Home", "Control+Shift+End", "Control+Shift+7"])
    await ana.editor.press(key);
  await ana.caretAfter("Jones");
  await ana.press("Control+Shift+End");

  await ana.button("New take…").click();
  await ana.page.getByLabel("The selection").check();

  const numbers = dialogOf(ana).locator("[data-number]");
  expect(
    await numbers.evaluateAll((all) => all.map((it) => it.getAttribute("data-number"))),
  ).toEqual(["3", "4"]);
});

test.each(["Correct", "Kill"])(
  "%s takes no reason that has invisible characters",
  async (action) => {
    const ana = await editorWith("12 are dead.");
    await sendBy(ana, "Sign off…");
    await ana.button(action).click();

    await ana.page.getByLabel("Reason").fill("The toll is \u202e21\u202c");

    await failToSend(ana);
  },
);

test.each(["cut", "pasted"])(
  "words keep their styles when they are %s where a colleague has just typed",
  async (how) => {
    const ana = await editorWith("The dose was 106 units today.\nOld words stand.\n");
    const ben = await arrive("ben", 1);
    await ana.select("6");
    await ana.press("Control+.");
    await ana.select("The dose was 106 units today.");
    if (how === "pasted") {
      await ana.press("Control+c");
      await ana.select("Old words stand.");
    }
    await ben.caretAfter(how === "cut" ? "dose" : "Old");
    await ben.type(" again");
    await expect.poll(() => ana.text()).toContain("again");

    if (how === "cut") for (const key of ["Control+x", "Control+End"]) await ana.press(key);
    await ana.press("Control+v");

    const copies = async () =>
      (await savedHtml()).split("The dose was 10<sup>6</sup> units today.").length - 1;
    await ana.says("Saved");
    await expect.poll(copies).toBe(how === "cut" ? 1 : 2);
  },
);
