import { describe, expect, test } from "vitest";
import { arrive, savedText } from "./support/fixtures";
import { acceptAll, acceptFirst, desk, offers, threads } from "./support/suggesting";
import type { Tab } from "./support/tab";
import { apartWith, replace } from "./support/two-writers";

const deskWith = (text: string) => desk((tab) => tab.paste(text));
const told = (tab: Tab, words: string | RegExp) =>
  tab.page.getByRole("region", { name: "Notices" }).getByText(words).waitFor();

async function pressAll(tab: Tab, keys: string): Promise<void> {
  for (const key of keys.split(" ")) await tab.press(key);
}

async function reject(tab: Tab): Promise<void> {
  await threads(tab).locator(".outcome:not([aria-disabled])").getByText("Reject").click();
}

describe("a suggestion stays its writer's", () => {
  test("a reply that is begun while he types stays with it, and he can go on", async () => {
    const { ana, dev } = await deskWith("A bus crashed.");
    await dev.type(" The driver");
    await offers(ana, " The driver");
    await threads(ana).getByRole("textbox").click();

    await dev.type(" was");
    await offers(ana, " The driver was");
    await ana.type("Was what?");
    await dev.type(" not");
    await offers(ana, " The driver was not");
    await ana.press("Enter");
    await told(dev, "ana has answered you.");
    await dev.type(" arrested.");

    await offers(ana, " The driver was not arrested.");
    await threads(ana).getByText("Was what?").waitFor();
    expect(await ana.page.getByRole("article").count()).toBe(1);
    await acceptFirst(ana);
    expect(await savedText()).toBe("A bus crashed. The driver was not arrested.");
  });

  test("he is told if it is accepted while he undoes it offline", async () => {
    const { ana, dev } = await deskWith("He is guilty.");
    await dev.caretAfter("is ");
    await dev.type("not ");
    await offers(ana, "not ");
    dev.proxy.cut();
    await dev.press("Control+z");
    await acceptFirst(ana);

    dev.proxy.mend();

    await told(dev, "ana accepted your suggestion before your last change to it arrived.");
    await dev.shows("He is not guilty.");
  });

  test("he is told if it is rejected while he types, and what he typed since is kept", async () => {
    const { ana, dev } = await deskWith("A bus crashed.");
    await dev.type(" The driver");
    await offers(ana, " The driver");
    dev.proxy.cut();
    await dev.type(" fled.");
    await reject(ana);
    dev.proxy.mend();
    await told(dev, "ana rejected your suggestion before your last change to it arrived.");
    await dev.type(" Ends.");
    await offers(ana, " The driver fled. Ends.");

    await reject(ana);

    await told(dev, "ana has rejected the suggestion that you were writing.");
  });

  test("Ctrl+Alt+M on his own words takes what he types as a reply", async () => {
    const { ana, dev } = await deskWith("Toll is 12.");
    await replace(dev, "12", "13");
    await pressAll(dev, "Shift+ArrowLeft Shift+ArrowLeft Control+Alt+m");

    await dev.type("Police say so.\n");

    await threads(ana).getByText("Police say so.").waitFor();
    await offers(ana, "13");
  });
});

describe("keys on suggested words do not reach the story", () => {
  const TEXT = "At least 12 people died.";
  const REFUSAL = /Those words are dev’s suggestion/;

  test("a double click on a colleague's figure, and typing", async () => {
    const { ana, dev } = await deskWith(TEXT);
    await replace(dev, "12", "13");
    await offers(ana, "13");
    await ana.read();

    await ana.editor.locator("ins").dblclick({ position: { x: 14, y: 8 } });
    await ana.type("14");

    await ana.shows("At least 1213 people died.");
    await told(ana, REFUSAL);
  });

  test.each([
    "End Backspace",
    "End Shift+ArrowLeft x",
    "End Shift+ArrowLeft Control+b",
    "End x",
    "End ArrowLeft Delete",
    "End Control+Backspace",
  ])("%s at a colleague's last words", async (keys) => {
    const { ana, dev } = await deskWith(`${TEXT}\nEnds`);
    await dev.caretAfter("died.");
    await dev.type(" More");
    await offers(ana, " More");
    await ana.caretAfter("At");

    await pressAll(ana, keys);

    await ana.shows(`${TEXT} More\nEnds`);
    await told(ana, REFUSAL);
  });

  test("Backspace after the writer's own words, once Suggest is off", async () => {
    const { dev } = await deskWith(TEXT);
    await dev.type(" More");
    await dev.button("Suggest").click();

    await dev.press("Backspace");

    await dev.shows(`${TEXT} More`);
    await told(dev, "Switch Suggest on to change them.");
  });

  test.each([
    ["was there first", "", "!", `${TEXT}!`],
    ["has stepped before them", "Home End ArrowLeft", "Backspace", TEXT.slice(0, -1)],
    ["begins a new paragraph after them", "Home End", "Enter", `${TEXT}\n`],
  ])("but a caret that %s edits the story", async (_, moves, key, wanted) => {
    const { ana, dev } = await deskWith(TEXT);
    await ana.caretAfter("died.");
    await dev.type(" More");
    await offers(ana, " More");

    await pressAll(ana, `${moves} ${key}`.trim());

    await expect.poll(savedText).toBe(wanted);
  });

  test("two people's figures for one place do not read as one, and a struck-out break shows", async () => {
    const { ana, dev } = await deskWith(`${TEXT}\nEnds`);
    await replace(dev, "12", "13");
    await dev.caretAfter("died.");
    await dev.press("Delete");
    await offers(ana, "13", "");
    await ana.button("Suggest").click();
    await replace(ana, "12", "14");

    const rui = await arrive("rui");

    await rui.editor.getByRole("img", { name: "This paragraph break would be deleted" }).waitFor();
    const signs = () =>
      rui.editor
        .locator("ins")
        .evaluateAll((all) => all.map((each) => getComputedStyle(each, "::before").content));
    await expect.poll(signs).toEqual(["none", '"or"']);
  });
});

