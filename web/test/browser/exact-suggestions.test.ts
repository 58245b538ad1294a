import fc from "fast-check";
import { expect, test } from "vitest";
import { type Id, ON, spellId } from "../../src/laptop";
import { Machine } from "../laptop/support/machine";
import { arrive, cluster, savedText, story, tokenOf } from "./support/fixtures";
import {
  acceptAll,
  acceptFirst,
  DRAFT,
  desk,
  expectSameEitherWay,
  offers,
  savedHtml,
  threads,
} from "./support/suggesting";
import { replace } from "./support/two-writers";

test("what was typed offline after the wording that was accepted becomes a new suggestion", async () => {
  const { ana, dev } = await desk();
  await dev.type(" He denies it.");
  await offers(ana, " He denies it.");
  dev.proxy.cut();
  await dev.press("Backspace");
  await dev.type(" and will appeal.");
  await acceptFirst(ana);
  dev.proxy.mend();

  await offers(ana, " and will appeal");
  await dev.type(" More.");
  await acceptAll(dev);
  expect(await savedText()).toBe(`${DRAFT} He denies it and will appeal. More.`);
});

test("a change to struck-out words changes their new wording, or is refused", async () => {
  const { dev } = await desk();
  await replace(dev, "12 people", "14 people");
  await replace(dev, "12", "15");
  await replace(dev, "on Monday", "last night");
  await replace(dev, "Monday", "Friday");
  await dev.page.getByText("You have struck out those words already.").waitFor();

  await acceptAll(dev);

  expect(await savedText()).toContain("said 15 people died last night.");
});

test("a sentence that is cut and pasted takes its suggested words along", async () => {
  const { dev } = await desk();
  await dev.caretAfter("mayor is");
  await dev.type(" not");
  await dev.select("The mayor is guilty, police say.");
  for (const key of ["ControlOrMeta+x", "ControlOrMeta+Home", "ControlOrMeta+v", "Space"])
    await dev.press(key);

  await acceptAll(dev);

  expect(await savedText()).toBe(
    "The mayor is not guilty, police say. Police said 12 people died on Monday. ",
  );
});

test("the arrows, a click and a double click reach into suggested words", async () => {
  const { ana, dev } = await desk();
  await dev.caretAfter("mayor is ");
  await dev.type("nt ");
  await dev.press("ArrowLeft", 2);
  await dev.type("o");
  await offers(ana, "not ");
  await dev.press("End");
  await dev.editor.locator("ins").click({ position: { x: 1, y: 8 } });
  await dev.type("still ");
  await offers(ana, "still not ");
  await dev.editor
    .locator("ins")
    .first()
    .dblclick({ position: { x: 15, y: 8 } });
  await dev.type("now");
  await dev.press("Shift+ArrowLeft", 3);
  await dev.type("also");

  await acceptAll(dev);

  expect(await savedText()).toContain("mayor is also not guilty");
});

test.each(["typed", "suggested"])(
  "a suggestion opens a card if its writer had not seen what was %s in its sentence",
  async (how) => {
    const { ana, dev } = await desk();
    dev.proxy.cut();
    await replace(dev, "guilty", "innocent");
    await replace(dev, "12", "14");
    await replace(dev, "Monday", "Friday");
    if (how === "suggested") await ana.button("Suggest").click();
    await ana.caretAfter("mayor is");
    await ana.type(" not");
    if (how === "suggested") await acceptFirst(ana);
    await ana.says("Saved");
    dev.proxy.mend();
    await offers(ana, "14", "Friday", "innocent");

    for (let left = 3; left > 0; left--) await acceptFirst(ana);

    for (const tab of [ana, dev]) {
      const underlined = async () => (await tab.underlined()).join("");
      await expect.poll(underlined).toBe("The mayor is not innocent, police say.");
      await expect.poll(() => tab.cardCount()).toBe(1);
    }
    await ana
      .button(/^Review/)
      .first()
      .click();
    await ana.page.getByText("ana accepted a suggestion whose writer had not seen").waitFor();
  },
);

