import { afterEach, expect, test } from "vitest";
import { arrive, forgive, savedText } from "./support/fixtures";
import type { Tab } from "./support/tab";

// Chromium reports the styles in pasted HTML, though that is only parsed.
afterEach(() => forgive(/Applying inline style/));

const link = '<a href="https://police.example/a">police</a>';
const cited = "police (https://police.example/a)";
const table = `<table><tr><td>Ayr<td><td>12<tr><td>Oban<td>12<td>${link}</table>`;

/** Each paste is its HTML, its plain text, and what the story must get. */
async function expectPastes(pastes: [string, string, string][], end = ""): Promise<Tab> {
  const ana = await arrive("ana");
  for (const [html, plain] of pastes) {
    await ana.paste({ "text/html": html, "text/plain": plain });
    await ana.type("|");
    // The next paste would fill the table's cells, so it goes on the line below.
    if (await ana.button("Rows and columns").isVisible()) await ana.press("Enter", 2);
  }
  await ana.says("Saved");
  await expect
    .poll(async () => (await savedText()).split("|"))
    .toEqual([...pastes.map(([, , saved]) => saved), end]);
  return ana;
}

function give(tab: Tab, how: "drop" | "paste", name: string, content: Buffer): Promise<void> {
  return tab.editor.evaluate(
    (editor, { how, name, bytes }) => {
      const data = new DataTransfer();
      data.items.add(new File([new Uint8Array(bytes)], name));
      const { x, y } = editor.getBoundingClientRect();
      const at = { clientX: x + 20, clientY: y + 10, cancelable: true };
      editor.dispatchEvent(
        how === "drop"
          ? new DragEvent(how, { dataTransfer: data, ...at })
          : new ClipboardEvent(how, { clipboardData: data, cancelable: true }),
      );
    },
    { how, name, bytes: [...content] },
  );
}

test("a web page that is copied through the real clipboard keeps its facts", async () => {
  const ana = await arrive("ana");
  const source = await ana.machine.context.newPage();
  await source.setContent(`<style>.old { text-decoration: line-through } .off { display: none }</style>
    <p>Of 4,200<sup>1</sup> staff, <span class="off">not </span>all saw 10<sup>6</sup> litres of CO<sub>2</sub>.
    <p><span class="old">£40</span> £25, from the 21<sup>st</sup>
    <ol start="3"><li>Lee<li>12 others</ol>
    <table><tr><th>Town<th>Dead<tr><td><p>Ayr<td><p>12</table>
    <p>Write to <a href="mailto:desk@wire.example?subject=Hi">the desk</a>.`);
  await source.keyboard.press("ControlOrMeta+a");
  await source.keyboard.press("ControlOrMeta+c");
  await ana.page.bringToFront();

  await ana.press("ControlOrMeta+v");

  await expect
    .poll(async () => (await ana.text()).split(/\n+/))
    .toEqual([
      "Of 4,200¹ staff, all saw 10⁶ litres of CO₂.",
      "[struck out: £40] £25, from the 21st",
      "3. Lee",
      "4. 12 others",
      "Town\tDead",
      "Ayr\t12",
      "Write to the desk.",
    ]);
  expect(await ana.page.getByRole("alert").count()).toBe(0);
});

