import type { Response, Route } from "playwright-core";
import { expect, test } from "vitest";
import { Machine } from "../laptop/support/machine";
import { expectNothingFromAxe } from "./support/accessibility";
import { onTheWire } from "./support/feed-client";
import {
  arrive,
  cluster,
  expectRefusal,
  forgive,
  savedText,
  story,
  tokenOf,
} from "./support/fixtures";
import type { Tab } from "./support/tab";
import { dialogOf, failToSend, send, shownWords } from "./support/wire-dialog";

async function release(tab: Tab, opener = "Sign off…"): Promise<void> {
  await tab.button(opener).click();
  await send(tab, ...(opener === "Separate item…" ? ["Send them again"] : []));
}

async function editorWith(text: string, options?: Parameters<typeof arrive>[2]) {
  const ana = await arrive("ana", 0, options);
  if (text) await ana.paste(text);
  await ana.button("Wire").click();
  return ana;
}

async function showsState(tab: Tab, ...states: string[]): Promise<void> {
  await expect
    .poll(() => tab.page.locator(".masthead .wire-state").allTextContents())
    .toEqual(states);
}

test("invisible characters are shown, in fields too, and must be confirmed or removed", async () => {
  const isolated = (words: string) => `\u2066${words}\u2069`;
  const tags = String.fromCodePoint(...[..."SELL"].map((it) => 0xe0000 + it.charCodeAt(0)));
  const honest = "أعلنت شركة Apple.\u200f می\u200cخواهم 👩🏽\u200d⚖\ufe0f";
  const ana = await editorWith(
    `\u2067${isolated("Jones")} ${isolated("bribed")} ${isolated("Smith")}\u2069.${tags}\n${honest}`,
  );
  await ana.page.getByLabel("Headline").fill("Acme fined $\u202e19\u202c million");
  await ana.page.getByLabel("Byline").fill("Ana\u200b Ruiz");
  await ana.button("Sign off…").click();

  await ana.page.getByText("15 invisible characters").waitFor();
  expect((await shownWords(ana))[0]).toBe(
    "RLI LRIJonesPDI LRIbribedPDI LRISmithPDI PDI.hidden “SELL”",
  );
  expect(await dialogOf(ana).locator("dd.headline").textContent()).toBe(
    "Acme fined $RLO19PDF million",
  );
  await expectNothingFromAxe(ana);
  await failToSend(ana);
  await ana.button("Remove them").click();
  await expect.poll(() => shownWords(ana)).toEqual(["Jones bribed Smith.", honest]);
  await send(ana);

  await ana.caretAfter("Smi");
  await ana.paste("\u00ad");
  await ana.button("Update…").click();
  await failToSend(ana);
  await ana.page.getByLabel("Send them too").check();
  await send(ana);
  expect(await onTheWire()).toMatchObject([
    {
      text: `Jones bribed Smith.\n${honest}`,
      fields: { headline: "Acme fined $19 million", byline: "Ana Ruiz" },
    },
    { text: `Jones bribed Smi\u00adth.\n${honest}` },
  ]);
});

test("removing invisible characters keeps a script's lines apart", async () => {
  const lines = ["Dead: 12", "5", "6", "7", "8", "9", "1 injured."];
  const breaks = "\r\v\f\u0085\u2028\u2029";
  const body = lines.map((line, index) => line + breaks.charAt(index)).join("");
  const headers = { Authorization: `Bearer ${tokenOf("ben")}`, "Content-Type": "text/plain" };
  await fetch(`${cluster.node(0).url}/api/stories/${story}/text`, { method: "PUT", headers, body });
  const ana = await editorWith("");
  await ana.page.getByLabel("Byline").fill("Room 1\u20282");
  await ana.button("Sign off…").click();

  await ana.button("Remove them").click();

  await expect.poll(() => savedText()).toBe(lines.join("\n"));
  expect(await ana.page.locator("input[name=byline]").inputValue()).toBe("Room 1 2");
});

test("removing invisible characters between two nodes is not taken for a colleague's change", async () => {
  const ana = await editorWith("Rates rise.");
  await ana.headline.fill("Rates\u200b up");
  await ana.says("Saved");
  await ana.button("Sign off…").click();
  ana.proxy.cut();
  await ana.says(/^Offline/);

  await ana.button("Remove them").click();

  await expect
    .poll(() => dialogOf(ana).locator("dd.headline").allTextContents())
    .toEqual(["Rates up"]);
  ana.proxy.mend();
  await ana.says("Saved");
  await send(ana);
});