test("a colleague's correction under a suggestion that is being typed is not undone by it", async () => {
  const { ana, dev } = await desk();
  await replace(dev, "Police said 12 people died on Monday.", "On Monday 12 ");
  await offers(ana, "On Monday 12 ");
  await replace(ana, "12", "40");
  await dev.page.getByText("A colleague has changed the words under your suggestion.").waitFor();
  await dev.type("people died.");

  await offers(ana, "On Monday 12 people died.");
  await ana.page.getByText("so this cannot be accepted").waitFor();
  expect(await ana.button("Accept").count()).toBe(0);
});

test("a click on a suggestion that has only just come is ignored", async () => {
  const { ana, dev } = await desk();
  await ana.page.locator(".comments-pane").evaluate((pane) => {
    const observer = new MutationObserver(() => {
      const accept = pane.querySelector<HTMLElement>(".outcome .primary");
      if (!accept) return;
      observer.disconnect();
      accept.click();
      pane.setAttribute("data-after-click", accept.textContent);
    });
    observer.observe(pane, { subtree: true, childList: true });
  });

  await dev.paste(" Ends.");

  const pane = ana.page.locator("[data-after-click]");
  expect(await pane.getAttribute("data-after-click")).toBe("Accept");
});

test("with Suggest on, undo, redo, a restore and the dateline change nothing", async () => {
  const { dev } = await desk(async (tab) => {
    const ben = await arrive("ben");
    await ben.paste("One.");
    await tab.shows("One.");
    await tab.press("End");
    await tab.paste(" Two.");
    await tab.page.getByLabel("Dateline").fill("AYR");
    await tab.press("ControlOrMeta+z");
  });
  await dev.button("Redo").click();
  await dev.page.getByText("Switch Suggest off first.").waitFor();
  await dev.button("Undo my last edit").click();
  await dev.page.getByLabel("Dateline").pressSequentially("X");
  await dev.button("History").click();
  await dev.press("Home");
  await dev.button("Restore this version").click();

  await dev.page.getByRole("dialog").getByText("Switch Suggest off first.").waitFor();
  expect(await dev.page.getByLabel("Dateline").inputValue()).toBe("");
  await dev.press("Escape");
  await dev.shows("One. Two.");
});

test("a card names an accepted suggestion's writer, and its Keep is refused while Suggest is on", async () => {
  const { ana, dev } = await desk();
  const ben = await arrive("ben");
  ben.proxy.cut();
  await replace(ben, "12", "15");
  await replace(dev, "12", "14");
  await offers(ana, "14");
  await acceptFirst(ana);
  ben.proxy.mend();
  await expect.poll(() => dev.cardCount()).toBe(1);
  const merged = await savedText();
  await dev
    .button(/^Review/)
    .first()
    .click();

  await dev.button("Keep ben’s wording").click();

  await dev.page.getByText("Switch Suggest off first.").waitFor();
  await dev.shows(merged);
  await dev.button("Keep dev’s wording").waitFor();
  const rows = dev.page.getByRole("region", { name: "Cards to check" }).getByRole("listitem");
  expect(await rows.allTextContents()).toContainEqual(expect.stringMatching(/dev.*typed “14”/));
});

test("Replace all suggests a change to each match", async () => {
  const { dev } = await desk();
  await dev.find("police", "judges");
  await dev.button("Replace all").click();
  await dev.page.getByText("Suggested changing 2 matches.").waitFor();

  await acceptAll(dev);

  expect(await savedText()).toBe(DRAFT.replace("Police", "Judges").replace("police", "judges"));
});

