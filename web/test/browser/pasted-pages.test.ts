import { afterEach, expect, test } from "vitest";
import { knownBug } from "../known-bug";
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

knownBug("a figure is raised just if it stood above the one before it", /the figures/, async () => {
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
  ];

  expect(await pasted(lines.map(([html]) => `<div>${html}</div>`).join("")), "the figures").toEqual(
    lines.map(([, text]) => text),
  );
});

knownBug("a quotation keeps the marks that the browser drew", /the quotation/, async () => {
  const [line] = await pasted("<div>He called it <q>a fraud</q> today.</div>");

  expect(line, "the quotation").toMatch(/["“]a fraud["”]/);
});
