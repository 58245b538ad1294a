import { execFileSync } from "node:child_process";
import { expect, onTestFinished, test } from "vitest";
import { expectNothingFromAxe } from "./support/accessibility";
import { LAUNCHER } from "./support/cluster";
import { arrive, cluster, Machine, savedText, story, tokenOf } from "./support/fixtures";
import { JavaLaptop } from "./support/java-laptop";
import type { Tab } from "./support/tab";
import { apartWith, replace, twoWith, warnings } from "./support/two-writers";
import { asOneUndoStep } from "./support/undo-steps";

const LEAD = "The minister said he would resign over the affair.";
const TOLL = "At least 12 people died.";
const LAST = "He was found gilty in May.";
const DRAFT = `${LEAD}\n${TOLL}\n${LAST}`;

const twoWithTheDraft = () => twoWith(DRAFT);

async function moveLeadAfter(tab: Tab, words: string): Promise<void> {
  await tab.read();
  await tab.editor.focus();
  await tab.press("ControlOrMeta+Home");
  await tab.press("Shift+ArrowDown");
  await tab.press("ControlOrMeta+x");
  await tab.caretAfter(words);
  await tab.paste(`\n${LEAD}`);
}

/** Ana does one thing offline while Ben does another. */
const apart = (anas: (ana: Tab) => Promise<void>, bens: (ben: Tab) => Promise<void>) =>
  apartWith(DRAFT, anas, bens);

const deniedAndNot = () =>
  apart(
    (ana) => replace(ana, "said", "denied"),
    async (ben) => {
      await ben.caretAfter("would");
      await ben.type(" not");
    },
  );
const GARBLED = "The minister denied he would not resign over the affair.";

test("two changes to one sentence have a card until somebody checks it, and an editor clears it", async () => {
  const [ana, ben] = await deniedAndNot();
  for (const tab of [ana, ben]) await tab.cards([GARBLED]);
  const dev = await arrive("dev", 2);
  await dev.cards([GARBLED]);

  await dev.press("F8");
  await expectNothingFromAxe(dev);
  await dev.button("Checked").click();

  for (const tab of [ana, ben, dev]) await tab.cards([]);
  expect(await warnings(ben)).toEqual([expect.stringMatching(/^1 card /)]);
  await ben.press("F8");
  const waiting = ben.page.getByRole("region", { name: "Waiting for an editor" });
  await ben.button(/^Review/).click();
  expect(await waiting.getByRole("listitem").last().textContent()).toMatch(/^dev.*checked it$/);
  ben.proxy.cut();
  await ben.button("Checked").click();
  ben.proxy.mend();

  await ana.button(/^Review/).click();
  await ana.page.getByText("checked it, as an editor").waitFor();
  expect(await warnings(ana)).toEqual([]);
});

test("lines that were typed over a colleague's correction share a card", async () => {
  const lines = ["The minister will go.", "Twelve are dead.", "A court convicted him."];
  const [ana, ben] = await apart(
    (ana) => replace(ana, "At least ", ""),
    async (ben) => {
      await ben.read();
      await ben.editor.focus();
      await ben.press("ControlOrMeta+a");
      await ben.type(lines.join("\n"));
    },
  );
  for (const tab of [ana, ben]) await tab.cards(lines, 1);

  await ben.press("F8");
  await ben.page.getByText("deleted “At least ”").waitFor();
  await ben.button("Checked").click();

  for (const tab of [ana, ben]) await tab.cards([]);
});

test("a check lapses when a change that its maker had not seen arrives", async () => {
  const [ana, ben] = await deniedAndNot();
  await ana.cards([GARBLED]);
  await ben.cards([GARBLED]);
  ana.proxy.cut();
  await replace(ana, "affair", "leak");
  await replace(ben, "minister", "mayor");
  await ben.press("F8");
  await ben.button("Checked").click();
  await ben.cards([]);

  ana.proxy.mend();

  await ben.cards(["The mayor denied he would not resign over the leak."]);
});