test("a suggested move keeps a raised figure, bold and a link, and a pasted list its numbers", async () => {
  const { ana, dev } = await desk((tab) =>
    tab
      .paste({
        "text/plain": "It cost 106 dollars. He left.",
        "text/html": '<p>It <a href="https://a.example/">cost</a> 106 <b>dollars</b>. He left.</p>',
      })
      .then(async () => {
        await tab.select("6");
        await tab.button("Superscript").click();
      }),
  );
  await dev.select("It cost 106 dollars. ");
  for (const key of ["ControlOrMeta+x", "End", "Space", "ControlOrMeta+v", "Enter"])
    await dev.press(key);
  await dev.paste({
    "text/plain": "Won:\nOake\nBirch\nEnds",
    "text/html": "<p>Won:</p><ol><li>Oake</li><li>Birch</li></ol><p>Ends</p>",
  });
  await threads(ana).locator("ins sup").waitFor();

  await acceptAll(dev);

  expect(await savedHtml()).toBe(
    '<p>He left. It <a href="https://a.example/">cost</a> 10<sup>6</sup> <strong>dollars</strong>. </p>' +
      "<p>Won:</p><ol><li>Oake</li><li>Birch</li></ol><p>Ends</p>",
  );
});

test("a suggestion's key is saved when the page says so", async () => {
  const { ana, dev } = await desk();
  await dev.type("!");
  await dev.says("Saved");
  dev.page.on("dialog", (dialog) => void dialog.accept());
  await dev.page.reload();

  await offers(ana, "!");
});

test("an input method's suggestion is shown as accepted at once", async () => {
  const { ana, dev } = await desk();
  // With the clock slowed, an edit that waited for the composition to go idle would wait for minutes.
  await dev.select("police say");
  await dev.page.evaluate(() => {
    const [now, start] = [performance.now.bind(performance), performance.now()];
    performance.now = () => start + (now() - start) / 10;
  });
  await dev.compose("k", "けい");
  await dev.page.keyboard.insertText("警察");
  await offers(ana, "警察");

  await acceptFirst(ana);

  await dev.shows(DRAFT.replace("police say", "警察"));
});

test("suggestions as release 0.2 stored them are shown whole, can be revised, and are accepted with their styles", async () => {
  const script = await new Machine(tokenOf("dev"), cluster.node(1).url).tab();
  const old = await script.laptop.open(story);
  old.insert(0, "It cost 106 dollars, he said");
  old.mark({ from: 10, to: 11, style: "superscript", value: ON });
  const id = (at: number) => spellId(old.caretAt(at + 1).left as Id);
  for (const [first, last, rest] of [
    [7, 11, '"text":"7","quote":" 106 ","from":3,"to":4'],
    [23, 27, '"text":" today","quote":" said","from":5,"to":5'],
    [0, 7, '"text":"","quote":"It cost ","from":0,"to":3'],
  ] as const)
    old.annotate(
      `{"comment":"start","at":1,"first":"${id(first)}","last":"${id(last)}",${rest}}`,
      false,
    );
  await expect.poll(() => old.isAcknowledged).toBe(true);
  const dev = await arrive("dev");
  await expect.poll(() => dev.editor.locator("ins").allTextContents()).toEqual(["7", " today"]);
  await dev.button("Suggest").click();
  await dev.press("End");
  await dev.type(".");

  await acceptAll(dev);

  expect(await savedHtml()).toBe("<p>cost 10<sup>7</sup> dollars, he said today.</p>");
});

const KEYS = ["x", "7", "Space", "Enter", "Backspace", "Delete", "ArrowLeft", "ArrowRight"];
const [drawnKeys = []] = fc.sample(
  fc.array(fc.constantFrom(...KEYS), { minLength: 30, maxLength: 30 }),
  1,
);

test.each([
  ["a new item", "Oake", ["Enter", "E", "l", "m"]],
  ["the end of a list", "Birch", ["Enter", "Enter", "E", "n", "d"]],
  [
    "Home and End beside a new break",
    "Oak",
    ["Enter", "x", "Home", "7", "Home", "ArrowLeft", "ArrowLeft", "End", "8"],
  ],
  ["joined paragraphs", "is shut", ["End", "Delete"]],
  ["random keys", "long ro", drawnKeys],
])("%s come out the same, typed or suggested and accepted", async (_, after, keys) => {
  const words = "and so on, and so forth, and so on";
  await expectSameEitherWay(
    {
      "text/plain": `Oake\nBirch\n${words} long road ${words} is shut\nLatest`,
      "text/html": `<ol><li>Oake</li><li>Birch</li></ol><p>${words} long <b>road</b> ${words} is shut</p><h2>Latest</h2>`,
    },
    after,
    keys,
  );
});