test("an unfinished embargo is kept, and blocks every editor until it is finished", async () => {
  const [ana, ben] = await Promise.all([
    arrive("ana", 0, { timezoneId: "America/New_York", locale: "en-US" }),
    arrive("ben", 1, { timezoneId: "Asia/Tokyo", locale: "en-GB" }),
  ]);
  await ana.type("Rates rise.");
  await ben.button("Wire").click();
  await ben.button("Sign off…").click();
  await dialogOf(ben).getByText("No embargo").waitFor();

  await ana.page.getByLabel("Embargo").focus();
  await ana.type("010620990930");
  await ben.page.getByText("The story has changed since").waitFor();
  await ben.button("Send to the wire").click();
  await ben.page.getByText(/The embargo has changed.*Nothing was sent/).waitFor();
  await ben.press("Escape");
  await ana.button("Wire").click();
  for (const tab of [ana, ben]) {
    await tab.page.getByText("The embargo is unfinished.").waitFor();
    await tab.button("Sign off…").click();
    expect(await tab.button("Send to the wire").isDisabled()).toBe(true);
    await tab.press("Escape");
  }
  await expectNothingFromAxe(ana);
  const headers = { Authorization: `Bearer ${tokenOf("ben")}` };
  const proof = await fetch(`${cluster.node(1).url}/api/stories/${story}/proof`, { headers });
  expect((await proof.json()).fields.embargo, "what a node refuses to send").toBe("half typed");

  await ana.page.getByLabel("Embargo").focus();
  await ana.press("ArrowRight", 5);
  await ana.type("A");
  await ben.page.getByText("Embargo · UTC+9").waitFor();
  await expect.poll(() => ben.page.getByLabel("Embargo").inputValue()).toBe("2099-01-06T23:30");
  await ben.button("Sign off…").click();
  await dialogOf(ben)
    .getByText(/Until .*6 Jan 2099, 23:30 UTC\+9/)
    .waitFor();
  await send(ben);
  await ana.page.getByRole("heading", { name: "Embargoed" }).waitFor();
  await ana.page.getByText(/Until .*09:30 AM UTC−5/).waitFor();
  expect(await onTheWire()).toEqual([]);
});

test("a reporter's new embargo is the date that he ends with, and none on the way to it", async () => {
  const options = { timezoneId: "UTC", locale: "en-US" };
  const [ana, dev] = await Promise.all([arrive("ana", 0, options), arrive("dev", 1, options)]);
  const embargoOf = ({ page }: Tab) => page.locator("input[name=embargo]");
  await embargoOf(ana).fill("2099-01-09T18:00");
  await expect.poll(() => embargoOf(dev).inputValue()).toBe("2099-01-09T18:00");

  await embargoOf(dev).focus();
  await dev.type("011020990900A");
  await dev.press("Enter");

  await expect.poll(() => embargoOf(ana).inputValue()).toBe("2099-01-10T09:00");
  expect(await dev.page.getByText("Only an editor can shorten").count()).toBe(0);
});

test("changing the embargo after a sign-off says that the item keeps its time, and offers to move it", async () => {
  const ana = await editorWith("Rates rise.", { timezoneId: "UTC", locale: "en-GB" });
  await ana.page.getByLabel("Embargo").fill("2099-01-06T09:30");
  await release(ana);

  await ana.page.getByLabel("Embargo").fill("2099-01-07T12:00");
  await ana.page.getByText(/keeps its old embargo.*6 Jan 2099, 09:30 UTC/).waitFor();
  await release(ana, "Move it…");
  await ana.page.getByText(/Until .*7 Jan 2099, 12:00 UTC/).waitFor();
  await ana.page.getByText("keeps its old embargo").waitFor({ state: "detached" });
  expect(await onTheWire()).toEqual([]);

  await ana.page.getByLabel("Embargo").fill("");
  await release(ana, "Release it…");
  await showsState(ana, "Released");
  expect(await onTheWire()).toMatchObject([{ kind: "update", text: "Rates rise." }]);

  await ana.page.getByLabel("Embargo").fill("2099-01-08T12:00");
  await ana.page.getByText("This story is already out.").waitFor();
  await ana.button("Update…").click();
  await ana.page.getByText("This will wait for the embargo.").waitFor();
  await send(ana);
  await ana.page.getByText("Version 3 is out meanwhile.").waitFor();
});

test("that warning stays when another field is changed", async () => {
  const ana = await editorWith("Rates rise.");
  await ana.page.getByLabel("Embargo").fill("2099-01-06T09:30");
  await release(ana);
  await ana.page.getByLabel("Embargo").fill("2099-01-07T12:00");
  await ana.page.getByText("keeps its old embargo").waitFor();

  await ana.page.getByLabel("Urgency").selectOption("3");

  await ana.says("Saved");
  expect(await ana.page.getByText("keeps its old embargo").count()).toBe(1);
});

