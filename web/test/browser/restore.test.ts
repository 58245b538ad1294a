import { afterAll, expect, onTestFinished, test } from "vitest";
import { forgive, Machine, story } from "./support/fixtures";
import { JavaLaptop } from "./support/java-laptop";
import { RestorableCluster } from "./support/restorable-cluster";
import type { Tab } from "./support/tab";
import { openSignOff } from "./support/two-writers";

const desk = await RestorableCluster.start();
const { url } = desk.cluster.node(0);
afterAll(() => desk.close());

/** Each restore voids the tokens. */
function issueTokens() {
  const [ana = "", ben = "", robot = ""] = desk.cluster.tokens(
    ["ana", "ben", "robot"],
    "--role",
    "editor",
  );
  const [reader = ""] = desk.cluster.tokens(["rui"], "--role", "reader");
  return { ana, ben, robot, reader };
}

let tokens = issueTokens();

async function restore(): Promise<string> {
  const said = await desk.restore();
  tokens = issueTokens();
  return said;
}

function askForText(id: string, request: RequestInit = {}): Promise<Response> {
  const headers = { authorization: `Bearer ${tokens.robot}`, "content-type": "text/plain" };
  return fetch(`${url}/api/stories/${id}/text`, { ...request, headers });
}

async function putAsScript(id: string, body: string): Promise<void> {
  await expect.poll(async () => (await askForText(id, { method: "PUT", body })).status).toBe(200);
}

async function expectSaved(id: string, text: string): Promise<void> {
  await expect.poll(async () => (await askForText(id)).text()).toBe(text);
}

function openAsAna(machine: Machine, id = story): Promise<Tab> {
  return machine.visit(`${url}/stories/${id}#token=${tokens.ana}`);
}

/** After a backup, Ben on a Java laptop and Ana in a browser build on each other's words. */
async function backUpAndGoOn() {
  await putAsScript(story, "Verdict: .");
  await desk.backUp();
  const ben = new JavaLaptop(desk.cluster);
  onTestFinished(() => ben.stop());
  const startBen = () => ben.call("start", { token: tokens.ben, servers: [url] });
  await startBen();
  await ben.call("open", { story });
  await ben.call("type", { story, after: "Verdict: ", text: "surely " });
  const machine = await Machine.start();
  const ana = await openAsAna(machine);
  await ana.shows("Verdict: surely .");
  await ana.caretAfter("surely ");
  await ben.call("type", { story, after: "Verdict: ", text: "not " });
  await ana.shows("Verdict: not surely .");
  await ana.type("guilty");
  await ana.says("Saved");
  await ana.page.close();
  await ben.call("stop");
  return { machine, startBen };
}

test("after a restore the cluster's page says that the wire waits, and the kill of a made-up item sets no state of its story", async () => {
  await putAsScript(story, "Forty dead.");
  await desk.backUp();
  await restore();
  const [root] = desk.cluster.tokens(["root"], "--role", "admin");
  const admin = await (await Machine.start()).visit(`${url}/cluster#token=${root}`);
  const notice = admin.page.getByText(/customers get only holds and kills.*quillhouse confirm/);
  await notice.waitFor();

  const body = JSON.stringify({
    kind: "kill",
    signedAt: new Date().toISOString(),
    follows: `urn:quillhouse:${story}:${"0".repeat(32)}`,
    reason: "Made up",
  });
  const kill = { method: "POST", headers: { authorization: `Bearer ${tokens.ben}` }, body };
  await expect
    .poll(async () => (await fetch(`${url}/api/stories/${story}/sign-offs`, kill)).status)
    .toBe(200);
  const ana = await openAsAna(await Machine.start());
  await ana.button("Wire").click();
  await ana.page.locator(".card.signed.killed").waitFor();
  expect(await ana.page.locator(".wire-states").allTextContents()).toEqual(["", ""]);

  await desk.confirm();
  await notice.waitFor({ state: "detached" });
}, 180_000);

test("somebody who was added to a story since the backup brings back her words, and waits for an admin to let her in again", async () => {
  const share = async (users: Record<string, string>) => {
    const path = `${url}/api/stories/${story}/access`;
    const authorization = `Bearer ${tokens.robot}`;
    const tag = (await fetch(path, { headers: { authorization } })).headers.get("etag") ?? "";
    const headers = { authorization, "if-match": tag };
    return (await fetch(path, { method: "PUT", headers, body: JSON.stringify({ users }) })).status;
  };
  await putAsScript(story, "Source: .");
  await expect.poll(() => share({ robot: "manage" })).toBe(200);
  await desk.backUp();
  await expect.poll(() => share({ robot: "manage", ana: "write" })).toBe(200);
  const machine = await Machine.start();
  const ana = await openAsAna(machine);
  await ana.shows("Source: .");
  await ana.caretAfter("Source: ");
  await ana.type("Vera");
  await ana.says("Saved");
  // Her words' receipt comes after "Saved", but before a later edit. Another tab shows that offline once it is stored.
  const headers = { authorization: `Bearer ${tokens.robot}`, "content-type": "text/plain" };
  await fetch(`${url}/api/stories/${story}/headline`, { method: "PUT", headers, body: "Later" });
  await ana.headline.getByText("Later").waitFor();
  await ana.readyForOffline();
  machine.proxy.cut();
  const offline = await openAsAna(machine);
  await offline.headline.getByText("Later").waitFor();
  await Promise.all([ana.page.close(), offline.page.close()]);
  machine.proxy.mend();

  await restore();
  const back = await openAsAna(machine);

  await back.page.getByText("This story waits for an admin.").waitFor();
  await back.shows("Source: Vera.");
  expect(await (await askForText(story)).text()).toContain("quillhouse confirm");
  // Her words come at the opening after her list, and only an admin can see that yet.
  const [admin = ""] = desk.cluster.tokens(["root"], "--role", "admin");
  const asAdmin = { headers: { authorization: `Bearer ${admin}` } };
  const textForAdmin = async () =>
    (await fetch(`${url}/api/stories/${story}/text`, asAdmin)).text();
  await expect.poll(textForAdmin).toBe("Source: Vera.");

  expect(await desk.confirm()).toContain(`${story}: ana (write)`);
  await expectSaved(story, "Source: Vera.");
  await expect.poll(() => share({ robot: "manage", ana: "write" })).toBe(200);
  await back.shows("Source: Vera.");
  await back.says("Saved");
});