describe("one action is one suggestion", () => {
  const TEXT = "Lead here.\nTwelve died in it.\nPolice said so.";

  async function moved() {
    const { ana, dev } = await deskWith(TEXT);
    await dev.caretAfter("Lead here.");
    await pressAll(dev, "Shift+ArrowDown Shift+End Control+x Control+End Control+v");
    await offers(ana, "", "¶Twelve died in it.");
    return { ana, dev };
  }

  test("a move is accepted whole, and takes its comment along", async () => {
    const { ana } = await moved();
    await ana.select("Twelve");
    await ana.press("Control+Alt+m");
    await ana.type("Source?\n");

    await acceptFirst(ana);

    expect(await savedText()).toBe("Lead here.\nPolice said so.\nTwelve died in it.");
    await expect.poll(() => ana.editor.locator(".commented").allTextContents()).toEqual(["Twelve"]);
  });

  test.each(["died", "Police said s"])(
    "or not at all, if a colleague has typed after “%s”",
    async (words) => {
      const { ana } = await moved();
      await ana.caretAfter(words);

      await ana.type("X");

      await ana.page.getByText("so this cannot be accepted").waitFor();
      expect(await ana.button("Accept").count()).toBe(0);
    },
  );

  test("Undo takes back a Replace all or a paste, and leaves the sentence that was typed before it", async () => {
    const { ana, dev } = await deskWith("Jonson spoke, and so Jonson left. It was late.");
    await dev.type(" All slept.");
    await dev.paste(" Ends.");
    await dev.press("Control+z");
    await offers(ana, " All slept.");
    await dev.find("Jonson", "Johnson");
    await dev.button("Replace all").click();
    await offers(ana, "Johnson", "Johnson", " All slept.");
    expect(await threads(ana).count()).toBe(2);

    await dev.button("Undo my last edit").click();
    await offers(ana, " All slept.");
    await dev.button("Redo").click();
    await offers(ana, "Johnson", "Johnson", " All slept.");
    await acceptFirst(ana);
    await dev.shows("Johnson spoke, and so Johnson left. It was late. All slept.");
    await dev.button("Undo my last edit").click();

    await told(dev, /so nothing was taken back/);
    await acceptAll(dev);
    expect(await savedText()).toBe("Johnson spoke, and so Johnson left. It was late. All slept.");
  });
});

describe("a check is of one wording", () => {
  async function withCard() {
    const both = await apartWith(
      "Police said 12 died on Monday.",
      (tab) => replace(tab, "12", "14"),
      (tab) => replace(tab, "Monday", "Friday"),
    );
    for (const tab of both) {
      await expect.poll(() => tab.cardCount()).toBe(1);
      await tab
        .button(/^Review/)
        .first()
        .click();
    }
    return both;
  }

  test("the card opens again if another is kept at the same time", async () => {
    const [ana, ben] = await withCard();
    ana.proxy.cut();
    await ana.button("Checked").click();
    await ben.button("Keep ben’s wording").click();
    await expect.poll(() => ben.cardCount()).toBe(0);

    ana.proxy.mend();

    await ana.shows("Police said 12 died on Friday.");
    for (const tab of [ana, ben]) await expect.poll(() => tab.cardCount()).toBe(1);
    await ben.page.getByText("Somebody has kept another wording").waitFor();
    await ben.button("Checked").click();
    for (const tab of [ana, ben]) await expect.poll(() => tab.cardCount()).toBe(0);
  });

  test("a comment comes back with the words that Keep puts back", async () => {
    const ana = await arrive("ana");
    await ana.paste("Police said 12 died on Monday.");
    await ana.select("12");
    await ana.press("Control+Alt+m");
    await ana.type("Source?\n");
    await ana.says("Saved");
    const ben = await arrive("ben", 1);
    ana.proxy.cut();
    await replace(ana, "12", "14");
    await replace(ben, "Monday", "Friday");
    ana.proxy.mend();
    await expect.poll(() => ben.cardCount()).toBe(1);
    await ben
      .button(/^Review/)
      .first()
      .click();

    await ben.button("Keep ben’s wording").click();

    await expect.poll(() => ana.editor.locator(".commented").allTextContents()).toEqual(["12"]);
  });
});
