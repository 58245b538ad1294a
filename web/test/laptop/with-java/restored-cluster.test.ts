import { randomUUID } from "node:crypto";
import { beforeEach, expect, inject, test, vi } from "vitest";
import { Author, type Network } from "../../../src/laptop";
import { Remakes, spellNotes } from "../../../src/laptop/recovery/remakes";
import type { LogHeader } from "../../../src/laptop/store/storage";
import { issuerOf } from "../../../src/laptop/token";
import { Cluster } from "../../browser/support/cluster";
import { type Editor, Line, Machine, pause, type Tab } from "../support/machine";

const { dir, tokens } = inject("cluster");
const { url } = new Cluster(dir).node(0);
const until = (check: () => unknown) => vi.waitFor(check, { timeout: 60_000, interval: 5 });
const saved = ({ story }: Editor) =>
  until(() => expect([story.unsaved, story.live]).toEqual([0, true]));

/**
 * A restore is staged on the way to the cluster: what laptops call `id` is one story there before it,
 * and another after it.
 */
let id: string;
let idAtCluster: string;
let tabs: Tab[];
let backup: Tab;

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
  tabs.push(tab);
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

async function remove(editor: Editor, words: string): Promise<void> {
  await until(() => expect(editor.shown).toContain(words));
  const at = editor.shown.indexOf(words);
  editor.delete(at, at + words.length);
  await saved(editor);
}

async function putAsScript(text: string): Promise<void> {
  const headers = { authorization: `Bearer ${tokens.dev}`, "content-type": "text/plain" };
  const address = `${url}/api/stories/${idAtCluster}/text`;
  const tag = (await fetch(address, { method: "HEAD", headers })).headers.get("etag");
  const put = {
    method: "PUT",
    headers: tag ? { ...headers, "if-match": tag } : headers,
    body: text,
  };
  expect((await fetch(address, put)).status).toBe(200);
}

/** Every tab is offline afterwards. */
async function restore(): Promise<void> {
  for (const { line } of tabs) line.cut();
  idAtCluster = randomUUID();
  backup.line.mend();
  await until(async () => expect(await savedText()).toBe("Verdict: ."));
}

async function expectAgreement(text: string, ...editors: (Editor & { tab: Tab })[]): Promise<void> {
  for (const { tab } of editors) tab.line.mend();
  await until(async () => {
    expect(await savedText()).toBe(text);
    for (const { shown, story } of editors)
      expect([shown, story.text(), story.unsaved, story.live]).toEqual([text, text, 0, true]);
  });
}

beforeEach(async () => {
  [id, idAtCluster, tabs] = [randomUUID(), randomUUID(), []];
  const cleo = await arrive("cleo");
  await typeAfter(cleo, "", "Verdict: .");
  backup = cleo.tab;
  backup.line.cut();
});

test("words typed after a script's lost edit are unsaved, survive a sign-out, and come back", async () => {
  const ana = await arrive("ana");
  await putAsScript("Tally 😀. Verdict: .");
  await typeAfter(ana, "😀. Verdict: ", "guilty 😀");
  ana.story.setField("slug", "TRIAL");
  ana.story.section("headline").insert(0, "Guilty");
  const caret = ana.story.caretAt(ana.shown.indexOf("ilty"));
  await saved(ana);
  await until(async () => {
    expect(await ana.tab.laptop.stories()).toMatchObject([{ headline: "Guilty", unsaved: 0 }]);
  });
  await restore();

  ana.tab.line.mend();
  await until(async () => expect(await ana.tab.storage.headers("unsaved")).toHaveLength(1));
  ana.tab.line.cut();
  await ana.tab.storage.eraseSaved(issuerOf(ana.machine.token));
  const { story } = await (await ana.machine.offlineTab()).open(id);
  expect([story.text(), story.unsaved]).toEqual(["Tally 😀. Verdict: guilty 😀.", 15]);

  await expectAgreement("Verdict: guilty 😀.", ana);
  expect(ana.story.positionOf(caret)).toBe("Verdict: gu".length);
  const { story: bens } = await arrive("ben");
  expect([bens.field("slug"), bens.field("headline")]).toEqual(["TRIAL", "Guilty"]);
  expect(story.isSetAside).toBe(true);
  const reloaded = (await arrive("ana", ana.machine)).story;
  expect([reloaded.text(), reloaded.leftOut?.words]).toEqual([ana.shown, "Tally 😀. "]);
  await until(async () => expect(await ana.tab.storage.headers("unsaved")).toEqual([]));
});

