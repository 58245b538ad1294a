import { expect, test } from "vitest";
import { knownBug } from "../known-bug";
import { arrive, cluster, forgive, Machine, savedText, story, tokenOf } from "./support/fixtures";
import type { Tab } from "./support/tab";

const rowOf = ({ page }: Tab) => page.locator(`.stories a[href*="${story}"]`);
const sees = ({ page }: Tab, words: string | RegExp) => page.getByText(words).waitFor();

async function visit(user: string, path: string): Promise<Tab> {
  return (await Machine.start()).visit(`${cluster.node(0).url}${path}#token=${tokenOf(user)}`);
}

async function withStory(user = "ana", text = "A tip.") {
  const tab = await arrive(user);
  await tab.paste(text);
  await expect.poll(savedText).toBe(text);
  await tab.says("Saved");
  return tab;
}

async function assign(tab: Tab, user: string): Promise<void> {
  await tab.button(/^Desk:/).click();
  await tab.page.getByLabel("Assignee").fill(user);
  await tab.button("Close").click();
}

test("a list that misspells its maker's name is questioned, and an outsider is not told to write", async () => {
  const ana = await withStory();
  await ana.button("All staff").click();
  const name = ana.page.getByLabel("Name", { exact: true });
  await name.fill("Ana");
  await ana.button("Restrict to these").click();
  await ana.button("Check the names").click();
  await name.fill("ana");
  await name.press("Enter");
  await ana.button("Restricted").waitFor();

  const ben = await visit("ben", `/stories/${story}`);

  await sees(ben, "You have no access to this story.");
  await ben.button("Skip to the text").waitFor({ state: "attached" });
  expect(await ben.page.getByText("You can write in it").count()).toBe(0);
  forgive(/status of 404/);
});

test("whoever hands in a private story, assigns it or names an outsider in it is told whom that reaches", async () => {
  const ana = await visit("ana", "/");
  await ana.button("Private story").click();
  await ana.button("Restricted").waitFor();
  await ana.type("A tip.");

  await ana.button("Ready for the desk").click();
  await sees(ana, "Your hand-in reaches only you.");
  await assign(ana, "ben");
  await sees(ana, "Your assignment reaches only you.");
  await ana.press("ControlOrMeta+Alt+m");
  await ana.type("@ben look\n");
  await sees(ana, "Your comment reaches only you.");
});

test("a reporter is told that the embargo which they set offline does not count", async () => {
  const [ana, dev] = [await withStory(), await arrive("dev")];
  dev.proxy.cut();
  for (const [tab, time] of [
    [ana, "2099-05-02T09:00"],
    [dev, "2099-05-01T09:00"],
  ] as const) {
    await tab.page.locator("[name=embargo]").fill(time);
    await tab.press("Enter");
  }
  await ana.says("Saved");

  dev.proxy.mend();

  await sees(dev, "Your change to the embargo does not count.");
});

test("a laptop's own list says which filters it cannot apply", async () => {
  const ana = await withStory();
  await ana.readyForOffline();
  ana.proxy.cut();

  await ana.page.goto(`${cluster.node(0).url}/?view=for-me&writer=ben`);

  await sees(ana, "They are not filtered by For me and Writer");
});

test("a laptop's own list is filtered by desk, assignee and language", async () => {
  const ana = await withStory();
  await fetch(`${cluster.node(0).url}/api/stories/${story}/fields`, {
    method: "PATCH",
    headers: { Authorization: `Bearer ${tokenOf("ana")}` },
    body: JSON.stringify({ desk: "Sport", assignee: "ben", language: "en-GB" }),
  });
  await ana.button(/^Desk: Sport/).waitFor();
  await ana.editor.press("x");
  await ana.says("Saved");
  await ana.readyForOffline();
  ana.proxy.cut();
  await ana.page.goto(cluster.node(0).url);
  await sees(ana, "These are the stories on this laptop.");
  await rowOf(ana).waitFor();
  await ana.button("More filters").click();

  for (const [label, other, own] of [
    ["Desk", "croquet", "sport"],
    ["Assignee", "be", "Ben"],
    ["Language", "en-US", "EN"],
  ] as const) {
    await ana.page.getByLabel(label, { exact: true }).fill(other);
    await expect.poll(() => rowOf(ana).count()).toBe(0);
    await ana.page.getByLabel(label, { exact: true }).fill(own);
    await rowOf(ana).waitFor();
  }
  expect(await ana.page.getByText("not filtered").count()).toBe(0);
});

