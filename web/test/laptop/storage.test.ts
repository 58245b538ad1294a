import { setTimeout as sleep, setImmediate as turn } from "node:timers/promises";
import fc from "fast-check";
import { expect, test, vi } from "vitest";
import { watchStorageLag } from "../../src/page/story/storage-lag";
import { type Editor, Machine, pause, type Tab, unsignedToken } from "./support/machine";
import { openForRebases } from "./support/rebase";

const until = (check: () => unknown) => vi.waitFor(check, { timeout: 20_000, interval: 1 });
const stored = ({ story }: Editor) => until(() => expect(story.unstored).toBe(0));
const FULL = new DOMException("", "QuotaExceededError");

async function afterReload(machine: Machine): Promise<Editor> {
  return (await machine.offlineTab()).open("budget");
}

test("what is typed offline survives a crash, and is still counted as unsaved", async () => {
  const machine = new Machine();
  const tab = await machine.offlineTab();
  const editor = await tab.open("budget");
  editor.type("\ufeffTaxes 📈 rise\r\n");
  editor.delete(0, 2);
  editor.story.section("headline").insert(0, "Budget day");
  expect([editor.story.unsaved, editor.story.unstored]).toEqual([27, 27]);
  await stored(editor);
  await tab.crash();

  const { laptop } = await machine.offlineTab();

  expect(await laptop.stories()).toMatchObject([
    { id: "budget", headline: "Budget day", opening: "axes 📈 rise\r\n", unsaved: 27 },
  ]);
  const story = await laptop.open("budget");
  expect([story.text(), story.unsaved, story.unstored]).toEqual([editor.shown, 27, 0]);
});

test("storage that a newer editor has upgraded is left alone, and the reason is given", async () => {
  const machine = new Machine();
  const opening = indexedDB.open(`quillhouse/${machine.storageName}`, 99);
  await new Promise((resolve) => opening.addEventListener("success", resolve));
  opening.result.close();

  const tab = await machine.offlineTab();
  const editor = await tab.open("budget");
  editor.type("Taxes rise");

  await until(() => expect(tab.laptop.storageFailure).toContain("a newer editor"));
  expect([editor.story.text(), editor.story.unstored]).toEqual(["Taxes rise", 10]);
  expect(await indexedDB.databases()).toContainEqual({ name: opening.result.name, version: 99 });
});

test("a copy that could not be read is read again unasked, even offline", async () => {
  const machine = new Machine();
  const before = await machine.offlineTab();
  const typist = await before.open("budget");
  typist.type("not guilty");
  await stored(typist);
  await before.crash();
  const tab = await machine.offlineTab();
  tab.storage.beforeRead = () => Promise.reject(new Error("its storage does not answer"));
  const editor = await tab.open("budget");
  expect([editor.shown, editor.story.isUnread]).toEqual(["", true]);

  tab.storage.beforeRead = async () => {};

  await until(() => expect(editor.story.isUnread).toBe(false));
  expect([editor.shown, editor.story.unsaved]).toEqual(["not guilty", 10]);
  expect(tab.laptop.storageFailure).toBeUndefined();
});

test("a story that is only looked at leaves nothing behind", async () => {
  const machine = new Machine();
  const tab = await machine.offlineTab();
  await tab.open("budget");
  await tab.laptop.stop();

  expect(await (await machine.offlineTab()).laptop.stories()).toEqual([]);
});

test("two tabs with no network see each other's typing, each under its own author", async () => {
  const machine = new Machine();
  const [one, other] = [await afterReload(machine), await afterReload(machine)];

  one.type("guilty");
  other.type("pending");

  await until(() => expect([one.shown.length, other.shown]).toEqual([13, one.shown]));
  expect(one.shown).toMatch(/^(guiltypending|pendingguilty)$/);
  expect(new Set(one.story.stretches(0, 13).map(({ typed }) => typed.author)).size).toBe(2);
  expect([one.story.unsaved, other.story.unsaved]).toEqual([13, 13]);
});

test("a tab that was not notified of another's write finds it at its own next write", async () => {
  const machine = new Machine();
  const [one, other] = [await afterReload(machine), await afterReload(machine)];
  const telling = vi.spyOn(BroadcastChannel.prototype, "postMessage").mockReturnValue();
  one.type("guilty");
  await stored(one);
  telling.mockRestore();

  other.type("pending");

  await until(() => expect([one.shown.length, other.shown]).toEqual([13, one.shown]));
});

