import { createHash } from "node:crypto";
import { inflateRawSync } from "node:zlib";
import { expect, test } from "vitest";
import type { ClusterNode } from "./support/cluster";
import {
  arrive,
  cluster,
  expectRefusal,
  forgive,
  Machine,
  story,
  tokenOf,
} from "./support/fixtures";
import type { Tab } from "./support/tab";

const NO_ACCESS = "You have no access to this story.";

async function restrict(tab: Tab, label: string, ...others: string[]): Promise<void> {
  await tab.button(label).click();
  for (const name of others) {
    await tab.button("Add a name").click();
    await tab.page.keyboard.type(name);
  }
  await tab.button("Restrict to these").click();
  await tab.page.getByRole("dialog").waitFor({ state: "detached" });
}

test("a colleague who is left off the list loses the story, and gets it back when added", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ana.type("The source is Vera.");
  await ben.shows("The source is Vera.");

  await restrict(ana, "All staff");

  await ben.page.getByText("The source is Vera.").waitFor({ state: "detached" });
  await ben.page.getByText(NO_ACCESS).waitFor();
  await restrict(ana, "Restricted", "ben");
  await ben.shows("The source is Vera.");
  await ben.page.getByText(NO_ACCESS).waitFor({ state: "detached" });
});

test("an editor who is left off the list can still kill what is out", async () => {
  const ana = await arrive("ana");
  await ana.type("He took it.");
  await ana.says("Saved");
  const url = `${cluster.node(0).url}/api/stories/${story}`;
  const headers = { Authorization: `Bearer ${tokenOf("ana")}` };
  const read = async (path: string) => (await fetch(url + path, { headers })).json();
  const sha256 = createHash("sha256").update("He took it.").digest("hex");
  const signedAt = new Date().toISOString();
  const release = async () => {
    const words = { version: (await read("/proof")).version, from: 0, to: 11, sha256 };
    const body = JSON.stringify({ kind: "release", signedAt, words });
    return (await fetch(`${url}/sign-offs`, { method: "POST", headers, body })).status;
  };
  await expect.poll(release).toBe(200);
  await restrict(ana, "All staff");

  const eve = await (await Machine.start()).visit(
    `${cluster.node(1).url}/stories/${story}#token=${cluster.tokens(["eve"], "--role", "editor")[0]}`,
  );
  await eve.button("Hold or kill…").click();
  await eve.button("Kill…").click();
  await eve.page.getByRole("dialog").getByRole("textbox").fill("Untrue.");
  await eve.button("Send the kill").click();

  await expect.poll(async () => (await read("/sign-offs")).items?.[0].state).toBe("killed");
  forgive(/status of 404/);
});

/** A download is compressed, from some byte of its frame on. */
function readable(frame: Buffer): string {
  const inflated = Array.from(frame.subarray(0, 64).keys(), (from) => {
    try {
      return inflateRawSync(frame.subarray(from)).toString();
    } catch {
      return "";
    }
  });
  return frame.toString() + inflated.join("");
}

/** Opens the story through each node, and keeps all that each tab's sockets are sent. */
function listenOnEveryNode(user: string) {
  const listen = async ({ url }: ClusterNode) => {
    const tab = await (await Machine.start()).visit("about:blank");
    const listener = { tab, heard: "" };
    tab.page.on("websocket", (socket) =>
      socket.on("framereceived", ({ payload }) => {
        listener.heard += readable(Buffer.from(payload));
      }),
    );
    await tab.page.goto(`${url}/stories/${story}#token=${tokenOf(user)}`);
    return listener;
  };
  return Promise.all(cluster.nodes.map(listen));
}

async function visitAs(user: string): Promise<Tab> {
  return (await Machine.start()).open(cluster.tokens([user], "--role", "reporter")[0], 1);
}

async function commentAs(user: string, words: string): Promise<void> {
  const tab = await visitAs(user);
  await tab.shows("A lead.");
  await tab.select("lead");
  await tab.press("ControlOrMeta+Alt+m");
  await tab.type(words);
  await tab.press("Enter");
}