test("two people typing in one sentence at once have a card, and taking turns has none", async () => {
  const [ana, ben] = await twoWithTheDraft();
  await ana.caretAfter("died");
  await ana.type(" today");
  await ben.shows(DRAFT.replace("died", "died today"));
  await ben.caretAfter("At least 12");
  await ben.type(" young");
  await ana.shows(DRAFT.replace("12 people died", "12 young people died today"));
  await ana.page.waitForTimeout(300);
  await ana.type(", police said");
  await Promise.all([ana.select("said"), ben.caretAfter("would")]);

  await Promise.all([ana.type("denied", 40), ben.type(" not", 40)]);

  for (const tab of [ana, ben]) await tab.cards([GARBLED]);
});

test("two slow typists in one sentence have a card, though each key arrives before the next", async () => {
  const [ana, ben] = await twoWithTheDraft();
  await Promise.all([ana.select("said"), ben.caretAfter("would")]);

  await Promise.all([
    ana.type("denied", 400),
    ben.page.waitForTimeout(200).then(() => ben.type(" not", 400)),
  ]);

  for (const tab of [ana, ben]) await tab.cards([GARBLED]);
});

test("a sentence that changes between placing the caret and typing has a card, with both wordings", async () => {
  const [ana, ben] = await twoWithTheDraft();
  await Promise.all([ana.select("said"), ben.caretAfter("would")]);

  await ana.type("denied");
  await ben.shows(DRAFT.replace("said", "denied"));
  await ben.type(" not");

  for (const tab of [ana, ben]) await tab.cards([GARBLED]);
  await ben.press("F8");
  await ben.page.getByText("ben had, as it reads now").waitFor();
  await ben.button("Keep ana’s wording").click();
  await ana.shows(DRAFT.replace("said", "denied"));
});

test("a sentence that changes after placing the caret has a card, although it had only just come", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  // However slow the machine is, all that follows takes less than 3 s by Ben's clock.
  await ben.page.evaluate(() => {
    let millis = performance.now();
    performance.now = () => (millis += 0.001);
  });
  await ana.paste(DRAFT);
  await ben.shows(DRAFT);
  await Promise.all([ana.select("said"), ben.caretAfter("would")]);

  await ana.paste("denied");
  await ben.shows(DRAFT.replace("said", "denied"));
  await ben.type(" not");

  await ana.cards([GARBLED]);
});

test("a sentence that changes in a catch-up, between placing the caret and typing, has a card", async () => {
  const [ana, ben] = await twoWithTheDraft();
  await Promise.all([ana.select("said"), ben.caretAfter("would")]);
  ben.proxy.cut();
  await ben.says(/^Offline/);
  await ana.paste("denied");
  await ana.shows(DRAFT.replace("said", "denied"));
  await expect.poll(() => savedText()).toContain("denied");
  await ben.onShowing("denied", " not");

  ben.proxy.mend();

  for (const tab of [ana, ben]) await tab.cards([GARBLED]);
});

test.each([
  ["would", " not", "would ", "not "],
  ["would ", "not ", "would", " not"],
])(
  "a word that both add, on each side of a space, has a card (%#)",
  async (anas, first, bens, second) => {
    const [ana, ben] = await twoWithTheDraft();
    await Promise.all([ana.caretAfter(anas), ben.caretAfter(bens)]);

    await ana.type(first);
    await ben.shows(DRAFT.replace("would", "would not"));
    await ben.type(second);

    for (const tab of [ana, ben]) await tab.cards([LEAD.replace("would", "would not not")]);
  },
);

test("one click keeps one person's wording", async () => {
  const [ana, ben] = await deniedAndNot();
  await ben.cards([GARBLED]);
  await ben.press("F8");

  await ben.button("Keep ana’s wording").click();

  await ana.shows(DRAFT.replace("said", "denied"));
  for (const tab of [ana, ben]) await tab.cards([]);
});