test("a reporter's refused change of an embargo stays on screen when a sign-off comes", async () => {
  const [ana, dev] = await Promise.all([editorWith("Rates rise."), arrive("dev", 1)]);
  const embargo = dev.page.locator("input[name=embargo]");
  await ana.page.getByLabel("Embargo").fill("2099-01-06T09:30");
  await expect.poll(() => embargo.inputValue()).not.toBe("");
  await embargo.fill("");
  await dev.page.getByText("Only an editor can shorten").waitFor();

  await release(ana);

  await showsState(dev, "Embargoed");
  expect(await dev.page.getByText("Only an editor can shorten").count()).toBe(1);
});

test.each(["Release it…", "Update…", "Lift the hold…"])(
  "%s keeps a correction that waited for an embargo, with its reason",
  async (opener) => {
    const ana = await editorWith("12 died.", { timezoneId: "UTC", locale: "en-GB" });
    const embargo = ana.page.locator("input[name=embargo]");
    await release(ana);
    await embargo.fill("2099-01-06T09:30");
    await ana.page.getByText("This story is already out.").waitFor();
    await ana.button("Correct").click();
    await dialogOf(ana).locator(".reason input").fill("The toll was wrong");
    await send(ana);
    await embargo.fill("2099-01-07T12:00");
    await release(ana, "Move it…");
    await ana.page.getByText(/Until .*7 Jan 2099/).waitFor();
    await embargo.fill("");
    await ana.button("Release it…").waitFor();
    if (opener === "Lift the hold…") {
      await ana.button("Hold").click();
      await dialogOf(ana).locator(".reason input").fill("Checking");
      await send(ana);
    }

    await release(ana, opener);

    await showsState(ana, "Released");
    expect((await onTheWire()).at(-1)).toMatchObject({
      kind: "correction",
      reason: "The toll was wrong",
    });
    await ana.button("Update…").click();
    await ana.button("Send the update").waitFor();
  },
);

test("an embargoed story shows as released when its time comes", async () => {
  const [ana, rui] = await Promise.all([editorWith("Rates rise."), arrive("rui", 2)]);
  const script = await new Machine(tokenOf("ben"), cluster.node(1).url).tab();
  (await script.laptop.open(story)).setField("embargo", new Date(Date.now() + 4_000).toISOString());
  await expect.poll(() => ana.page.getByLabel("Embargo").inputValue()).not.toBe("");

  await ana.button("Sign off…").click();
  await dialogOf(ana).waitFor();
  // On a slow machine the embargo is over by now.
  for (const box of await ana.page.getByLabel("Send it at once").all()) await box.check();
  await send(ana);

  await showsState(rui, "Released");
  expect(await onTheWire()).toMatchObject([{ text: "Rates rise." }]);
});

test("no value of a field stops the page from opening, or lets an embargo be dropped", async () => {
  const ana = await editorWith("The jury is out.", { timezoneId: "Pacific/Kiritimati" });
  const script = await new Machine(tokenOf("ben"), cluster.node(1).url).tab();
  const draft = await script.laptop.open(story);
  for (const value of [
    "+275760-09-13T00:00:00Z",
    "-271821-04-20T00:00:00Z",
    "2031-02-30T00:00:00Z",
    "9999-12-31T23:59:59Z",
    "__proto__",
    "\u202e".repeat(5_000),
  ]) {
    // A value that is no time stands only if it follows none.
    draft.setField("embargo", "");
    for (const name of ["embargo", "urgency", "slug", "byline", "dateline"] as const) {
      draft.setField(name, value);
    }
    await expect.poll(() => ana.page.getByLabel("Slug").inputValue()).toBe(value);
    await ana.page.reload();
    // Her stored copy may be from before this value.
    await ana.says("Saved");
    await ana.shows("The jury is out.");
    await ana.page.getByLabel("Embargo").focus();
    await ana.button("Wire").click();
    await ana.button("Sign off…").click();
    expect(await ana.button("Send to the wire").isDisabled()).toBe(!value.startsWith("9999"));
    expect(draft.field("embargo")).toBe(value);
    await ana.press("Escape");
  }
  await ana.button("Remove it").click();
  await expect.poll(() => draft.field("embargo")).toBe("");
});

test("correcting an excerpt offers that excerpt as it now reads, and widening it is deliberate", async () => {
  const ana = await editorWith("Draft.\n12 dead in crash\nNOTES: do not name him");
  await ana.select("dead");
  await ana.button("Sign off…").click();
  await ana.page.getByText("The selection").waitFor();
  await failToSend(ana);
  await ana.press("Escape");
  await ana.select("12 dead in crash");
  await release(ana);

  await ana.select("12");
  await ana.type("14");
  await ana.caretAfter("crash");
  await ana.type(", police say\nNot for the wire");
  await ana.select("Draft");
  await ana.button("Correct").click();
  await ana.page.getByText("2 changes since version 1").waitFor();
  expect(await shownWords(ana)).toEqual(["14 dead in crash, police say"]);
  expect(await dialogOf(ana).locator("del").allTextContents()).toEqual(["12"]);
  await ana.page.getByLabel("Reason").fill("The toll");
  await ana.page.getByLabel("The whole story").check();
  await ana.page.getByText("This is more than went out.").waitFor();
  await expectNothingFromAxe(ana);
  await failToSend(ana);
  await ana.page.getByLabel("The excerpt as it now reads").check();
  await send(ana);

  expect(await onTheWire()).toMatchObject([
    { text: "12 dead in crash" },
    { kind: "correction", text: "14 dead in crash, police say" },
  ]);
});