test("no node tells a removed user or an outsider who is in the story, or what they comment", async () => {
  const ana = await arrive("ana");
  await ana.type("A lead.");
  const removed = await listenOnEveryNode("ben");
  for (const { tab } of removed) await tab.shows("A lead.");
  await commentAs("early-visitor", "Who says so?");
  for (const it of removed) await expect.poll(() => it.heard).toContain("Who says so?");

  await restrict(ana, "All staff", "silent-lawyer", "late-visitor");
  const outsiders = await listenOnEveryNode("cleo");
  // This user writes nothing, so only their presence or the list could give their name away.
  await visitAs("silent-lawyer");
  await commentAs("late-visitor", "Vera does, @ben and @cleo.");
  await ana.button(/^Who is here/).click();
  await ana.button("Follow silent-lawyer").waitFor();
  await ana.button(/^Comments/).click();
  await ana.page.getByText("Vera does").waitFor();

  for (const it of [...removed, ...outsiders]) {
    await it.tab.page.getByText(NO_ACCESS).waitFor();
    expect(it.heard).not.toMatch(/silent-lawyer|late-visitor|Vera does/);
    expect(await it.tab.page.getByText("You can write in it.").count()).toBe(0);
  }
  for (const it of outsiders) expect(it.heard).not.toMatch(/early-visitor|Who says so/);
  // The same tabs do hear both once they may, so the silence was no fault of the recording.
  const reloaded: string[] = [];
  for (const { tab } of outsiders) tab.page.on("load", (page) => reloaded.push(page.url()));
  await restrict(ana, "Restricted", "ben", "cleo");
  for (const it of [...removed, ...outsiders]) {
    await expect.poll(() => it.heard).toContain("Vera does");
    await expect.poll(() => it.heard).toContain("silent-lawyer");
    await it.tab.shows("A lead.");
  }
  expect(reloaded, "tabs that erased what they were let in to").toEqual([]);
  forgive(/status of 404/);
});

test("the desk erases a stored story that its user has lost", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ben.type("A lead.");
  await ben.says("Saved");
  const list = `${cluster.node(1).url}/?view=laptop`;
  await ben.page.goto(list);
  await ben.page.getByText("A lead.").waitFor();
  // Or this page's own look, if it came late, would erase the copy, and the next would ask nothing.
  await ben.page.goto("about:blank");

  await restrict(ana, "All staff");
  await Promise.all([ben.page.waitForResponse(`**/${story}/access`), ben.page.goto(list)]);

  await ben.page.locator(`.stories a[href*="${story}"]`).waitFor({ state: "detached" });
  expectRefusal(404);
});

test("a private story is closed to others from its first key", async () => {
  const ana = await (await Machine.start()).visit(
    `${cluster.node(0).url}/#token=${tokenOf("ana")}`,
  );
  await ana.button("Private story").click();
  await ana.button("Restricted").waitFor();
  await ana.type("A tip.");
  await ana.says("Saved");

  const statusFor = async (user: string) => {
    const url = `${ana.page.url().replace("/stories/", "/api/stories/")}/text`;
    return (await fetch(url, { headers: { Authorization: `Bearer ${tokenOf(user)}` } })).status;
  };
  await expect.poll(() => statusFor("ana")).toBe(200);
  expect(await statusFor("ben")).toBe(404);
});

test("a member who may only read gets no way to edit, until they may write", async () => {
  const dev = await arrive("dev");
  await dev.type("A lead.");
  await dev.says("Saved");
  const grant = async (level: string) => {
    const url = `${cluster.node(0).url}/api/stories/${story}/access`;
    const headers = { Authorization: `Bearer ${tokenOf("ana")}` };
    const tag = (await fetch(url, { headers })).headers.get("ETag") ?? "";
    const { status } = await fetch(url, {
      method: "PUT",
      headers: { ...headers, "If-Match": tag },
      body: JSON.stringify({ users: { ana: "manage", dev: level } }),
    });
    return status;
  };

  await expect.poll(() => grant("read")).toBe(200);
  await dev.editor.and(dev.page.locator("[aria-readonly]")).press("x");

  await dev.page.getByText("You may only read this story.").waitFor();
  expect(await dev.text()).toBe("A lead.");
  expect(await dev.button(/^(Bold|Suggest|Ready for the desk)$/).count()).toBe(0);
  await expect.poll(() => grant("write")).toBe(200);
  await dev.button("Bold").waitFor();
});

test("a copy is erased when its story leaves the open story list", async () => {
  const ana = await arrive("ana");
  const word = `w${story.replaceAll("-", "")}`;
  await ana.page.keyboard.insertText(word);
  await ana.says("Saved");
  const ben = await arrive("ben", 1);
  await ben.shows(word);
  const row = ben.page.locator(`.keep[data-story="${story}"]`);
  await expect.poll(() => row.getAttribute("title")).toContain("Copy from");
  const list = await ben.page.context().newPage();
  const firstLook = list.waitForResponse(`**/${story}/access`);
  await ben.page.close();
  await list.goto(`${cluster.node(1).url}/?q=${word}`);
  await firstLook;
  const listed = list.locator(`.keep[data-story="${story}"]`);
  await listed.waitFor();

  await restrict(ana, "All staff");

  await listed.waitFor({ state: "detached" });
  await list.getByRole("button", { name: "On this laptop" }).click();
  await list.getByText("On this laptop, only headlines and openings are searched.").waitFor();
  forgive(/status of 404/);
});

test("half a comment keeps no story on the screen of a colleague who is left off the list", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ana.type("The source is Vera.");
  await ben.shows("The source is Vera.");
  await ben.beginComment();

  await restrict(ana, "All staff");

  await ben.editor.getByText("The source is Vera.").waitFor({ state: "detached" });
  await ben.page.getByText(NO_ACCESS).waitFor();
});
