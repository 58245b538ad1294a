// `web/run record-stores LAUNCHER NAME` has a release write every kind of store, and packs them
// for `old-stores.test.ts`. It uses only that release's commands, HTTP and page.
import { execFileSync, spawn } from "node:child_process";
import { createHash, randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync, statSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";
import { Cluster } from "../browser/support/cluster";
import { JavaLaptop } from "../browser/support/java-laptop";
import { claimPorts } from "../browser/support/ports";
import {
  type Answers,
  Api,
  archiveOf,
  COMMENT,
  EMBARGOES,
  FIRST_PORT,
  NODE_OPTIONS,
  RESTRICTED_WORDS,
  runNodes,
  storesIn,
  UNSENT_IN_BROWSER,
  UNSENT_IN_JAVA,
} from "./stores";

const [, launcher, release] = process.argv;
if (!launcher || !release) throw new Error("Give the release's launcher, and a name for it.");

await claimPorts(FIRST_PORT, 1);
const dir = mkdtempSync(join(tmpdir(), "quillhouse-stores-"));
const stores = storesIn(dir);
execFileSync(launcher, ["init", "--dir", stores.cluster, ...NODE_OPTIONS]);
const cluster = new Cluster(stores.cluster, launcher);
const tokenOf = (user: string, role: string) =>
  cluster.command("token", "--user", user, "--role", role, "--valid-for", "36500d");
const editor = new Api(tokenOf("eve", "editor"));
const customer = new Api(tokenOf("customer", "wire"));
const stopNodes = runNodes(cluster);
const java = new JavaLaptop(cluster, stores.laptops);
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
const page = await (await browser.newContext()).newPage();
const body = page.getByRole("textbox", { name: "Story text" });
const says = (state: RegExp) => page.locator(".save-state", { hasText: state }).waitFor();

async function edit(story: string, action: string, fields: object): Promise<void> {
  await java.call("open", { story });
  await java.call(action, { story, ...fields });
  while ((await java.call("digest", { story })).unsaved !== 0) await sleep(20);
}

async function signOff(story: string, kind: string, follows?: string): Promise<string> {
  const { version, text } = JSON.parse(await editor.text(`stories/${story}/proof`));
  const sha256 = createHash("sha256").update(text).digest("hex");
  const words = /hold|kill/.test(kind)
    ? undefined
    : { version, from: 0, to: [...text].length, sha256 };
  const request = { kind, follows, words, reason: `For the ${kind}`, signedAt: new Date() };
  const answer = await editor.text(`stories/${story}/sign-offs`, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(request),
  });
  return JSON.parse(answer).id;
}

async function put(story: string, text: string): Promise<void> {
  const path = `stories/${story}/text`;
  const tag = (await editor.send(path)).headers.get("ETag");
  const headers = { "Content-Type": "text/plain; charset=utf-8", ...(tag && { "If-Match": tag }) };
  await editor.text(path, { method: "PUT", headers, body: text });
}

async function writeStories(): Promise<void> {
  await java.call("start", { token: tokenOf("ana", "reporter"), servers: [cluster.node(0).url] });
  await edit("verdict", "type", { text: "The jury 🧑‍⚖️ found her really not guilty.\nقالت لا." });
  await edit("verdict", "delete", { after: "her ", count: 7 });
  // Long enough to be stored as pages, with a log after them.
  await edit("live", "type", { text: "The count goes on. ".repeat(20_000) });
  await edit("live", "type", { at: 19, text: "Polls have closed. " });
  for (const story of ["toll", "rates", "storm"])
    await edit(story, "type", { text: `On ${story}.` });
  await edit("rates", "field", { name: "embargo", value: "2099-05-01T09:00:00Z" });
  await put("tally", "Lee 120\nRuiz 98\n");
  await put("tally", "Lee 135\nRuiz 98\n");

  await page.goto(`${cluster.node(0).url}/stories/verdict#token=${tokenOf("cleo", "reporter")}`);
  await says(/^Saved$/);
  await page.getByRole("textbox", { name: "Headline" }).fill("Jury clears former minister");
  await body.press("ControlOrMeta+Home");
  await body.press("Shift+End");
  await body.press("ControlOrMeta+Alt+m");
  await page.keyboard.type(`${COMMENT}\n`);
  await sleep(1_000);
  await says(/^Saved$/);
}

