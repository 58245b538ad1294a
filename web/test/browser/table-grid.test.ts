import { afterEach, expect, test } from "vitest";
import { expectNothingFromAxe } from "./support/accessibility";
import { arrive, forgive } from "./support/fixtures";
import { clickCell, command, copied, hasRows, pointIn, twoWithRows } from "./support/spreadsheet";
import { acceptAll, savedHtml } from "./support/suggesting";

// Chromium reports the styles in pasted HTML, though that is only parsed.
afterEach(() => forgive(/inline style/));

const HEADINGS = "Party|Votes|Share|Seats";
const [LABOUR, TORY, LIBERAL] = [
  "Labour|12,400|41.2|31",
  "Tory|9,850|32.7|22",
  "Liberal|4,120|13.7|8",
];
const table = (...rows: string[]) => [HEADINGS, ...rows].join("\n");
const RESULTS = table(LABOUR, TORY, LIBERAL);

test("a figure goes under the heading that was pointed at, after a colleague has cleared the row's last cells", async () => {
  const [ana, ben] = await twoWithRows(RESULTS);
  await ana.select("32.7");
  await ana.press("Shift+End");
  await ana.press("Delete");
  await hasRows(table(LABOUR, "Tory|9,850||", LIBERAL), ben);

  await clickCell(ben, 2, 3);
  await ben.type("23");

  await hasRows(table(LABOUR, "Tory|9,850||23", LIBERAL));
});

test("a cell that a short row lacks takes a key after a click, an arrow, a Tab or an input method, and the row is padded only then", async () => {
  const short = "A|B|C|D|E\n1|2\n3|4\n5|6\n7|8";
  const [ana] = await twoWithRows(short);
  await clickCell(ana, 1, 3);
  expect(await ana.text()).toBe(short.replaceAll("|", "\t"));
  await ana.type("ab");
  await ana.press("ArrowDown");
  await ana.type("c");
  await ana.caretAfter("6");
  await ana.press("Tab");
  await ana.type("d");
  await clickCell(ana, 4, 4);
  await ana.editor.dispatchEvent("keydown", { key: "Process", keyCode: 229 });
  await ana.compose("g", "go");
  await ana.page.keyboard.insertText("五");

  await hasRows("A|B|C|D|E\n1|2||ab|\n3|4||c|\n5|6|d||\n7|8|||五");
});

test("with Suggest on, figures go into an empty cell, a missing cell and a new row", async () => {
  const [ana] = await twoWithRows(table("Labour||41.2|31", "Tory|9,850", LIBERAL));
  await ana.button("Suggest").click();
  await clickCell(ana, 1, 1);
  await ana.type("12,400");
  await clickCell(ana, 2, 3);
  await ana.type("22");
  await ana.caretAfter("13.7");
  for (const words of ["9", "Green", "2,000"]) {
    await ana.press("Tab");
    await ana.type(words);
  }
  await command(ana, "Delete the column");
  await ana.page.getByText("Switch Suggest off first.").waitFor();

  await acceptAll(ana);

  await hasRows(table(LABOUR, "Tory|9,850||22", "Liberal|4,120|13.7|9", "Green|2,000||"));
  expect(await ana.editor.locator(".style-row").count()).toBe(5);
});

test.each([
  ["a figure", "12,400"],
  [
    "a long cell",
    "12,400 votes were counted by the morning, and more are still to come from the islands",
  ],
])(
  "a colleague's suggestion at the end of %s is drawn in that cell, and moves no other",
  async (_, cell) => {
    const [ana] = await twoWithRows(table(LABOUR.replace("12,400", cell), TORY));
    await ana.button("Suggest").click();
    await ana.select(cell.slice(-6));
    await ana.type("13,001");
    await ana.says("Saved");
    const dev = await arrive("dev", 0, { viewport: { width: 375, height: 760 } });
    const boxes = () =>
      dev.editor.evaluate((editor) => {
        const all = [...editor.querySelectorAll(".cell, ins")];
        const boxOf = (words: string) =>
          all.findLast((it) => it.textContent === words)?.getBoundingClientRect();
        const [suggested, share, below] = ["13,001", "41.2", "32.7"].map(boxOf);
        return (
          suggested && share && below && [suggested.right < below.left, share.left === below.left]
        );
      });

    for (const words of ["Labour", "Tory", "41.2"]) {
      await dev.editor.getByText(words).click();
      await expect.poll(boxes).toEqual([true, true]);
    }
    await dev.caretAfter(cell.slice(-6));
    for (const key of ["ArrowLeft", "ArrowLeft", "ArrowRight", "ArrowRight"]) {
      await dev.press(key);
      await expect.poll(boxes).toEqual([true, true]);
    }
  },
);

test("Enter adds a whole row, in which a colleague can type, and leaves the table from an empty last row", async () => {
  const [ana, ben] = await twoWithRows(RESULTS);
  await ana.caretAfter("Labour");
  await ana.press("Enter");
  await hasRows(table(LABOUR, "|||", TORY, LIBERAL), ben);
  await clickCell(ben, 2, 0);
  await ben.type("Green");
  await ben.press("Tab");
  await ben.type("2,000");
  await ana.caretAfter("13.7");
  await ana.press("Enter", 2);
  await ana.type("Ends");

  await hasRows(table(LABOUR, "Green|2,000||", TORY, LIBERAL, "Ends"));
  await expect
    .poll(savedHtml)
    .toMatch(/^<table>(<tr>(<td>[^<]*<\/td>){4}<\/tr>){5}<\/table><p>Ends<\/p>$/);
});

