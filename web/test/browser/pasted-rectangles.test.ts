import { afterEach, expect, test } from "vitest";
import { asShown, type Grid, gridIn } from "../page/support/grid-model";
import { Writing } from "../page/support/writing";
import { arrive, forgive } from "./support/fixtures";
import { clickCell, command, copied, hasRows } from "./support/spreadsheet";
import type { Tab } from "./support/tab";

// Chromium reports the styles in pasted HTML, though that is only parsed.
afterEach(() => forgive(/inline style/));

const ROWS = "Party|Votes|Share\nLab|12,400|41.2\nCon|9,850|32.7\nLib|4,120|13.7";

async function withTable(rows = ROWS) {
  const ana = await arrive("ana");
  await ana.paste(copied(rows));
  return ana;
}

async function isRefused(tab: Tab, reason: string): Promise<void> {
  await tab.page.getByRole("alert").filter({ hasText: reason }).getByRole("button").click();
  await tab.editor.focus();
}

const plainOf = (block: Grid, lineEnd: string) =>
  block
    .map((row) => row.map((cell) => (cell.includes("\n") ? `"${cell}"` : cell)).join("\t"))
    .join(lineEnd);
const tableOf = (block: Grid, empty = "") =>
  `<table>${block.map((row) => `\n <tr>${row.map((cell) => `\n  <td>${cell.replaceAll("\n", "<br>\n  ") || empty}</td>`).join("")}</tr>`).join("")}</table>`;

/** How each program puts a block of cells on the clipboard. */
const CLIPBOARDS: Record<string, (block: Grid) => Record<string, string>> = {
  Excel: (block) => ({
    "text/plain": `${plainOf(block, "\r\n")}\r\n`,
    "text/html": tableOf(block).replace("</table>", "<tr style='display:none'><td></tr></table>"),
  }),
  Sheets: (block) => ({
    "text/plain": plainOf(block, "\n"),
    "text/html":
      block.flat().length > 1
        ? `<google-sheets-html-origin>${tableOf(block)}`
        : `<span data-sheets-root="1">${block.join().replace("\n", "<br>")}</span>`,
  }),
  "a page": (block) => ({
    "text/plain": block.map((row) => row.join("\t")).join("\n"),
    "text/html": tableOf(block, "&nbsp;"),
  }),
  "HTML alone": (block) => ({ "text/html": tableOf(block) }),
  "Sheets, as plain text": (block) => ({
    // With no line break at its end, neither a lone cell nor a column's empty last cell could be told.
    "text/plain": plainOf(block, "\n").replace(/\n$|^\d+$/, "$&\n"),
  }),
  "plain text alone": (block) => ({ "text/plain": `${plainOf(block, "\r\n")}\r\n` }),
};

test.each(Object.entries(CLIPBOARDS))(
  "seeded rectangles from %s replace exactly their cells, from any cell",
  async (_, clipboardOf) => {
    const random = new Writing(Number(process.env.SEED));
    const ana = await withTable();
    const before = gridIn(await ana.text());
    let figures = 100;
    const words = () => random.pick(["", "", `${figures++}`, `${figures++}`, `${figures++}\n(5)`]);
    for (let turn = 0; turn < 24; turn++) {
      const [row, column] = [turn % 4, turn % 3];
      const [height, width] = [1 + random.below(4), 1 + random.below(3 - column + (turn % 2))];
      const block = Array.from({ length: height }, () => {
        const isEmpty = random.below(4) === 0;
        return Array.from({ length: width }, () => (isEmpty ? "" : words()));
      });
      (random.pick(block) as string[])[width - 1] = `${figures++}`;
      await clickCell(ana, row, column);

      await ana.paste(clipboardOf(block));

      const fits = column + width <= 3;
      const wanted = structuredClone(before);
      for (const [down, cells] of fits ? block.entries() : []) {
        wanted[row + down] ??= ["", "", ""];
        wanted[row + down]?.splice(column, width, ...cells.map((it) => it.replace("\n", " / ")));
      }
      const scene = JSON.stringify({ row, column, block });
      expect(asShown(gridIn(await ana.text())), scene).toEqual(wanted);
      expect(await ana.editor.locator(".style-row").count(), scene).toBe(wanted.length);
      await (fits ? ana.press("ControlOrMeta+z") : isRefused(ana, "past the last column"));
    }
  },
);

test("a new table keeps its empty rows, and a cell spans no row beyond its own group", async () => {
  const ana = await arrive("ana");

  await ana.paste({
    "text/html": `<table><thead><tr><th rowspan=3>Party<th>Votes</thead>
      <tbody><tr><td>Lab<td>1<tr><td><td><tr><td rowspan=0>Con<td>2<tr><td>3</table>`,
  });

  await hasRows("Party|Votes\nLab|1\n|\nCon|2\n|3");
  expect(await ana.editor.locator(".style-row").count()).toBe(5);
});

