import { afterEach, expect, onTestFinished, test } from "vitest";
import { expectNothingFromAxe } from "./support/accessibility";
import { arrive, cluster, forgive, story, tokenOf } from "./support/fixtures";
import { JavaLaptop } from "./support/java-laptop";
import type { Tab } from "./support/tab";
import { asOneUndoStep } from "./support/undo-steps";

// Chromium reports the styles and handlers in pasted HTML, though that is only parsed.
afterEach(() => forgive(/inline (style|event handler)/));

function ask(path: string, request: RequestInit = {}): Promise<Response> {
  const headers = { ...request.headers, Authorization: `Bearer ${tokenOf("ana")}` };
  return fetch(`${cluster.node(2).url}/api/stories/${story}/${path}`, { ...request, headers });
}

async function isSavedAs(...blocks: string[]): Promise<void> {
  await expect
    .poll(async () => (await (await ask("html")).text()).replaceAll("\n", ""))
    .toBe(blocks.join(""));
}

async function link(tab: Tab, words: string, address: string): Promise<void> {
  await tab.select(words);
  await tab.press("ControlOrMeta+k");
  await tab.type(`${address}\n`);
}

test("a reporter writes with every style, and a colleague sees it", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ana.button("Subhead").click();
  await ana.type("Rescue\nThe ");
  await ana.press("ControlOrMeta+i");
  await ana.type("Aurora");
  await ana.press("ControlOrMeta+i");
  await ana.type(" sank on the 4");
  await ana.button("Superscript").click();
  await ana.type("th");
  await ana.button("Superscript").click();
  await ana.type(", police ");
  await ana.press("ControlOrMeta+b");
  await ana.type("said\n");
  await ana.button("Numbered list").click();
  await ana.type("Crew\nCargo\n\n");
  await ana.button("Table").click();
  await ana.type("Ayr");
  await ana.press("Tab", 2);
  await ana.type("12\nNorth Berwick");
  await ana.press("Tab");
  await ana.type("3");
  await ana.press("Tab");
  await ana.type("40\n\nEnds");
  await link(ana, "police", "police.example");

  await isSavedAs(
    "<h2>Rescue</h2>",
    '<p>The <em>Aurora</em> sank on the 4<sup>th</sup>, <a href="https://police.example">police</a> <strong>said</strong></p>',
    "<ol><li>Crew</li><li>Cargo</li></ol>",
    "<table><tr><td>Ayr</td><td></td><td>12</td></tr><tr><td>North Berwick</td><td>3</td><td>40</td></tr></table>",
    "<p>Ends</p>",
  );
  await ben.editor.getByTitle("https://police.example").waitFor();
  expect(await ben.editor.locator("em").allTextContents()).toEqual(["Aurora"]);
  const left = async (cell: string) =>
    (await ben.editor.getByText(cell, { exact: true }).boundingBox())?.x ?? 0;
  expect(await left("12")).toBeCloseTo(await left("40"), 0);
  await expectNothingFromAxe(ben);
});

test("formatting made offline merges with a program's, and a PUT keeps both", async () => {
  const ana = await arrive("ana");
  await ana.paste("The Aurora Star sank.\n12 died.");
  await ana.says("Saved");
  const java = new JavaLaptop(cluster);
  onTestFinished(() => java.stop());
  await java.call("start", { token: tokenOf("ben"), servers: [cluster.node(1).url] });
  await java.call("open", { story });
  ana.proxy.cut();
  await ana.select("Aurora");
  await ana.button("Italic").click();
  await java.call("format", { story, from: 4, to: 15, style: "italic" });
  await java.call("format", { story, from: 22, to: 30, style: "bullet" });
  await java.call("format", { story, from: 0, to: 1, style: "subhead" });
  await java.call("format", { story, from: 0, to: 30, style: "subhead", value: null });
  await expect(
    java.call("format", { story, from: 0, to: 3, style: "link", value: "javascript:a" }),
  ).rejects.toThrow("http, https");
  ana.proxy.mend();
  await isSavedAs("<p>The <em>Aurora Star</em> sank.</p><ul><li>12 died.</li></ul>");

  const headers = { "If-Match": (await ask("text")).headers.get("ETag") ?? "" };
  await ask("text", {
    method: "PUT",
    headers,
    body: "The Aurora Star sank today.\nPolice say:\n12 drowned.\nEnds",
  });

  await isSavedAs(
    "<p>The <em>Aurora Star</em> sank today.</p><p>Police say:</p><ul><li>12 drowned.</li></ul><p>Ends</p>",
  );
});