test("a colleague who types in the empty item of a numbered list continues that list", async () => {
  const ana = await arrive("ana");
  await ana.button("Numbered list").click();
  await ana.type("One\nThree");
  await ana.caretAfter("One");
  await ana.press("Enter");
  await ana.says("Saved");
  const ben = await arrive("ben");
  await ben.editor.locator(".cm-line").nth(1).click();
  await ben.type("Two");

  await expect.poll(savedHtml).toBe("<ol><li>One</li><li>Two</li><li>Three</li></ol>");
});

test("a double click selects a whole figure, and Tab selects the next cell and wraps to the next row", async () => {
  const [ana] = await twoWithRows(RESULTS);
  await ana.editor.getByText("12,400").dblclick({ position: { x: 35, y: 12 } });
  await ana.type("13,001");
  await ana.press("Tab", 4);
  await ana.type("9,975");
  await ana.press("Shift+Tab", 2);
  await ana.type("33");

  await hasRows(table("Labour|13,001|41.2|33", "Tory|9,975|32.7|22", LIBERAL));
});

test.each([
  ["deleted its row", "Delete the row", /deleted or moved the row/, table(LABOUR, LIBERAL)],
  [
    "deleted its column",
    "Delete the column",
    /deleted or moved the cell/,
    RESULTS.replace(/\|(Votes|\d+,\d+)/g, ""),
  ],
])(
  "a caret takes no key once a colleague has %s, until it is placed again",
  async (_, name, why, left) => {
    const [ana, ben] = await twoWithRows(RESULTS);
    await ben.select("9,850");
    await ana.caretAfter("9,850");
    await command(ana, name);
    await hasRows(left, ben);

    await ben.type("9,975");
    for (const key of ["Tab", "3", "Backspace", "Enter"]) await ben.press(key);

    await ben.page.getByText(why).waitFor();
    await hasRows(left, ben);
    await clickCell(ben, 0, 0);
    await ben.type("!");
    await hasRows(left.replace("Party", "Party!"));
  },
);

test("so does a caret in a paragraph that a colleague has moved", async () => {
  const ana = await arrive("ana");
  await ana.paste("First.\nSecond one.\nThird.\n");
  await ana.says("Saved");
  const ben = await arrive("ben");
  await ben.caretAfter("Second");
  await ana.editor.getByText("Second one.").click({ clickCount: 3 });
  for (const key of ["x", "End", "v"]) await ana.press(`ControlOrMeta+${key}`);
  await ben.shows("First.\nThird.\nSecond one.\n");

  await ben.type(" big");

  await ben.page.getByText(/deleted or moved the paragraph/).waitFor();
  expect(await ben.text()).toBe("First.\nThird.\nSecond one.\n");
});

test("a table is made and changed by keyboard alone, and a screen reader is told each cell's headings", async () => {
  const ana = await arrive("ana");
  await ana.press("Control+Shift+9");
  await ana.type("Party");
  for (const keys of ["Seats\nLabour", "31"]) {
    await ana.press("Tab");
    await ana.type(keys);
  }
  await ana.press("Alt+Enter");
  await expectNothingFromAxe(ana);
  await ana.press("ArrowDown", 2);
  await ana.press("Enter");
  await ana.type("12,400");
  await ana.press("Tab");

  await hasRows("Party||Seats\nLabour|12,400|31");
  expect(await ana.page.locator(".sheet > .cm-editor > .cm-announced").textContent()).toBe(
    "Row 2, Labour, column 3, Seats: 31",
  );
});

test("on a phone five columns stay in line and scroll sideways, and a tap picks its cell", async () => {
  const rows = `${HEADINGS}|Swing\nLiberal Democrats|12,400||31|+2.1\nTory|9,850`;
  await twoWithRows(rows);
  const phone = { viewport: { width: 360, height: 740 }, isMobile: true, hasTouch: true };
  const dev = await arrive("dev", 0, phone);
  const boxOf = async (words: string) =>
    (await dev.editor.getByText(words).boundingBox()) ?? expect.fail(words);
  const [swing, last, first] = [await boxOf("Swing"), await boxOf("+2.1"), await boxOf("12,400")];
  expect([last.x, last.y]).toEqual([swing.x, first.y]);
  expect(await dev.page.evaluate(() => document.documentElement.scrollWidth)).toBe(360);

  for (const [row, key] of [
    [1, "4"],
    [2, "5"],
  ] as const) {
    const { x, y } = await pointIn(dev, row, 2);
    await dev.page.touchscreen.tap(x, y);
    await dev.editor.locator(".style-row").nth(row).and(dev.editor.locator(".has-caret")).waitFor();
    await dev.type(key);
  }
  await dev.press("Tab", 2);

  await hasRows(`${HEADINGS}|Swing\nLiberal Democrats|12,400|4|31|+2.1\nTory|9,850|5||`);
  await expect.poll(async () => (await boxOf("Swing")).x + swing.width).toBeLessThan(360);
});

test("a table that starts in Arabic runs from the right in all its rows", async () => {
  const ana = await arrive("ana");
  await ana.paste(copied("حزب|أصوات|مقاعد\nUN||31"));
  const xOf = async (words: string) => (await ana.editor.getByText(words).boundingBox())?.x ?? 0;
  expect(await xOf("UN")).toBe(await xOf("حزب"));
  expect(await xOf("UN")).toBeGreaterThan(await xOf("31"));

  await ana.page.mouse.click(
    (await xOf("أصوات")) + 5,
    ((await ana.editor.getByText("UN").boundingBox())?.y ?? 0) + 10,
  );
  await ana.type("7");

  await hasRows("حزب|أصوات|مقاعد\nUN|7|31");
});