knownBug("a laptop's own list leaves out another writer's story", /listed offline/, async () => {
  const ana = await withStory();
  await ana.readyForOffline();
  ana.proxy.cut();
  await ana.page.goto(cluster.node(0).url);
  await sees(ana, "These are the stories on this laptop.");
  await rowOf(ana).waitFor();

  await ana.button("More filters").click();
  await ana.page.getByLabel("Writer", { exact: true }).fill("nobody");
  // The list is drawn in the same turn as its address is set.
  await ana.page.waitForURL(/writer=nobody/);

  expect(await rowOf(ana).count(), "listed offline").toBe(0);
});

test("a story with unsaved edits is not listed under another desk", async () => {
  const ana = await withStory();
  await ana.page.routeWebSocket(/./, (socket) => socket.close());
  await ana.page.reload();
  await ana.editor.press("x");
  await ana.says("Offline, 1 edit on this laptop");
  await ana.page.goto(`${cluster.node(0).url}/?view=laptop`);
  await rowOf(ana).getByText("1 edit not saved yet").waitFor();

  await ana.button("All").click();
  await ana.button("More filters").click();
  await ana.page.getByLabel("Desk", { exact: true }).fill("croquet");

  await sees(ana, "No story passes these filters.");
});

test("the list finds a writer whatever the capitals, and says why a filter cannot be used", async () => {
  await withStory("cleo");
  const ben = await visit("ben", "/?writer=Cleo");
  await rowOf(ben).waitFor();

  await ben.page.goto(`${cluster.node(0).url}/?since=20271-01-01`);

  await sees(ben, "The desk cannot use these filters.");
  forgive(/status of 400/);
});

test("a search that finds live stories also offers the spiked ones", async () => {
  const word = `w${story.replaceAll("-", "")}`;
  const ana = await withStory("ana", word);
  await ana.button("Spike").click();
  const [url, headers] = [
    `${cluster.node(0).url}/api/stories`,
    { Authorization: `Bearer ${tokenOf("ana")}` },
  ];
  const put = () => fetch(`${url}/${story}-live/text`, { method: "PUT", headers, body: word });
  await expect.poll(async () => (await put()).status).toBe(200);
  for (const state of ["spiked", "draft"]) {
    const list = async () => (await fetch(`${url}?q=${word}&state=${state}`, { headers })).json();
    await expect.poll(async () => (await list()).stories, { timeout: 40_000 }).toHaveLength(1);
  }

  const ben = await visit("ben", `/?q=${word}`);

  await rowOf(ben).waitFor();
  await ben.button("Show 1 spiked").waitFor();
});

test("a copy gets its date only once it is stored", async () => {
  await withStory();
  const ben = await visit("ben", "/");
  const keep = ben.page.locator(`.keep[data-story="${story}"]`);
  await keep.waitFor({ state: "attached" });
  // Notes what storage held in the very turn in which the date was written.
  await ben.page.evaluate((id) => {
    let isStored = false;
    const [{ add }, { setItem }] = [IDBObjectStore.prototype, Storage.prototype];
    IDBObjectStore.prototype.add = function (value, key) {
      if (value.header?.id === id)
        this.transaction.addEventListener(
          "complete",
          () => {
            isStored = true;
          },
          true,
        );
      return add.call(this, value, key);
    };
    Storage.prototype.setItem = function (name, value) {
      if (new RegExp(`${id}[^}]*checkedMillis`).test(value))
        document.body.dataset.wasStored ??= String(isStored);
      setItem.call(this, name, value);
    };
  }, story);

  await keep.click();

  expect(await ben.page.locator("[data-was-stored]").getAttribute("data-was-stored")).toBe("true");
});

test("an embargo that is typed but not entered is not called saved", async () => {
  const dev = await withStory("dev");
  const field = dev.page.getByLabel("Embargo");
  await field.fill("2031-05-01T06:00");
  await field.press("Enter");
  await dev.says("Saved");

  await field.press("ArrowUp");

  await dev.says("Embargo not entered yet");
  await field.press("Enter");
  await dev.says("Saved");
});

test("an editor's Backspace in the embargo lets no reporter shorten or remove it", async () => {
  const options = { timezoneId: "UTC", locale: "en-US" };
  const [ana, dev] = [await arrive("ana", 0, options), await arrive("dev", 1, options)];
  const embargoOf = ({ page }: Tab) => page.locator("input[name=embargo]");
  const stands = (tab: Tab) =>
    expect.poll(() => embargoOf(tab).inputValue()).toBe("2099-01-09T18:00");
  await embargoOf(ana).fill("2099-01-09T18:00");
  await stands(dev);
  await embargoOf(ana).press("Backspace");
  await ana.editor.focus();
  await sees(dev, "The embargo is unfinished.");

  await dev.button("Remove it").click();
  await sees(dev, "Only an editor can shorten");
  await embargoOf(dev).fill("2099-01-08T18:00");
  await dev.press("Enter");

  await stands(dev);
  await dev.says("Saved");
  await stands(await arrive("ben", 2, options));
});