test("full storage is reported at once, and takes every edit when there is room again", async () => {
  const machine = new Machine();
  const { laptop, storage } = await machine.offlineTab();
  const story = await laptop.open("budget");
  const told = new Promise<void>((resolve) => laptop.onStatus(resolve));
  storage.beforeWrite = () => Promise.reject(FULL);

  story.insert(0, "Taxes");
  await told;
  story.insert(5, " rise");

  expect([laptop.storageFailure, story.unstored]).toEqual(["its storage is full", 10]);
  await turn();
  storage.beforeWrite = async () => {};
  await until(() => expect([laptop.storageFailure, story.unstored]).toEqual([undefined, 0]));
  expect((await afterReload(machine)).shown).toBe("Taxes rise");
});

test("a laptop whose storage cannot be opened says so, and still takes edits", async () => {
  const opening = vi.spyOn(indexedDB, "open").mockImplementation(() => {
    throw new Error("not in this window");
  });
  const machine = new Machine();
  const tab = await machine.offlineTab();
  const editor = await tab.open("budget");

  editor.type("Taxes");

  expect(tab.laptop.storageFailure).toBe("not in this window");
  opening.mockRestore();
  await stored(editor);
  expect((await afterReload(machine)).shown).toBe("Taxes");
});

test("storage that never answers is reported, and does not keep a story from opening", async () => {
  const opening = vi.spyOn(indexedDB, "open").mockReturnValue({} as IDBOpenDBRequest);
  const { laptop } = await new Machine().offlineTab();

  await laptop.open("budget");

  opening.mockRestore();
  expect(laptop.storageFailure).toBe("its storage does not answer");
});

test("while storage lags, a tab soon takes no more keys", async () => {
  const machine = new Machine();
  const tab = await machine.offlineTab();
  const editor = await tab.open("budget");
  const resume = pause(tab, "beforeWrite");
  const stop = vi.fn();
  watchStorageLag(tab.laptop, editor.story, stop);

  for (let key = 0; key < 100 && stop.mock.calls.length === 0; key++) {
    editor.type("x");
    await sleep(20);
  }
  await sleep(250);
  const crashing = tab.crash();
  resume();
  await crashing;

  const { shown } = await afterReload(machine);
  expect(editor.shown.length - shown.length, "keys that were lost").toBeLessThan(50);
});

test("storage that is emptied under an open tab gets the whole story back", async () => {
  const machine = new Machine();
  const editor = await afterReload(machine);
  editor.type("Taxes");
  await stored(editor);
  await new Promise((done) => {
    indexedDB.deleteDatabase(`quillhouse/${machine.storageName}`).onsuccess = done;
  });

  editor.type(" rise");
  await stored(editor);

  const { story } = await afterReload(machine);
  expect([story.text(), story.unsaved]).toEqual(["Taxes rise", 10]);
});

test("a tab puts its story back into emptied storage without waiting for a key", async () => {
  const machine = new Machine();
  const tab = await machine.offlineTab();
  const editor = await tab.open("budget");
  editor.type("Written on a train.");
  await stored(editor);
  // Chromium refuses to open the database while it is still clearing it.
  tab.storage.beforeRead = vi.fn().mockRejectedValueOnce(new Error("not now"));

  await new Promise((done) => {
    indexedDB.deleteDatabase(`quillhouse/${machine.storageName}`).onsuccess = done;
  });

  const { laptop } = await machine.offlineTab();
  await until(async () => expect(await laptop.stories()).toMatchObject([{ unsaved: 19 }]));
  expect((await laptop.open("budget")).text()).toBe("Written on a train.");
});

test("an afternoon's keystrokes are compacted, while another tab follows and types", async () => {
  const machine = new Machine();
  const tab = await machine.offlineTab();
  const [one, other] = [await tab.open("budget"), await afterReload(machine)];

  for (let key = 0; key < 2_300; key++) {
    const editor = key % 7 === 0 ? other : one;
    editor.type("abc"[key % 3] as string, (key * 31) % (editor.shown.length + 1));
    while (editor.story.unstored > 0) await turn();
  }

  await until(() => expect([one.shown.length, other.shown]).toEqual([2_300, one.shown]));
  expect((await tab.storage.read("budget", 0)).batches.length).toBeLessThan(1_000);
  const { story } = await afterReload(machine);
  expect([story.text(), story.unsaved]).toEqual([one.shown, 2_300]);
});