test("undo takes back formatting, and brings deleted words back with theirs", async () => {
  const ana = await arrive("ana");
  await ana.paste("Top\nnot guilty");
  await ana.select("not");
  await ana.button("Bold").click();
  await ana.button("Subhead").click();
  await ana.caretAfter("Top");
  await asOneUndoStep(ana, () => ana.press("Delete", 5));
  await isSavedAs("<p>Topguilty</p>");

  await ana.press("ControlOrMeta+z");
  await isSavedAs("<p>Top</p><h2><strong>not</strong> guilty</h2>");
  await ana.press("ControlOrMeta+z", 2);
  await isSavedAs("<p>Top</p><p>not guilty</p>");
  await ana.button("Redo").click();
  await isSavedAs("<p>Top</p><p><strong>not</strong> guilty</p>");
});

test("words that are cut and pasted, or typed over, keep their formatting", async () => {
  const ana = await arrive("ana");
  await ana.paste("106 litres, police say. ");
  await ana.select("6");
  await ana.button("Superscript").click();
  await ana.type("12");
  await link(ana, "police", "desk@wire.example");
  await ana.select("1012 litres, police");
  await ana.press("ControlOrMeta+x");
  await ana.press("End");
  await ana.press("ControlOrMeta+v");
  await ana.type("!");

  await isSavedAs(
    '<p> say. 10<sup>12</sup> litres, <a href="mailto:desk@wire.example">police</a>!</p>',
  );
  await ana.button("Wire").click();
  await ana.button("Sign off…").click();
  await ana.page.getByText("Clients who take no HTML will read “1012”.").waitFor();
});

test("History shows the formatting of each version, and restores it in one step", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  const first = "<h2>Verdict</h2><p>He is <strong>not</strong> <em>guilty</em></p>";
  await ana.paste({ "text/html": first });
  await ben.shows("Verdict\nHe is not guilty");
  await ben.select("not ");
  await ben.press("Delete");
  await ben.select("guilty");
  await ben.button("Italic").click();
  await ben.button("Bulleted list").click();
  await ana.editor.locator(".style-bullet").waitFor();

  await ana.button("History").click();
  await ana.button(/^ana.*formatted$/).click();
  const past = ana.page.getByRole("textbox", { name: "The story as it was" });
  await past.waitFor();
  expect(await past.locator("strong, em, .style-bullet").allTextContents()).toEqual([
    "not",
    "guilty",
  ]);
  await ana.button("Restore this version").click();

  await isSavedAs(first);
  await ana.press("ControlOrMeta+z");
  await isSavedAs("<h2>Verdict</h2><ul><li>He is guilty</li></ul>");
});

test("a link that is changed while it is being signed off goes out as it was read", async () => {
  const [ana, dev] = await Promise.all([arrive("ana"), arrive("dev", 1)]);
  await dev.paste({ "text/html": '<a href="https://police.example/">Police</a> say &lt;b&gt;' });
  await ana.shows("Police say <b>");
  await ana.button("Wire").click();
  await ana.button("Sign off…").click();
  await ana.page.getByRole("dialog").getByTitle("https://police.example/").waitFor();
  await link(dev, "Police", "other.example");
  await ana.page.getByText("The story has changed since").waitFor();

  await ana.button("Send to the wire").click();

  await ana.page.getByRole("banner").getByText("Unsent changes").waitFor();
  const desk = await dev.machine.visit(cluster.node(1).url);
  const row = desk.page.locator(`.stories a[href*="${story}"]`);
  await row.getByText("Unsent changes").waitFor();
  const [{ id }] = (await (await ask("sign-offs")).json()).signOffs;
  const html = '<p><a href="https://police.example/">Police</a> say &lt;b&gt;</p>';
  expect(await (await ask(`sign-offs/${id}/html`)).text()).toBe(html);
  expect((await (await ask(`sign-offs/${id}/ninjs`)).json()).bodies).toMatchObject([
    { contentType: "text/plain", value: "Police say <b>" },
    { contentType: "text/html", value: html },
  ]);
  await dev.button("Undo my last edit").click();
  await row.getByText("Unsent changes").waitFor({ state: "hidden" });
});

