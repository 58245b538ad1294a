import { expect, test } from "vitest";
import { onTheWire } from "./support/feed-client";
import { arrive, cluster, forgive, Machine, story, tokenOf } from "./support/fixtures";
import type { Tab } from "./support/tab";
import { openSignOff, replace } from "./support/two-writers";

const PHONE = { viewport: { width: 360, height: 720 }, hasTouch: true };

async function send(tab: Tab, action: string | RegExp): Promise<void> {
  await tab.page.getByRole("dialog").getByRole("button", { name: action }).click();
  await tab.page.getByRole("dialog").waitFor({ state: "detached" });
}

async function holdAndChange(): Promise<Tab> {
  const ana = await arrive("ana");
  await ana.paste("Ten died");
  await openSignOff(ana);
  await send(ana, "Send to the wire");
  await ana.button("Hold").click();
  await ana.page.getByLabel("Reason").fill("Checking the toll");
  await send(ana, /^Hold|^Send/);
  await replace(ana, "Ten", "Two");
  return ana;
}

test("a held item can be corrected", async () => {
  const ana = await holdAndChange();

  await ana.button("Correct").click();
  await ana.page.getByLabel("Reason").fill("Two, not ten");
  await send(ana, "Send the correction");

  expect((await onTheWire()).at(-1)).toMatchObject({ kind: "correction", text: "Two died" });
});

test("a hold is not lifted with other words until the editor says whether the old ones were wrong", async () => {
  const ana = await holdAndChange();
  await ana.button("Lift the hold…").click();

  await ana.button("Send to the wire").click();

  await ana.page.getByText("These are not the words that were held.").waitFor();
  expect((await onTheWire()).map(({ kind }) => kind)).toEqual(["release", "hold"]);
  await ana.button("Send a correction instead…").click();
  await ana.page.getByLabel("Reason").fill("Two, not ten");
  await send(ana, "Send the correction");
  expect((await onTheWire()).at(-1)).toMatchObject({ kind: "correction", text: "Two died" });
});

test("a subject that is chosen in the desk's dialog is kept when the dialog is closed", async () => {
  const ana = await arrive("ana");
  await ana.page.route("**/api/topics", (route) =>
    route.fulfill({
      json: [{ code: "15000000", name: "sport" }],
      headers: { "Access-Control-Allow-Origin": "*" },
    }),
  );
  await ana.button(/^Desk:/).click();
  await ana.page.getByRole("combobox", { name: "Subject" }).selectOption("sport");

  await ana.button("Done").click();

  await ana.button(/^Desk:/).click();
  await ana.button("Remove sport").waitFor();
});

test("somebody who has no access is not told that the story is catching up", async () => {
  forgive(/status of 404/);
  await fetch(`${cluster.node(0).url}/api/stories/${story}/access`, {
    method: "PUT",
    headers: { Authorization: `Bearer ${tokenOf("ana")}`, "Content-Type": "application/json" },
    body: JSON.stringify({ users: { ana: "manage" } }),
  });

  const ben = await (await Machine.start()).visit(
    `${cluster.node(0).url}/stories/${story}#token=${tokenOf("ben")}`,
  );

  await ben.says(/^No access/);
});

test("on a phone, a released story's footer fits and a name can be read in the access dialog", async () => {
  const ana = await arrive("ana", 0, PHONE);
  await ana.paste("Ten died");
  await openSignOff(ana);
  await send(ana, "Send to the wire");
  await ana.page.keyboard.press("Escape");
  await replace(ana, "Ten", "Two");
  const footer = ana.page.locator(".status-line");
  await footer.getByText("Unsent changes").waitFor();

  expect(await footer.evaluate((it) => it.scrollWidth - it.clientWidth)).toBe(0);

  await ana.button("All staff").click();
  const name = await ana.page.locator(".access-rows input").first().boundingBox();
  expect(name?.width).toBeGreaterThan(150);
});

test("a kill of an item whose words nobody knows does not mark the story as killed", async () => {
  const ana = await arrive("ana");
  await ana.paste("Ten died");
  const now = new Date().toISOString();
  const kill = { id: "k", uri: "u", revision: 9, kind: "kill", by: "eve", signedAt: now };
  const json = {
    now,
    cursor: "",
    signOffs: [{ ...kill, words: null, fields: {}, reason: "Lost", conflictsWith: [] }],
    items: [{ uri: "u", latest: "k", state: "killed", until: null, tooLate: [] }],
  };
  await ana.page.route(/\/sign-offs(\?|$)/, (route) =>
    route.fulfill({ json, headers: { "Access-Control-Allow-Origin": "*" } }),
  );

  await ana.button("Wire").click();

  await ana.page.getByRole("heading", { name: "Killed" }).waitFor();
  expect(await ana.page.locator(".masthead .wire-state").count()).toBe(0);
});
