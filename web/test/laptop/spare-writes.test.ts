import { setImmediate as nextTurn } from "node:timers/promises";
import { expect, test, vi } from "vitest";
import type { LaptopContext } from "../../src/laptop/laptop-context";
import { SpareWriter } from "../../src/laptop/store/spare-writer";
import type { SpareKeys, SpareWrite } from "../../src/laptop/store/storage";
import type { UnsavedEdits } from "../../src/laptop/store/unsaved-edits";
import { LaptopFixture } from "./support/laptop-fixture";
import { Line, lockLogs, Machine, pause } from "./support/machine";

test.each(["after", "during"])(
  "a colleague's batch is kept again, if it was dropped %s its spare write and the log lacks it",
  async (when) => {
    const clock = new LaptopFixture();
    let spares: SpareWrite[] = [];
    const storage = {
      keepSpareWrite: async (write: SpareWrite) => void spares.push(write),
      async dropSpareWrites(_: string, below: number) {
        spares = spares.filter(({ number }) => number >= below);
      },
    };
    const [first, colleagues, second] = [Uint8Array.of(1), Uint8Array.of(2), Uint8Array.of(3)];
    let [batches, typed, stored] = [[first, colleagues], 1, 0];
    const whenStored = () => {
      const keys = typed;
      return () => stored >= keys;
    };
    const writer = new SpareWriter(
      { storage, clock } as unknown as LaptopContext,
      {
        whenStored,
        get unstored() {
          return typed - stored;
        },
      } as UnsavedEdits,
      (isNew) => ({
        header: {} as SpareWrite["header"],
        batches: batches.filter(isNew),
        timesSetAside: 0,
      }),
    );
    writer.onTyped();
    clock.pass(250);
    if (when === "after") await nextTurn();
    stored = 1;
    writer.onWritten();
    await nextTurn();

    [batches, typed] = [[colleagues, second], 2];
    writer.onTyped();
    clock.pass(250);

    expect(spares.flatMap((write) => write.batches)).toEqual([colleagues, second]);
  },
);

/** A tab types while its writes to the log hang, and dies 250 ms later. */
async function dieUnderLock(machine: Machine, { isLockedAtOpening = false } = {}) {
  const clock = new LaptopFixture();
  const tab = await clock.tab(machine);
  const keep = vi.spyOn(tab.storage, "keepSpareWrite");
  if (isLockedAtOpening) tab.storage.beforeRead = () => Promise.reject(new Error("no answer"));
  const release = pause(tab, "beforeWrite");
  (await tab.open("budget")).type("Not guilty");
  await nextTurn();
  clock.pass(250);
  await Promise.all(keep.mock.results.map(({ value }) => value));
  const crashed = tab.crash();
  release();
  await crashed;
}

async function textInNewTab(machine: Machine): Promise<string> {
  return (await (await machine.offlineTab()).open("budget")).story.text();
}

test("keys outlive a crash under a lock on storage", async () => {
  const machine = new Machine();
  await dieUnderLock(machine);

  expect(await textInNewTab(machine)).toBe("Not guilty");
});

test("keys outlive a crash in a story that was opened under a lock on storage", async () => {
  const machine = new Machine();
  await dieUnderLock(machine, { isLockedAtOpening: true });

  expect(await textInNewTab(machine), "her keys").toBe("Not guilty");
});

test("a tab that is open and offline shows the keys of one that died under a lock on storage", async () => {
  const machine = new Machine();
  const survivor = await (await machine.offlineTab()).open("budget");

  await dieUnderLock(machine);

  await expect.poll(() => [survivor.shown, survivor.story.unsaved]).toEqual(["Not guilty", 10]);
});

test("a tab knows of a dead tab's keys while a lock keeps them out of the log, and until it has them", async () => {
  const machine = new Machine();
  const tab = await machine.offlineTab();
  const { story } = await tab.open("budget");
  const release = pause(tab, "beforeRead");
  const seen = new Set<string>();
  tab.laptop.onStatus(() => seen.add(`${tab.laptop.spareKeys.length} spare, ${story.unsaved}`));
  await dieUnderLock(machine);
  const unlock = await lockLogs(machine);

  await expect.poll(() => tab.laptop.spareKeys).toMatchObject([{ story: "budget" }]);
  unlock();
  release();

  await expect.poll(() => tab.laptop.spareKeys).toEqual([]);
  expect([...seen].at(-1)).toBe("0 spare, 10");
});

test("keys whose log was replaced are offered with the words around them, until the user removes them", async () => {
  const machine = new Machine();
  const clock = new LaptopFixture();
  const doomed = await clock.tab(machine);
  const typist = await doomed.open("budget");
  typist.type("He is guilty, she said.");
  await expect.poll(() => typist.story.unstored).toBe(0);
  const resumers = [pause(doomed, "beforeWrite"), pause(doomed, "beforeRead")];
  const { story } = await (await machine.offlineTab()).open("budget");
  expect(await story.setAside(story.version())).toBe(true);
  for (const [i, key] of [..."not "].entries()) typist.type(key, 6 + i);
  typist.delete(16, 26);
  const keep = vi.spyOn(doomed.storage, "keepSpareWrite");
  clock.pass(250);
  await Promise.all(keep.mock.results.map(({ value }) => value));
  const crashed = doomed.crash();
  for (const resume of resumers) resume();
  await crashed;

  const { laptop, storage } = await machine.offlineTab();

  await expect.poll(() => laptop.spareKeys).toMatchObject([{ story: "budget", isStranded: true }]);
  const [keys] = laptop.spareKeys as [SpareKeys];
  expect(keys.words.split("\n\n")).toEqual([
    "Typed:\nnot ",
    "Deleted some text.",
    "After those edits, this part of the body read:\nHe is not guilty.",
  ]);
  await storage.eraseSaved("");
  expect(await storage.spareKeys(), "after a sign-out").toHaveLength(1);
  await laptop.discardSpareKeys(keys);
  expect([laptop.spareKeys, await storage.spareKeys()]).toEqual([[], []]);
});

test("keys of a story that was opened under the lock stay out of another desk's copy", async () => {
  const tokenAt = (iss: string) => `.${btoa(JSON.stringify({ sub: "ana", iss }))}.`;
  const machine = new Machine(tokenAt("this desk"));
  const earlier = await machine.tab(new Line(() => "refused"), { token: tokenAt("another") });
  await earlier.storage.rememberCluster({ issuer: "this desk", deskId: "this desk" });
  (await earlier.open("budget")).type("A rehearsal");
  await earlier.laptop.stop();

  await dieUnderLock(machine, { isLockedAtOpening: true });

  expect(await textInNewTab(machine)).toBe("Not guilty");
});
