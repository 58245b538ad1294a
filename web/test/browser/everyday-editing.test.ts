import { expect, test, vi } from "vitest";
import { expectNothingFromAxe } from "./support/accessibility";
import { arrive, cluster, Machine, savedText, story, tokenOf } from "./support/fixtures";
import type { Tab } from "./support/tab";

const lines = (count: number) =>
  Array.from({ length: count }, (_, i) => `Entry ${i} of the blog.`).join("\n");

/** The first paragraph that is wholly on screen. */
function topLine(tab: Tab): Promise<string | undefined> {
  return tab.editor.evaluate((editor) => {
    const top = editor.closest(".cm-scroller")?.getBoundingClientRect().top ?? 0;
    const drawn = [...editor.querySelectorAll(".cm-line")];
    return drawn.find((line) => line.getBoundingClientRect().top >= top)?.textContent;
  });
}

test("printing gives the whole story, under its headline", async () => {
  const ana = await arrive("ana");
  await ana.headline.fill("Live: the count");
  await ana.paste(lines(300));
  await ana.page.evaluate(() =>
    addEventListener("beforeprint", () => {
      document.body.dataset.printed = document.querySelector(".print-copy")?.textContent;
    }),
  );

  const pdf = (await ana.page.pdf()).toString("latin1");

  expect(pdf.match(/\/Type \/Page\b/g)?.length).toBeGreaterThan(9);
  const printed = await ana.page.locator("body").getAttribute("data-printed");
  expect(printed).toContain(`Live: the count${lines(300).replaceAll("\n", "")}Ends.`);
  expect(await ana.page.locator(".print-copy").count()).toBe(0);
});

test("on a phone, with four people in the story, nothing is off screen, and each has one colour", async () => {
  const phone = { viewport: { width: 360, height: 740 }, isMobile: true, hasTouch: true };
  const [ana, ben] = await Promise.all([
    arrive("ana", 0, phone),
    arrive("ben"),
    arrive("cleo"),
    arrive("rui"),
  ]);
  await ana.paste("Copy");
  const hues = (tab: Tab) =>
    tab.page
      .locator(".faces .avatar")
      .evaluateAll((faces) =>
        faces.map((face) => `${face.dataset.initials} ${face.style.cssText}`).sort(),
      );
  // A tab that moves to another node shows nobody for a moment, so each is read just once with all four.
  const allFour = (tab: Tab) =>
    vi.waitFor(async () => {
      const faces = await hues(tab);
      expect(faces).toHaveLength(4);
      return faces;
    }, 20_000);
  const seen = [await allFour(ana), await allFour(ben)];
  const offScreen = () =>
    ana.page.evaluate(() =>
      [document.documentElement, ...document.querySelectorAll("button, dialog, input")]
        .filter((each) => each.getBoundingClientRect().right > 360 || each.scrollWidth > 360)
        .map((each) => each.outerHTML.slice(0, 80)),
    );

  expect(seen[0]).toEqual(seen[1]);
  expect(await offScreen()).toEqual([]);
  await ana.button("History").click();
  expect(await offScreen()).toEqual([]);
  await ana.button("Close").click();
  await ana.says("Saved");
  await ana.button("Wire").click();
  await ana.button("Sign off…").click();
  await ana.button("Send to the wire").waitFor();
  expect(await offScreen()).toEqual([]);
});

test("a mistyped id is not passed off as a story, and a bad address says what is wrong", async () => {
  const ana = await arrive("ana");
  const warning = ana.page.getByText(`There is no story “${story}”.`);
  await warning.waitFor();
  await ana.says("Nothing written");
  await ana.type("Now there is.");
  await warning.waitFor({ state: "detached" });
  await ana.says("Saved");

  for (const machine of [await Machine.start(), ana.machine]) {
    const visit = (path: string) =>
      machine.visit(`${cluster.node(0).url}/stories/${path}#token=${tokenOf("ana")}`);
    for (const path of ["bad id", `${story}/more`]) {
      await (await visit(path)).page
        .getByRole("heading", { name: "No story has this address" })
        .waitFor();
    }
    await (await visit(`${story}/`)).shows("Now there is.");
  }
});