test("whatever tabs do, redo, fail at or die of, all that was reported stored is there once", async () => {
  const act = fc.record({
    does: fc.constantFrom(
      "type",
      "type",
      "type",
      "wait",
      "wait",
      "fail",
      "mend",
      "crash",
      "rebase",
    ),
    who: fc.nat(2),
    at: fc.nat(),
  });
  await fc.assert(
    fc.asyncProperty(fc.array(act, { maxLength: 60, size: "max" }), async (acts) => {
      const machine = new Machine();
      const promised: string[] = [];
      const arrive = async () => {
        const tab = await machine.offlineTab();
        return { tab, ...(await openForRebases(tab)), typed: [] as string[] };
      };
      const leave = ({ tab }: { tab: Tab }) => tab.crash();
      const writers = [await arrive(), await arrive(), await arrive()];

      for (const [i, { does, who, at }] of acts.entries()) {
        const writer = writers[who] as (typeof writers)[number];
        const { tab, editor, typed } = writer;
        if (does === "type") {
          typed.push(String.fromCharCode(0x4e00 + i));
          editor.type(typed.at(-1) as string, at % (editor.shown.length + 1));
        }
        if (does === "wait") for (let turns = at % 60; turns > 0; turns--) await turn();
        if (does === "rebase") writer.rebase();
        if (does === "fail") tab.storage.beforeWrite = () => Promise.reject(FULL);
        if (does === "mend") tab.storage.beforeWrite = async () => {};
        expect(editor.shown).toBe(editor.story.text());
        if (editor.story.unstored === 0) promised.push(...typed.splice(0), ...editor.shown);
        if (does === "crash") writers[who] = await leave(writer).then(arrive);
      }
      await Promise.all(writers.map(leave));

      const last = await arrive();
      expect(last.tab.laptop.storageFailure).toBeUndefined();
      expect(promised.filter((key) => !last.editor.shown.includes(key))).toEqual([]);
      const { shown, story } = last.editor;
      expect(new Set(shown).size, "letters that are there once").toBe(shown.length);
      expect(story.unsaved).toBe(shown.length + story.annotations.length);
      await leave(last);
    }),
    // Real timers decide the order too, so a shrunk case would not fail again.
    { numRuns: Number(process.env.RUNS ?? 150), endOnFailure: true },
  );
});

test("another user's token is not taken", async () => {
  const { laptop } = await new Machine().offlineTab();

  expect(() => laptop.renew(unsignedToken("ben"))).toThrow("the token is not ana's");
});

test("edits that are set aside leave the laptop, and no other tab puts them back", async () => {
  const machine = new Machine();
  const [one, other] = [await afterReload(machine), await afterReload(machine)];
  one.type("refused");
  await until(() => expect(other.shown).toBe("refused"));

  expect(await one.story.setAside(one.story.version())).toBe(true);

  await until(() => expect(other.story.isSetAside).toBe(true));
  const fresh = await afterReload(machine);
  expect([fresh.shown, fresh.story.unsaved, fresh.story.isSetAside]).toEqual(["", 0, false]);
  fresh.type("anew");
  await stored(fresh);
  expect((await afterReload(machine)).shown).toBe("anew");
});

test("nothing is set aside if another tab has typed since the file was made", async () => {
  const machine = new Machine();
  const [one, other] = [await afterReload(machine), await afterReload(machine)];
  one.type("refused");
  const inFile = one.story.version();
  other.type("more");
  await stored(other);

  expect(await one.story.setAside(inFile)).toBe(false);

  expect((await afterReload(machine)).shown).toMatch(/^(refusedmore|morerefused)$/);
});

test("a key that is too late for the file stays in its tab, which says so", async () => {
  const machine = new Machine();
  const tab = await machine.offlineTab();
  const [one, late] = [await afterReload(machine), await tab.open("budget")];
  one.type("refused");
  await until(() => expect(late.shown).toBe("refused"));
  tab.storage.beforeWrite = async () => void (await one.story.setAside(one.story.version()));

  late.type("!");

  await until(() => expect(tab.laptop.storageFailure).toMatch(/set this story’s edits aside/));
  expect([late.shown, late.story.unstored]).toEqual(["refused!", 1]);
  expect((await afterReload(machine)).shown).toBe("");
});

test.each([1, 2, 3])(
  "a key is stored in its place, though another tab has rebased %i times meanwhile",
  async (times) => {
    const machine = new Machine();
    const tab = await machine.offlineTab();
    const typist = await tab.open("budget");
    const idle = await openForRebases(await machine.offlineTab());
    for (const key of "He is guilty") typist.type(key);
    await until(() => expect(idle.editor.shown).toBe("He is guilty"));
    const resumers = [pause(tab, "beforeWrite"), pause(tab, "beforeRead")];
    typist.type("not ", 6);

    for (let time = 0; time < times; time++) {
      idle.rebase();
      await until(() => expect(idle.local.rebases).toHaveLength(time + 1));
    }
    for (const resume of resumers) resume();

    await stored(typist);
    expect([typist.shown, (await afterReload(machine)).shown]).toEqual([
      "He is not guilty",
      "He is not guilty",
    ]);
  },
);
