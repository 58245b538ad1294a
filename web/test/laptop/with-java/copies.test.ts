import { randomUUID } from "node:crypto";
import { expect, test, vi } from "vitest";
import { Client } from "../../../src/client/client";
import { Cluster } from "../../browser/support/cluster";
import { sharedCluster } from "../../browser/support/shared-cluster";
import { Machine } from "../support/machine";

const cluster = new Cluster(sharedCluster().dir);
const { url } = cluster.node(0);
const [reporter] = cluster.tokens(["ivo"], "--role", "reporter");
const [chief] = cluster.tokens(["chief"], "--role", "editor");
const until = (check: () => unknown) => vi.waitFor(check, { timeout: 30_000 });

async function put(path: string, body: string): Promise<void> {
  const headers = { Authorization: `Bearer ${chief}` };
  const answer = await fetch(`${url}/api/stories/${path}`, { method: "PUT", headers, body });
  expect(answer.status, await answer.text()).toBe(200);
}

const restrict = (id: string) => put(`${id}/access`, '{"users": {"chief": "manage"}}');

test("`upToDate` waits for what was saved before this open, though another is live", async () => {
  const tab = await new Machine(reporter, url).tab();
  const client = new Client(tab.laptop);
  const id = randomUUID();
  await client.upToDate(await client.open(id));
  tab.line.silence();
  await put(`${id}/text`, "Not guilty.");

  const again = await client.open(id);
  await client.upToDate(again);

  expect(again.text()).toBe("Not guilty.");
});

test("a program's copy is erased when a node denies it the story", async () => {
  const machine = new Machine(reporter, url);
  const id = randomUUID();
  await put(`${id}/text`, "Our source is Vera.");
  const before = new Client((await machine.tab()).laptop);
  await before.upToDate(await before.open(id));
  await before.stop();
  await restrict(id);

  const denied = new Client((await machine.tab()).laptop);
  await expect(denied.upToDate(await denied.open(id))).rejects.toThrow("no access");
  await denied.stop();

  expect((await (await machine.offlineTab()).open(id)).shown).toBe("");
});

test("stories that are refused keep their edits, and keep no other's from being sent", async () => {
  const machine = new Machine(reporter, url);
  const refused = Array.from({ length: 18 }, () => `a-${randomUUID()}`);
  const verdict = `b-${randomUUID()}`;
  const offline = await machine.offlineTab();
  for (const id of refused) (await offline.open(id)).type("x");
  // Storage lists the story with most unsaved steps last.
  (await offline.open(verdict)).type("Guilty.");
  await offline.laptop.stop();
  for (let at = 0; at < refused.length; at += 3)
    await Promise.all(refused.slice(at, at + 3).map(restrict));

  const { laptop } = await machine.tab();

  await until(async () => {
    const unsent = (await laptop.stories()).filter(({ unsaved }) => unsaved > 0);
    expect(unsent.map(({ id }) => id).sort()).toEqual(refused.sort());
  });
});

test("a closed story's failure to store others' words is not held against the storage", async () => {
  const id = randomUUID();
  await put(`${id}/text`, "Guilty.");
  const { laptop, storage } = await new Machine(reporter, url).tab();
  storage.beforeWrite = () => Promise.reject(new DOMException("", "QuotaExceededError"));
  const story = await laptop.open(id);
  await until(() => expect(laptop.storageFailure).toBe("its storage is full"));

  story.close();

  await until(() => expect(laptop.storageFailure).toBeUndefined());
});