test.each([
  ["a caption", "<table><caption>Final</caption><tr><td>1<td>2</table>", "Final\n1\t2", "other"],
  ["two tables", "<table><tr><td>1<td>2</table><table><tr><td>3<td>4</table>", "", "other"],
  ["a first row that is cut short", "<table><tr><td>1<tr><td>2<td>3</table>", "", "middle"],
  ["a last row that is cut short", "<table><tr><td>1<td>2<tr><td>3</table>", "", "middle"],
  ["a row that the HTML lacks", "<table><tr><td>1<tr><td>3</table>", "1\n2\n3\n", "other"],
  ["a figure that the text lacks", "<table><tr><td>1<tr><td>2<tr><td>3</table>", "1\n3", "read"],
  ["two lines of prose", "", "A recount is on.\nMore at six.", "paragraphs"],
  ["prose below some cells", "", "1\t2\nSource: the count", "paragraphs"],
  ["quotation marks across cells", "", '1\t"\n2\t"', "read"],
  ["ditto marks around a figure", "", '"\n5\n"', "read"],
  ["a signed figure, just after another", "", "-3", "two figures"],
  ["only a line break", "", "\r\n", "no text"],
])("a clipboard with %s is refused in a table", async (_, html, plain, reason) => {
  const ana = await withTable();
  await clickCell(ana, 1, 1);

  await ana.paste({ "text/html": html, "text/plain": plain });

  await isRefused(ana, reason);
  await hasRows(ROWS);
});

test("a cell that is copied here, or a bare figure, replaces a cell, and other words join it", async () => {
  const ana = await withTable();
  await clickCell(ana, 1, 1);
  await ana.paste('"1\n2"');
  await hasRows(ROWS.replace("12,400", "1 / 2"));
  await clickCell(ana, 2, 1);
  await ana.paste("999");
  await ana.paste(" (recount)");
  await clickCell(ana, 2, 2);
  await ana.paste("%");
  await ana.select("Lib");
  await ana.press("ControlOrMeta+c");
  await clickCell(ana, 1, 0);
  await ana.press("ControlOrMeta+v");

  await hasRows("Party|Votes|Share\nLib|1 / 2|41.2\nCon|999 (recount)|32.7%\nLib|4,120|13.7");
});

test("a pasted figure keeps the sign, the unit and the words that its cell has", async () => {
  const scenes = [
    ["-", "3.2", ""],
    ["EUR", "500", ""],
    ["2019–", "2024", ""],
    ["31", "(+3)", ""],
    ["12", ".5", ""],
    ["", "15", "bn"],
    ["死者", "7", "人"],
  ] as const;
  const ana = await withTable(scenes.map(([before, , after]) => `a|${before}${after}`).join("\n"));
  for (const [row, [, pasted, after]] of scenes.entries()) {
    await clickCell(ana, row, 0);
    await ana.press("End");
    await ana.press("ArrowLeft", after.length);
    await ana.paste(pasted);
  }

  await hasRows(scenes.map((parts) => `a|${parts.join("")}`).join("\n"));
});

test("whole rows that are copied here fill cells, unless their line break was copied too", async () => {
  const ana = await withTable();
  await ana.select("Lab");
  for (const key of ["Shift+ArrowDown", "Shift+End", "ControlOrMeta+c"]) await ana.press(key);
  await clickCell(ana, 2, 0);
  await ana.press("ControlOrMeta+v");
  await hasRows("Party|Votes|Share\nLab|12,400|41.2\nLab|12,400|41.2\nCon|9,850|32.7");

  await ana.editor.getByText("Votes").click({ clickCount: 3 });
  await ana.press("ControlOrMeta+x");
  await clickCell(ana, 0, 0);
  await ana.press("ControlOrMeta+v");

  await hasRows("Lab|12,400|41.2\nParty|Votes|Share\nLab|12,400|41.2\nCon|9,850|32.7");
});

test("a column that is pasted over a drag down that column changes no other, and another shape is refused", async () => {
  const ana = await withTable();
  await ana.editor.getByText("12,400").hover();
  await ana.page.mouse.down();
  await ana.editor.getByText("4,120").hover();
  await ana.page.mouse.up();

  await ana.paste(copied("1\n2", "\r\n"));
  await isRefused(ana, "shape of the selection");
  await ana.paste(copied("1\n2\n3", "\r\n"));

  await hasRows("Party|Votes|Share\nLab|1|41.2\nCon|2|32.7\nLib|3|13.7");
});

test("no paragraph style splits a table, but a whole table can become paragraphs", async () => {
  const ana = await withTable();
  for (const name of ["Subhead", "Bulleted list", "Table"]) {
    await clickCell(ana, 2, 0);
    await ana.button(name).click();
    await isRefused(ana, "Select the whole table");
  }
  expect(await ana.editor.locator(".style-row").count()).toBe(4);

  await ana.press("ControlOrMeta+a");
  await ana.button("Table").click();

  expect(await ana.editor.locator(".style-row").count()).toBe(0);
});

test("all the selected rows are deleted, but only one column at a time", async () => {
  const ana = await withTable();
  await ana.select("Lab");
  for (const key of ["Shift+ArrowDown", "Shift+End"]) await ana.press(key);

  await command(ana, "Delete the column");
  await isRefused(ana, "one at a time");
  await command(ana, "Delete the row");

  await hasRows("Party|Votes|Share\nLib|4,120|13.7");
});

test("the x of 4x100 is drawn as a letter in a cell", async () => {
  const ana = await withTable("4x100|1\n4×100|2");
  const widthOf = async (words: string) =>
    await ana.editor.getByText(words).evaluate((cell) => {
      const range = new Range();
      range.selectNodeContents(cell);
      return range.getBoundingClientRect().width;
    });
  await ana.page.evaluate(() => document.fonts.ready);

  expect(await widthOf("4x100")).not.toBe(await widthOf("4×100"));
});

test("a column is not deleted if that would leave an empty line between two halves of the table", async () => {
  const ana = await withTable("Party|Votes\n|1\nCon|2");
  await clickCell(ana, 0, 1);

  await command(ana, "Delete the column");

  await isRefused(ana, "empty row");
  await hasRows("Party|Votes\n|1\nCon|2");
});