test("a flash is a headline alone, its writethru is the same item, and everybody sees its state", async () => {
  const [ana, rui] = await Promise.all([editorWith(""), arrive("rui", 2)]);
  const desk = await rui.machine.visit(`${cluster.node(2).url}/`);
  const row = desk.page.locator(`a[href$="${story}"] .wire-state`);
  const everybodySees = async (...states: string[]) => {
    for (const tab of [ana, rui]) await showsState(tab, ...states);
    await expect.poll(() => row.allTextContents()).toEqual(states);
  };
  await ana.page.getByLabel("Headline").fill("Strong quake hits Lisbon");
  await release(ana);
  await everybodySees("Released");
  await expectNothingFromAxe(desk);

  await ana.editor.focus();
  await ana.type("It struck at dawn.");
  await release(ana, "Update…");
  await ana.page.getByText("2 · Update").waitFor();
  await release(ana, "Separate item…");
  // The dialog closes before the pane has fetched the new item.
  await ana.button("Hold").nth(1).waitFor();
  await ana.button("Hold").first().click();
  await ana.page.getByLabel("Reason").fill("Checking");
  await ana.page.getByLabel("Only this one").check();
  await send(ana);
  await everybodySees("Held", "Released");

  expect(
    (await onTheWire()).flatMap(({ kind, text }) => (text ? [`${kind} ${text}`] : [])),
  ).toEqual(["release It struck at dawn.", "update It struck at dawn."]);
  await ana.button("Kill").first().click();
  await ana.page.getByLabel("Reason").fill("It was a drill");
  await failToSend(ana);
  await ana.page.getByLabel("Kill all 2").check();
  await expectNothingFromAxe(ana);
  await send(ana);
  await everybodySees("Killed");

  const sent = await onTheWire();
  const uris = [...new Set(sent.map(({ uri }) => uri))];
  const items = uris.map((uri) => sent.filter((item) => item.uri === uri));
  expect(items.map((item) => item.map(({ kind, text }) => `${kind} ${text}`.trim()))).toEqual([
    ["release (gone)", "update (gone)", "kill"],
    ["release (gone)", "hold", "kill"],
  ]);
  await ana.button("Sign off…").click();
  await ana.page.getByText("This story was killed.").waitFor();
  await failToSend(ana);
});

test("a story that changed while it was being signed off stays ready, and shows unsent changes", async () => {
  const [ana, dev] = await Promise.all([editorWith(""), arrive("dev", 1)]);
  const state = dev.page.getByRole("banner");
  await dev.type("Five died.");
  await dev.button("Ready for the desk").click();
  await ana.button("Back to draft").waitFor();
  await ana.button("Sign off…").click();
  await dev.editor.pressSequentially(" Police later said nine.");
  await ana.page.getByText("The story has changed since").waitFor();

  await send(ana);

  await state.getByText("Unsent changes").waitFor();
  expect(await ana.button("Back to draft").count()).toBe(1);
  await ana.shows("Five died. Police later said nine.");
  const desk = await dev.machine.visit(cluster.node(1).url);
  const row = desk.page.locator(`.stories a[href*="${story}"]`);
  await row.getByText("Unsent changes").waitFor();
  await release(ana, "Update…");
  await row.getByText("Unsent changes").waitFor({ state: "hidden" });
  await row.getByText("Released").waitFor();
  await dev.button("Ready for the desk").waitFor();
  await state.getByText("Unsent changes").waitFor({ state: "hidden" });
});

test("the update of a flash that was sent over notes is the whole story, and asks about its urgency", async () => {
  const ana = await editorWith("notes: ring police");
  await ana.headline.fill("Quake hits Lisbon");
  await ana.page.getByLabel("Urgency").selectOption("1");
  await ana.button("Sign off…").click();
  expect(
    await dialogOf(ana)
      .locator("dd.headline")
      .evaluate((it: HTMLElement) => it.translate),
  ).toBe(false);
  await ana.page.getByLabel("The headline alone").check();
  await send(ana);
  await ana.editor.fill("It struck at dawn.");

  await ana.button("Update…").click();

  expect(await shownWords(ana)).toEqual(["It struck at dawn."]);
  await ana.button("Make it 3 · Urgent").click();
  await dialogOf(ana).locator("dd").getByText("3 · Urgent").waitFor();
  await ana.page.getByRole("checkbox", { name: "Send these words in its place" }).check();
  await send(ana);
  expect(await onTheWire()).toMatchObject([
    { text: "", fields: { urgency: "1" } },
    { text: "It struck at dawn.", fields: { urgency: "3" } },
  ]);
});

