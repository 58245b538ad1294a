import { expect, test } from "vitest";
import { expectNothingFromAxe } from "./support/accessibility";
import { arrive, savedText } from "./support/fixtures";
import type { Tab } from "./support/tab";
import { apartWith, openSignOff, replace, twoWith, warnings } from "./support/two-writers";

const wordingsOn = ({ page }: Tab) => page.locator(".wording blockquote").allTextContents();

async function keep(tab: Tab, user: string): Promise<void> {
  await expect.poll(() => tab.cardCount()).toBe(1);
  await tab.press("F8");
  await tab.button(`Keep ${user}’s wording`).click();
}

test("a card on a moved quote outlasts the stray correction, until an editor checks it", async () => {
  const QUOTE = '"The driver was speeding," the mayor told reporters.';
  const [reporter, editor] = await apartWith(
    `A bus crashed.\nNobody was hurt.\n${QUOTE}\nMore follows.`,
    async (tab) => {
      await tab.caretAfter("driver was ");
      await tab.type("not ");
    },
    async (tab) => {
      await tab.select(QUOTE);
      await tab.press("Shift+ArrowRight");
      await tab.press("ControlOrMeta+x");
      await tab.caretAfter("crashed.");
      await tab.paste(`\n${QUOTE}`);
    },
    "dev",
  );
  const moved = `A bus crashed.\n${QUOTE}\nNobody was hurt.\nMore follows.`;
  await editor.shows(moved.replace("More", "not More"));

  await replace(editor, "not ", "");

  await reporter.shows(moved);
  for (const tab of [reporter, editor, await arrive("cleo", 2)]) {
    await expect.poll(() => tab.underlined()).toContain(QUOTE);
    await expect.poll(() => tab.cardCount()).toBe(1);
  }
  await editor.select(QUOTE);
  await openSignOff(editor);
  await editor.page.getByText("In these words: 1").waitFor();
  await expectNothingFromAxe(editor);
  await editor.button("Review first").click();
  await expect
    .poll(() => wordingsOn(editor))
    .toContainEqual(expect.stringContaining("was not speeding"));
  await editor.button("Checked").click();
  await reporter.cards([]);
  expect(await warnings(editor)).toEqual([]);
});

test("a kept wording has the figure that its writer had, with the digits in order", async () => {
  const [reporter, editor] = await twoWith("12 people were killed, police said.", "dev");
  await replace(editor, "2", "3");
  await reporter.shows("13 people were killed, police said.");
  reporter.proxy.cut();
  await replace(reporter, "police", "medics");
  await editor.caretAfter("13");
  await editor.type("15");
  await replace(editor, "13", "");
  reporter.proxy.mend();

  await keep(editor, "dev");

  await expect.poll(() => savedText()).toBe("13 people were killed, medics said.");
  await reporter.cards([]);
});

test("a kept wording is the whole sentence, though the other writer had split it", async () => {
  const [, editor] = await apartWith(
    "Two people were hurt, and the driver was arrested.",
    (tab) => replace(tab, "Two", "Three"),
    (tab) => replace(tab, ", and the", ". The"),
    "dev",
  );

  await keep(editor, "dev");

  await expect.poll(() => savedText()).toBe("Three people were hurt, and the driver was arrested.");
});

test("a quote and a new paragraph that were added at one spot share a card", async () => {
  const add = (words: string) => async (tab: Tab) => {
    await tab.caretAfter("plan.");
    await tab.type(words);
  };

  const [reporter, editor] = await apartWith(
    "The minister defended the plan.",
    add("\nUnion leader Ana Ruiz attacked it."),
    add(' "We will not back down," she said.'),
  );

  for (const tab of [reporter, editor])
    await tab.cards(['Union leader Ana Ruiz attacked it. "We will not back down," she said.']);
  expect(await warnings(editor)).toHaveLength(1);
});

test("so they do if the quote arrives while the caret is waiting at that spot", async () => {
  const [reporter, editor] = await twoWith("The minister defended the plan.");
  for (const tab of [reporter, editor]) await tab.caretAfter("plan.");
  await reporter.onShowing("she said.", { key: "Enter" });

  await editor.paste(' "We will not back down," she said.');

  for (const tab of [reporter, editor]) await expect.poll(() => tab.cardCount()).toBe(1);
});

const fourteenAndFifteen = (first?: string) =>
  apartWith(
    "12 people died.",
    (tab) => replace(tab, "12", "14"),
    (tab) => replace(tab, "12", "15"),
    first,
  );