test("one click keeps one copy of the same fix", async () => {
  const fix = (tab: Tab) => replace(tab, "gilty", "guilty");
  const [ana, ben] = await apart(fix, fix);
  await ben.cards([LAST.replace("gilty", "guiltyguilty")]);
  await ben.press("F8");

  await ben.button("Keep one copy").click();

  await ana.shows(DRAFT.replace("gilty", "guilty"));
  await ana.cards([]);
});

test("two people who keep one copy at once keep the same one", async () => {
  const fix = (tab: Tab) => replace(tab, "gilty", "guilty");
  const [ana, ben] = await apart(fix, fix);
  for (const tab of [ana, ben]) await tab.cards([LAST.replace("gilty", "guiltyguilty")]);
  ana.proxy.cut();

  for (const tab of [ana, ben]) {
    await tab.press("F8");
    await tab.button("Keep one copy").click();
  }
  await ben.says("Saved");
  ana.proxy.mend();

  await ana.says("Saved");
  expect(await savedText()).toBe(DRAFT.replace("gilty", "guilty"));
});

test("typing over a figure that a colleague has replaced keeps both, with a card, and one click keeps one", async () => {
  const [ana, ben] = await twoWithTheDraft();
  await Promise.all([ana.select("12"), ben.select("12")]);

  await ana.type("14", 60);
  await ben.shows(DRAFT.replace("12", "14"));
  await ben.type("15");

  await ana.shows(DRAFT.replace("12", "1415"));
  for (const tab of [ana, ben]) await tab.cards([TOLL.replace("12", "1415")]);
  await ana.press("F8");
  await ana.page.getByText("ben changed these words a moment after ana did.").waitFor();
  await ana.button("Keep ana’s wording").click();
  await ben.shows(DRAFT.replace("12", "14"));
});

test("a delete inside a passage that a colleague moved underlines the copy, which keeps the card open", async () => {
  const [ana, ben] = await apart(
    (ana) => replace(ana, " over the affair", ""),
    (ben) => moveLeadAfter(ben, "May."),
  );
  // Where nothing is left, the character beside the cut is underlined.
  for (const tab of [ana, ben]) await tab.cards(["A", LEAD], 1);
  await ben.press("F8");
  await ben.page.getByText("deleted “ over the affair”").waitFor();

  await ben.button("Keep ana’s wording").click();

  await ana.shows(`The minister said he would resign.\n${TOLL}\n${LAST}\n${LEAD}`);
  await ben.button("Show the copy").click();
  await ana.cards(["The minister said he would resign.", LEAD], 1);
});

test("so does a delete inside a sentence that a colleague moved to the headline", async () => {
  const [ana, ben] = await apart(
    (ana) => replace(ana, " over the affair", ""),
    async (ben) => {
      await replace(ben, LEAD, "");
      await ben.paste(LEAD, ben.headline);
    },
  );

  for (const tab of [ana, ben, await arrive("dev", 2)]) {
    await expect.poll(() => tab.headline.locator(".clash").allTextContents()).toEqual([LEAD]);
  }
  expect(await warnings(ben)).toHaveLength(1);
});

test("and one inside a headline that a colleague moved to the body, which left it empty", async () => {
  const headline = "Smith is not a suspect";
  const ana = await arrive("ana");
  await ana.paste(headline, ana.headline);
  await ana.says("Saved");
  const ben = await arrive("ben", 1);
  await ben.shows(headline, ben.headline);
  ana.proxy.cut();
  await ana.headline.focus();
  await ana.press("End");
  await ana.press("ArrowLeft", "a suspect".length);
  await ana.press("Backspace", "not ".length);
  await ana.shows("Smith is a suspect", ana.headline);
  await ben.read();
  await ben.headline.focus();
  await ben.press("ControlOrMeta+a");
  await ben.press("Delete");
  await ben.shows("", ben.headline);
  await ben.paste(headline, ben.editor);
  await ben.says("Saved");

  ana.proxy.mend();

  for (const tab of [ana, ben, await arrive("dev", 2)]) await tab.cards([headline]);
  expect(await warnings(ben)).toHaveLength(1);
});