/** Makes a suggestion, to whose sentence a colleague adds "not". The result makes another, offline. */
async function suggest(): Promise<() => Promise<void>> {
  await edit("mayor", "type", { text: "The mayor is guilty\nPolice said 12\nEnds" });
  const tab = await page.context().newPage();
  const isIn = (state: RegExp) => tab.locator(".save-state", { hasText: state }).waitFor();
  const replaceLastWord = async (line: number, word: string) => {
    await tab.getByRole("textbox", { name: "Story text" }).press("ControlOrMeta+Home");
    for (const key of [...Array(line).fill("ArrowDown"), "End", "Control+Shift+ArrowLeft"])
      await tab.keyboard.press(key);
    await tab.keyboard.type(word);
    await sleep(2_000);
  };
  await tab.goto(`${cluster.node(0).url}/stories/mayor`);
  await isIn(/^Saved$/);
  await tab.getByRole("button", { name: "Suggest" }).click();
  await replaceLastWord(0, "innocent");
  await isIn(/^Saved$/);
  await edit("mayor", "type", { after: "mayor is", text: " not" });
  return () => replaceLastWord(1, "14").then(() => isIn(/on this laptop/));
}

/** 42f9f8a8 stores the second paste ahead of the first, on which it builds. */
async function pasteInACrowd(): Promise<void> {
  const typed = [...Array<string>(16).fill("12. "), "A long paste. ".repeat(7_200)];
  for (const [i, text] of [...typed, "A short one. ".repeat(800)].entries()) {
    const [laptop, story] = [`ward${i}`, "count"];
    const token = tokenOf(laptop, "reporter");
    await java.call("start", { laptop, token, servers: [cluster.node(0).url] });
    await java.call("open", { laptop, story });
    await java.call("type", { laptop, story, text, at: i < typed.length ? -1 : 64 });
    while ((await java.call("digest", { laptop, story })).unsaved !== 0) await sleep(20);
    await java.call("stop", { laptop });
  }
}

/** Stores those of the odd spellings that the release takes. */
async function setEmbargoes(): Promise<void> {
  const takes = (story: string, value: string) =>
    edit(story, "field", { name: "embargo", value }).then(
      () => true,
      () => false,
    );
  for (const [story, [value]] of Object.entries(EMBARGOES)) {
    await edit(story, "type", { text: `On ${story}.` });
    if (await takes(story, value)) await signOff(story, "release");
  }
  await edit("far-off", "type", { text: "No sign-off takes this year." });
  await takes("far-off", "+12099-05-01T06:00:00Z");
}

/** Restricts one story, formats another, and gives a customer a record. */
async function restrictAndSell(): Promise<void> {
  await edit("inquiry", "type", { text: RESTRICTED_WORDS });
  await editor.text("stories/inquiry/access", {
    method: "PUT",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ users: { eve: "manage", ana: "write" } }),
  });
  await edit("litres", "type", { text: "Spilt: 106 litres" });
  await edit("litres", "format", { from: 9, to: 10, style: "superscript" });
  await edit("litres", "field", { name: "desk", value: "sport" });
  await signOff("litres", "release");
  cluster.command("customer", "set", "gazette", "--desk", "sport");
}

/** Restores the backup, and lets that cluster run, so that it has had a loss under this release. */
async function restoreAndRun(): Promise<void> {
  execFileSync(cluster.launcher, ["init", "--dir", stores.restored, ...NODE_OPTIONS]);
  const restored = new Cluster(stores.restored, cluster.launcher);
  restored.command("restore", stores.backup);
  const stop = runNodes(restored);
  try {
    await restored.ready();
    const eve = new Api(restored.command("token", "--user", "eve", "--role", "editor"));
    await eve.text("stories/verdict/text");
    await eve.feed();
  } finally {
    await stop("SIGTERM");
  }
}

