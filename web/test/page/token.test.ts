import "fake-indexeddb/auto";
import { IDBFactory } from "fake-indexeddb";
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { readTokenChange, writeTokenChange } from "../../src/page/durable-token";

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

test.each(Object.entries({ fails: failOnce, "is slow": stallOnce }))(
  "a crash does not undo a sign-out if IndexedDB %s",
  async (_, fault) => {
    expect(await tokenAfterACrash(fault), "after the crash").toBeUndefined();
  },
);

const failAlways = () =>
  vi.spyOn(indexedDB, "open").mockImplementation(() => {
    throw new DOMException("The disk failed", "UnknownError");
  });

test("a sign-out is not called finished while IndexedDB fails, and is stored once that works", async () => {
  await (await openTab()).keepToken("ana");
  const fault = failAlways();
  await (await openTab()).keepToken(undefined);
  const tab = await openTab();
  await vi.advanceTimersByTimeAsync(600_000);
  expect([tab.currentToken(), tab.isTokenDurable()]).toEqual([undefined, false]);

  fault.mockRestore();
  const stored = new Promise<void>(tab.onTokenDurable);
  await vi.advanceTimersByTimeAsync(60_000);
  await stored;

  expect(tab.isTokenDurable()).toBe(true);
  expect((await readTokenChange())?.token).toBeUndefined();
});

test("a write that was held up does not replace a later sign-out", async () => {
  await writeTokenChange({ token: undefined, serial: 2 });

  await writeTokenChange({ token: "ana", serial: 1 });

  expect(await readTokenChange()).toEqual({ token: undefined, serial: 2 });
});

/** The sign-out is in IndexedDB alone. */
async function signOutAndCrash(): Promise<void> {
  const tab = await openTab();
  await tab.keepToken("ana");
  const onDisk = new Map(local);
  await tab.keepToken(undefined);
  for (const [key, value] of onDisk) local.set(key, value);
}

test("a crash does not undo a sign-out if IndexedDB is slow afterwards", async () => {
  await signOutAndCrash();
  const open = indexedDB.open.bind(indexedDB);
  const held = {} as IDBOpenDBRequest;
  vi.spyOn(indexedDB, "open").mockReturnValueOnce(held);
  vi.resetModules();
  const tab = await import("../../src/page/token");
  const atStart = tab.recoverToken().then(tab.currentToken);

  await vi.advanceTimersByTimeAsync(14_000);
  const opening = open("quillhouse.sign-in");
  opening.onsuccess = (event) => Object.assign(held, { result: opening.result }).onsuccess?.(event);

  expect(await atStart).toBeUndefined();
});

test("nor if IndexedDB cannot be read afterwards, and she can then sign in without it", async () => {
  await signOutAndCrash();
  failAlways();

  const tab = await openTab();
  expect(tab.currentToken(), "after the crash").toBeUndefined();

  await tab.keepToken("ana");
  expect((await openTab()).currentToken()).toBe("ana");
});
