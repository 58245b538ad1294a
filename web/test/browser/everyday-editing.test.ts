import { expect, test } from "vitest";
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
  for (const tab of [ana, ben]) await expect.poll(async () => (await hues(tab)).length).toBe(4);
  const offScreen = () =>
    ana.page.evaluate(() =>
      [document.documentElement, ...document.querySelectorAll("button, dialog, input")]
        .filter((each) => each.getBoundingClientRect().right > 360 || each.scrollWidth > 360)
        .map((each) => each.outerHTML.slice(0, 80)),
    );

  expect(await hues(ana)).toEqual(await hues(ben));
  expect(await offScreen()).toEqual([]);
  await ana.button("History").click();
  expect(await offScreen()).toEqual([]);
  await ana.button("Close").click();
  await ana.says("Saved");
  await ana.button("Wire").click();
  await ana.button("Sign off…").click();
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

test("pasted copy has no stray control characters, keeps its links, and may be HTML alone", async () => {
  const ana = await arrive("ana");
  const paste = (formats: Record<string, string>) =>
    ana.editor.evaluate((editor, formats) => {
      const clipboardData = new DataTransfer();
      for (const [type, data] of Object.entries(formats)) clipboardData.setData(type, data);
      editor.dispatchEvent(new ClipboardEvent("paste", { clipboardData, cancelable: true }));
    }, formats);

  await ana.paste("One\vtwo\rthree\u0007\r\n");
  await paste({
    "text/plain": "See the ruling. ",
    "text/html": '<p>See <a href="https://court.example/7">the ruling</a>.</p>',
  });
  await ana.press("Enter");
  await paste({
    "text/html": "<h1>Only\n HTML</h1><script>alert(1)</script><p>A &amp; B<br>C</p>",
  });

  await expect
    .poll(() => savedText())
    .toBe("One\ntwo\nthree\nSee the ruling (https://court.example/7). \nOnly HTML\nA & B\nC");
});

test("a paste with a link keeps the lines and columns of what was copied", async () => {
  const ana = await arrive("ana");
  const link = '<a href="https://police.example/a">police</a>';
  const cited = "police (https://police.example/a)";
  const table = `<table><tr><td>Ayr<td><td>12<tr><td>Oban<td>12<td>${link}</table>`;
  const pastes = [
    {
      html: `<section>Dead: 12</section><section>5 hurt, ${link} say</section>`,
      plain: "Dead: 12\n5 hurt, police say",
      saved: `Dead: 12\n5 hurt, ${cited} say`,
    },
    {
      html: `<span class="row">Lee 12</span><span class="row">5 seats 😀 ${link}</span>`,
      plain: "Lee 12\n\n5 seats 😀 police",
      saved: `Lee 12\n\n5 seats 😀 ${cited}`,
    },
    { html: table, plain: "Ayr\t\t12\nOban\t12\tpolice", saved: `Ayr\t\t12\nOban\t12\t${cited}` },
    // The plain text has bullets that the page lacks.
    {
      html: `<ul><li>The police<li>Other ${link}<li>More police</ul>`,
      plain: "* The police\n* Other police\n* More police",
      saved: `* The police\n* Other ${cited}\n* More police`,
    },
    // The page has words that were not shown, so the link could be either.
    { html: `<i class="unseen">police</i> ${link}`, plain: "police", saved: "police" },
    { html: table, saved: `Ayr\t\t12\nOban\t12\t${cited}` },
    {
      html: `<header>12</header>5<hr>6<pre>7<br>8\n9</pre><b>1</b>0 ${link}`,
      saved: `12\n5\n6\n7\n8\n9\n10 ${cited}`,
    },
  ];

  for (const { html, plain = "" } of pastes) {
    await ana.editor.evaluate(
      (editor, { html, plain }) => {
        const clipboardData = new DataTransfer();
        clipboardData.setData("text/html", html);
        clipboardData.setData("text/plain", plain);
        editor.dispatchEvent(new ClipboardEvent("paste", { clipboardData, cancelable: true }));
      },
      { html, plain },
    );
    await ana.type("|");
  }

  await expect.poll(() => savedText()).toBe(pastes.map(({ saved }) => `${saved}|`).join(""));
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

test("a dropped file that is not UTF-8 is refused, and not garbled", async () => {
  const ana = await arrive("ana");
  const drop = (bytes: number[]) =>
    ana.editor.evaluate((editor, bytes) => {
      const dataTransfer = new DataTransfer();
      dataTransfer.items.add(new File([new Uint8Array(bytes)], "fine.txt"));
      const { x, y } = editor.getBoundingClientRect();
      const at = { clientX: x + 20, clientY: y + 10 };
      editor.dispatchEvent(new DragEvent("drop", { dataTransfer, cancelable: true, ...at }));
    }, bytes);

  await drop([...Buffer.from("£5", "latin1")]);
  await ana.page.getByText("Save the file as UTF-8").waitFor();
  await drop([...Buffer.from("£5")]);

  await ana.shows("£5");
});
