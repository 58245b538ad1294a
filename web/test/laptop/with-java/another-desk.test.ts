import { randomUUID } from "node:crypto";
import { setImmediate as turn } from "node:timers/promises";
import { beforeEach, expect, test, vi } from "vitest";
import type { Network } from "../../../src/laptop";
import type { LogHeader } from "../../../src/laptop/store/storage";
import { issuerOf } from "../../../src/laptop/token";
import { Cluster } from "../../browser/support/cluster";
import { sharedCluster } from "../../browser/support/shared-cluster";
import { type Editor, Line, Machine } from "../support/machine";

const { dir, tokens } = sharedCluster();
const { url } = new Cluster(dir).node(0);
const until = (check: () => unknown) => vi.waitFor(check, { timeout: 60_000, interval: 5 });
const saved = ({ story }: Editor) =>
  until(() => expect([story.unsaved, story.live]).toEqual([0, true]));

/**
 * A new desk is staged on the way to the cluster: what laptops call `id` is one story there before it,
 * and another after it.
 */
let id: string;
let idAtCluster: string;

function renaming({ network }: Line): Network {
  return (target, receiver) => {
    const connection = network(target, receiver);
    return {
      close: () => connection.close(),
      send(message) {
        const renamed = Buffer.from(message);
        const at = renamed.indexOf(id);
        if (at >= 0) renamed.write(idAtCluster, at);
        connection.send(new Uint8Array(renamed));
      },
    };
  };
}

async function arrive(user: string, machine = new Machine(tokens[user], url)) {
  const line = new Line();
  const tab = await machine.tab(line, { network: renaming(line) });
  const editor = await tab.open(id);
  await saved(editor);
  return Object.assign(editor, { tab, machine });
}

async function savedText(): Promise<string> {
  const headers = { authorization: `Bearer ${tokens.ana}` };
  return (await fetch(`${url}/api/stories/${idAtCluster}/text`, { headers })).text();
}

async function typeAfter(editor: Editor, before: string, text: string): Promise<void> {
  await until(() => expect(editor.shown).toContain(before));
  editor.type(text, editor.shown.indexOf(before) + before.length);
  await saved(editor);
}

beforeEach(async () => {
  [id, idAtCluster] = [randomUUID(), randomUUID()];
  const cleo = await arrive("cleo");
  await typeAfter(cleo, "", "Verdict: .");
  cleo.tab.line.cut();
});

const tokenOfUnrelatedCluster = `.${btoa(JSON.stringify({ sub: "ana", iss: "another" }))}.`;

/** Ana's browser has two stories. `id` was saved at `origin`, and the cluster has no such story. */
async function arriveFrom(origin: Pick<LogHeader, "issuer" | "deskId">) {
  const ana = await arrive("ana");
  await typeAfter(ana, "", "This is a rehearsal. ");
  const restoredId = randomUUID();
  await typeAfter(await ana.tab.open(restoredId), "", "From this desk.");
  await ana.tab.laptop.stop();
  idAtCluster = randomUUID();
  const line = new Line(() => "refused");
  const tab = await ana.machine.tab(line, { network: renaming(line) });
  const relabel = (story: string, fields: Partial<LogHeader>) =>
    tab.storage.write(story, (header) => {
      return header && { header: { ...header, ...fields }, removeBelow: 0, entries: [] };
    });
  await relabel(id, origin);
  await relabel(restoredId, { issuer: "the old one" });
  const issuer = issuerOf(ana.machine.token);

  /** One search of the storage finds both stories, so by now `id` has had its turn. */
  const connect = async () => {
    line.mend();
    await until(async () => {
      expect((await tab.storage.read(restoredId, 0)).header).toMatchObject({ issuer });
    });
  };
  return { tab, issuer, connect, machine: ana.machine };
}

test.each([
  ["names its desk", { issuer: "another", deskId: "another desk" }],
  ["is too old to name it", { issuer: "another", deskId: undefined }],
])("a new desk at the old address gets no story that %s, and it is kept", async (_, origin) => {
  const { tab, issuer, connect, machine } = await arriveFrom(origin);
  // She looks at it while the browser is offline.
  tab.laptop.renew(tokenOfUnrelatedCluster);
  const looked = await tab.open(id);
  expect(looked.story.live).toBe(false);
  looked.story.close();
  tab.laptop.renew(machine.token);

  await connect();
  await tab.storage.eraseSaved(issuer);
  await tab.laptop.stop();

  expect(await savedText()).not.toContain("rehearsal");
  const offline = await machine.offlineTab();
  expect((await offline.storage.read(id, 0)).header).toMatchObject({ issuer: "another" });
  offline.laptop.renew(tokenOfUnrelatedCluster);
  expect((await offline.open(id)).shown).toBe("This is a rehearsal. Verdict: .");
});