test("a kill can leave out the headline that a hold repeats", async () => {
  const ana = await editorWith("A child gave evidence.");
  await ana.page.getByLabel("Headline").fill("Jane Doe testifies");
  await release(ana);
  await ana.button("Hold").click();
  await ana.page.getByLabel("Reason").fill("Checking");
  await send(ana);
  await ana.button("Kill").click();
  await ana.page.getByLabel("Reason").fill("Court order");
  await dialogOf(ana).getByLabel("Leave out the headline and slug").check();
  await send(ana);

  await expect
    .poll(async () => (await onTheWire()).map(({ kind, fields }) => [kind, fields.headline]))
    .toEqual([
      ["release", "Jane Doe testifies"],
      ["hold", "Jane Doe testifies"],
      ["kill", undefined],
    ]);
});

test("a hold that a colleague's kill has overtaken says so", async () => {
  const [ana, ben] = await Promise.all([editorWith("Nine dead"), arrive("ben", 1)]);
  await release(ana);
  await ana.button("Hold").click();
  await ana.page.getByLabel("Reason").fill("Checking");
  await ben.button("Wire").click();
  await ben.button("Kill").click();
  await ben.page.getByLabel("Reason").fill("A hoax");
  await send(ben);

  await ana.button("Send the hold").click();

  await dialogOf(ana)
    .getByText(/ben has killed.*A hoax/)
    .waitFor();
  expect(await dialogOf(ben).count()).toBe(0);
});

test("only an editor can clear an embargo that would still hold, and a sign-off says who did", async () => {
  const [ana, dev] = await Promise.all([editorWith("Rates rise."), arrive("dev", 1)]);
  const embargoOf = ({ page }: Tab) => page.locator("input[name=embargo]");
  await embargoOf(ana).fill("2099-01-06T09:30");
  await expect.poll(() => embargoOf(dev).inputValue()).not.toBe("");
  await embargoOf(dev).fill("");
  await dev.page.getByText("Only an editor can shorten or clear an embargo.").waitFor();
  const ben = await arrive("ben", 2);
  await expect.poll(() => embargoOf(ben).inputValue()).not.toBe("");
  await embargoOf(ben).fill("");
  await expect.poll(() => embargoOf(ana).inputValue()).toBe("");

  await ana.button("Sign off…").click();

  await ana.page.getByText(/ben cleared the embargo. ana had set it to .*2099/).waitFor();
  await failToSend(ana);
  await ana.page.getByLabel("Send it before then").check();
  await send(ana);
});

test("an update that a colleague's kill has overtaken is not sent", async () => {
  const [ana, ben] = await Promise.all([editorWith("Nine dead"), arrive("ben", 1)]);
  await release(ana);
  await ana.button("Update…").click();
  await ana.page.getByText("No change since version 1").waitFor();
  await ben.button("Wire").click();
  await ben.button("Kill").click();
  await ben.page.getByLabel("Reason").fill("Not confirmed");
  await send(ben);

  await ana.button("Send the update").click();

  await ana.page.getByText(/ben has sent version 2 \(killed\).*Nothing was sent/).waitFor();
  expect(await onTheWire()).toMatchObject([{ kind: "release" }, { kind: "kill" }]);
});

test("a replica that has fallen behind cannot be signed off without what it has missed", async () => {
  const [ana, ben] = await Promise.all([editorWith("Smith is guilty."), arrive("ben", 1)]);
  await ben.shows("Smith is guilty.");
  await ana.button("Sign off…").waitFor();
  // Requests get through before the socket is back, as they do after any cut.
  await ana.page.evaluate(() => {
    WebSocket.prototype.send = new Proxy(WebSocket.prototype.send, {
      apply: (send, socket, message) => "isMuted" in window || Reflect.apply(send, socket, message),
    });
    Object.assign(window, { isMuted: true });
  });
  ana.proxy.cut();
  await ana.says(/^Offline/);
  ana.proxy.mend();
  await ben.select("guilty");
  await ben.type("innocent");
  await ben.says("Saved");
  await ana.button("Sign off…").click();

  await ana.button("Send to the wire").click();
  await ana.page.getByText(/This copy of the story may be old.*Nothing was sent/).waitFor();
  await ana.page.evaluate(() => Reflect.deleteProperty(window, "isMuted"));
  await ana.shows("Smith is innocent.");
  await ana.says("Saved");
  await ana.button("Send to the wire").click();

  await ana.page.getByText(/changed while this copy was behind.*Nothing was sent/).waitFor();
  expect(await onTheWire()).toEqual([]);
});

