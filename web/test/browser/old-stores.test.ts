import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { beforeAll, describe, expect, onTestFinished, test } from "vitest";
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
} from "../old-stores/stores";
import { Cluster, LAUNCHER } from "./support/cluster";
import { Machine } from "./support/fixtures";
import { JavaLaptop } from "./support/java-laptop";
import { claimPorts } from "./support/ports";

beforeAll(async () => {
  const claim = await claimPorts(FIRST_PORT, 1);
  return () => claim.close();
}, 310_000);

function unpack(release: string) {
  const dir = mkdtempSync(join(tmpdir(), "quillhouse-stores-"));
  onTestFinished(() => rmSync(dir, { recursive: true, maxRetries: 5 }));
  execFileSync("tar", ["-xzf", archiveOf(release), "-C", dir]);
  const stores = storesIn(dir);
  const answers: Answers = JSON.parse(readFileSync(stores.answers, "utf8"));
  return { dir, stores, answers };
}

function start(dir: string): Cluster {
  const cluster = new Cluster(dir);
  // `cluster.json` names the folder in which the stores were written.
  for (const node of cluster.nodes) node.config = join(dir, "nodes", node.name, "node.json");
  const stop = runNodes(cluster);
  onTestFinished(() => stop("SIGKILL"));
  return cluster;
}

const tokenOf = (cluster: Cluster, user: string, role: string) =>
  cluster.command("token", "--user", user, "--role", role);

async function expectEverything(cluster: Cluster, answers: Answers): Promise<void> {
  const editor = new Api(tokenOf(cluster, "eve", "editor"));
  for (const [story, stored] of Object.entries(answers.stories))
    expect(await editor.story(story), story).toMatchObject(stored);
  expect((await editor.send("stories/storm/text")).status, "the archived story").toBe(403);

  const customer = new Api(tokenOf(cluster, "customer", "wire"));
  const sent = [...Object.keys(answers.usable).map((path) => basename(path)), answers.kill];
  await expect.poll(async () => (await customer.feed()).ids).toEqual(expect.arrayContaining(sent));
  expect((await customer.feed()).ids).not.toContain(answers.embargoed);
  for (const [path, words] of Object.entries(answers.usable))
    expect(await customer.text(`${path}/text`)).toBe(words);

  for (const [story, [, time]] of Object.entries(EMBARGOES)) {
    const id = answers.stories[story]?.signOffs[0]?.id;
    if (!id) continue;
    const item = JSON.parse(await editor.text(`stories/${story}/sign-offs/${id}/ninjs`));
    expect(Date.parse(item.embargoedUntil), story).toBe(Date.parse(time));
    // A restore holds them, which makes it 410.
    const { status } = await customer.send(`stories/${story}/sign-offs/${id}/text`);
    expect(status).toBe(basename(cluster.dir) === "restored" ? 410 : 403);
  }

  const { signOffs } = JSON.parse(await editor.text("stories/rates/sign-offs"));
  const audit = cluster.command("audit", "--story", "rates").split("\n");
  // Only the release that stored "far-off" kept an audit, and so has a time of its own.
  const at = answers.stories["far-off"] ? expect.any(String) : signOffs[0].signedAt;
  expect(audit.map((line) => JSON.parse(line))).toContainEqual(
    expect.objectContaining({ action: "sign-off", at }),
  );

  // The old release left its log of puts in this story.
  const tally = "stories/tally/text";
  const headers = { "If-Match": String((await editor.send(tally)).headers.get("ETag")) };
  await editor.text(tally, { method: "PUT", headers, body: "Lee 140\nRuiz 98\n" });
  expect(await editor.text(tally)).toBe("Lee 140\nRuiz 98\n");
}

async function expectListsAndPurchases(cluster: Cluster): Promise<void> {
  const as = (user: string, role: string) => new Api(tokenOf(cluster, user, role));
  expect(await as("ana", "reporter").text("stories/inquiry/text")).toBe(RESTRICTED_WORDS);
  expect((await as("ben", "editor").send("stories/inquiry/text")).status).toBe(404);
  expect(await as("ben", "editor").text("stories/litres/html")).toContain("10<sup>6</sup>");

  const gazette = as("gazette", "wire");
  const bought = async () => {
    const { items } = JSON.parse(await gazette.text("wire"));
    return items.flatMap((it: { story: string; words: unknown }) => (it.words ? it.story : []));
  };
  await expect.poll(bought).toEqual(["litres"]);
}

