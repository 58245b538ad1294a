import { expect, test } from "vitest";
import { Machine as ScriptedMachine } from "../laptop/support/machine";
import { expectNothingFromAxe } from "./support/accessibility";
import { arrive, cluster, Machine, savedText, story, tokenOf } from "./support/fixtures";
import type { Tab } from "./support/tab";

async function atTheDesk(user: string, query = ""): Promise<Tab> {
  return (await Machine.start()).visit(`${cluster.node(2).url}/${query}#token=${tokenOf(user)}`);
}

const rowOf = ({ page }: Tab) => page.locator(`.stories a[href*="${story}"]`);
const stateOn = ({ page }: Tab) => page.getByRole("group", { name: "State of the story" });
const stateIs = (tab: Tab, words: RegExp) =>
  expect.poll(() => stateOn(tab).getByRole("status").textContent()).toMatch(words);

/** This test's story's state in each node's answer to a query, or null where it is not listed. */
function listed(query: string, user = "rui"): Promise<(string | null)[]> {
  const headers = { Authorization: `Bearer ${tokenOf(user)}` };
  return Promise.all(
    cluster.nodes.map(async ({ url }) => {
      const { stories } = await (await fetch(`${url}/api/stories?${query}`, { headers })).json();
      return stories.find(({ id }: { id: string }) => id === story)?.state ?? null;
    }),
  );
}

/** The desk announces only what its first answer lacked. */
const hasItsFirstAnswer = ({ page }: Tab) =>
  page.waitForFunction(() =>
    performance.getEntriesByType("resource").some(({ name }) => name.includes("/api/ready")),
  );

const everyNodeLists = (query: string, state: string | null) =>
  expect.poll(() => listed(query)).toEqual([state, state, state]);

test("a story that was handed in offline reaches the desk, and leaves its list once it is sent", async () => {
  const [dev, desk] = await Promise.all([arrive("dev"), atTheDesk("ana", "?state=ready")]);
  await hasItsFirstAnswer(desk);
  dev.proxy.cut();
  await dev.paste("The jury has returned.");
  await dev.headline.fill("Verdict due");
  await dev.page.getByLabel("Urgency").selectOption("2");
  expect(await stateOn(dev).getByRole("button").allTextContents()).toEqual(["Ready for the desk"]);
  await dev.button("Ready for the desk").click();
  await stateIs(dev, /^Ready from dev$/);

  dev.proxy.mend();

  await desk.page.getByText("Just handed in: “Verdict due”").waitFor();
  expect(await desk.page.title()).toMatch(/^\(\d+\) Quillhouse$/);
  await rowOf(desk).getByText("Ready").waitFor();
  await expectNothingFromAxe(desk);
  await everyNodeLists("state=ready&urgency=2", "ready");
  await everyNodeLists("state=draft", null);
  await desk.page.getByLabel("Urgency").selectOption("Flashes");
  await rowOf(desk).waitFor({ state: "detached" });
  await desk.page.getByLabel("Urgency").selectOption("Urgent or above");
  await rowOf(desk).click();
  await desk.says("Saved");
  await desk.button("Wire").click();
  await desk.button("Sign off…").click();
  await desk.button("Send to the wire").click();
  await stateIs(dev, /^Draft/);
  await everyNodeLists("state=ready", null);
  expect(await listed("for-me=true", "dev")).not.toContain("draft");
});

test("a hand-in stands until somebody has seen it, and reaches a desk in a hidden tab", async () => {
  const [ana, dev, desk] = await Promise.all([arrive("ana"), arrive("dev", 1), atTheDesk("ben")]);
  await hasItsFirstAnswer(desk);
  await desk.page.evaluate(() => {
    Object.defineProperty(document, "hidden", { value: true });
    document.dispatchEvent(new Event("visibilitychange"));
  });
  await dev.headline.fill("Second lead");
  await ana.shows("Second lead", ana.headline);
  dev.proxy.cut();
  await dev.button("Ready for the desk").click();
  await ana.button("Ready for the desk").click();
  await ana.button("Back to draft").click();
  await ana.says("Saved");

  dev.proxy.mend();

  for (const tab of [ana, dev]) await stateIs(tab, /^Ready from dev$/);
  await everyNodeLists("state=ready", "ready");
  await desk.page.getByText("Just handed in: “Second lead”").waitFor();
  await ana.button("Back to draft").click();
  await everyNodeLists("state=draft", "draft");
});

