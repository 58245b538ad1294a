import { expect, onTestFinished, test } from "vitest";
import {
  arrive,
  cluster,
  Machine,
  savedText,
  signInLink,
  story,
  tokenOf,
} from "./support/fixtures";
import { JavaLaptop } from "./support/java-laptop";

test("a newcomer follows the link and types, and a second window shows it live", async () => {
  const first = await (await Machine.start()).visit(signInLink);
  await first.button("New story").click();
  await first.editor.waitFor();
  const link = new URL(signInLink);
  const second = await (await Machine.start()).visit(first.page.url() + link.hash);

  await first.type("Polls have closed.");

  await second.shows("Polls have closed.");
  await first.says("Saved");
  expect(second.page.url()).not.toContain("token");
  await expect.poll(() => first.page.getByRole("contentinfo").textContent()).toContain("3 words");
});

test("two browsers and a Java laptop, typing at once, end with the same text", async () => {
  const java = new JavaLaptop(cluster);
  onTestFinished(() => java.stop());
  await java.call("start", { token: tokenOf("cleo"), servers: [cluster.node(2).url] });
  await java.call("open", { story });
  const awkward = "\ufeffTally 👩🏽‍⚖️ cafe\u0301 שלום\r\nEnd: ";
  await java.call("type", { story, text: awkward });
  const [ana, ben] = await Promise.all([arrive("ana", 0), arrive("ben", 1)]);
  for (const tab of [ana, ben]) {
    await expect.poll(() => tab.text()).toContain("End: ");
    await tab.press("ControlOrMeta+End");
  }

  const runs = ["<ana says guilty 😀>", "[ben says pending]", "{cleo says appeal}"] as const;
  await Promise.all([
    ana.type(runs[0], 15),
    ben.type(runs[1], 15),
    (async () => {
      for (const text of runs[2]) await java.call("type", { story, text });
    })(),
  ]);

  await expect.poll(async () => (await savedText()).length).toBe((awkward + runs.join("")).length);
  const agreed = await savedText();
  for (const run of [awkward, ...runs]) expect(agreed).toContain(run);
  await expect.poll(async () => (await java.call("text", { story })).text).toBe(agreed);
  for (const tab of [ana, ben]) await expect.poll(() => tab.download()).toBe(agreed);
});

test("no button in the top bar moves when a colleague comes, or a sentence is marked", async () => {
  const ana = await arrive("ana");
  await ana.paste("He said he would resign.");
  await ana.says("Saved");
  const places = () =>
    ana.page.locator(".tools .tool:not(.faces)").evaluateAll(async (buttons) => {
      await document.fonts.ready;
      return buttons.map((each) => each.getBoundingClientRect().x);
    });
  const before = await places();

  const ben = await arrive("ben", 1);
  await ana.button("Who is here: 2").waitFor();
  expect(await places()).toEqual(before);

  ben.proxy.cut();
  await ben.caretAfter("would ");
  await ben.paste("not ");
  await ana.select("said");
  await ana.paste("denied");
  ben.proxy.mend();
  await ana.cards(["He denied he would not resign."]);
  expect(await places()).toEqual(before);
});

test("undo and redo touch only my own edits", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ana.paste("The vote passed");
  await ben.shows("The vote passed");
  await ana.paste(" on Monday");
  await ben.caretAfter("vote");
  await ben.type(" narrowly");
  await ana.shows("The vote narrowly passed on Monday");

  await ana.press("ControlOrMeta+z");
  await ben.shows("The vote narrowly passed");
  await ana.press("ControlOrMeta+z");
  await ana.page.getByText("That edit was not undone.").waitFor();

  await ana.button("Redo").click();
  await ben.shows("The vote narrowly passed on Monday");
});

test("my caret and my place on the page stay put while others type", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ana.paste(Array.from({ length: 300 }, (_, line) => `Ward ${line}.`).join("\n"));
  await ana.caretAfter("Ward 150.");
  const line = ana.page.locator(".cm-line", { hasText: "Ward 150." });
  await ana.says("Saved");
  const before = await line.boundingBox();
  // She is reading, with the keyboard somewhere else.
  await ana.button("Review").focus();

  await ben.press("ControlOrMeta+Home");
  await ben.paste("A new top.\n".repeat(40));
  await ben.caretAfter("Ward 150.");
  await ben.type(" Recount.");
  await expect.poll(() => line.textContent()).toBe("Ward 150. Recount.");

  await expect.poll(async () => (await line.boundingBox())?.y).toBeCloseTo(before?.y ?? 0, -1);
  await ana.button("Skip to the text").press("Enter");
  await ana.type(" Held.");
  await expect.poll(() => line.textContent()).toBe("Ward 150. Held. Recount.");
});

