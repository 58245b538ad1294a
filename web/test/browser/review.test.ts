import { expect, test } from "vitest";
import { expectNothingFromAxe } from "./support/accessibility";
import { arrive } from "./support/fixtures";
import type { Tab } from "./support/tab";

const DRAFT = "She was found gilty on Monday.\nThe judge said it is over.\nSentencing is in May.";

test("two fixes of one word have a card for both, with who typed what", async () => {
  const [ana, ben, cleo] = await Promise.all([arrive("ana"), arrive("ben", 1), arrive("cleo", 2)]);
  await cleo.paste(DRAFT);
  for (const tab of [ana, ben]) await tab.shows(DRAFT);
  await ben.read();

  ana.proxy.cut();
  await ana.says(/^Offline/);
  await ana.select("gilty");
  await ana.type("guilty");
  await ana.caretAfter("it is");
  await ana.type(" not");
  await ben.select("gilty");
  await ben.type("innocent");
  await ben.caretAfter("it is ");
  await ben.type("not ");
  await ben.select("May");
  await ben.type("June");
  await ben.says("Saved");
  // The page is reloaded so that this counts as an offline period, however quick the test.
  await ana.readyForOffline();
  await ana.page.reload();
  await ana.says(/^Offline/);
  ana.proxy.mend();

  const underlined = [
    "She was found guiltyinnocent on Monday.",
    "The judge said it is not not over.",
  ];
  for (const tab of [ana, ben]) await tab.cards(underlined);
  await ana.page.getByText("ben changed 3 places").waitFor();
  await ana.button("Show changes").click();
  const clashes = ana.page.getByRole("region", { name: "Cards to check" });
  await clashes.waitFor();
  expect(await clashes.getByRole("listitem").allTextContents()).toEqual([
    expect.stringMatching(/^ana.*deleted “gilty”, typed “guilty”$/),
    expect.stringMatching(/^ben.*deleted “gilty”, typed “innocent”$/),
  ]);
  await ana.button("Next card").click();
  expect(await clashes.textContent()).toContain("2 of 2");
  await ana.button("Previous change").click();
  const missed = ana.page.getByRole("region", { name: "While you were away" });
  expect(await missed.textContent()).toContain("deleted “May”, typed “June”");

  await ana.button("Checked").click();
  await ana.says("Saved");
  await ana.page.reload();
  for (const tab of [ana, ben]) await tab.cards(underlined.slice(0, 1));
});

test("Check all closes every card, on every screen", async () => {
  const ana = await arrive("ana");
  await ana.paste("He left.\nShe stayed.");
  await ana.says("Saved");
  const ben = await arrive("ben", 1);
  ana.proxy.cut();
  for (const tab of [ana, ben]) {
    for (const word of ["left", "stayed"]) {
      await tab.caretAfter(word);
      await tab.type(" too");
    }
  }
  ana.proxy.mend();
  for (const tab of [ana, ben]) await tab.cards(["He left too too.", "She stayed too too."]);

  await ana.press("F8");
  await ana.button("Check all").click();

  for (const tab of [ana, ben]) await tab.cards([]);
});

test("of two bylines written at once, the one that lost is shown, and can be chosen", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  const byline = (tab: typeof ana) => tab.page.getByRole("textbox", { name: "Byline" });
  await ana.type("Markets fall.");
  await ana.says("Saved");
  await ana.readyForOffline();
  ana.proxy.cut();
  await byline(ana).fill("Ana Silva");
  await byline(ben).pressSequentially("Ben Okri");
  await ben.says("Saved");
  await ana.says("Offline, 1 edit on this laptop");
  await ana.page.reload();
  await ana.says(/^Offline/);
  ana.proxy.mend();
  await ana.page.getByText("ben changed the byline.").waitFor();
  for (const tab of [ana, ben]) await tab.page.locator("input.clash").waitFor();

  // Typing on in the byline that won does not make the other one seen.
  await byline(ben).pressSequentially(" in Lagos");
  await ben.button("Wire").click();
  await ben.button("Sign off…").click();
  await ben.page.getByText("1 card not checked").waitFor();
  await ben.button("Review first").click();
  const clash = ben.page.getByRole("group", { name: "Card on the byline" });
  await clash.waitFor();
  expect(await clash.getByRole("listitem").allTextContents()).toEqual([
    expect.stringMatching(/^benKept.*Ben Okri in Lagos/),
    expect.stringMatching(/^anaLost.*Ana Silva/),
  ]);
  await expectNothingFromAxe(ben);
  await ben.button("Use this instead").click();

  for (const tab of [ana, ben]) {
    await expect.poll(() => byline(tab).inputValue()).toBe("Ana Silva");
    await tab.page.locator("input.clash").waitFor({ state: "detached" });
  }
});

async function twoWithTwoMarks() {
  const ana = await arrive("ana");
  await ana.paste("He left.\nShe stayed.");
  await ana.says("Saved");
  const ben = await arrive("ben", 1);
  ana.proxy.cut();
  for (const tab of [ana, ben]) {
    for (const word of ["left", "stayed"]) {
      await tab.caretAfter(word);
      await tab.type(" too");
    }
  }
  ana.proxy.mend();
  for (const tab of [ana, ben]) {
    await tab.cards(["He left too too.", "She stayed too too."]);
    await tab.press("F8");
  }
  for (const tab of [ana, ben]) await tab.button("Checked").click({ trial: true });
  return [ana, ben] as const;
}