/** Archives a story during the follower's first copy, and types on in its successor. */
async function followAnArchiving(story: string): Promise<string> {
  const command = ["backup", stores.followed, "--follow", "--dir", stores.cluster];
  const follower = spawn(cluster.launcher, command);
  let said = "";
  follower.stderr.on("data", (part) => {
    said += part;
  });
  const copy = join(stores.followed, "stories.part");
  while ((statSync(copy, { throwIfNoEntry: false })?.size ?? 0) < 50_000) await sleep(1);
  follower.kill("SIGSTOP");
  const successor = cluster.command("archive", story);
  await edit(successor, "type", { at: -1, text: " Later." });
  follower.kill("SIGCONT");
  for (let keysLeft = 40; keysLeft > 0; keysLeft -= Number(said.includes("caught up"))) {
    await edit(successor, "type", { at: -1, text: "." });
    await sleep(20);
  }
  await sleep(3_000);
  follower.kill();
  await once(follower, "close");
  return successor;
}

async function sendToTheWire(): Promise<Pick<Answers, "usable" | "embargoed" | "kill">> {
  const held = await signOff("verdict", "hold", await signOff("verdict", "release"));
  await edit("verdict", "type", { after: "guilty", text: " on Monday" });
  const corrected = await signOff("verdict", "correction", held);
  const kill = await signOff("toll", "kill", await signOff("toll", "release"));
  const embargoed = await signOff("rates", "release");
  const updated = await signOff("storm", "update", await signOff("storm", "release"));
  const usable: Answers["usable"] = {};
  for (const path of [
    `stories/verdict/sign-offs/${corrected}`,
    `stories/storm/sign-offs/${updated}`,
  ])
    usable[path] = await customer.text(`${path}/text`);
  return { usable, embargoed, kill };
}

try {
  await cluster.ready();
  await writeStories();
  const suggestOffline = await suggest();
  // It does not pack, so the follower's first copy takes long enough to be paused.
  await put("noise", randomBytes(150_000).toString("base64"));
  await setEmbargoes();
  await restrictAndSell();
  const sent = await sendToTheWire();
  const successor = await followAnArchiving("storm");
  await pasteInACrowd();
  const revokedToken = tokenOf("mallory", "reporter");
  cluster.command("revoke", "mallory");
  const { cursor } = await customer.feed();
  const answers: Answers = { ...sent, cursor, revokedToken, stories: {} };
  const stories = ["count", "verdict", "live", "toll", "rates", "tally", "far-off", successor];
  for (const story of [...stories, ...Object.keys(EMBARGOES)])
    answers.stories[story] = await editor.story(story);
  // The crowd's story leaves memory, and its pages go to disk.
  await sleep(30_000);
  writeFileSync(stores.answers, JSON.stringify(answers));
  cluster.command("backup", stores.backup);
  await stopNodes("SIGTERM");

  await java.call("type", { story: "verdict", at: -1, text: UNSENT_IN_JAVA });
  await java.stop();
  await suggestOffline();
  await body.press("ControlOrMeta+Home");
  await page.keyboard.type(UNSENT_IN_BROWSER);
  await says(/on this laptop/);
  await sleep(1_000);
  await page.context().storageState({ path: stores.browser, indexedDB: true });
  await Promise.all([browser.close(), java.stop()]);
  await restoreAndRun();
  execFileSync("tar", ["--sparse", "--exclude=LOG*", "-czf", archiveOf(release), "-C", dir, "."]);
} finally {
  await Promise.all([browser.close(), java.stop(), stopNodes("SIGKILL")]);
  rmSync(dir, { recursive: true });
}