test("a passage that both moved has a card that underlines both copies", async () => {
  const [ana, ben] = await apart(
    (ana) => moveLeadAfter(ana, "died."),
    (ben) => moveLeadAfter(ben, "May."),
  );

  for (const tab of [ana, ben]) await tab.cards(["A", LEAD, LEAD], 1);
});

test("an undo over a colleague's rewrite leaves it, however much later", async () => {
  const [ana, ben] = await twoWithTheDraft();
  await asOneUndoStep(ana, () => replace(ana, "gilty", "guilty"));
  await ben.shows(DRAFT.replace("gilty", "guilty"));
  await ben.page.waitForTimeout(3_100);
  await replace(ben, "guilty", "innocent");
  await ana.shows(DRAFT.replace("gilty", "innocent"));
  await ana.cards([]);

  await ana.press("ControlOrMeta+z");

  await ana.page.getByText("built on “innocent”").waitFor();
  expect(await ana.text()).toBe(DRAFT.replace("gilty", "innocent"));
});

const VERDICT = "Smith was found not guilty of murder but guilty of fraud.";

test("an undo that puts a word back where a colleague has since cut others is not made", async () => {
  const [ana, ben] = await twoWith(VERDICT);
  await replace(ana, "not ", "");
  await ben.shows("Smith was found guilty of murder but guilty of fraud.");
  await ben.page.waitForTimeout(3_100);
  await replace(ben, "guilty of murder but ", "");
  await ana.shows("Smith was found guilty of fraud.");
  await ana.cards([]);

  await ana.press("ControlOrMeta+z");

  await ana.page.getByText("That edit was not undone.").waitFor();
  expect(await ana.text()).toBe("Smith was found guilty of fraud.");
});

test("an undo that takes a word away from one that a colleague has since changed has a card", async () => {
  const [ana, ben] = await twoWith("Twelve people died.");
  await ana.caretAfter("people");
  await ana.paste(" never");
  await ben.shows("Twelve people never died.");
  await ben.page.waitForTimeout(3_100);
  await replace(ben, "died", "survived");
  await ana.shows("Twelve people never survived.");
  await ana.cards([]);

  await ana.press("ControlOrMeta+z");

  for (const tab of [ana, ben]) await tab.cards(["Twelve people survived."]);
});

test("a word that is typed just as a colleague cuts those around the caret has a card", async () => {
  const [ana, ben] = await twoWith("Smith was found guilty of murder but guilty of fraud.");
  await ana.caretAfter("found");
  await ana.paste(" today");
  await ben.shows("Smith was found today guilty of murder but guilty of fraud.");
  await ben.page.waitForTimeout(3_100);
  await ana.onShowing("was guilty of fraud", " not");

  await replace(ben, " found today guilty of murder but", "");

  for (const tab of [ana, ben]) await tab.cards(["Smith was not guilty of fraud."]);
});

test("the headline and the note have cards, and a sign-off of an excerpt warns of them but goes", async () => {
  const write = (words: string) => async (tab: Tab) => {
    await tab.headline.fill(words);
    await tab.note.fill(words);
    await replace(tab, "gilty", words);
  };
  const [, ben] = await apart(write("Nine"), write("Ten"));
  await ben.cards(["NineTen", "NineTen", LAST.replace("gilty", "NineTen")].reverse());

  await ben.select(TOLL);
  await ben.button(/^Wire/).click();
  await ben.button("Sign off…").click();
  await ben.page.getByRole("radio", { name: /whole story/ }).check();
  await ben.page.getByText("3 cards not checked").waitFor();
  await ben.page.getByRole("radio", { name: /selection/ }).check();
  await ben.page.getByText("In these words: 2").waitFor();
  await ben.page.getByText("Elsewhere: 1").waitFor();
  await ben.page.getByRole("checkbox", { name: "Send as it reads" }).check();
  await ben.button("Send to the wire").click();
  await ben.page.getByRole("dialog").waitFor({ state: "detached" });
});