/** A later edit has gone the way that any check would have, so all of those have arrived too. */
async function expectSecondMarkAlone(ana: Tab, ben: Tab): Promise<void> {
  await ana.headline.fill("Done");
  await ben.shows("Done", ben.headline);
  await (await arrive("cleo")).cards(["She stayed too too."]);
}

test("a double click on Checked does not clear the next mark", async () => {
  const [ana, ben] = await twoWithTwoMarks();

  await ana.page.getByRole("region", { name: "Cards to check" }).evaluate((card) => {
    for (let click = 0; click < 2; click++) card.querySelector<HTMLElement>(".primary")?.click();
  });

  await expectSecondMarkAlone(ana, ben);
});

test("two editors who check the same mark do not clear the next one", async () => {
  const [ana, ben] = await twoWithTwoMarks();
  const card = ana.page.getByRole("region", { name: "Cards to check" });
  await card.evaluate((card) => {
    const observer = new MutationObserver(() => {
      if (!card.textContent.includes("stayed")) return;
      observer.disconnect();
      card.querySelector<HTMLElement>(".primary")?.click();
      card.dataset.clicked = "yes";
    });
    observer.observe(card, { subtree: true, childList: true });
  });

  await ben.button("Checked").click();

  await ana.page.locator("[data-clicked]").waitFor({ state: "attached" });
  await expectSecondMarkAlone(ana, ben);
});

/** Clicks a button in the very turn in which the body first shows `text`. */
function clickOnShowing(tab: Tab, name: string | RegExp, text: string): Promise<void> {
  return tab
    .button(name)
    .first()
    .evaluate((button: HTMLElement, text) => {
      const editor = document.querySelector(".sheet")?.shadowRoot as ShadowRoot;
      const observer = new MutationObserver(() => {
        if (!editor.textContent?.includes(text)) return;
        observer.disconnect();
        button.click();
        document.body.dataset.clicked = "yes";
      });
      observer.observe(editor, { subtree: true, childList: true, characterData: true });
    }, text);
}

test("Check all does not cover a change that arrives as it is pressed", async () => {
  const [ana, ben] = await twoWithTwoMarks();
  ben.proxy.cut();
  await ben.caretAfter("She");
  await ben.paste(" never");
  await ana.caretAfter("stayed");
  await ana.paste(" on");
  await ana.button("Check all").click({ trial: true });
  await clickOnShowing(ana, "Check all", "never");

  ben.proxy.mend();

  await ben.cards(["She never stayed on too too."]);
});

test("keeping a wording does not delete a word that arrives as it is pressed", async () => {
  const [ana, ben] = await twoWithTwoMarks();
  await clickOnShowing(ana, /^Keep/, "too too late");

  await ben.caretAfter("left too too");
  await ben.paste(" late");

  await ana.page.locator("[data-clicked]").waitFor();
  expect(await ana.text()).toBe("He left too too late.\nShe stayed too too.");
});

test("a double click on a field's card does not settle the next one", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  ana.proxy.cut();
  for (const [tab, words] of [
    [ana, "Lisbon"],
    [ben, "Lagos"],
  ] as const) {
    for (const name of ["Byline", "Dateline"])
      await tab.page.getByRole("textbox", { name }).fill(words);
  }
  ana.proxy.mend();
  await expect.poll(() => ana.cardCount()).toBe(2);
  await ana.button(/^Review/).click();
  await ana.button("Keep this").first().click({ trial: true });

  await ana.page.getByRole("region", { name: "Fields to check" }).evaluate((cards) => {
    for (let click = 0; click < 2; click++) cards.querySelector<HTMLElement>(".primary")?.click();
  });

  expect(await ana.cardCount()).toBe(1);
});

test("after a step that was slow, the review leaves the page four times as long to itself", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ana.paste("The jury is out");
  await ben.shows("The jury is out");
  const steps = await ana.page.evaluateHandle(() => {
    const { set } = Map.prototype;
    const now = performance.now.bind(performance);
    const millis: number[] = [];
    let isInStep = false;
    // A round begins by noting, under its author, the last step of a span that has arrived. The first seems to take 0.6 s.
    Map.prototype.set = function (key, value) {
      if (value?.burst !== undefined && value.author === key && !isInStep) {
        performance.now = () => now() + 600;
        millis.push(now());
        isInStep = true;
        queueMicrotask(() => {
          isInStep = false;
        });
      }
      return set.call(this, key, value);
    };
    return millis;
  });
  const stepMillis = () => steps.jsonValue();

  for (const [index, letter] of ["A", "B"].entries()) {
    await ben.type(letter);
    await expect.poll(async () => (await stepMillis()).length).toBeGreaterThan(index);
  }

  const [slow = 0, next = 0] = await stepMillis();
  expect(next - slow).toBeGreaterThan(2_390);
});