test("what formatting alone says is spelled out, however a program writes it", async () => {
  await expectPastes([
    ['10<span style="vertical-align:super">-3</span>', "10-3", "10⁻³"],
    ["2<sup>n</sup> and 40<sup>1,2</sup>", "2n and 401,2", "2^(n) and 40^(1,2)"],
    ["12<sup>[3]</sup>", "12[3]", "12[3]"],
    ["<math><msup><mn>10</mn><mn>6</mn></msup></math>", "106", "10⁶"],
    [
      "<style>.xl65 {text-decoration:line-through}</style><b class=xl65>40</b>",
      "40",
      "[struck out: 40]",
    ],
    ["<del>was <s>not</s></del> is", "was not is", "[struck out: was not] is"],
    ["<ol reversed><li>Lee<li>Ali</ol>End", "Lee\nAli\nEnd", "2. Lee\n1. Ali\nEnd"],
    [
      'Act<ol type="I" start="4"><li>Law<ol type="a"><li>Tax</ol><li value="9">End</ol>',
      "",
      "Act\nIV. Law\na. Tax\nIX. End",
    ],
    ["<ol><li>12 m<sup>2</sup><li>2 km</ol>", "1. 12 m2\n2. 2 km", "\n12 m²\n2 km"],
    ['<ol style="list-style:none"><li>12 dead</ol>', "12 dead", "12 dead"],
    [
      "<table><tr><td rowspan=2>Ayr<td colspan=2>1<td>2<tr><td>3<br>4<td><td>5</table>",
      "Ayr\n1\n2\n3\n4\n5",
      "\nAyr\t1\t\t2\n\t3 / 4\t\t5",
    ],
    [
      '<table><tr><td>Ayr<br>"West"<td>12<tr><td><td><tr><td>Oban<td>3</table>',
      '"Ayr\n""West"""\t12\r\n\t\r\nOban\t3',
      '\nAyr / "West"\t12\n\t\nOban\t3',
    ],
    [
      "<p><span style='mso-list:Ignore'>1.</span>Lee<p><span style='mso-list:\r\nIgnore'>2.</span>Ali",
      "1.\tLee\r\n2.\tAli",
      "\nLee\nAli",
    ],
    ["<table><tr><td><p>One.<p>Two.</table>", "One.\nTwo.", "One.\nTwo."],
    [
      '<a href="tel:+441234">Call</a> <a href="mailto:a@b.example">a@b.example</a>',
      "",
      "Call a@b.example",
    ],
    ["", "12\u001e15", "12 15"],
  ]);
});

test("raised cents and a fraction stay apart from the figure before them", async () => {
  const aligned = (how: string, words: string) =>
    `<span style="vertical-align:${how}">${words}</span>`;
  const half = "<math><mn>3</mn><mfrac><mn>1</mn><mn>2</mn></mfrac></math>";
  await expectPastes([
    [`$19${aligned("top;font-size:60%", "99")}`, "$1999", "$19⁹⁹"],
    [`$19${aligned(".5em", "99")}`, "$1999", "$19⁹⁹"],
    [`101${aligned("-3px", "2")}`, "1012", "101₂"],
    [
      `Ward ${aligned("top", "1")}${aligned("top", "2")}${aligned("0px", "3")}`,
      "Ward 123",
      "Ward 123",
    ],
    [`12${aligned("top", "50")}`, "1250", "1250"],
    [half, "312", "3 1/2"],
    [half, "3\n1\n2", "3 1/2"],
    [
      "<math><mfrac><mrow><mn>1</mn><mo>+</mo><mn>5</mn></mrow><mn>2</mn></mfrac></math>",
      "1+52",
      "(1+5)/2",
    ],
  ]);
});

test("figures whose style sheet was not copied are kept apart, unless their classes are the same", async () => {
  const ana = await expectPastes([
    ["10<span class=up>6</span>", "106", "10[?]6"],
    ['<a class=old style="color:red">40</a>25', "4025", "40[?]25"],
    ["<span class=digit>1</span><span class=digit>2</span>", "12", "12"],
    ["<b>12</b>50", "1250", "1250"],
    ["He said <q>no</q>.", 'He said "no".', 'He said "no".'],
  ]);

  await ana.page.getByText("may not be one number").waitFor();
});

test("a paste keeps the lines and columns of what was copied, and has no stray controls", async () => {
  await expectPastes([
    ["", "One\vtwo\rthree\u0007\r\n", "One\ntwo\nthree\n"],
    [
      "<h1>Only\n HTML</h1><script>alert(1)</script><p>A &amp; B<br>C</p>",
      "",
      "\nOnly HTML\nA & B\nC",
    ],
    [
      `<section>Dead: 12</section><section>5 hurt, ${link} say</section>`,
      "Dead: 12\n5 hurt, police say",
      "Dead: 12\n5 hurt, police say",
    ],
    [
      `<span class="row">Lee 12</span><span class="row">5 seats 😀 ${link}</span>`,
      "Lee 12\n\n5 seats 😀 police",
      "Lee 12\n\n5 seats 😀 police",
    ],
    [table, "Ayr\t\t12\nOban\t12\tpolice", "\nAyr\t\t12\nOban\t12\tpolice"],
    [
      `<ul><li>The police<li>Other ${link}<li>More police</ul>`,
      "* The police\n* Other police\n* More police",
      "\nThe police\nOther police\nMore police",
    ],
    [table, "", "\nAyr\t\t12\nOban\t12\tpolice"],
    [
      `<header>12</header>5<hr>6<pre>7<br>8\n9</pre><b>1</b>0 ${link}`,
      "",
      "\n12\n5\n6\n7\n8\n9\n10 police",
    ],
  ]);
});

