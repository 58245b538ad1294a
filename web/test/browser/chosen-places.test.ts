import { afterEach, expect, test } from "vitest";
import { arrive, forgive, savedText } from "./support/fixtures";
import { command, copied, hasRows } from "./support/spreadsheet";
import type { Tab } from "./support/tab";
import { apartWith, replace, twoWith, warnings } from "./support/two-writers";

// Chromium reports the styles in pasted HTML, though that is only parsed.
afterEach(() => forgive(/inline style/));

const ROWS = "North|110|12000|130\nSouth|210||230\n|310|320|330";

async function withTable() {
  const ana = await arrive("ana");
  await ana.paste(copied(ROWS));
  return ana;
}

async function twoWithTable() {
  const ana = await withTable();
  await hasRows(ROWS);
  return [ana, await arrive("ben", 1)] as const;
}

function styled(tab: Tab, selector: string) {
  return expect.poll(() => tab.editor.locator(selector).allTextContents());
}

test("a click, a double click, Down and Home all reach an empty cell", async () => {
  const ana = await withTable();
  const cell = ana.editor.locator(".cm-line").nth(1).locator(".cell-gap").nth(2);
  const position = { x: 0.8 * ((await cell.boundingBox())?.width ?? 0), y: 8 };
  for (const point of [
    () => cell.click({ position }),
    () => cell.dblclick(),
    () =>
      ana
        .caretAfter("12000")
        .then(() => ana.type("0"))
        .then(() => ana.press("ArrowDown")),
  ]) {
    await point();
    await ana.type("7");
    await expect.poll(() => ana.text()).toContain("South\t210\t7\t230");
    await ana.press("Backspace");
  }
  await ana.caretAfter("320");
  await ana.press("Home");
  await ana.type("East");
  await expect.poll(savedText).toContain("\nEast\t310");
});

test("a spreadsheet's cells that are pasted over a row's leave it whole", async () => {
  const ana = await withTable();
  await ana.select("12000");
  await ana.paste(copied("125", "\r\n"));
  await ana.select("310");
  await ana.press("Shift+ArrowRight");
  await ana.paste(copied("311|321", "\r\n"));
  await hasRows("North|110|125|130\nSouth|210||230\n|311|321|330");
  await ana.select("210");
  await ana.paste(copied("1|2\n3|4", "\r\n"));

  await hasRows("North|110|125|130\nSouth|1|2|230\n|3|4|330");
});

test("Backspace, Delete and Enter neither join two cells nor split a row", async () => {
  const ana = await withTable();
  await ana.caretAfter("110");
  for (const key of ["Delete", "Backspace", "Enter", "X"]) await ana.press(key);

  await hasRows(ROWS.replace("110", "11").replace("\n", "\nX|||\n"));
});

test("on a phone, a figure in a wide table stays on one line", async () => {
  const ana = await arrive("ana", 0, { viewport: { width: 360, height: 700 } });
  await ana.paste(copied(`7${"|-1,234.50".repeat(7)}`));

  const heights = await ana.editor
    .locator(".cell")
    .evaluateAll((all) => all.map((it) => it.clientHeight));
  expect(heights).toEqual(Array(8).fill(heights[0]));
});

test("in Arabic, Home and End pass a number at the line's edge", async () => {
  const ana = await arrive("ana");
  await ana.paste("12 عدد القتلى 345");
  await ana.caretAfter("عدد");
  for (const key of ["End", "Enter", "ArrowUp", "Home", "#"]) await ana.press(key);

  await expect.poll(savedText).toBe("#12 عدد القتلى 345\n");
});

test("a double click on commented words selects them, though the panel is shut", async () => {
  const ana = await arrive("ana");
  await ana.paste("Police said 12 people died on Monday in the north.");
  await ana.select("12");
  await ana.button(/^Comments/).click();
  await ana.type("Sure?\n");
  await ana.button("Close the panel").click();

  const words = ana.editor.locator(".commented");
  const place = await words.boundingBox();
  await words.click();
  await ana.page.getByRole("article").waitFor();
  expect(await words.boundingBox()).toEqual(place);
  await ana.page.mouse.down({ clickCount: 2 });
  await ana.page.mouse.up({ clickCount: 2 });
  await ana.type("14");

  await expect.poll(savedText).toBe("Police said 14 people died on Monday in the north.");
});

test("Replace all keeps each word's link", async () => {
  const ana = await arrive("ana");
  await ana.paste({
    "text/html": 'Mary <a href="https://a.example/">Jonson</a>, or <b>Mary</b> Jonson',
  });
  await ana.find("Mary Jonson", "Marie Johnson");

  await ana.button("Replace all").click();

  await ana.shows("Marie Johnson, or Marie Johnson");
  await styled(ana, ".style-link").toEqual(["Johnson"]);
  await styled(ana, "strong").toEqual(["Marie"]);
});