test("a long story's new state does not wait for its turn to be indexed again", async () => {
  const dev = await (await new ScriptedMachine(tokenOf("dev"), cluster.node(0).url).tab()).open(
    story,
  );
  // Its next turn is more than a minute away, which is longer than this test waits.
  dev.type("Votes are being counted. ".repeat(80_000));
  await everyNodeLists("", "draft");

  dev.story.setState("ready");

  await everyNodeLists("state=ready", "ready");
});

test("a spiked story leaves the list and the search, keeps what was written offline, and comes back", async () => {
  const [ana, dev] = await Promise.all([arrive("ana"), arrive("dev", 1)]);
  await dev.paste("Zebras escape.");
  await everyNodeLists("q=zebras", "draft");
  dev.proxy.cut();
  await dev.type(" Two are back.");
  await dev.button("Ready for the desk").click();

  await ana.button("Spike").click();
  await everyNodeLists("", null);
  dev.proxy.mend();

  await dev.page.getByText("Spiked by ana.").waitFor();
  await dev.says("Saved");
  await expectNothingFromAxe(dev);
  expect(await stateOn(dev).getByRole("button").count()).toBe(0);
  expect(await savedText()).toBe("Zebras escape. Two are back.");
  await everyNodeLists("q=back+zebras&state=spiked", "spiked");
  for (const query of ["", "q=zebras", "state=ready"]) await everyNodeLists(query, null);
  await dev.page.goto(`${cluster.node(1).url}/?view=laptop`);
  await dev.page.getByText("No stories on this laptop").waitFor();
  await dev.button("Spiked").click();
  await rowOf(dev).waitFor();

  const ben = await atTheDesk("ben");
  await ben.button("Spiked").click();
  await rowOf(ben).click();
  await ben.button("Bring it back").click();
  await stateIs(ana, /^Draft/);
  await everyNodeLists("q=zebras", "draft");
});

test("bringing a story back does not lift a spike that its editor had not seen", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  ben.proxy.cut();
  await ben.button("Spike").click();
  await ana.button("Spike").click();
  await ana.button("Bring it back").click();
  await ana.says("Saved");

  ben.proxy.mend();

  for (const tab of [ana, ben]) await stateIs(tab, /^Spiked by ben$/);
  await everyNodeLists("state=spiked", "spiked");
});

test("only an editor's spike counts, and one that is not saved holds up no other edit", async () => {
  const ana = await arrive("ana");
  await ana.paste("Keep this.");
  const dev = await (await new ScriptedMachine(tokenOf("dev"), cluster.node(1).url).tab()).open(
    story,
  );
  await expect.poll(() => dev.shown).toBe("Keep this.");

  dev.story.annotate("spike", false);
  dev.story.setField("state" as "slug", "spiked");
  dev.story.setState("spiked");
  dev.type(" And this.", dev.shown.length);

  await ana.shows("Keep this. And this.");
  await everyNodeLists("q=keep+and", "draft");
  await stateIs(ana, /^Draft/);

  await ana.button("Spike").click();
  await everyNodeLists("", null);
  dev.story.setState("ready");
  await expect.poll(() => dev.story.unsaved).toBe(0);
  await stateIs(ana, /^Spiked by ana$/);
});

test("a spiked story stays on the desk while clients can use it", async () => {
  const ana = await arrive("ana");
  await ana.paste("A hoax.");
  await ana.button("Wire").click();
  await ana.button("Sign off…").click();
  await ana.button("Send to the wire").click();
  await ana.button("Kill").waitFor();

  await ana.button("Spike").click();
  await ana.page.getByRole("dialog", { name: "This story is on the wire" }).waitFor();
  await ana.button("Spike it anyway").click();

  await ana.page.getByText("It is still on the wire").waitFor();
  await everyNodeLists("", "spiked");
  await ana.button("Update…").click();
  await ana.page.getByRole("dialog").getByText("This story is spiked.").waitFor();
  await ana.press("Escape");
  await ana.button("Kill").click();
  await ana.page.getByLabel("Reason").fill("A hoax");
  await ana.button("Send the kill").click();
  await everyNodeLists("", null);
});
