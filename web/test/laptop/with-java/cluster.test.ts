import { randomBytes, randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import fc from "fast-check";
import { beforeEach, expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { type Clock, type Network, type Story, webSockets } from "../../../src/laptop";
import { systemClock } from "../../../src/laptop/clock";
import { browserNetwork } from "../../../src/laptop/connection/browser-network";
import { ownPath } from "../../../src/laptop/connection/network";
import { ReplyTag } from "../../../src/laptop/protocol/reply";
import { Cluster } from "../../browser/support/cluster";
import { JavaLaptop } from "../../browser/support/java-laptop";
import { sharedCluster } from "../../browser/support/shared-cluster";
import { Line, Machine, unsignedToken } from "../support/machine";
import { PausableClock } from "../support/pausable-clock";

const { dir, tokens } = sharedCluster();
const cluster = new Cluster(dir);
const LOAD_BALANCER = "http://desk.invalid";

let id: string;
beforeEach(() => {
  id = randomUUID();
});

const until = (check: () => unknown) => vi.waitFor(check, { timeout: 30_000, interval: 5 });
const machineOf = (user: string, node = 0) => new Machine(tokens[user], cluster.node(node).url);
const saved = ({ story }: { story: Story }) =>
  until(() => expect([story.unsaved, story.live]).toEqual([0, true]));

async function savedText(story = id): Promise<string> {
  const headers = { authorization: `Bearer ${tokens.ana}` };
  const response = await fetch(`${cluster.node(0).url}/api/stories/${story}/text`, { headers });
  if (response.status === 404) return "";
  return Buffer.from(await response.arrayBuffer()).toString();
}

async function typing(machine: Machine, line?: Line, clock?: Clock) {
  const tab = await machine.tab(line, { clock });
  const editor = await tab.open(id);
  editor.type("Markets");
  await saved(editor);
  return { tab, editor };
}

/** Behind a load balancer no laptop is steered to a home, so each dial is a sign of distrust. */
async function typingBehindLoadBalancer(real = systemClock) {
  const line = new Line((url) => (url === LOAD_BALANCER ? cluster.node(0).url : url));
  // A laptop is right to distrust a node that takes 40 ms, as one on a busy machine may.
  const clock = new PausableClock(real, 39);
  const typed = await typing(new Machine(tokens.ana, LOAD_BALANCER), line, clock);
  clock.release();
  return typed;
}

test("a tab hears of a large reply part by part, so that a slow line does not look dead", async () => {
  const writer = await (await machineOf("ben").tab()).open(id);
  writer.type(randomBytes(30_000).toString("base64"));
  await saved(writer);
  const sockets = browserNetwork(
    webSockets(WebSocket as unknown as typeof globalThis.WebSocket, ownPath),
    systemClock,
  );
  let parts = 0;
  const network: Network = (url, receiver) =>
    sockets(url, {
      onPartOfMessage: () => parts++,
      onMessage: (message) => receiver.onMessage(message),
      onClosed: () => receiver.onClosed(),
    });

  const reader = await (await machineOf("ana").tab(undefined, { network })).open(id);

  await until(() => expect(reader.story.text()).toBe(writer.shown));
  expect(parts).toBeGreaterThan(10);
});

test("a TypeScript laptop and a Java laptop that type at once end with the same story", async () => {
  const java = new JavaLaptop(cluster);
  onTestFinished(() => java.stop());
  await java.call("start", { token: tokens.ben, servers: [cluster.node(1).url] });
  await java.call("open", { story: id });
  const ana = await (await machineOf("ana").tab()).open(id);
  const keys = ["\ufeff", "a", "😀", "e\u0301", "שלום", "\r\n"];

  for (let i = 0; i < 300; i++) {
    const text = keys[i % keys.length] as string;
    ana.type(text, i % 20 === 0 ? 0 : undefined);
    if (i % 6 === 1) ana.delete(ana.shown.length - 1, ana.shown.length);
    await java.call("type", { story: id, text, ...(i % 30 === 0 && { at: -1 }) });
  }

  await saved(ana);
  await until(async () => {
    expect(await java.call("digest", { story: id })).toMatchObject({ unsaved: 0 });
    expect((await java.call("text", { story: id })).text).toBe(ana.shown);
  });
  expect(await savedText()).toBe(ana.shown);
});

test("40,000 offline edits merge in slices with a long story, and a reload keeps it all", async () => {
  const machine = machineOf("ana");
  const { tab, editor: ana } = await typing(machine);
  const ben = await (await machineOf("ben", 1).tab()).laptop.open(id);
  await until(() => expect(ben.text()).toBe("Markets"));
  tab.line.cut();
  for (let i = 0; i < 40_000; i++) ana.story.insert((i * 7_919) % ana.story.length, "a");
  ana.shown = ana.story.text();
  ben.insert(7, "Prices fell again. ".repeat(50_000));
  await saved({ story: ben });
  const slices: number[] = [];
  const progress: number[] = [];
  // As the editor does. Otherwise a second bulk merge gives each of its thousands of changes.
  ben.joinChangesOutside(() => []);
  ben.onChange((changes) => slices.push(changes.length));
  ana.story.onStatus(() => progress.push(ana.story.progress ?? 1));

  tab.line.mend();

  await saved(ana);
  await until(() => expect(ben.length).toBe(990_007));
  expect(Math.max(...slices)).toBeLessThan(600);
  expect(progress.some((part) => 0.3 < part && part < 0.7)).toBe(true);
  expect(ana.shown === ben.text() && ana.shown === (await savedText())).toBe(true);
  await tab.laptop.stop();
  const { story } = await (await machine.offlineTab()).open(id);
  expect([story.text() === ana.shown, story.unsaved]).toEqual([true, 0]);
});

test("an acknowledged edit is not reported saved until it is also stored", async () => {
  const { tab, editor } = await typing(machineOf("ana"));
  let finishWriting = () => {};
  const writing = new Promise<void>((resolve) => {
    finishWriting = resolve;
  });
  tab.storage.beforeWrite = () => writing;

  editor.type(" fall");

  await until(async () => expect(await savedText()).toBe("Markets fall"));
  expect(editor.story.unsaved).toBe(5);
  finishWriting();
  await saved(editor);
});

test("any tab sends what a crashed tab left, without opening its stories", async () => {
  const machine = machineOf("ana");
  const { laptop } = await machine.tab();
  await until(() => expect(laptop.node).toBeDefined());
  const doomed = await machine.offlineTab();
  const ids = Array.from({ length: 20 }, (_, i) => `${id}-${i}`);
  for (const each of ids) {
    const editor = await doomed.open(each);
    editor.type(each);
    await until(() => expect(editor.story.unstored).toBe(0));
  }

  await doomed.crash();

  await until(async () =>
    expect((await laptop.stories()).filter(({ unsaved }) => unsaved > 0)).toEqual([]),
  );
  expect(await Promise.all(ids.map((each) => savedText(each)))).toEqual(ids);
});

test("edits that were once acknowledged are sent again to a cluster that lacks them", async () => {
  const machine = machineOf("ana");
  const tab = await machine.offlineTab();
  (await tab.open(id)).type("Markets");
  await tab.laptop.stop();
  await (await machine.offlineTab()).storage.write(id, (header) => {
    for (const counts of Object.values(header?.tallies ?? {})) counts.acknowledged = counts.stored;
    return header && { header: { ...header, unsaved: 0 }, removeBelow: 0, entries: [] };
  });

  await (await machine.tab()).open(id);

  await until(async () => expect(await savedText()).toBe("Markets"));
});

/** A machine whose log has "Markets" saved and damaged, and " fall" unsaved behind it. */
async function damagedMachine(): Promise<Machine> {
  const machine = machineOf("ana");
  const { tab, editor } = await typing(machine);
  tab.line.cut();
  editor.type(" fall");
  await tab.laptop.stop();
  const entries = [{ number: 0, batches: [Uint8Array.of(9)] }];
  const { storage } = await machine.offlineTab();
  await storage.write(id, (header) => header && { header, removeBelow: 0, entries });
  return machine;
}

test("unsaved edits behind a damaged entry are saved once a node has filled the gap", async () => {
  const machine = await damagedMachine();

  const again = await machine.tab();
  const reopened = await again.open(id);

  await saved(reopened);
  expect([reopened.shown, await savedText()]).toEqual(["Markets fall", "Markets fall"]);
  expect(again.laptop.storageFailure).toContain("cannot be read");
});

test("they are saved too if the gap is filled while the log is being read", async () => {
  const tab = await (await damagedMachine()).offlineTab();
  const editor = await tab.open(id);
  tab.storage.beforeRead = () => until(() => expect(editor.story.live).toBe(true)).then(() => {});

  tab.line.mend();

  await saved(editor);
  expect(await savedText()).toBe("Markets fall");
});

test("edits outlast a token that expires, and are saved with the next", async () => {
  const [token] = cluster.tokens(["ana"], "--role", "editor", "--valid-for", "3s");
  const tab = await machineOf("ana").tab(undefined, { token });
  const editor = await tab.open(id);
  editor.type("Markets");
  await until(() => expect(tab.laptop.rejection).toBeDefined());
  editor.type(" fall");

  tab.laptop.renew(tokens.ana as string);

  await saved(editor);
  expect([tab.laptop.rejection, await savedText()]).toEqual([undefined, "Markets fall"]);
});

test("the rejection of an old token is not taken for the answer to a new one", async () => {
  const { tab, editor } = await typingBehindLoadBalancer();

  tab.laptop.renew(unsignedToken("ana"));
  tab.laptop.renew(tokens.ana as string);
  editor.type(" fall");

  await saved(editor);
  expect([tab.laptop.rejection, await savedText()]).toEqual([undefined, "Markets fall"]);
});

test("a reader's edits are refused and kept, and saved once she is a reporter", async () => {
  const tab = await machineOf("rui").tab();
  const editor = await tab.open(id);
  editor.type("Markets");
  await until(() => expect(editor.story.refusal).toMatchObject({ retryable: false }));

  tab.laptop.renew(cluster.tokens(["rui"], "--role", "reporter")[0] as string);

  await saved(editor);
  expect([editor.story.refusal, await savedText()]).toEqual([undefined, "Markets"]);
});

test("tabs that type through cuts, silences and crashes all end with every stored key", async () => {
  const act = fc.record({
    does: fc.constantFrom(
      "type",
      "type",
      "type",
      "type",
      "wait",
      "cut",
      "mend",
      "silence",
      "crash",
    ),
    who: fc.nat(2),
    at: fc.nat(),
  });
  await fc.assert(
    fc.asyncProperty(fc.array(act, { minLength: 60, maxLength: 120 }), async (acts) => {
      id = randomUUID();
      const shared = machineOf("ana");
      const machines = [shared, shared, machineOf("ben", 1)];
      const arrive = async (machine: Machine) => {
        const tab = await machine.tab();
        return { machine, tab, editor: await tab.open(id), typed: [] as string[] };
      };
      const writers = await Promise.all(machines.map(arrive));
      const promised: string[] = [];

      for (const [i, { does, who, at }] of acts.entries()) {
        const { machine, tab, editor, typed } = writers[who] as (typeof writers)[number];
        if (does === "type") {
          typed.push(String.fromCharCode(0x4e00 + i));
          editor.type(typed.at(-1) as string, at % (editor.shown.length + 1));
        } else if (does === "wait") await sleep(at % 60);
        else if (does !== "crash") tab.line[does]();
        if (editor.story.unstored === 0) promised.push(...typed.splice(0));
        if (does === "crash") writers[who] = await tab.crash().then(() => arrive(machine));
      }
      for (const { tab } of writers) tab.line.mend();

      for (const { editor } of writers) await saved(editor);
      await until(async () => {
        const text = await savedText();
        expect(writers.map(({ editor }) => editor.shown)).toEqual([text, text, text]);
      });
      const text = await savedText();
      promised.push(...writers.flatMap(({ typed }) => typed));
      expect(promised.filter((key) => !text.includes(key))).toEqual([]);
      await Promise.all(writers.map(({ tab }) => tab.crash()));
    }),
    { numRuns: Math.ceil(Number(process.env.RUNS ?? 150) / 25), endOnFailure: true },
  );
});

test("a laptop whose node goes silent moves to another", async () => {
  const { tab, editor } = await typing(machineOf("ana"));

  tab.line.route = (url) => (url === cluster.node(0).url ? "lost" : url);
  tab.line.silence();
  editor.type(" fall");

  await saved(editor);
  await until(() => expect(tab.laptop.node).not.toBe(cluster.node(0).name));
  expect(await savedText()).toBe("Markets fall");
});

test("a laptop that hears its only node, but is not heard, dials that node again", async () => {
  const machine = machineOf("ana");
  const line = new Line((url) => (url === machine.url ? url : "refused"));
  const { editor } = await typing(machine, line);

  line.stallUpward();
  editor.type(" fall");

  await saved(editor);
  expect(await savedText()).toBe("Markets fall");
});

test("a laptop that starts while its own node is down finds those that it heard of before", async () => {
  const machine = machineOf("ana");
  await (await typing(machine)).tab.laptop.stop();

  const tab = await machine.tab(new Line((url) => (url === machine.url ? "refused" : url)));

  await saved(await tab.open(id));
});

test("behind a load balancer it dials the same address until a node answers", async () => {
  const backends = [cluster.node(1).url, "lost", "refused", cluster.node(2).url];
  const line = new Line((url) =>
    url === LOAD_BALANCER ? (backends.shift() ?? cluster.node(2).url) : "lost",
  );
  const { tab, editor } = await typing(new Machine(tokens.ana, LOAD_BALANCER), line);

  line.silence();
  editor.type(" fall");

  await saved(editor);
  expect(await savedText()).toBe("Markets fall");
  await until(() => expect(tab.laptop.node).toBe(cluster.node(2).name));
});

test("a tab whose timers sleep stays on its node, and still saves and follows", async () => {
  const sleepy: Clock = {
    ...systemClock,
    schedule: (millis, task) => systemClock.schedule(millis > 0 ? 60_000 : 0, task),
  };
  const { tab, editor } = await typingBehindLoadBalancer(sleepy);
  const ben = await (await machineOf("ben", 1).tab()).open(id);
  await saved(ben);

  for (const key of " fall sharply today") {
    ben.type(key);
    await sleep(key === " " ? 1_000 : 10);
  }

  await until(() => expect(editor.shown).toBe("Markets fall sharply today"));
  expect(tab.line.opens).toBe(1);
});

test("others see a selection, then the caret that follows typing, and then that it has gone", async () => {
  const { tab, editor: ana } = await typing(machineOf("ana"));
  const { story } = await (await machineOf("ben", 1).tab()).open(id);
  const selections = () =>
    story
      .people()
      .map(({ user, anchor, head }) => [user, story.positionOf(anchor), story.positionOf(head)]);
  story.here(0, 0);

  ana.story.here(1, 4);
  await until(() => expect(selections()).toEqual([["ana", 1, 4]]));
  ana.type("😀!", 2);
  await until(() => expect(selections()).toEqual([["ana", 5, 5]]));
  ana.delete(4, 5);
  await until(() => expect(selections()).toEqual([["ana", 4, 4]]));
  ana.story.here(7, 7);
  await until(() => expect(selections()).toEqual([["ana", 7, 7]]));
  await tab.laptop.stop();
  await until(() => expect(selections()).toEqual([]));
});

/** Text that takes over two bytes a character, however it is packed. */
function noise(length: number): string {
  return Array.from({ length }, () => String.fromCharCode(0x4e00 + Math.random() * 0x4000)).join(
    "",
  );
}

test("an upload that breaks off saves nothing, and goes on at the node that has its parts", async () => {
  const paste = noise(1_000_000);
  const line = new Line();
  // A second or two after an open, a node may advise a move, which can come before any part is confirmed.
  line.droppedTag = ReplyTag.NEARER;
  const { tab, editor } = await typing(machineOf("ana"), line);
  line.cutWhen = () => line.sentBytes > 1_600_000;

  editor.type(paste);
  await until(() => expect(tab.laptop.node).toBeUndefined());
  expect(await savedText()).toBe("Markets");
  const sentBefore = line.sentBytes;
  line.mend();

  await saved(editor);
  expect((await savedText()) === `Markets${paste}`).toBe(true);
  expect(line.sentBytes - sentBefore).toBeLessThan(1_600_000);
});

test("a download that breaks off shows none of a paste, in that tab, another, or after a reload", async () => {
  const paste = noise(300_000);
  const { editor: writer } = await typing(machineOf("ben"));
  const machine = machineOf("ana");
  const tab = await machine.tab();
  const reader = await tab.open(id);
  await until(() => expect(reader.shown).toBe("Markets"));
  const other = await (await machine.offlineTab()).open(id);
  tab.line.cut();
  writer.type(paste);
  await saved(writer);

  tab.line.mend();
  tab.line.cutWhen = () => tab.line.receivedBytes > 400_000;
  await until(() => expect(tab.line.receivedBytes).toBeGreaterThan(400_000));
  reader.type("!", 0);
  await until(() => expect(other.shown).toBe("!Markets"));
  expect(reader.shown).toBe("!Markets");
  expect((await (await machine.offlineTab()).open(id)).shown).toBe("!Markets");

  tab.line.mend();
  await until(() => expect(other.shown.length).toBeGreaterThan("!Markets".length));
  expect([reader, other].map(({ shown }) => shown === `!Markets${paste}`)).toEqual([true, true]);
});

test("a story that is closed and opened again goes on under its author, so a run stays whole", async () => {
  const { tab, editor } = await typing(machineOf("ana"));
  await until(() => expect(editor.story.unstored).toBe(0));
  editor.story.close();

  const again = await tab.open(id);
  await saved(again);
  again.type(" fall");

  expect(again.story.text()).toBe("Markets fall");
  expect(again.story.counts().size).toBe(1);
});