test("Replace keeps each word's link, and a raised figure raised", async () => {
  const ana = await arrive("ana");
  await ana.paste({ "text/html": 'Mary <a href="https://a.example/">Jonson</a> 106' });
  await ana.select("6");
  await ana.button("Superscript").click();
  await ana.find("Mary Jonson 106", "Marie Johnson 107");
  await ana.page.getByRole("textbox", { name: "Find" }).press("Enter");

  await ana.button("Replace").click();

  await styled(ana, ".style-link, sup").toEqual(["Johnson", "7"]);
});

test("a kept wording has its raised figure, on the card and in the story", async () => {
  const ana = await arrive("ana");
  await ana.paste("It cost 106 dollars.");
  await ana.select("6");
  await ana.button("Superscript").click();
  await ana.says("Saved");
  const ben = await arrive("ben", 1);
  ana.proxy.cut();
  await replace(ana, "cost", "made");
  await replace(ben, "106", "many");
  ana.proxy.mend();
  await expect.poll(() => ben.cardCount()).toBe(1);
  await ben
    .button(/^Review/)
    .first()
    .click();
  await ben.page.locator(".wording sup").waitFor();

  await ben.button("Keep ana’s wording").click();

  await ana.shows("It made 106 dollars.");
  await styled(ana, "sup").toEqual(["6"]);
});

test.each([
  ["52", '5<span style="position: relative; top: -0.5em">2</span>', "5²"],
  ["Ayr\tup7", '<table><tr><td>Ayr<td><img alt="up">7</table>', "Ayr\tup 7"],
])("a paste of %s keeps its figure apart", async (plain, html, wanted) => {
  const ana = await arrive("ana");
  await ana.paste({ "text/plain": plain, "text/html": html });

  await ana.shows(wanted);
});

test("pasted words keep their style up to a word processor's comment", async () => {
  const ana = await arrive("ana");
  const anchor = '<span class="MsoCommentReference"><a href="#_msocom_1">[A1]</a></span>';
  await ana.paste({
    "text/plain": "He resigned today.",
    "text/html": `He <b>resigned${anchor}</b> today.`,
  });

  await styled(ana, "strong").toEqual(["resigned"]);
});

test("a cell that is pasted as plain text, or into an empty first cell, leaves its row whole", async () => {
  const ana = await withTable();
  await ana.select("12000");
  await ana.paste("125\r\n");
  await ana.caretAfter("310");
  await ana.press("Home");
  await ana.paste(copied("East", "\r\n"));

  await hasRows("North|110|125|130\nSouth|210||230\nEast|310|320|330");
});

test("a caret at a row's start stays in that row when a colleague adds one above", async () => {
  const [ana, ben] = await twoWithTable();
  for (const tab of [ana, ben]) {
    await tab.caretAfter("South");
    await tab.press("Home");
  }
  await command(ana, "Add a row above");
  await ana.paste(copied("West|1|2|3", "\r\n"));
  await expect.poll(() => ben.text()).toContain("West");

  await ben.type("Far ");

  await hasRows(ROWS.replace("South", "West|1|2|3\nFar South"));
});

test("a key is refused if the caret's row has been moved away, however long before", async () => {
  const [ana, ben] = await twoWithTable();
  await ben.caretAfter("12000");
  for (const key of [
    "ControlOrMeta+Home",
    "Shift+ArrowDown",
    "ControlOrMeta+x",
    "ArrowDown",
    "Home",
    "ControlOrMeta+v",
  ])
    await ana.press(key);
  await expect.poll(() => ben.text()).toMatch(/^South.*\nNorth/);
  // Any change of the last 3 s counts as unseen.
  await ben.page.waitForTimeout(3_200);

  await ben.type("5");

  await ben.page.getByText("deleted or moved the row").waitFor();
  await hasRows("South|210||230\nNorth|110|12000|130\n|310|320|330", ben);
});

test("Replace all leaves a match with a raised figure, and keeps each word's capital", async () => {
  const ana = await arrive("ana");
  await ana.paste("Flight Ab 106 or flight ab 106");
  await ana.press("Shift+ArrowLeft");
  await ana.button("Superscript").click();
  await ana.find("flight ab 106", "flight cd 107");

  await ana.button("Replace all").click();

  await ana.shows("Flight Cd 107 or flight ab 106");
  await ana.page.getByText("Replaced 1 match. Left 1 written differently").waitFor();
});

test("undoing bold also takes it off what a colleague typed at its end, and off nothing else", async () => {
  const [ana, ben] = await twoWith("He said no today.");
  await ana.select("no");
  await ana.press("ControlOrMeta+b");
  await styled(ben, "strong").toEqual(["no"]);
  await ben.caretAfter("no");
  await ben.type("thing\n");
  await ben.paste({ "text/html": "<b>Later</b>" });
  await styled(ana, "strong").toEqual(["nothing", "Later"]);

  await ana.press("ControlOrMeta+z");

  await styled(ben, "strong").toEqual(["Later"]);
  await ana.button("Redo").click();
  await styled(ben, "strong").toEqual(["nothing", "Later"]);
});