test("a colleague who returns later puts his words back where they were", async () => {
  const [ana, ben, anasOther] = [await arrive("ana"), await arrive("ben"), await arrive("ana")];
  await typeAfter(ben, "Verdict: ", "he is surely ");
  await typeAfter(ana, "surely ", "guilty of theft");
  await remove(ben, "theft");
  await typeAfter(ben, "guilty of ", "fraud");
  ben.tab.line.cut();
  await remove(ana, "surely ");
  await typeAfter(ana, "he is ", "not ");
  await typeAfter(ana, "Verdict: ", "so ");
  await until(() => expect(anasOther.shown).toBe("Verdict: so he is not guilty of fraud."));
  await restore();

  await expectAgreement("Verdict: so not guilty of .", ana);

  await expectAgreement("Verdict: so he is not guilty of fraud.", ben, ana);
  await expectAgreement("Verdict: so he is not guilty of fraud.", anasOther, ben, ana);
});

test("a recovery that crosses with the lost edits leaves the words once", async () => {
  const [ana, ben, anasOther] = [await arrive("ana"), await arrive("ben"), await arrive("ana")];
  await typeAfter(ben, "Verdict: ", "not ");
  await typeAfter(ana, "not ", "guilty");
  await until(() => expect(anasOther.shown).toBe("Verdict: not guilty."));
  ben.tab.line.cut();
  await restore();
  const stop = ana.story.onChange(() => ana.tab.line.cut());
  ana.tab.line.mend();
  await until(() => expect(ana.shown).toBe("Verdict: guilty."));
  stop();

  await expectAgreement("Verdict: not guilty.", ben, anasOther);

  await expectAgreement("Verdict: not guilty.", ana, ben, anasOther);
});

test("the later of two recoveries that crossed puts the words in order", async () => {
  const [ana, ben] = [await arrive("ana"), await arrive("ben")];
  await putAsScript("Tally. Verdict: .");
  await typeAfter(ben, "Tally. Verdict: ", "not ");
  await typeAfter(ana, "not ", "guilty ");
  await typeAfter(ben, "guilty ", "at all");
  await restore();
  const stops = [ana, ben].map(({ story, tab }) => {
    tab.line.mend();
    return story.onChange(() => tab.line.cut());
  });
  await until(() => {
    expect([ana.shown, ben.shown]).toEqual(["Verdict: guilty .", "Verdict: not at all."]);
  });
  for (const stop of stops) stop();
  await expectAgreement("Verdict: guilty .", ana);
  ana.tab.line.cut();

  await expectAgreement("Verdict: not guilty at all.", ben);
});

test("of two tabs, one brings the words back", async () => {
  const one = await arrive("ana");
  const other = await arrive("ana", one.machine);
  await putAsScript("Tally. Verdict: .");
  await typeAfter(one, "Tally. Verdict: ", "guilty");
  await typeAfter(other, "guilty", " as charged");
  await restore();

  for (const { tab } of [one, other]) tab.line.mend();
  await until(() => expect(one.story.isSetAside).not.toBe(other.story.isSetAside));

  const reloaded = await arrive("ana", one.machine);
  await expectAgreement(
    "Verdict: guilty as charged.",
    one.story.isSetAside ? other : one,
    reloaded,
  );
});