const [tableKeys = []] = fc.sample(
  fc.array(fc.constantFrom("7", "Tab", "Enter", "Backspace", "Delete", "ArrowLeft", "ArrowRight"), {
    minLength: 12,
    maxLength: 12,
  }),
  1,
);

test.each([
  [
    "Backspace at a new figure",
    "110",
    ["ArrowRight", "7", "Backspace", "Delete", "Backspace", "5"],
  ],
  [
    "Delete and Enter after a new figure",
    "110",
    ["7", "Delete", "8", "Enter", "W", "Tab", "1", "Tab", "2"],
  ],
  [
    "a new row",
    "230",
    ["Enter", "W", "Tab", "1", "ArrowLeft", "Backspace", "e", "Tab", "2", "Enter", "X"],
  ],
  ["Delete at the end of a new last row", "330", ["Enter", "7", "Delete"]],
  ["random keys", "220", tableKeys],
])("in a table, %s comes out the same, typed or suggested", async (_, after, keys) => {
  const rows = "North|110|120|130\nSouth|210|220|230\nEast|310|320|330";
  await expectSameEitherWay(
    {
      "text/plain": rows.replaceAll("|", "\t"),
      "text/html": `<table><tr><td>${rows.replaceAll("|", "<td>").replaceAll("\n", "<tr><td>")}</table>`,
    },
    after,
    keys,
  );
});

test("Backspace before a suggested figure at an item's start does not join it to the item above", async () => {
  const { dev } = await desk((tab) =>
    tab.paste({ "text/html": "<ul><li>12</li><li>30</li></ul>" }),
  );
  for (const key of ["Home", "7", "Home", "Backspace"]) await dev.press(key);
  await dev.page.getByText("Only words of the body can be suggested.").waitFor();

  await acceptAll(dev);

  expect(await savedText()).toBe("12\n730");
});

test.each([
  [
    "a line that is cut",
    "0",
    "Home Shift+End Control+x Control+End Enter Control+v",
    "\nEnd\nToll is 120",
  ],
  ["a line's end that is cut", " or 15", "Control+ArrowLeft Shift+End 9", "Toll is 12 or 9\nEnd"],
  ["a step back by a word", " or 500", "Control+ArrowLeft 1 ,", "Toll is 12 or 1,500\nEnd"],
  [
    "a word that is selected",
    " or maybe 15",
    "Control+Shift+ArrowLeft 9",
    "Toll is 12 or maybe 9\nEnd",
  ],
  [
    "two words that are selected",
    " dead",
    "Control+Shift+ArrowLeft Control+Shift+ArrowLeft 9",
    "Toll is 9\nEnd",
  ],
])("%s counts the user's suggested words", async (_, words, keys, wanted) => {
  const { dev } = await desk((tab) => tab.paste("Toll is 12\nEnd"));
  await dev.caretAfter("12");
  await dev.type(words);
  for (const key of keys.split(" ")) await dev.press(key);

  await acceptAll(dev);

  expect(await savedText()).toBe(wanted);
});

test("a double click takes a word's suggested letters, and a triple click a paragraph's suggested words", async () => {
  const { dev } = await desk((tab) => tab.paste("12000 died\nPresident Lee left\nEnd"));
  const line = (index: number) => dev.editor.locator(".cm-line").nth(index);
  await dev.caretAfter("12000");
  await dev.type("0 or so");
  await line(0).dblclick({ position: { x: 15, y: 10 } });
  await dev.type("95");
  await dev.select("President");
  await dev.press("ArrowLeft");
  await dev.type("Former ");
  await line(1).click({ clickCount: 3, position: { x: 150, y: 10 } });
  for (const key of ["x", "Home", "v"]) await dev.press(`ControlOrMeta+${key}`);

  await acceptAll(dev);

  expect(await savedText()).toBe("Former President Lee left\n95 or so died\nEnd");
});