test("a kill asks about an item that a colleague sent while it was being written", async () => {
  const [ana, ben] = await Promise.all([editorWith("Nine dead"), arrive("ben", 1)]);
  await release(ana);
  await ana.button("Kill").click();
  await ana.page.getByLabel("Reason").fill("A hoax");
  await ben.button("Wire").click();
  await release(ben, "Separate item…");

  await ana.button("Send the kill").click();

  await ana.page.getByText("Meanwhile ben has sent this.").waitFor();
  await showsState(ben, "Killed", "Released");
  await send(ana);
  await showsState(ben, "Killed");
});

test("the dialog stays open until it can say what became of a sign-off", async () => {
  const ana = await editorWith("Nine dead", { serviceWorkers: "block" });
  await release(ana);
  const requests: Route[] = [];
  await ana.page.route("**/sign-offs", (route) =>
    route.request().method() === "POST" ? requests.push(route) : route.continue(),
  );
  await ana.button("Kill").click();
  await ana.page.getByLabel("Reason").fill("A hoax");
  await ana.press("Enter");
  await expect.poll(() => requests.length).toBeGreaterThan(0);

  await ana.press("Escape", 3);
  expect(await dialogOf(ana).count()).toBe(1);
  expect(await dialogOf(ana).getByRole("button", { name: "Close" }).isDisabled()).toBe(true);

  await ana.page.route("**/sign-offs", (route) => route.abort());
  for (const request of requests) await request.abort();
  await ana.page.getByText("It may have gone out").waitFor();
  await ana.press("Escape");
  await dialogOf(ana).waitFor({ state: "detached" });
});

test("a second server's refusal does not mean that nothing was sent to the first", async () => {
  const ana = await editorWith("Acme will buy Zenith.", { serviceWorkers: "block" });
  let posts = 0;
  await ana.page.route("**/sign-offs", async (route) => {
    const request = route.request();
    if (request.method() !== "POST") return route.continue();
    if (posts++ > 0)
      return route.fulfill({ status: 401, json: { detail: "The token has expired." } });
    const headers = { Authorization: `Bearer ${tokenOf("ana")}` };
    // The first server takes the sign-off, and its answer never comes.
    await fetch(request.url(), { method: "POST", headers, body: request.postData() });
  });
  await ana.button("Sign off…").click();

  await ana.button("Send to the wire").click();

  const said = await dialogOf(ana).getByText("The token has expired.").textContent();
  await expect.poll(onTheWire).toMatchObject([{ text: "Acme will buy Zenith." }]);
  expect(said).toContain("may still go out");
  expectRefusal(401);
});

test("a kill that was left in doubt and then refused can be sent afresh", async () => {
  const ana = await editorWith("Nine dead", { serviceWorkers: "block" });
  await release(ana);
  let lost: string | null | undefined;
  let isLater = false;
  await ana.page.route("**/sign-offs", (route) => {
    const request = route.request();
    if (request.method() !== "POST") return route.continue();
    lost ??= request.postData();
    if (!isLater) return route.abort();
    if (request.postData() !== lost) return route.continue();
    return route.fulfill({ status: 422, json: { detail: "The reason is too long." } });
  });
  await ana.button("Kill").click();
  await ana.page.getByLabel("Reason").fill("A hoax");
  await ana.button("Send the kill").click();
  await ana.page.getByText("sending again is safe").waitFor();
  isLater = true;

  await ana.button("Send the kill").click();

  expect(await dialogOf(ana).getByText("is too long").textContent()).toContain("Nothing was sent");
  await send(ana);
  await showsState(ana, "Killed");
  forgive(/status of 422/);
});

/** Ana signs off, and gets no answer. Her request reaches a node only if `arrives`. */
async function leftInDoubt(arrives: boolean): Promise<[Tab, Tab]> {
  const [ana, ben] = await Promise.all([
    editorWith("Acme will buy Zenith.", { serviceWorkers: "block" }),
    arrive("ben", 1),
  ]);
  await ben.shows("Acme will buy Zenith.");
  await ana.page.route("**/sign-offs", async (route) => {
    const request = route.request();
    if (request.method() !== "POST") return route.continue();
    if (arrives) {
      const headers = { Authorization: `Bearer ${tokenOf("ana")}` };
      await fetch(request.url(), { method: "POST", headers, body: request.postData() });
    }
    await route.abort();
  });
  await ana.button("Sign off…").click();
  await ana.button("Send to the wire").click();
  await ana.page.getByText("sending again is safe").waitFor();
  await ana.page.unrouteAll({ behavior: "ignoreErrors" });
  return [ana, ben];
}