test("a story that nobody opens again survives a sign-out, and its words come back", async () => {
  const ana = await arrive("ana");
  await putAsScript("Tally. Verdict: .");
  await typeAfter(ana, "Tally. Verdict: ", "guilty");
  await ana.tab.laptop.stop();
  await restore();
  const line = new Line(() => "refused");
  const { laptop, storage } = await ana.machine.tab(line, { network: renaming(line) });
  await storage.write(id, (header) => {
    return header && { header: { ...header, issuer: "the old one" }, removeBelow: 0, entries: [] };
  });

  await storage.eraseSaved(issuerOf(ana.machine.token));
  line.mend();

  await until(async () => expect(await savedText()).toBe("Verdict: guilty."));
  await laptop.stop();
});

const tokenOfAnotherDesk = `.${btoa(JSON.stringify({ sub: "ana", iss: "another" }))}.`;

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
  tab.laptop.renew(tokenOfAnotherDesk);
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
  offline.laptop.renew(tokenOfAnotherDesk);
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
    offline.laptop.renew(tokenOfAnotherDesk);
    expect((await offline.open(id)).shown).toBe("This is a rehearsal. Verdict: .");
  },
);

test.each([
  ["open", false],
  ["closed", true],
])("unsaved edits to another desk's story that is %s are kept and not sent", async (_, closes) => {
  const { tab, connect, machine } = await arriveFrom({ issuer: "another", deskId: "another desk" });
  tab.laptop.renew(tokenOfAnotherDesk);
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
  offline.laptop.renew(tokenOfAnotherDesk);
  const { story } = await offline.open(id);
  expect([story.text(), story.unsaved]).toEqual(["Offline. This is a rehearsal. Verdict: .", 9]);
});

test("a colleague's notes are not all read again whenever he adds one", async () => {
  const [ana, ben] = [await arrive("ana"), await arrive("ben")];
  const steps = { author: Author.of("dev", "0".repeat(16)), from: 0, to: 1 };
  const [body = ""] = spellNotes([{ steps, fate: "left-out", step: 0 }]);
  const readings = vi.spyOn(Remakes.prototype, "notesBy");

  for (let sent = 1; sent <= 20; sent++) {
    ben.story.annotate(body, false);
    await until(() => expect(ana.story.annotations).toHaveLength(sent));
  }
  const anas = readings.mock.calls.filter(
    ([user], index) =>
      user === "ana" && (readings.mock.contexts[index] as Remakes).notes.length > 0,
  );
  readings.mockRestore();

  // She reads them after each reconnection, which a busy machine may cause.
  expect(anas.length).toBeLessThan(20);
});

test("keys that are not yet stored when another tab recovers are saved once, in their place", async () => {
  const ana = await arrive("ana");
  await putAsScript("Tally. Verdict: .");
  await typeAfter(ana, "Tally. Verdict: ", "he is very guilty");
  const beside = await arrive("ana", ana.machine);
  await restore();
  const resume = pause(ana.tab, "beforeWrite");
  const resumeReading = pause(ana.tab, "beforeRead");
  const at = ana.shown.indexOf("very ");
  ana.delete(at, at + 5);
  ana.type("not ", at);
  const caret = ana.story.caretAt(at + 4);

  await expectAgreement("Verdict: he is very guilty.", beside);
  resume();
  resumeReading();
  await until(() => expect(ana.story.unstored === 0 || ana.story.isSetAside).toBe(true));

  expect(ana.story.unstored, "stranded keys").toBe(0);
  const { story } = await (await ana.machine.offlineTab()).open(id);
  expect([story.text(), story.leftOut?.words]).toEqual(["Verdict: he is not guilty.", "Tally. "]);
  expect(ana.story.positionOf(caret)).toBe("Verdict: he is not ".length);
  await expectAgreement("Verdict: he is not guilty.", ana, beside);
});