test("Replace all changes the user's suggested words, and none that they have struck out", async () => {
  const { dev } = await desk((tab) =>
    tab.paste("Some say 12 died. 40 were hurt at Gate 12 today."),
  );
  await dev.type(" Police confirm 12.");
  await replace(dev, "Gate 12", "Gate 9");
  await replace(dev, "Some say 12 died. ", "");
  await dev.find("12", "14");
  await dev.button("Replace all").click();
  await dev.page.getByText("Suggested changing 1 match.").waitFor();

  await acceptAll(dev);

  expect(await savedText()).toBe("40 were hurt at Gate 9 today. Police confirm 14.");
});

const BACK = "ArrowLeft ArrowLeft ArrowLeft";

test.each([
  ["Shift+Right", "00", `${BACK} ${"Shift+ArrowRight ".repeat(2)}5`, "Toll is 150 now"],
  ["Shift+Right, on and out,", "00", `${BACK} ${"Shift+ArrowRight ".repeat(4)}5`, "Toll is 15now"],
  ["Shift+Right and back", "00", `${BACK} Shift+ArrowRight Shift+ArrowLeft 5`, "Toll is 15200 now"],
  ["Shift+Right and Shift+End", "00", `${BACK} Shift+ArrowRight Shift+End 5`, "Toll is 15"],
  [
    "a second word",
    "0 or more",
    `End ${"Control+Shift+ArrowLeft ".repeat(2)}9`,
    "Toll is 120 or 9",
  ],
  ["Right, giving up a word,", "00", "Control+Shift+ArrowLeft ArrowRight 5", "Toll is 12005 now"],
  [
    "Right, giving up a selection,",
    "00",
    `ArrowLeft ${"Shift+ArrowLeft ".repeat(3)}ArrowRight 5`,
    "Toll is 12050 now",
  ],
  ["Up", "\nOne 1\nTwo 2", "ArrowUp End 5", "Toll is 12\nOne 15\nTwo 2 now"],
  ["Down", "\nOne 1\nTwo 2", "ArrowUp ArrowUp ArrowDown End 5", "Toll is 12\nOne 15\nTwo 2 now"],
])("%s reaches into suggested words", async (_, words, keys, wanted) => {
  const { dev } = await desk((tab) => tab.paste("Toll is 12 now"));
  await dev.caretAfter("12");
  await dev.type(words);
  for (const key of keys.split(" ")) await dev.press(key);

  await acceptAll(dev);

  expect(await savedText()).toBe(wanted);
});

test("Ctrl+Home reaches the start of suggested words", async () => {
  const { dev } = await desk((tab) => tab.paste("dead"));
  for (const key of "Control+Home 2 0 Space Control+End Control+Home 1".split(" "))
    await dev.press(key);

  await acceptAll(dev);

  expect(await savedText()).toBe("120 dead");
});

test("a double click on a figure's suggested half reaches all of it", async () => {
  const { dev } = await desk((tab) => tab.paste("Toll is 12 now"));
  await dev.caretAfter("12");
  await dev.type("000");
  await dev.editor.locator("ins.suggested").dblclick();
  await dev.type("95");

  await acceptAll(dev);

  expect(await savedText()).toBe("Toll is 95 now");
});

test("Replace reaches no match that the user has reworded", async () => {
  const { dev } = await desk((tab) => tab.paste("Toll is 15 now"));
  await dev.caretAfter("15");
  for (const key of ["ArrowLeft", "0", "Control+Home"]) await dev.press(key);
  await dev.find("15", "16");
  await dev.page.getByRole("textbox", { name: "Find" }).press("Enter");
  await dev.button("Replace").click();

  await acceptAll(dev);

  expect(await savedText()).toBe("Toll is 105 now");
});

