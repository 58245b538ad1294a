import "fake-indexeddb/auto";
import { randomUUID } from "node:crypto";
import fc from "fast-check";
import { afterEach, expect, test, vi } from "vitest";
import { IndexedDbStorage } from "../../src/laptop";
import { Database } from "../../src/laptop/store/database";
import type { LogHeader } from "../../src/laptop/store/storage";
import { Author, encodeBatch, Replica } from "../../src/text";
import { knownBug } from "../known-bug";
import { Machine } from "./support/machine";

const BLANK: LogHeader = {
  id: "budget",
  slug: "",
  headline: "",
  opening: "",
  changedAtMillis: 0,
  unsaved: 0,
  edition: 1,
  next: 0,
  compactedBelow: 0,
  tallies: {},
};

afterEach(() => vi.restoreAllMocks());

/** Appends one byte. The header's slug lists every byte that the log should have. */
function append(storage: IndexedDbStorage, byte: number, compacts: boolean, unsaved: number) {
  return storage.write("budget", (header = BLANK) => {
    const { next, slug, compactedBelow } = header;
    const removeBelow = compacts && next - 1 > compactedBelow ? next - 1 : 0;
    const entries = [{ number: next, batches: [Uint8Array.of(byte)] }];
    if (removeBelow > 0)
      entries.push({
        number: removeBelow - 1,
        batches: [Uint8Array.from(Buffer.from(slug.slice(0, -1)))],
      });
    const revised = {
      next: next + 1,
      slug: slug + String.fromCharCode(byte),
      compactedBelow: Math.max(compactedBelow, removeBelow),
      unsaved: header.unsaved + unsaved,
    };
    return { header: { ...header, ...revised }, entries, removeBelow };
  });
}

test("however long tabs stop between transactions, a log has each write once, and no unsaved one is erased", async () => {
  const { transact } = Database.prototype;
  const acts = fc.array(fc.constantFrom("saved", "saved", "compact", "erase", "unsaved"), {
    maxLength: 8,
    size: "max",
  });
  await fc.assert(
    fc.asyncProperty(
      fc.array(acts, { minLength: 3, maxLength: 3 }),
      fc.infiniteStream(fc.nat(12)),
      async (tabs, stops) => {
        vi.spyOn(Database.prototype, "transact").mockImplementation(async function (
          this: Database,
          mode,
          request,
        ) {
          for (let turns = stops.next().value === 0 ? 300 : 0; turns > 0; turns--)
            await new Promise(setImmediate);
          return transact.call(this, mode, request);
        });
        const user = randomUUID();
        const unsaved: string[] = [];
        let byte = 65;

        await Promise.all(
          tabs.map(async (own) => {
            const storage = new IndexedDbStorage(user);
            for (const act of own) {
              if (act === "unsaved") unsaved.push(String.fromCharCode(byte));
              if (act === "erase") await storage.eraseSaved("");
              else await append(storage, byte++, act === "compact", Number(act === "unsaved"));
            }
            storage.close();
          }),
        );

        const reader = new IndexedDbStorage(user);
        const { header, batches } = await reader.read("budget", 0);
        reader.close();
        const found = Buffer.concat(batches).toString();
        expect(found).toBe(header?.slug ?? "");
        expect(unsaved.filter((it) => !found.includes(it))).toEqual([]);
        expect(new Set(found).size).toBe(found.length);
      },
    ),
    { numRuns: Number(process.env.RUNS ?? 300) },
  );
});

/** Every record of a machine's database, with bytes as text. */
async function dumpOf({ storageName }: Machine): Promise<string> {
  const stores = ["logs", "heads", "entries", "notes"] as const;
  const database = new Database(`quillhouse/${storageName}`, { stores, upgrade() {} });
  const all = await database.transact("readonly", (store) =>
    stores.map((it) => store(it).getAll()),
  );
  database.close();
  return JSON.stringify(
    all.map(({ result }) => result),
    (_, value) =>
      ArrayBuffer.isView(value) ? new TextDecoder().decode(value as Uint8Array) : value,
  );
}