test("a browser and a Java laptop bring back words whose writers never return", async () => {
  const { machine } = await backUpAndGoOn();
  const [onlyRead, readInJava] = [`${story}-a`, `${story}-b`];
  await putAsScript(onlyRead, "Tally: 7 😀");
  await putAsScript(readInJava, "Rain.");
  const reader = await openAsAna(machine, onlyRead);
  await reader.shows("Tally: 7 😀");
  await reader.says("Saved");
  // Another tab can show it offline once it is stored.
  await reader.readyForOffline();
  machine.proxy.cut();
  const offline = await openAsAna(machine, onlyRead);
  await offline.shows("Tally: 7 😀");
  await Promise.all([reader.page.close(), offline.page.close()]);
  machine.proxy.mend();
  const java = new JavaLaptop(desk.cluster);
  onTestFinished(() => java.stop());
  await java.call("start", { token: tokens.reader, servers: [url] });
  await java.call("open", { story: readInJava });
  await java.call("stop");
  await restore();
  // This script runs again too soon.
  await putAsScript(readInJava, "Rain.");

  const ana = await openAsAna(machine);
  await java.call("start", { token: tokens.reader, servers: [url] });

  await expectSaved(story, "Verdict: not surely guilty.");
  await ana.says("Saved");
  await ana.shows("Verdict: not surely guilty.");
  await expectSaved(onlyRead, "Tally: 7 😀");
  await expectSaved(readInJava, "Rain.Rain.");
  const reviewer = await openAsAna(machine, readInJava);
  await reviewer.shows("Rain.Rain.");
  await reviewer.button(/^Review/).click();
  await reviewer.page.getByText("rui’s laptop returned edits").first().waitFor();
  forgive(/status of 40[14]/);
}, 180_000);

test("edits that return to a story that has changed open a card, which names who returned them", async () => {
  const { machine } = await backUpAndGoOn();
  await restore();
  const ben = await (await Machine.start()).visit(`${url}/stories/${story}#token=${tokens.ben}`);
  await ben.shows("Verdict: .");
  await ben.press("ControlOrMeta+End");
  await ben.type("\nNot guilty.");
  await ben.says("Saved");

  const ana = await openAsAna(machine);

  const card = ({ page }: Tab) =>
    page.getByRole("group", { name: "Edits came back after a restore" });
  await ana.button(/^Review/).click();
  await card(ana).getByText("ana’s laptop returned edits").waitFor();
  await openSignOff(ben);
  await ben.page.getByRole("dialog").getByText("Edits came back after a restore").waitFor();
  await ben.button("Review first").click();
  await card(ben).getByRole("button", { name: "Checked" }).click();
  await card(ana).waitFor({ state: "detached" });
  forgive(/status of 401/);
}, 180_000);

test("without the old keys, words wait for their author, and the page says so", async () => {
  const { machine, startBen } = await backUpAndGoOn();
  const tally = `${story}-tally`;
  await putAsScript(tally, "Tally: 7");
  const typist = await openAsAna(machine, tally);
  await typist.shows("Tally: 7");
  await typist.caretAfter("7");
  await typist.type(" to 5");
  await typist.says("Saved");
  await typist.page.close();
  desk.loseKeys();
  expect(await restore()).toContain("only their own user's edits");

  const ana = await openAsAna(machine);

  await ana.page.getByRole("alert").getByText("It lacks words by ben").waitFor();
  await ana.says("Saving is delayed: the desk was restored, and awaits edits by ben");
  await expectSaved(story, "Verdict: .");

  await startBen();

  await expectSaved(story, "Verdict: not surely guilty.");
  await ana.says("Saved");
  expect(await ana.page.getByText("It lacks words by").count()).toBe(0);

  // No laptop will ever bring the script's words, so she keeps her copy as a file and starts again.
  const stranded = await openAsAna(machine, tally);
  await stranded.button("Set this copy aside").click();
  expect(await stranded.download("Download the file")).toContain("Tally: 7 to 5");
  await stranded.button("Remove them from this laptop").click();
  await stranded.says("Nothing written");
  await stranded.editor.click();
  await stranded.type("Recount.");
  await expectSaved(tally, "Recount.");
  forgive(/status of 40[14]/);
}, 180_000);