test.each([
  ["Shift+Right", `ArrowLeft ${"Shift+ArrowRight ".repeat(4)}`, "00", "a 1050 b"],
  ["Shift+Left", `${"ArrowRight ".repeat(3)}${"Shift+ArrowLeft ".repeat(4)}`, "00", "a 1050 b"],
  ["Shift+Right, on and out,", `ArrowLeft ${"Shift+ArrowRight ".repeat(6)}`, "", "a 105b"],
  [
    "Shift+Right and then Shift+End",
    `ArrowLeft ${"Shift+ArrowRight ".repeat(4)}Shift+End `,
    "",
    "a 105",
  ],
  ["Shift and a click", "ArrowLeft click ", "00", "a 1050 b"],
])("%s selects from inside one suggestion into another", async (_, keys, chosen, wanted) => {
  const { dev } = await desk((tab) => tab.paste("a 1 2 b"));
  for (const figure of ["2", "1"]) {
    await dev.caretAfter(figure);
    await dev.type("00");
  }
  await dev.shows("a 100 200 b");
  for (const key of keys.trim().split(" ")) {
    if (key === "click")
      await dev.editor
        .locator("ins")
        .last()
        .click({ modifiers: ["Shift"] });
    else await dev.press(key);
  }
  const drawn = async () => (await dev.editor.locator("ins.chosen").allTextContents()).join("");
  if (chosen) await expect.poll(drawn).toBe(chosen);
  await dev.shows("a 100 200 b");
  await dev.type("5");

  await acceptAll(dev);

  expect(await savedText()).toBe(wanted);
});

test.each([
  ["after", "a 105"],
  ["before", "50 b"],
])(
  "Shift and a click on plain words %s a suggestion selects from inside it",
  async (where, wanted) => {
    const { dev } = await desk((tab) => tab.paste("a 1 b"));
    await dev.caretAfter("1");
    await dev.type("00");
    await dev.press("ArrowLeft");
    const line = dev.editor.locator(".cm-line");
    const { width, height } = (await line.boundingBox()) ?? expect.fail("no line");
    const position = { x: where === "after" ? width - 5 : 1, y: height / 3 };
    await line.click({ modifiers: ["Shift"], position });
    await dev.type("5");

    await acceptAll(dev);

    expect(await savedText()).toBe(wanted);
  },
);

test("after an early acceptance, a colleague can accept the rest though its writer has left", async () => {
  const { ana, dev } = await desk();
  await dev.type(" He denies it.");
  await offers(ana, " He denies it.");
  await dev.readyForOffline();
  dev.proxy.cut();
  await dev.type(" He will appeal.");
  await dev.says(/^Offline, (3[2-9]|4\d) edits/);
  await acceptFirst(ana);
  await dev.page.getByRole("link", { name: "all stories" }).click();
  await dev.page.getByText("not saved yet").waitFor();
  dev.proxy.mend();
  await offers(ana, " He denies it. He will appeal.");

  await ana.page.locator(".outcome:not([aria-disabled])").getByText("Suggest the rest").click();

  await offers(ana, " He will appeal.");
  await acceptFirst(ana);
  expect(await savedText()).toBe(`${DRAFT} He denies it. He will appeal.`);
});

test.each([
  ["Accept", "a 134 2758 b"],
  ["Reject", "a 1 2758 b"],
])("a colleague's %s ends a selection that began in that suggestion", async (answer, wanted) => {
  const { ana, dev } = await desk((tab) => tab.paste("a 1 2 b"));
  await dev.caretAfter("2");
  await dev.type("78");
  await dev.caretAfter("1");
  await dev.type("34");
  await dev.press("ArrowLeft");
  await dev.press("Shift+ArrowRight", 4);
  await offers(ana, "34", "78");

  await threads(ana).first().getByRole("button", { name: answer }).click();

  const suggested = async () => (await dev.editor.locator("ins").allTextContents()).join("");
  await expect.poll(suggested).toBe("78");
  await dev.shows(wanted.replace("5", ""));
  await dev.type("5");
  await dev.shows(wanted);
});