test("the text stays put in one very long paragraph too", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  const wards = Array.from({ length: 20_000 }, (_, ward) => `Ward ${ward} is in.`).join(" ");
  await ana.paste(wards);
  await expect.poll(() => ben.text()).toContain("Ward 0 is in.");
  await ana.caretAfter("Ward 9000 is in.");
  await ana.type(" Held.");
  await ana.says("Saved");
  const caretHeight = () =>
    ana.editor.evaluate((editor) => {
      const root = editor.getRootNode() as unknown as Pick<Document, "getSelection">;
      return root.getSelection()?.getRangeAt(0).getBoundingClientRect().top ?? 0;
    });
  const before = await caretHeight();

  const [far, near] = [" A long way up.".repeat(300), " Just off the screen.".repeat(20)];
  await ben.caretAfter("Ward 10 is in.");
  await ben.paste(far);
  await ben.caretAfter("Ward 8920 is in.");
  await ben.paste(near);
  await expect.poll(() => ana.text()).toContain(near);

  // The lines in between may wrap differently, by one at most.
  await expect.poll(async () => Math.abs((await caretHeight()) - before)).toBeLessThan(34);
  const expected = wards
    .replace("Ward 10 is in.", `$&${far}`)
    .replace("Ward 8920 is in.", `$&${near}`)
    .replace("Ward 9000 is in.", "$& Held.");
  expect((await ana.download()) === expected).toBe(true);
});

test("I see who is here, where they are and what they typed", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ana.type("Rates rise");
  await ben.shows("Rates rise");
  await ben.press("End");
  await ben.type(" again");
  await ben.select("Rates");

  await ana.page.locator('.caret[data-user="ben"]').waitFor();
  await ana.page.locator('.selection[data-user="ben"]').waitFor();
  await ana.button("Colour by author").click();
  await expect.poll(() => ana.editor.getByTitle("ben").textContent()).toBe(" again");
  await ana.button(/Who is here/).click();
  await ana.button("ben").waitFor();

  await ben.page.close();
  await ana.button("ben").waitFor({ state: "detached" });
});

test("an input method keeps its word while a colleague types on the same line", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ana.type("Tokyo: ");
  await ben.shows("Tokyo: ");
  const keyboard = await ana.page.context().newCDPSession(ana.page);
  const compose = (text: string) =>
    keyboard.send("Input.imeSetComposition", {
      text,
      selectionStart: text.length,
      selectionEnd: text.length,
    });

  await compose("とう");
  await ben.type("URGENT ");
  await ana.shows("URGENT Tokyo: とう");
  await compose("とうきょう");
  await keyboard.send("Input.insertText", { text: "東京" });

  await ben.shows("URGENT Tokyo: 東京");
});

test("retyping part of an embargo does not lift it, and emptying it does", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  const embargoOf = ({ page }: typeof ana) => page.getByLabel("Embargo");
  await embargoOf(ana).fill("2031-05-01T06:00");

  await embargoOf(ana).focus();
  await ana.press("ArrowRight", 2);
  await ana.type("20");
  await ana.press("ArrowRight");
  await ana.press("Backspace");
  await ana.editor.focus();
  await ana.type("Done");
  await ben.shows("Done");
  expect(await embargoOf(ben).inputValue()).toBe("2031-05-01T06:00");
  await ben.page.getByText("The embargo is unfinished.").waitFor();
  await ana.button(/^Keep .*2031/).click();
  expect(await embargoOf(ana).inputValue()).toBe("2031-05-01T06:00");
  await ana.editor.focus();

  await embargoOf(ana).focus();
  for (let part = 0; part < 6; part++) {
    await ana.press("Backspace");
    await ana.press("ArrowRight");
  }
  await ana.editor.focus();
  await expect.poll(() => embargoOf(ben).inputValue()).toBe("");
});

test("a story's fields replicate, and a reader can change nothing", async () => {
  const [ana, rui] = await Promise.all([
    arrive("ana", 0, { timezoneId: "Europe/London" }),
    arrive("rui", 1, { timezoneId: "Asia/Tokyo" }),
  ]);
  await ana.type("Text");
  await ana.page.getByLabel("Headline").fill("Bank holds rates");
  await ana.page.getByLabel("Urgency").selectOption("2");
  await ana.page.getByLabel("Embargo").fill("2027-01-05T12:00");

  await expect.poll(() => rui.page.getByLabel("Embargo").inputValue()).toBe("2027-01-05T21:00");
  await rui.shows("Bank holds rates", rui.headline);
  expect(await rui.page.getByLabel("Urgency").inputValue()).toBe("2");
  expect(await rui.page.getByLabel("Headline").isEditable()).toBe(false);
  await rui.type("Mine");
  await rui.shows("Text");
});