test("formatting whose words are not in the plain text adds no words, and the user is told", async () => {
  const ana = await expectPastes([['<i class="unseen">not</i>10<sup>6</sup>', "106", "106"]]);

  await ana.page.getByText("Check what you pasted against its source.").waitFor();
});

test.each([
  ["<ol><li>Ann<li>Bo<li id=from>Cy<li id=to>Di</ol>", "Cy\nDi"],
  ["<ol start=5><li>Ann<li id=from><b id=to>Bo</b></ol>", "Bo"],
  ["<ol><li>Ann<li id=from>Bo<li value=7>Cy<li id=to>Di</ol>", "Bo\n7. Cy\n8. Di"],
  ["<div id=from>Top</div><ol reversed><li>Ann<li id=to>Bo<li>Cy</ol>", "Top\nAnn\nBo"],
])("a part of the list %s gets no number that it did not have", async (html, saved) => {
  const ana = await arrive("ana");
  const source = await ana.machine.context.newPage();
  await source.setContent(html);
  await source.evaluate("getSelection().setBaseAndExtent(from, 0, to, 1)");
  await source.keyboard.press("ControlOrMeta+c");
  await ana.page.bringToFront();

  await ana.press("ControlOrMeta+v");

  await ana.page.getByText("Check what you pasted against its source.").waitFor();
  expect(await ana.text()).toBe(saved);
});

test("a paste that may begin in the middle of a table's row asks to be checked", async () => {
  const ana = await expectPastes(
    [["<table><tr><td>3<tr><td>Ayr<td>12</table>", "", "3\t\nAyr\t12"]],
    "\n",
  );

  await ana.page.getByText("If you began to copy in the middle").waitFor();
});

test("a paste into a field or a comment keeps its facts too", async () => {
  const ana = await arrive("ana");
  await ana.button(/^Comments/).click();
  const formats = { "text/html": `10<sup>6</sup>, ${link}`, "text/plain": "106, police" };

  for (const [name, value] of Object.entries({
    Slug: "10⁶, police",
    "Add a comment": `10⁶, ${cited}`,
  })) {
    const box = ana.page.getByRole("textbox", { name });
    await box.focus();
    await ana.paste(formats, box);
    expect(await box.inputValue()).toBe(value);
  }
});

test("a paste with no text is refused, and leaves the selected words", async () => {
  const ana = await arrive("ana");
  await ana.type("He is not guilty.");
  await ana.select("not ");

  await give(ana, "paste", "image.png", Buffer.from([137, 80, 78, 71]));
  await ana.paste({ "text/html": '<img src="data:,">' });
  await ana.paste("\u0007");

  expect(await ana.text()).toBe("He is not guilty.");
  await ana.page.getByText("The clipboard has no text.").waitFor();
});

test("a dropped file that is not plain text in UTF-8 is refused by name", async () => {
  const ana = await arrive("ana");

  for (const [name, content, cause] of [
    ["tip.eml", Buffer.from("From: source@ministry.example\r\n\r\nHi"), "not a plain text file"],
    ["copy.docx", Buffer.from("PK\u0003\u0004\0\0"), "not a plain text file"],
    ["fine.txt", Buffer.from("£5", "latin1"), "Save the file as UTF-8"],
    ["wide.txt", Buffer.from("12", "utf16le"), "Save the file as UTF-8"],
  ] as const) {
    await give(ana, "drop", name, content);
    await ana.page.getByText(new RegExp(`${name}.*${cause}`)).waitFor();
  }

  await ana.says("Nothing written");
});

test("a dropped file with CRLF and a byte order mark gives the same story as a clean one", async () => {
  const ana = await arrive("ana");

  for (const encoding of ["utf8", "utf16le"] as const)
    await give(ana, "drop", "fine.txt", Buffer.from("\ufeff£5\r\nEnds\r\n", encoding));

  await expect.poll(savedText).toBe("£5\nEnds\n".repeat(2));
});
