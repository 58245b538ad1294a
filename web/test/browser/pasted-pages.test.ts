import { afterEach, expect, test } from "vitest";
import { arrive, forgive } from "./support/fixtures";

// Chromium reports the styles in pasted HTML, though that is only parsed.
afterEach(() => forgive(/inline style/));

const GIF = "R0lGODlhAQABAAAAACH5BAEKAAEALAAAAAABAAEAAAICTAEAOw==";
const picture = (alt: string) => `<img alt="${alt}" src="data:image/gif;base64,${GIF}">`;

/** Pastes a whole web page, through the real clipboard. */
async function pasteIntoStory(html: string) {
  const ana = await arrive("ana");
  const source = await ana.machine.context.newPage();
  await source.setContent(`<div>Top</div>${html}<div>Ends</div>`);
  await source.keyboard.press("ControlOrMeta+a");
  await source.keyboard.press("ControlOrMeta+c");
  await ana.page.bringToFront();
  await ana.press("ControlOrMeta+v");
  await expect.poll(() => ana.text()).toContain("Ends");
  return ana;
}

/** The lines that a story gets from that. */
async function pasted(html: string): Promise<string[]> {
  const ana = await pasteIntoStory(html);
  return (await ana.text()).split(/\n+/).slice(1, -1);
}

test("a picture's description stays in its cell", async () => {
  const rows = await pasted(`<table><tr><td>Team<td>Gold<td>Silver
    <tr><td>Italy<td>${picture("Up")} 4<td>7
    <tr><td>Peru<td>${picture("none")}<td>2
    <tr><td>${picture("Chad")} Chad<td>1 ${picture("Up")}<td>3</table>`);

  expect(rows.map((row) => row.replaceAll("\t", "|"))).toEqual([
    "Team|Gold|Silver",
    "Italy|Up 4|7",
    "Peru|none|2",
    "Chad Chad|1 Up|3",
  ]);
});

test("nor is it taken for a list's bullet", async () => {
  const items = await pasted(`<ul><li>${picture("✗")} Guilty<li>${picture("✓")} Fraud</ul>`);

  expect(items).toEqual(["✗ Guilty", "✓ Fraud"]);
});

test("one that runs into a cell's figure has the page ask for a check", async () => {
  const ana = await pasteIntoStory(`<table><tr><td>Team<td>Gold<td>Silver
    <tr><td>Italy<td>4${picture("1")}<td>7</table>`);

  await expect.poll(() => ana.page.locator(".notices").innerText()).toMatch(/check/i);
});

test("a pasted figure is raised only if it stood above its neighbour", async () => {
  const moved = 'style="position:relative;top:-.5em;font-size:70%"';
  const atTop = 'style="vertical-align:top;font-size:60%"';
  const [lifted, nudged] = ['style="vertical-align:1px"', 'style="position:relative;top:1pt"'];
  const lines = [
    [`4,200<a href="#n" ${moved}>1</a>`, "4,200¹"],
    [`$19<b ${atTop}>99</b>`, "$19⁹⁹"],
    [`$19<span><span ${atTop}>99</span></span>`, "$19⁹⁹"],
    [`10<span ${moved}>–3</span>`, "10⁻³"],
    [`10<span ${moved}>1</span><span ${moved}>2</span>`, "10¹²"],
    ['10<span style="font-variant-position:super">6</span>', "10⁶"],
    [`<b><span ${lifted}>12</span></b><span ${lifted}>50</span>`, "1250"],
    [`<span ${nudged}>Toll 1</span><span ${nudged}>25</span>`, "Toll 125"],
    [`Page <b ${nudged}>2</b>`, "Page 2"],
    [`<span style="vertical-align:top">$19</span><span ${atTop}>99</span>`, "$19⁹⁹"],
    ["<b>In 2024</b>", "In 2024"],
    [`<span ${nudged}>45</span> hurt`, "45 hurt"],
    [`<span ${moved}>14</span>C and <span ${moved}>1</span>4,200`, "¹⁴C and ¹4,200"],
    ['<span class="hit">20</span>24', "2024"],
  ];

  expect(await pasted(lines.map(([html]) => `<div>${html}</div>`).join("")), "the figures").toEqual(
    lines.map(([, text]) => text),
  );
});

test("digits that touch but were drawn differently are kept apart, and the page says why", async () => {
  const ana = await pasteIntoStory(`<div>$19<small>99</small></div>
    <div>10<span style="display:inline-block;transform:translateY(-6px)">6</span></div>
    <div>Toll 1<span style="position:relative;top:1px">25</span></div>`);

  expect((await ana.text()).split(/\n+/).slice(1, -1)).toEqual([
    "$19[?]99",
    "10[?]6",
    "Toll 1[?]25",
  ]);
  await ana.page.getByText("may not be one number").waitFor();
});

test("a page whose styles were copied with it asks for no check", async () => {
  const ana = await pasteIntoStory(`<p class="lead">Twelve <span class="hit">died</span>.</p>`);

  expect(await ana.page.locator(".notices").innerText()).not.toMatch(/check/i);
});

test("a pasted picture is said to be left out, and its caption is marked as one", async () => {
  const ana = await pasteIntoStory(
    `<figure>${picture("")}<figcaption>The mayor in 2019</figcaption></figure>`,
  );

  expect(await ana.text()).toContain("[Picture caption: The mayor in 2019]");
  await ana.page.getByText("A picture was left out").waitFor();
});

test("a pasted quotation has its marks once, whether the browser or the page drew them", async () => {
  const lines = await pasted(`<style>.own { quotes: none }</style>
    <div>He called it <q>a fraud</q> today.</div>
    <div><q>She said <q>no</q> twice</q></div>
    <div>It was «<q class="own">faux</q>», or <q class="own">"fake"</q>.</div>`);

  expect(lines).toEqual([
    "He called it “a fraud” today.",
    "“She said ‘no’ twice”",
    'It was «faux», or "fake".',
  ]);
});
