import { setImmediate as nextTurn } from "node:timers/promises";
import { expect, test, vi } from "vitest";
import type { LaptopContext } from "../../src/laptop/laptop-context";
import { SpareWriter } from "../../src/laptop/store/spare-writer";
import type { SpareWrite } from "../../src/laptop/store/storage";
import type { UnsavedEdits } from "../../src/laptop/store/unsaved-edits";
import { LaptopFixture } from "./support/laptop-fixture";
import { Line, Machine, pause } from "./support/machine";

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
      () => ({ header: {} as SpareWrite["header"], batches, timesSetAside: 0 }),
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

test("so they do in a story that was opened under the lock", async () => {
  const machine = new Machine();
  await dieUnderLock(machine, { isLockedAtOpening: true });

  expect(await textInNewTab(machine), "her keys").toBe("Not guilty");
});

test("a tab that was already open finds them", async () => {
  const machine = new Machine();
  const survivor = await machine.offlineTab();
  await survivor.open("budget");
  await dieUnderLock(machine);

  expect(await survivor.storage.headers("unsaved"), "left to send").toHaveLength(1);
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