test("two addresses for one link open a card, which offers the one that was lost", async () => {
  const link = (address: string) => async (tab: Tab) => {
    await tab.select("report");
    await tab.press("ControlOrMeta+k");
    await tab.type(`${address}\n`);
    await tab.editor.locator(".style-link").waitFor();
  };
  const [ana, ben] = await apartWith(
    "Read the report.",
    link("https://a.example/"),
    link("https://b.example/"),
  );
  for (const tab of [ana, ben]) await expect.poll(() => tab.cardCount()).toBe(1);
  await ben.press("End");
  expect(await warnings(ben)).toHaveLength(1);
  const address = () => ana.editor.locator(".style-link").getAttribute("title");
  const lost =
    (await address()) === "https://a.example/" ? "https://b.example/" : "https://a.example/";
  await ben
    .button(/^Review/)
    .first()
    .click();
  await ben.button("Suggest").click();
  await ben.button("Use this instead").click();
  await ben.page.getByText("Switch Suggest off first.").waitFor();
  await ben.button("Suggest").click();

  await ben.button("Use this instead").click();

  await expect.poll(address).toBe(lost);
  await expect.poll(() => ana.cardCount()).toBe(0);
});

test("no paste or key at a row's end, or over a cell, joins two figures or splits the row", async () => {
  const ana = await withTable();
  await ana.caretAfter("130");
  await ana.paste(copied("2023|1|2|3", "\r\n"));
  await ana.page.getByText("Those cells reach past the last column.").waitFor();
  await ana.press("Enter");
  await ana.paste(copied("2023|1|2|3", "\r\n"));
  await ana.press("Delete");
  await ana.select("230");
  await ana.paste(copied("231\n331", "\r\n"));
  await ana.select("210");
  await ana.type("\nX");

  await hasRows("North|110|12000|130\n2023|1|2|3\nSouth|210||231\nX|||\n|310|320|331");
});

test("Replace raises no figure in place of an ordinal's letters", async () => {
  const ana = await arrive("ana");
  await ana.paste({ "text/html": "She came 2<sup>nd</sup>." });
  await ana.find("2nd", "25th");
  await ana.page.getByRole("textbox", { name: "Find" }).press("Enter");

  await ana.button("Replace").click();

  await styled(ana, "sup").toEqual(["th"]);
});

test("a whole paragraph that is pasted at either end of a table is refused, and Enter makes room above it", async () => {
  const ana = await withTable();
  for (const [end, plain] of [
    ["End", "2 to come\n"],
    ["Home", "1.\t2 to come\n"],
  ] as const) {
    await ana.press(`ControlOrMeta+${end}`);
    await ana.paste({ "text/plain": plain, "text/html": "<p>2 to come</p>" });
    await ana.page.getByText("A cell cannot hold paragraphs.").waitFor();
    await ana.button("Dismiss").click();
    await ana.editor.focus();
  }
  for (const key of ["ControlOrMeta+Home", "Enter"]) await ana.press(key);
  await ana.type("Out of 650");

  await hasRows(`Out of 650\n${ROWS}`);
  expect(await ana.editor.locator(".style-row").count()).toBe(3);
});

test("a row with no closing break fills the row that it is pasted in, and joins no other", async () => {
  const ana = await withTable();
  await ana.caretAfter("210");
  await ana.press("Home");
  await ana.paste(copied("2022|1|5|6"));
  await ana.editor.getByText("110").click({ clickCount: 3 });
  await ana.paste(copied("2021|2|3|4"));

  await hasRows("2021|2|3|4\n2022|1|5|6\n|310|320|330");
});

test("deleting a word takes the spaces at a cell's edge, and the cell stays apart", async () => {
  const ana = await withTable();
  await ana.caretAfter("110");
  for (const key of [
    "Space",
    "ArrowLeft",
    "Control+Delete",
    "Tab",
    "ArrowLeft",
    "Space",
    "Control+Backspace",
    "7",
  ])
    await ana.press(key);

  await hasRows(ROWS.replace("12000", "712000"));
});

test("undoing and redoing bold leaves a colleague's own styles later in the line", async () => {
  const [ana, ben] = await twoWith("one two");
  await ana.select("two");
  await ana.press("ControlOrMeta+b");
  await styled(ben, "strong").toEqual(["two"]);
  await ben.caretAfter("two");
  await ben.type("s");
  for (const words of [" plain ", "BEN"]) {
    await ben.press("ControlOrMeta+b");
    await ben.type(words);
  }
  await styled(ana, "strong").toEqual(["twos", "BEN"]);

  await ana.press("ControlOrMeta+z");

  await styled(ben, "strong").toEqual(["BEN"]);
  await ana.button("Redo").click();
  await styled(ben, "strong").toEqual(["twos", "BEN"]);
});