test("sending again does not break an embargo that was set meanwhile", async () => {
  const [ana, ben] = await leftInDoubt(false);
  await ben.page.getByLabel("Embargo").fill("2099-01-06T09:30");
  await expect.poll(() => ana.page.locator("input[name=embargo]").inputValue()).not.toBe("");

  await ana.button("Send to the wire").click();

  await ana.page.getByText(/The embargo has changed.*earlier try may still go out/).waitFor();
  expect(await onTheWire()).toEqual([]);
});

test("a past embargo and a blank reason are pointed out, and a release that crosses a colleague's is refused", async () => {
  const [ana, ben] = await Promise.all([editorWith("Polls close."), arrive("ben", 1)]);
  await ana.page.locator("input[name=embargo]").fill("2020-01-06T09:30");
  await expect.poll(() => ben.page.locator("input[name=embargo]").inputValue()).not.toBe("");
  let bensRelease: Promise<void> | undefined;
  await ana.machine.context.route(/\/sign-offs$/, async (route) => {
    if (route.request().method() === "POST") bensRelease ??= send(ben);
    await bensRelease;
    // The page gives up a try that another node has overtaken.
    await route.continue().catch(() => {});
  });
  await ben.button("Wire").click();
  for (const tab of [ana, ben]) {
    await tab.button("Sign off…").click();
    await failToSend(tab);
    await tab.page.getByLabel("Send it at once").check();
  }

  await ana.button("Send to the wire").click();

  await ana.page.getByText(/A colleague has just sent this story/).waitFor();
  forgive(/status of 422/);
  expect(await onTheWire()).toMatchObject([{ by: "ben" }]);
  await ben.button("Kill").click();
  await ben.page.getByLabel("Reason").fill("  ");
  await failToSend(ben);
});

test("sending again does not double a colleague's release", async () => {
  const [ana, ben] = await leftInDoubt(false);
  await ben.button("Wire").click();
  await release(ben);

  await ana.button("Send to the wire").click();

  await ana.page.getByText(/ben has sent version 1/).waitFor();
  expect(await onTheWire()).toMatchObject([{ by: "ben" }]);
});

test("sending again does not take the try that got through for a colleague's", async () => {
  const [ana] = await leftInDoubt(true);

  await send(ana);

  expect(await onTheWire()).toMatchObject([{ by: "ana" }]);
});

test("a headline or a note that is forged as a field is neither shown nor sent", async () => {
  const ana = await editorWith("The jury is out.");
  const script = await new Machine(tokenOf("dev"), cluster.node(1).url).tab();
  const draft = await script.laptop.open(story);
  for (const name of ["headline", "note", "slug"]) draft.setField(name as "slug", "FORGED");
  await expect.poll(() => ana.page.getByLabel("Slug").inputValue()).toBe("FORGED");

  await ana.button("Sign off…").click();

  await dialogOf(ana).waitFor();
  expect(await dialogOf(ana).locator("dd").allTextContents()).toEqual([
    "FORGED",
    "No headline",
    "No embargo",
  ]);
  await send(ana);
  expect((await onTheWire()).map(({ fields }) => fields)).toEqual([{ slug: "FORGED" }]);
});

test("an embargo in the hour that the clocks skip is shown as it was stored", async () => {
  const ana = await editorWith("Rates rise.", { timezoneId: "America/New_York", locale: "en-US" });
  await ana.page.getByLabel("Embargo").focus();
  await ana.type("030820990230A");
  await ana.editor.focus();

  await ana.page.getByText("Embargo · UTC−4").waitFor();
  expect(await ana.page.getByLabel("Embargo").inputValue()).toBe("2099-03-08T03:30");
});

test.each(["passes through", "stays in"])(
  "an embargo does not move when the laptop changes its time zone, and its user %s the field",
  async (how) => {
    const ana = await editorWith("Rates rise.", { locale: "en-US" });
    const browser = await ana.page.context().newCDPSession(ana.page);
    const travelTo = (timezoneId: string) =>
      browser.send("Emulation.setTimezoneOverride", { timezoneId });
    const field = ana.page.getByLabel("Embargo");
    await travelTo("Europe/London");
    await field.focus();
    await ana.type("011020991200P");
    const stored = await field.getAttribute("data-value");
    if (how === "passes through") await ana.editor.focus();

    await travelTo("Europe/Berlin");
    await field.focus();
    await ana.editor.focus();

    expect(await field.getAttribute("data-value")).toBe(stored);
    expect(await field.inputValue()).toBe("2099-01-10T13:00");
    await ana.page.getByText("Embargo · UTC+1").waitFor();
  },
);