test("find counts its matches and takes any quote for another, and Chinese is counted in characters", async () => {
  const ana = await arrive("ana");
  const footer = () => ana.page.getByRole("contentinfo").textContent();
  await ana.paste("It’s late, it's dark. 津波警报。");
  await expect.poll(footer).toMatch(/^8 words/);
  await ana.paste(`\n${lines(5_000)} It’s over.`);
  await ana.press("ControlOrMeta+Home");

  await ana.press("ControlOrMeta+f");
  await ana.type("it's");
  await ana.page.getByText("3 matches", { exact: true }).waitFor();
  await ana.press("Enter", 2);
  await ana.page.getByText("2 of 3 matches").waitFor();
  await expect.poll(footer).toContain("words · 1 selected");
  await expectNothingFromAxe(ana);
  await ana.page.getByRole("textbox", { name: "Replace" }).fill("$& is");
  await ana.button("Replace all").click();

  await ana.page.getByText("No matches").waitFor();
  expect(await ana.text()).toMatch(/^\$& is late, \$& is dark/);
  await ana.page.getByRole("textbox", { name: "Find" }).fill("blog");
  await ana.page.getByText("5,000 matches").waitFor();
});

test("a search finds another form of a word and opens at it, and a reload keeps the place", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  const town = `Town${story.slice(0, 8)}x`;
  await ben.paste(`A train derails.\n${lines(150)}\nTram derails in ${town}.\n${lines(150)}`);
  await ben.says("Saved");
  await ana.page.goto(cluster.node(0).url);
  await ana.page.getByRole("searchbox").fill(`derail ${town}`);
  const row = ana.page.locator(`a[href^="/stories/${story}?"]`);
  await expect.poll(() => row.locator("mark").allTextContents()).toEqual(["derails", town]);

  await row.click();
  await ana.editor.locator(".cm-searchMatch").getByText(`derails in ${town}`).waitFor();
  await expect.poll(() => topLine(ana)).toMatch(/^Entry 14\d/);
  await ana.type("nearly ");
  await ana.says("Saved");
  const top = await topLine(ana);
  await ben.press("ControlOrMeta+Home");
  await ben.paste(`${"New at the top.\n".repeat(40)}`);
  await ben.says("Saved");

  await ana.page.reload();
  await ana.says("Saved");
  const number = (line?: string) => Number(line?.split(" ")[1]);
  await expect.poll(async () => Math.abs(number(await topLine(ana)) - number(top))).toBeLessThan(2);
  await ana.type("not ");
  await expect.poll(() => savedText()).toContain("Tram nearly not derails");
});

test("Ctrl+Enter leads from the text to the Wire pane, and Escape leads back", async () => {
  const ana = await arrive("ana");
  await ana.type("Flash");

  await ana.press("ControlOrMeta+Enter");
  await ana.button("Sign off…").waitFor();
  expect(await ana.page.evaluate(() => document.activeElement?.ariaLabel)).toBe("Wire");
  await ana.press("Escape");
  await ana.type("!");

  await ana.shows("Flash!");
});

test("Backspace takes one space from the start of a line, as it does anywhere else", async () => {
  const ana = await arrive("ana", 0);
  await ana.type("    ");

  await ana.press("Backspace");
  await ana.type("12");

  await expect.poll(savedText).toBe("   12");
});

test("a byline that is too long is refused with a notice, and not cut short", async () => {
  const ana = await arrive("ana");
  const byline = ana.page.getByRole("textbox", { name: "Byline" });
  await byline.fill("By Ana");

  await ana.page.keyboard.insertText(" and Ben".repeat(30));

  await ana.page.getByText("at most 200 characters").waitFor();
  expect(await byline.inputValue()).toBe("By Ana");
});