test("an editor who loses the role while offline still gets her words saved, and her check as anybody's", async () => {
  const [ana, ben] = await deniedAndNot();
  await ana.cards([GARBLED]);
  await ana.readyForOffline();
  ana.proxy.cut();
  await ana.press("F8");
  await ana.button("Checked").click();
  await replace(ana, "gilty", "guilty");
  await ana.says("Offline, 13 edits on this laptop");
  await ana.page.evaluate(() => localStorage.removeItem("quillhouse.token"));
  await ana.page.close();

  const [asReporter] = cluster.tokens(["ana"], "--role", "reporter");
  ana.proxy.mend();
  const demoted = await ana.machine.open(asReporter);

  await demoted.says("Saved");
  expect(await savedText()).toContain("guilty");
  await ben.cards([]);
  expect(await warnings(ben)).toEqual([expect.stringMatching(/^1 card /)]);
});

test("those who stayed are shown what a returning reporter changed", async () => {
  const [ana, ben] = await twoWithTheDraft();
  ana.proxy.cut();
  await replace(ana, "12", "30");
  await replace(ana, "May", "June");
  await ana.page.waitForTimeout(3_100);

  ana.proxy.mend();

  await ben.page.getByText("ana changed 2 places.").waitFor();
  expect(await ben.editor.locator(".missed").allTextContents()).toEqual(["30", "June"]);
  await ben.button("Show changes").click();
  const late = ben.page.getByRole("region", { name: "Made offline" });
  expect(await late.textContent()).toContain("deleted “12”, typed “30”");
  await ben.cards([]);
});

test("a reporter who types on into a tunnel is shown, and again after a shorter one", async () => {
  const ana = await arrive("ana");
  await ana.type("He is");
  await ana.says("Saved");
  const ben = await arrive("ben", 1);
  const tunnel = async (words: string, millis: number) => {
    ana.proxy.cut();
    await ana.says(/^Offline/);
    await ana.type(words);
    await ana.page.waitForTimeout(millis);
    ana.proxy.mend();
    await ben.page.getByText("ana changed 1 place.").waitFor();
    expect((await ben.editor.locator(".missed").allTextContents()).join("")).toContain(words);
    await ben.button("Dismiss").click();
  };

  await tunnel(" dead", 6_000);
  await tunnel(" now", 3_100);
});

test("a Java laptop's offline edits have a card and are shown too, and a put in its turn has none", async () => {
  const [ana, ben] = await twoWithTheDraft();
  const java = new JavaLaptop(cluster);
  onTestFinished(() => java.stop());
  await java.call("start", { token: tokenOf("cleo"), servers: [cluster.node(2).url] });
  await java.call("open", { story });
  await java.call("offline");
  await java.call("type", { story, at: DRAFT.indexOf("resign"), text: "not " });
  await replace(ana, "said", "denied");
  await ana.page.waitForTimeout(3_100);

  await java.call("online");

  await ben.page.getByText("cleo changed 1 place.").waitFor();
  await ben.cards([GARBLED]);
  await replace(ana, "gilty", "guilty");
  await ana.says("Saved");
  const wanted = (await savedText()).replace("May", "June");
  execFileSync(LAUNCHER, ["put", story, "--overwrite", "--dir", cluster.dir], {
    input: wanted,
    stdio: "pipe",
  });
  await ben.shows(wanted);
  await (await arrive("dev")).cards([GARBLED]);
});