test.each(["ana", "ben"])(
  "a card returns when the keeping of %s's wording is undone",
  async (user) => {
    const [ana, ben] = await fourteenAndFifteen();
    await keep(ben, user);
    for (const tab of [ana, ben]) await tab.cards([]);

    await ben.press("ControlOrMeta+z");

    for (const tab of [ana, ben]) await tab.cards(["1415 people died."]);
    expect(await warnings(ana)).toHaveLength(1);
    await ana.button(/^Review/).click();
    const open = ana.page.getByRole("region", { name: "Cards to check" });
    await expect
      .poll(() => open.locator(".wording blockquote").allTextContents())
      .toEqual(["14 people died.", "15 people died."]);
  },
);

test("after a reporter has kept their own figure, the editor's card shows both", async () => {
  const [reporter] = await fourteenAndFifteen("dev");
  await keep(reporter, "dev");
  const editor = await arrive("cleo", 2);
  await editor.shows("14 people died.");

  await editor.button(/^Review/).click();

  await expect.poll(() => wordingsOn(editor)).toEqual(["15 people died.", "14 people died."]);
  await editor.button("Keep ben’s wording").click();
  await reporter.shows("15 people died.");
  expect(await warnings(editor)).toEqual([]);
});

test.each([
  ["Dateline", "LONDON", "PARIS"],
  ["Byline", "Ed Jones", "Ada Dinoze-Lee"],
])(
  "two values that are typed slowly in the %s leave one, and a card with the other",
  async (name, one, other) => {
    const [reporter, editor] = await twoWith("It rained.", "dev");
    const field = ({ page }: Tab) => page.getByRole("textbox", { name });
    for (const tab of [reporter, editor]) await field(tab).click();

    for (let key = 0; key < Math.max(one.length, other.length); key++) {
      for (const [tab, value] of [
        [reporter, one],
        [editor, other],
      ] as const) {
        await tab.type(value.charAt(key));
        await tab.page.waitForTimeout(80);
      }
    }

    const [kept, lost] = one.length > other.length ? [one, other] : [other, one];
    const values = ({ page }: Tab) =>
      page
        .getByRole("group", { name: /^Card on/ })
        .locator("blockquote")
        .allTextContents();
    for (const tab of [reporter, editor]) {
      await tab.button(/^Review/).click();
      await expect.poll(() => field(tab).inputValue()).toBe(kept);
      await expect.poll(() => values(tab)).toEqual([kept, lost]);
    }
    await reporter.button("Use this instead").click();
    await expect.poll(() => values(editor)).toEqual([lost, kept]);
    expect(await warnings(editor)).toHaveLength(1);
  },
);

test("an excerpt's sign-off faces the cards elsewhere, and one that opens while it is read", async () => {
  const [ana, ben] = await apartWith(
    "A bus crashed.\n12 people died.\nIt rained.",
    (tab) => replace(tab, "12", "14"),
    (tab) => replace(tab, "12", "15"),
  );
  await ana.cards(["1415 people died."]);
  await ana.says("Saved");
  ana.proxy.cut();
  await replace(ana, "crashed", "stalled");
  await replace(ben, "bus", "van");
  await ben.select("A van crashed.");
  await openSignOff(ben);
  const listed = () => ben.page.locator(".open-cards > *").allTextContents();
  expect(await listed()).toEqual(["Elsewhere: 1", "“1415 people died.”"]);
  const confirmation = ben.page.getByRole("checkbox", { name: "Send as it reads" });
  await confirmation.check();

  ana.proxy.mend();
  await expect.poll(listed).toContain("In these words: 1");
  expect((await listed()).join(), "words that would not be sent").not.toContain("stalled");
  await ben.button("Send to the wire").click();

  await ben.page.getByText("A card has opened since you looked. Nothing was sent.").waitFor();
  await confirmation.check();
  await ben.button("Send to the wire").click();
  await ben.page.getByRole("dialog").waitFor({ state: "detached" });
});

test("a sign-off never quotes later words as those that it will send", async () => {
  const [ana, ben] = await apartWith(
    "12 people died.\nHe was guilty.",
    (tab) => replace(tab, "12", "14"),
    (tab) => replace(tab, "12", "15"),
  );
  await ana.cards(["1415 people died."]);
  await ben.cards(["1415 people died."]);
  ana.proxy.cut();
  await keep(ana, "ana");
  await replace(ana, "guilty", "cleared");
  await replace(ben, "He", "Lee");
  await openSignOff(ben);

  ana.proxy.mend();

  await ben.page.getByText("In these words: 2").waitFor();
  expect(await ben.page.locator(".open-cards dd").allTextContents()).toEqual([
    "“1415 people died.”",
    "A card that has opened since: the words below may lack a colleague’s change",
  ]);
});