test("a story of another desk is not sent when it is opened, and its id can be used", async () => {
  const { tab, connect, machine } = await arriveFrom({ issuer: "another", deskId: "another desk" });
  await connect();

  const opened = await tab.open(id);
  await saved(opened);
  await typeAfter(opened, "", "Real news.");
  await tab.laptop.stop();

  expect(await savedText()).toBe("Real news.");
  const offline = await machine.offlineTab();
  expect((await offline.open(id)).shown).toBe("Real news.");
  const listed = (await offline.laptop.stories()).filter((each) => each.id === id);
  expect(listed).toMatchObject([{ opening: "Real news." }]);
});

test.each([1, 2])(
  "the desks' copies stay apart if storage fails its first %i reads",
  async (reads) => {
    const { tab, connect, machine } = await arriveFrom({
      issuer: "another",
      deskId: "another desk",
    });
    await connect();
    const read = tab.storage.read.bind(tab.storage);
    let failures = reads;
    tab.storage.read = (copy, from) =>
      copy.startsWith(id) && failures-- > 0 ? Promise.reject(new Error("busy")) : read(copy, from);

    await typeAfter(await tab.open(id), "", "Real news.");
    await tab.laptop.stop();

    expect(await savedText()).toBe("Real news.");
    const offline = await machine.offlineTab();
    offline.laptop.renew(tokenOfUnrelatedCluster);
    expect((await offline.open(id)).shown).toBe("This is a rehearsal. Verdict: .");
  },
);

test.each([
  ["open", false],
  ["closed", true],
])("unsaved edits to another desk's story that is %s are kept and not sent", async (_, closes) => {
  const { tab, connect, machine } = await arriveFrom({ issuer: "another", deskId: "another desk" });
  tab.laptop.renew(tokenOfUnrelatedCluster);
  const editor = await tab.open(id);
  editor.type("Offline. ", 0);
  await until(() => expect(editor.story.unstored).toBe(0));
  if (closes) editor.story.close();

  tab.laptop.renew(machine.token);
  await connect();
  if (!closes) expect(editor.story.refusal?.reason).toContain("another desk");
  editor.story.close();
  await typeAfter(await tab.open(id), "", "Real news.");
  await tab.laptop.stop();

  expect(await savedText()).toBe("Real news.");
  const offline = await machine.offlineTab();
  offline.laptop.renew(tokenOfUnrelatedCluster);
  const { story } = await offline.open(id);
  expect([story.text(), story.unsaved]).toEqual(["Offline. This is a rehearsal. Verdict: .", 9]);
});

/** A false receipt proves nothing, so the copy waits for Cleo. */
test("receipts outlast a compaction and a reload, and are false for another story", async () => {
  const ana = await arrive("ana");
  for (let key = 0; key < 2_100; key++) {
    ana.type(".");
    while (ana.story.unstored > 0) await turn();
  }
  await saved(ana);
  await ana.tab.laptop.stop();
  idAtCluster = randomUUID();
  const line = new Line();

  const sent: Buffer[] = [];
  const network: Network = (target, receiver) => {
    const connection = renaming(line)(target, receiver);
    return {
      close: () => connection.close(),
      send(message) {
        sent.push(Buffer.from(message));
        connection.send(message);
      },
    };
  };

  const { story } = await (await ana.machine.tab(line, { network })).open(id);

  await until(() => expect(story.refusal?.reason).toContain("awaits edits by cleo"));
  const [SHOW_RECEIPTS, RETURN] = [10, 11];
  expect(sent.some((it) => it[0] === SHOW_RECEIPTS && it.includes("cleo"))).toBe(true);
  expect(sent.some((it) => it[0] === RETURN)).toBe(true);
  expect([story.live, story.differsFromCluster]).toEqual([false, false]);
  expect(await savedText()).not.toContain("Verdict");
});

test("a copy stops for good once the node names an author whose steps differ", async () => {
  const ana = await arrive("ana");
  await typeAfter(ana, "", "Flash. ");
  await ana.tab.laptop.stop();
  idAtCluster = randomUUID();
  const line = new Line();
  const RETURNED = 24;
  // The message ends with its list of such authors, which is empty.
  const naming = (message: Uint8Array) =>
    Buffer.concat([message.subarray(0, -1), Buffer.from("\x01\x04cleo"), Buffer.alloc(8)]);
  const network: Network = (target, receiver) =>
    renaming(line)(target, {
      onMessage: (it) => receiver.onMessage(it[0] === RETURNED ? naming(it) : it),
      onClosed: (reason) => receiver.onClosed(reason),
    });

  const { story } = await (await ana.machine.tab(line, { network })).open(id);

  await until(() => expect(story.differsFromCluster).toBe(true));
  expect([story.live, story.refusal?.retryable]).toEqual([false, false]);
});