test("a watcher fetches only what is new of a story's sign-offs", async () => {
  const [ana, rui] = await Promise.all([editorWith("Nine dead"), arrive("rui", 2)]);
  await rui.button("Wire").click();
  await release(ana);
  await release(ana, "Separate item…");
  await rui.page.locator(".card.signed").nth(1).waitFor();
  const fetched = new Set<string>();
  const note = async (answer: Response) => {
    if (!answer.url().includes("/sign-offs")) return;
    for (const { uri } of (await answer.json()).signOffs) fetched.add(uri);
  };
  rui.page.on("response", note);

  await ana.button("Update…").click();
  await send(ana, "Send them again");

  await rui.page.getByText("2 · Update").waitFor();
  await expect.poll(() => fetched.size).toBe(1);
  // An answer that is still being read would otherwise fail when the page closes.
  await rui.page.removeAllListeners("response", { behavior: "wait" });
  expect(fetched.size).toBe(1);
  expect(await rui.page.locator(".versions strong").allTextContents()).toEqual([
    "2 · Update",
    "1 · Release",
    "1 · Release",
  ]);
});

test("an excerpt that was retyped as several lines is not guessed at", async () => {
  const ana = await editorWith("Draft.\n12 dead in crash\nNOTES");
  await ana.select("12 dead in crash");
  await release(ana);
  await ana.select("12 dead in crash");
  await ana.type("14 killed\nNot for the wire");

  await ana.button("Correct").click();

  await ana.page.getByText("Follows version 1").waitFor();
  expect(await shownWords(ana)).toEqual([""]);
  await ana.page.getByText("The excerpt cannot be found").waitFor();
});

function patchFields(fields: object, headers: object = {}) {
  return fetch(`${cluster.node(1).url}/api/stories/${story}/fields`, {
    method: "PATCH",
    headers: { Authorization: `Bearer ${tokenOf("ben")}`, ...headers },
    body: JSON.stringify(fields),
  });
}

const savedEmbargo = async () => (await (await patchFields({})).json()).embargo;

test("a colleague's embargo does not mix with the one that is being typed", async () => {
  const ana = await editorWith("Rates rise.", { timezoneId: "UTC", locale: "en-US" });
  await ana.says("Saved");
  await ana.page.getByLabel("Embargo").focus();
  await ana.type("05022099");

  // Her first key stores that the embargo is unfinished, so his change needs the tag after that.
  const change = async () => {
    const tagged = { "If-Match": (await patchFields({})).headers.get("ETag") };
    return (await patchFields({ embargo: "2099-05-01T18:00:00Z" }, tagged)).status;
  };
  await expect.poll(change).toBe(200);
  await ana.page.getByText("ben has made it").waitFor();
  await ana.type("0900A");
  await ana.press("Enter");

  await expect.poll(savedEmbargo).toBe("2099-05-02T09:00:00Z");
});

test("a digit that is typed and deleted offline leaves a colleague's embargo alone", async () => {
  const ana = await editorWith("Rates rise.", { timezoneId: "UTC", locale: "en-US" });
  await ana.says("Saved");
  ana.proxy.cut();
  await patchFields({ embargo: "2099-05-01T06:00:00Z" });
  await ana.page.getByLabel("Embargo").focus();

  await ana.type("1");
  await ana.press("Backspace");
  ana.proxy.mend();

  await ana.says("Saved");
  expect(await savedEmbargo()).toBe("2099-05-01T06:00:00Z");
});

test("an undo drops a mistyped embargo, and nothing else", async () => {
  const ana = await editorWith("Rates rise.", { timezoneId: "UTC", locale: "en-US" });
  await ana.says("Saved");
  const field = ana.page.locator("input[name=embargo]");
  await patchFields({ embargo: "2099-05-01T06:00:00Z" });
  await expect.poll(() => field.inputValue()).toBe("2099-05-01T06:00");
  await field.focus();
  await ana.type("03");

  await ana.press("Control+z");
  await ana.press("Enter");

  expect(await field.inputValue()).toBe("2099-05-01T06:00");
  await ana.says("Saved");
  await ana.shows("Rates rise.");
  expect(await savedEmbargo()).toBe("2099-05-01T06:00:00Z");
});

test("setting the same embargo again with its tag shuts out an abandoned clearing", async () => {
  await (await editorWith("Rates rise.")).says("Saved");
  const embargo = "2099-05-01T06:00:00Z";
  const tagged = { "If-Match": (await patchFields({ embargo })).headers.get("ETag") };

  const again = await patchFields({ embargo }, tagged);

  expect((await patchFields({ embargo: "" }, tagged)).status).toBe(412);
  await patchFields({ embargo: "" }, { "If-Match": again.headers.get("ETag") });
  expect(await savedEmbargo()).toBe("");
});
