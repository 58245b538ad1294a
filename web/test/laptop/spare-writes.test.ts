import { expect, onTestFinished, test, vi } from "vitest";
import { IndexedDbStorage, restoreSpareWrites } from "../../src/laptop";
import { systemClock } from "../../src/laptop/clock";
import { issuerOf } from "../../src/laptop/token";
import { knownBug } from "../known-bug";
import { type Editor, Line, Machine, pause, type Tab } from "./support/machine";

const until = (check: () => unknown) => vi.waitFor(check, { timeout: 20_000, interval: 1 });
const stored = ({ story }: Editor) => until(() => expect(story.unstored).toBe(0));
const kept = ({ story }: Editor) => until(() => expect(story.unkept).toBe(0));
const noSpareWrites = ({ storage }: Tab) =>
  until(async () => expect(await storage.spareWrites()).toEqual([]));

/** Opens the story under the author that every other clone has. */
function openAsClone(tab: Tab): Promise<Editor> {
  const drawing = vi.spyOn(crypto, "getRandomValues").mockImplementationOnce((bytes) => bytes);
  const opening = tab.open("budget");
  drawing.mockRestore();
  return opening;
}

/** Ana stores `first`, and then types two more words while her writes wait for the lock. */
async function lockedOut(machine: Machine, first: string) {
  const tab = await machine.offlineTab();
  const editor = await openAsClone(tab);
  if (first) editor.type(first);
  await stored(editor);
  const resume = pause(tab, "beforeWrite");
  for (const word of ["not ", "guilty"]) {
    editor.type(word);
    await kept(editor);
  }
  expect(editor.story.unstored).toBe(10);
  const crash = () => {
    const crashing = tab.crash();
    resume();
    return crashing;
  };
  return { tab, editor, resume, crash };
}

test.each(["He is ", ""])(
  "keys after '%s' that wait for the lock outlive a crash, and count as unsaved",
  async (first) => {
    const machine = new Machine();
    await (await lockedOut(machine, first)).crash();

    const tab = await machine.offlineTab();

    const text = `${first}not guilty`;
    await until(async () =>
      expect(await tab.laptop.stories()).toMatchObject([{ opening: text, unsaved: text.length }]),
    );
    const { story } = await tab.open("budget");
    expect([story.text(), story.unsaved, story.unstored]).toEqual([text, text.length, 0]);
    await noSpareWrites(tab);
  },
);

test("a tab that gets the lock in the end leaves no spare writes", async () => {
  const { tab, editor, resume } = await lockedOut(new Machine(), "He is ");

  resume();

  await stored(editor);
  await noSpareWrites(tab);
});

test("spare writes that are restored while their tab is alive are there once", async () => {
  const machine = new Machine();
  const { editor, resume } = await lockedOut(machine, "He is ");
  const other = await machine.offlineTab();
  await noSpareWrites(other);

  editor.type(".");
  await kept(editor);
  await restoreSpareWrites(other.storage);
  resume();
  editor.type(".");
  await stored(editor);

  const { story } = await (await machine.offlineTab()).open("budget");
  expect([story.text(), story.unsaved]).toEqual(["He is not guilty..", 18]);
});

test("a tab that stays offline shows the keys that a closed tab left in spare writes", async () => {
  const machine = new Machine();
  let skippedMillis = 0;
  const clock = { ...systemClock, epochMillis: () => Date.now() + skippedMillis };
  const other = await machine.tab(new Line(() => "refused"), { clock });
  await noSpareWrites(other);
  const editor = await other.open("budget");
  await (await lockedOut(machine, "He is ")).crash();

  skippedMillis = 60_000;

  await until(() => expect(editor.shown).toBe("He is not guilty"));
});

test("a sign-out that could not restore spare writes keeps the story that they build on", async () => {
  const machine = new Machine();
  const storage = new IndexedDbStorage(machine.storageName);
  onTestFinished(() => storage.close());
  const { crash } = await lockedOut(machine, "He is ");
  await crash();
  // As if a node had acknowledged all that the log has.
  await storage.write("budget", (header) => {
    return header && { header: { ...header, unsaved: 0 }, removeBelow: 0, entries: [] };
  });

  await storage.eraseSaved(issuerOf(machine.token));

  await restoreSpareWrites(storage);
  expect((await (await machine.offlineTab()).open("budget")).shown).toBe("He is not guilty");
});

test("spare writes do not bring back edits that were set aside", async () => {
  const machine = new Machine();
  const other = await machine.offlineTab();
  await noSpareWrites(other);
  const { story } = await other.open("budget");
  const { crash } = await lockedOut(machine, "He is ");
  await crash();
  expect(await story.setAside({ has: () => true })).toBe(true);

  await restoreSpareWrites(other.storage);

  expect((await other.storage.read("budget", 0)).batches).toEqual([]);
  await noSpareWrites(other);
});

test("nor are they joined to a twin's steps with the same ids", async () => {
  const machine = new Machine();
  const other = await machine.offlineTab();
  await noSpareWrites(other);
  const twin = await openAsClone(other);
  await (await lockedOut(machine, "")).crash();
  twin.type("Is ");
  await stored(twin);

  await restoreSpareWrites(other.storage);

  expect((await (await machine.offlineTab()).open("budget")).shown).toBe("Is ");
});

knownBug(
  "a tab that opens the story meanwhile keeps its keys too",
  /keys in no write/,
  async () => {
    const tab = await new Machine().offlineTab();
    tab.storage.beforeRead = () => Promise.reject(new Error("its storage does not answer"));
    const editor = await tab.open("budget");
    const resume = pause(tab, "beforeWrite");

    editor.type("not guilty");

    await vi
      .waitFor(() => expect(editor.story.unkept, "keys in no write").toBe(0), { timeout: 2_000 })
      .finally(resume);
  },
);

knownBug(
  "spare writes outlive another tab's rebase of a cloned laptop's story",
  /lost keys/,
  async () => {
    const machine = new Machine();
    const storage = new IndexedDbStorage(machine.storageName);
    onTestFinished(() => storage.close());
    await (await lockedOut(machine, "He is ")).crash();
    // What a rebase leaves if it withdraws nothing.
    await storage.write("budget", (header) => {
      const replaced = header && { ...header, timesSetAside: 1, replacement: { withdrawn: [] } };
      return replaced && { header: replaced, removeBelow: 0, entries: [] };
    });

    await restoreSpareWrites(storage);

    const { shown } = await (await machine.offlineTab()).open("budget");
    expect(shown, "lost keys").toBe("He is not guilty");
  },
);