test.each(["at once", "by the next list of stories, if its tab died halfway"])(
  "an erased copy's words leave storage %s",
  async (when) => {
    const machine = new Machine();
    const { story } = await (await machine.offlineTab()).open("trial");
    story.insert(0, "Jane Doe gave evidence.");
    story.setField("slug", "Jane Doe");
    await story.store();
    expect(await dumpOf(machine)).toContain("Jane Doe");
    if (when !== "at once") {
      const { transact } = Database.prototype;
      let writes = 0;
      vi.spyOn(Database.prototype, "transact").mockImplementation(function (
        this: Database,
        mode,
        request,
      ) {
        const isDead = mode === "readwrite" && ++writes > 1;
        return isDead ? Promise.reject(new Error("died")) : transact.call(this, mode, request);
      });
    }

    expect(await story.setAside(story.version())).toBe(true);
    vi.restoreAllMocks();
    if (when !== "at once") await (await machine.offlineTab()).laptop.stories();

    expect(await dumpOf(machine)).not.toContain("Jane Doe");
  },
);

knownBug(
  "a tab of 0.3.0 can use its storage after another tab has the new editor",
  /VersionError/,
  async () => {
    const machine = new Machine();
    const openAsTheOldTab = () =>
      new Promise<void>((resolve, reject) => {
        const opening = indexedDB.open(`quillhouse/${machine.storageName}`, 2);
        opening.onupgradeneeded = () => {
          opening.result
            .createObjectStore("logs", { autoIncrement: true })
            .createIndex("copy", "copy");
          opening.result.createObjectStore("heads").createIndex("unsaved", "header.unsaved");
          for (const name of ["entries", "notes"]) opening.result.createObjectStore(name);
        };
        opening.onsuccess = () => resolve(opening.result.close());
        opening.onerror = () => reject(new Error(opening.error?.name));
      });
    await openAsTheOldTab();

    await (await machine.offlineTab()).open("budget");

    await openAsTheOldTab();
  },
);

test("keys that browser storage 1 had only in spare writes are kept, and leave that database", async () => {
  const machine = new Machine();
  const ana = Author.of("ana", "5".repeat(16));
  const replica = new Replica();
  const [first, spare] = ["He is ", "not guilty"].map((words) =>
    encodeBatch([replica.insert(ana, replica.length, words, 0)]),
  );
  const headerWith = (stored: number) => ({
    ...BLANK,
    next: 1,
    unsaved: stored,
    tallies: { [ana.nonce]: { stored, acknowledged: 0 } },
  });
  const create = async (name: string, fill: (database: IDBDatabase) => void) => {
    const opening = indexedDB.open(`${name}/${machine.storageName}`, 1);
    opening.onupgradeneeded = () => fill(opening.result);
    await new Promise((resolve) => opening.addEventListener("success", resolve));
    opening.result.close();
  };
  await create("quillhouse", (database) => {
    database.createObjectStore("covers", { keyPath: "id" }).put(headerWith(6));
    database.createObjectStore("batches").put(first, ["budget", 0, 0]);
    database.createObjectStore("notes");
  });
  await create("quillhouse.spare", (database) =>
    database.createObjectStore("writes", { keyPath: ["writer", "number"] }).put({
      writer: "a tab",
      number: 0,
      header: headerWith(16),
      timesSetAside: 0,
      batches: [spare],
    }),
  );

  const tabs = [await machine.offlineTab(), await machine.offlineTab()];
  const editors = await Promise.all(tabs.map((tab) => tab.open("budget")));

  for (const { story } of editors)
    expect([story.text(), story.unsaved]).toEqual(["He is not guilty", 16]);
  const spares = new Database(`quillhouse.spare/${machine.storageName}`, {
    stores: ["writes"],
    upgrade() {},
  });
  expect((await spares.transact("readonly", (store) => store("writes").count())).result).toBe(0);
});