test("pastes from other programs keep their formatting, and every number", async () => {
  const word = (label: string, words: string) =>
    `<p class=MsoListParagraph style='mso-list:l0 level1'><![if !supportLists]><span style='mso-list:Ignore'>${label}<span>&nbsp; </span></span><![endif]>${words}<o:p></o:p></p>`;
  const pastes = [
    [
      `<h1>Poll</h1>${word("1.", "<i>Lee</i>")}${word("2.", "Ali")}${word("·", "-5 seats")}${word("7.", "Kim")}`,
      "Poll\r\n1.\tLee\r\n2.\tAli\r\n•\t-5 seats\r\n7.\tKim",
      "<h2>Poll</h2><ol><li><em>Lee</em></li><li>Ali</li></ol><ul><li>-5 seats</li></ul><p>7.\tKim</p>",
    ],
    [
      '<b style="font-weight:normal"><ol><li><p><span style="font-weight:700">😀 Lee</span></p><li><p>4<span style="vertical-align:super">th</span></p></ol></b>',
      "1. 😀 Lee\n\n2. 4th",
      "<ol><li><strong>😀 Lee</strong></li><li>4<sup>th</sup></li></ol>",
    ],
    [
      "<style>.xl65{font-weight:700}</style><table><tr><td class=xl65>Ayr<td><td>12<tr><td><td>3<td>10<sup>6</sup></table>",
      "Ayr\t\t12\r\n\t3\t106\r\n",
      "<table><tr><td><strong>Ayr</strong></td><td></td><td>12</td></tr><tr><td></td><td>3</td><td>10⁶</td></tr></table>",
    ],
    [
      '<ol><li><a href="javascript:alert(1)">Cy</a><li><u>Di</u><img src=x onerror=alert(1)></ol>',
      "Cy\nDi",
      "<ul><li>Cy</li><li>Di</li></ul>",
    ],
  ] as const;
  const ana = await arrive("ana");
  await ana.paste("Top");
  for (const [html, plain, saved] of pastes) {
    await ana.paste({ "text/html": html, "text/plain": plain });
    await isSavedAs("<p>Top</p>", saved);
    await ana.press("ControlOrMeta+z");
  }
});

test("a long list is numbered rightly far below its start", async () => {
  const ana = await arrive("ana");
  await ana.paste(`${"Seat\n".repeat(649)}Last`);
  await ana.press("ControlOrMeta+a");
  await ana.press("ControlOrMeta+Shift+7");
  await ana.press("ControlOrMeta+End");

  await expect.poll(() => ana.editor.getByText("Last").getAttribute("data-number")).toBe("650");
});

test("a restore brings back a lead and a raised figure, and the next key deletes none of them", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ana.paste("Lead.\nIt cost 106");
  await ana.select("6");
  await ana.button("Superscript").click();
  await ben.editor.locator("sup").waitFor();
  await ben.select("6");
  await ben.button("Superscript").click();
  await ben.select("Lead.");
  await ben.press("Delete", 2);
  await ben.type("Why ");
  await ana.shows("Why It cost 106");
  await ana.select("h");

  await ana.button("History").click();
  await ana.button(/^ana.*formatted$/).click();
  await ana.button("Restore this version").click();
  await ana.type("A");

  await isSavedAs("<p>ALead.</p><p>It cost 10<sup>6</sup></p>");
});