test("50,000 archivings of f886e63a move into files, and stay in force", {
  timeout: 180_000,
}, async () => {
  const { stores, answers } = unpack("f886e63a");
  const fileOf = (node: string) => join(stores.cluster, "nodes", node, "data", "orders.json");
  for (const node of ["n1", "n2"]) {
    const { orders } = JSON.parse(readFileSync(fileOf(node), "utf8"));
    for (let n = 0; n < 50_000; n++) {
      orders[`successor/old-${n}`] = { epochSeconds: 1, value: `old-${n}.2` };
      orders[`origin/old-${n}.2`] = { epochSeconds: 1, value: `old-${n}` };
    }
    writeFileSync(fileOf(node), JSON.stringify({ orders }));
  }
  const cluster = start(stores.cluster);
  await cluster.ready();
  cluster.command("cluster", "recover", "--trust-copy", "n1", "n2", "n3");

  await expectEverything(cluster, answers);
  const editor = new Api(tokenOf(cluster, "eve", "editor"));
  const write = await editor.send("stories/old-49999/text", { method: "PUT", body: "Reopened." });
  expect(write.status).toBe(403);
  for (const node of ["n1", "n2"])
    expect(readFileSync(fileOf(node), "utf8")).not.toMatch(/successor\//);
  await expect.poll(() => readFileSync(fileOf("n3"), "utf8")).toContain("archivings/");
});

describe.each(["dde8ae29", "a18607f3", "42f9f8a8", "f886e63a", "b618dde6"])(
  "what %s stored",
  { timeout: 180_000 },
  (release) => {
    test("opens in place, and both laptops send the edits that they had kept", async () => {
      const { stores, answers } = unpack(release);
      const cluster = start(stores.cluster);
      await cluster.ready();
      // To a node, an unpacked folder is a copy that may be old.
      cluster.command("cluster", "recover", "--trust-copy", "n1", "n2", "n3");

      await expectEverything(cluster, answers);
      if (["f886e63a", "b618dde6"].includes(release)) await expectListsAndPurchases(cluster);
      expect((await new Api(answers.revokedToken).send("stories/toll/text")).status).toBe(401);
      const resumed = await new Api(tokenOf(cluster, "customer", "wire")).send(
        `wire?cursor=${answers.cursor}`,
      );
      expect(resumed.status).toBe(200);

      const java = new JavaLaptop(cluster, stores.laptops);
      onTestFinished(() => java.stop());
      const token = tokenOf(cluster, "ana", "reporter");
      await java.call("start", { token, servers: [cluster.node(0).url] });
      const machine = await Machine.start({ storageState: stores.browser });
      const cleo = await machine.visit(`${cluster.node(0).url}/stories/verdict`);

      const merged = UNSENT_IN_BROWSER + answers.stories.verdict?.text + UNSENT_IN_JAVA;
      await cleo.shows(merged);
      await cleo.says("Saved");
      expect(await new Api(token).text("stories/verdict/text")).toBe(merged);
      await cleo.button(/^Comments/).click();
      await cleo.page.getByText(COMMENT).waitFor();
    });
  },
);

test.for([
  ["dde8ae29", "backup"],
  ["a18607f3", "backup"],
  ["42f9f8a8", "backup"],
  ["42f9f8a8", "followed"],
  ["f886e63a", "backup"],
  ["f886e63a", "followed"],
  ["b618dde6", "backup"],
  ["b618dde6", "followed"],
] as const)(
  "what %s stored is restored from its %s",
  { timeout: 180_000 },
  async ([release, kind]) => {
    const { dir, stores, answers } = unpack(release);
    // That story was written after the follower had stopped.
    if (kind === "followed") delete answers.stories.count;
    const restored = join(dir, "restored");
    execFileSync(LAUNCHER, ["init", "--dir", restored, ...NODE_OPTIONS], { stdio: "pipe" });
    expect(new Cluster(restored).command("restore", stores[kind])).toContain("rates: version 1");

    const cluster = start(restored);
    await cluster.ready();
    cluster.command("confirm", "--yes");

    await expectEverything(cluster, answers);
  },
);

test.for(["f886e63a", "b618dde6"])(
  "after the upgrade of a cluster that %s had restored, customers get no words until an admin confirms",
  {
    timeout: 180_000,
  },
  async (release) => {
    const cluster = start(unpack(release).stores.restored);
    await cluster.ready();
    cluster.command("cluster", "recover", "--trust-copy", "n1", "n2", "n3");
    const page = JSON.parse(await new Api(tokenOf(cluster, "gazette", "wire")).text("wire"));
    expect(page.items.filter((it: { words: unknown }) => it.words)).toEqual([]);
    expect(page.delayed).toBeGreaterThan(0);

    const headers = { Authorization: `Bearer ${tokenOf(cluster, "ana", "reporter")}` };
    const inquiry = `${cluster.node(0).url}/api/stories/inquiry/text`;
    await expect
      .poll(async () => (await fetch(inquiry, { headers })).text())
      .toContain("quillhouse confirm");

    const shown = cluster.command("confirm", "--yes");

    expect(shown).toContain("gazette: desks sport");
    expect(shown).toContain("inquiry: ana (write), eve (manage)");
    await expectListsAndPurchases(cluster);
  },
);

// Release 0.2 did not record what a writer had seen, so each of its suggestions opens a card.
test.each([
  ["42f9f8a8-suggestions", 2],
  ["f886e63a", 1],
  ["b618dde6", 1],
])(
  "the suggestions in %s, from a node and from a browser, are accepted with %i cards",
  async (name, cards) => {
    const { stores } = unpack(name);
    const cluster = start(stores.cluster);
    await cluster.ready();
    cluster.command("cluster", "recover", "--trust-copy", "n1", "n2", "n3");
    await new Api(tokenOf(cluster, "eve", "editor")).text("stories/mayor/text");
    const machine = await Machine.start({ storageState: stores.browser });
    const cleo = await machine.visit(`${cluster.node(0).url}/stories/mayor`);
    await cleo.says("Saved");
    await cleo.button(/^Comments/).click();

    for (const word of ["innocent", "14"]) {
      const thread = cleo.page
        .getByRole("article")
        .filter({ has: cleo.page.locator("ins", { hasText: word }) });
      await thread.locator(".outcome:not([aria-disabled]) .primary").click();
      await thread.waitFor({ state: "detached" });
    }

    await cleo.shows("The mayor is not innocent\nPolice said 14\nEnds");
    await expect.poll(() => cleo.cardCount()).toBe(cards);
  },
  180_000,
);