test("a cut leaves off the clipboard the words that it keeps, and the moved sentence is underlined", async () => {
  const [ana, ben] = await twoWithTheDraft();
  await ana.select(LEAD);
  await ben.caretAfter("would ");
  await ben.paste("not ");
  await ana.shows(DRAFT.replace("would", "would not"));

  await ana.press("ControlOrMeta+x");
  await ana.press("ControlOrMeta+End");
  await ana.press("Enter");
  await ana.press("ControlOrMeta+v");

  await ben.shows(`not \n${TOLL}\n${LAST}\n${LEAD}`);
  await ben.cards(["not ", LEAD], 1);
});

test("colleagues are told when somebody wipes most of the story", async () => {
  const [ana, ben] = await twoWithTheDraft();
  await replace(ana, TOLL, "");
  await ben.shows(`${LEAD}\n\n${LAST}`);
  expect(await ben.page.getByRole("alert").count()).toBe(0);

  await ana.press("ControlOrMeta+a");
  await ana.type("x");

  await ben.page.getByText("ana deleted most of the story").waitFor();
  expect(await ana.page.getByRole("alert").count()).toBe(0);
  await ben.button("Open History").click();
  await ben.page.getByRole("dialog", { name: "History" }).waitFor();
});

test("a reporter who wrote and dropped a long passage offline has not wiped the story", async () => {
  const [, ben] = await apart(
    async (ana) => {
      await ana.press("ControlOrMeta+End");
      await ana.paste(` ${"Notes to myself. ".repeat(10)}`);
      await ana.press("ControlOrMeta+z");
      await replace(ana, "12", "14");
    },
    async () => {},
  );

  await ben.shows(DRAFT.replace("12", "14"));
  expect(await ben.page.getByRole("alert").count()).toBe(0);
});

test("a live list of results that browsers and a Java laptop type in has one card", async () => {
  const java = new JavaLaptop(cluster);
  onTestFinished(() => java.stop());
  await java.call("start", { token: tokenOf("cleo"), servers: [cluster.node(2).url] });
  await java.call("open", { story });
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  const count = async (enter: (entry: string) => Promise<unknown>) => {
    for (let ward = 0; ward < 25; ward++) await enter(`Ward ${ward}: ${ward * 7}, `);
  };
  const atTheEnd = (tab: Tab) => async (entry: string) => {
    await tab.press("ControlOrMeta+End");
    await tab.type(entry);
  };

  await Promise.all([
    count(atTheEnd(ana)),
    count(atTheEnd(ben)),
    count((text) => java.call("type", { story, text })),
  ]);

  await Promise.all([ana.says("Saved"), ben.says("Saved")]);
  const reader = await (await Machine.start()).open(tokenOf("rui"));
  for (const tab of [ana, ben, reader]) await expect.poll(() => tab.cardCount()).toBe(1);
});

test.each([
  // The finished word replaces the letters, so it and the key are two inserts into one gap.
  ["just before it", "Warning of a", "Warning of a津波c today"],
  ["earlier in its line", "Warning", "Warningc of a津波 today"],
  ["just after it", "つな", "Warning of a津波c today"],
])("a composition survives a colleague's key %s", async (_, after, expected) => {
  const ana = await arrive("ana");
  await ana.type("Warning of a today");
  await ana.caretAfter("of a");
  const keyboard = await ana.page.context().newCDPSession(ana.page);
  const compose = (text: string) =>
    keyboard.send("Input.imeSetComposition", {
      text,
      selectionStart: text.length,
      selectionEnd: text.length,
    });
  await compose("つな");
  const ben = await arrive("ben", 1);
  await ben.shows("Warning of aつな today");

  await ben.caretAfter(after);
  await ana.receives("c", () => ben.type("c"));
  await ben.says("Saved");
  await compose("つなみ");
  await keyboard.send("Input.insertText", { text: "津波" });

  for (const tab of [ana, ben]) await tab.shows(expected);
});
