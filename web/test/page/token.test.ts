import "fake-indexeddb/auto";
import { IDBFactory } from "fake-indexeddb";
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { readTokenChange } from "../../src/page/durable-token";
import { knownBug } from "../known-bug";

const local = new Map<string, string>();

/** Each tab has modules of its own, and shares both kinds of storage. */
async function openTab() {
  vi.resetModules();
  const tab = await import("../../src/page/token");
  await tab.recoverToken();
  return tab;
}

beforeEach(() => {
  local.clear();
  vi.useFakeTimers({ toFake: ["setTimeout", "Date"] });
  vi.stubGlobal("indexedDB", new IDBFactory());
  vi.stubGlobal("addEventListener", () => {});
  vi.stubGlobal("localStorage", {
    getItem: (key: string) => local.get(key) ?? null,
    setItem: (key: string, value: string) => local.set(key, value),
    removeItem: (key: string) => local.delete(key),
  });
});

afterEach(() => {
  vi.useRealTimers();
  vi.unstubAllGlobals();
});

/** The next use of IndexedDB never ends. */
const stallOnce = () => vi.spyOn(indexedDB, "open").mockReturnValueOnce({} as IDBOpenDBRequest);

test("a sign-in that waited for the disk does not undo a later sign-out in another tab", async () => {
  const [slow, other] = [await openTab(), await openTab()];
  stallOnce();
  const signingIn = slow.keepToken("ana");
  vi.advanceTimersByTime(1_000);
  await other.keepToken(undefined);

  vi.advanceTimersByTime(1_000);
  await signingIn;

  expect(slow.currentToken()).toBeUndefined();
  expect(local.get("quillhouse.token")).toBeUndefined();
});

test("a sign-out that missed the disk does not leave her token there for the next person", async () => {
  const tab = await openTab();
  await tab.keepToken("ana");
  stallOnce();
  const signingOut = tab.keepToken(undefined);
  vi.advanceTimersByTime(2_000);
  await signingOut;

  await openTab();

  expect((await readTokenChange())?.token).toBeUndefined();
});

test("signing in and out works without IndexedDB", async () => {
  vi.stubGlobal("indexedDB", undefined);

  await (await openTab()).keepToken("ana");
  const tab = await openTab();
  expect(tab.currentToken()).toBe("ana");

  await tab.keepToken(undefined);
  expect((await openTab()).currentToken()).toBeUndefined();
});

/** Ana signs out, and the browser dies before local storage has written that. Who is signed in next? */
async function tokenAfterACrash(fault: () => unknown): Promise<string | undefined> {
  const tab = await openTab();
  await tab.keepToken("ana");
  const onDisk = new Map(local);
  fault();
  const signingOut = tab.keepToken(undefined);
  if (fault === stallOnce) vi.advanceTimersByTime(2_000);
  await signingOut;
  expect(tab.currentToken()).toBeUndefined();

  for (const [key, value] of onDisk) local.set(key, value);
  return (await openTab()).currentToken();
}

const failOnce = () =>
  vi.spyOn(indexedDB, "open").mockImplementationOnce(() => {
    throw new DOMException("The disk failed", "UnknownError");
  });

test("a crash does not undo a sign-out", async () => {
  expect(await tokenAfterACrash(() => {})).toBeUndefined();
});

for (const [how, fault] of Object.entries({ fails: failOnce, "is slow": stallOnce })) {
  knownBug(
    `a crash does not undo a sign-out if IndexedDB ${how}`,
    /after the crash.*'ana'/,
    async () => {
      expect(await tokenAfterACrash(fault), "after the crash").toBeUndefined();
    },
  );
}
