import { type Database, isKeyTaken, type Stores } from "./database";
import type { LogHeader, Revision, Storage } from "./storage";

/** Begins a log. Of a copy's logs, the first that is not erased counts. */
export interface Founding {
  copy: string;
  log: string;
}

/** A log as one write left it. Its key is `[log, turn]`, and the highest turn counts. */
export interface Head {
  log: string;
  turn: number;
  /** Undefined if the log is erased, which is final. */
  header: LogHeader | undefined;
  /** The id of the newest entry. */
  last: string | undefined;
  /** The id of the compacted entry, which stands in for all up to its number. */
  compacted: string | undefined;
}

/** Its key is `[log, number, id]`. It counts only if a head leads to it. */
export interface Entry {
  id: string;
  number: number;
  previous: string | undefined;
  batches: readonly Uint8Array[];
}

interface Found {
  log: string;
  /** Undefined until the first write. */
  head: Head | undefined;
  batches: Uint8Array[];
}

/**
 * Stories' logs in IndexedDB, as records that are only ever added, and removed once a later one
 * covers them.
 *
 * A tab reads a head, adds its entries, and then adds the next head. IndexedDB refuses a second
 * record with that key, so of two tabs exactly one has its turn, and the other tries again. Each
 * transaction is committed as soon as it is made, so a tab that freezes holds up no other. What such
 * a tab adds much later is behind a higher turn, or in a log that is gone, and is never read.
 */
export class Logs {
  readonly #database: Database;
  /** The log that each copy had when it was last read. */
  readonly #known = new Map<string, string>();

  constructor(database: Database) {
    this.#database = database;
  }

  async read(copy: string, from: number): ReturnType<Storage["read"]> {
    const found = await this.#find(copy, from);
    return { header: found?.head?.header, batches: found?.batches ?? [] };
  }

  async write(copy: string, revise: Parameters<Storage["write"]>[1]): ReturnType<Storage["write"]> {
    for (;;) {
      const found = await this.#find(copy, Infinity);
      const revision = revise(found?.head?.header);
      if (!revision || (found && (await this.#append(found, revision)))) return revision?.header;
      if (!found)
        await this.#database.transact("readwrite", (store) =>
          store("logs").add({ copy, log: drawId() }),
        );
    }
  }

  async headers(which: "all" | "unsaved"): Promise<LogHeader[]> {
    if (which === "all") {
      const all = await this.#all();
      // The tab that emptied it did not live to remove its words.
      for (const { head, heads } of all)
        if (head?.header?.isEmptied && heads > 1)
          this.#removeCovered(head, head.header.compactedBelow);
      return all.flatMap(({ head }) => head?.header ?? []);
    }
    // The index also has heads that a later one has replaced.
    const heads = await this.#database.transact("readonly", (store) =>
      store("heads").index("unsaved").getAll(IDBKeyRange.lowerBound(1)),
    );
    const copies = new Set<string>(heads.result.map(({ header }) => header.id));
    const latest = await Promise.all([...copies].map((copy) => this.read(copy, Infinity)));
    return latest.flatMap(({ header }) => (header?.unsaved ? header : []));
  }

  /** Erases each log whose header, if it has one, is accepted, unless a write comes first. */
  async erase(isUnwanted: (header: LogHeader) => boolean): Promise<void> {
    for (const { key, copy, log, head } of await this.#all()) {
      if (head?.header && !isUnwanted(head.header)) continue;
      const erased = {
        log,
        turn: turnAfter(head),
        header: undefined,
        last: undefined,
        compacted: undefined,
      };
      if (!isErased(head) && !(await this.#takeTurn(copy, erased))) continue;
      await this.#database.transact("readwrite", (store) => {
        store("logs").delete(key);
        removeLog(store, log);
      });
    }
    await this.#removeStrays();
  }

  /** A copy's log, with the batches of its entries from `from` on. */
  async #find(copy: string, from: number): Promise<Found | undefined> {
    const known = this.#known.get(copy);
    const found = known && (await this.#readIfAlive(copy, known, from));
    if (found) return found;
    const foundings = await this.#database.transact("readonly", (store) =>
      foundingsOf(store, copy),
    );
    for (const { log } of foundings.result) {
      const alive = await this.#readIfAlive(copy, log, from);
      if (alive) {
        this.#known.set(copy, log);
        return alive;
      }
    }
    return undefined;
  }

  /** False if another write has come after `found`. Then nothing has changed. */
  async #append(found: Found, { header, entries, removeBelow }: Revision): Promise<boolean> {
    const { log, head: before } = found;
    const head: Head = {
      last: undefined,
      compacted: undefined,
      ...before,
      log,
      turn: turnAfter(before),
      header,
    };
    const added = entries.map(({ number, batches }) => ({
      id: drawId(),
      number,
      previous: before?.last,
      batches,
    }));
    if (removeBelow > 0) head.compacted = added.find(({ number }) => number < removeBelow)?.id;
    head.last = added.find(({ number }) => number >= removeBelow)?.id ?? head.last;
    // Apart from the head, since Firefox commits the rest of a transaction without a write that fails.
    if (added.length > 0)
      await this.#database.transact("readwrite", (store) =>
        added.map((entry) => store("entries").add(entry, [log, entry.number, entry.id])),
      );
    const hasTurn = await this.#takeTurn(header.id, head);
    if (hasTurn && removeBelow > 0) this.#removeCovered(head, removeBelow);
    if (!hasTurn)
      this.#tidy((store) =>
        added.map(({ number, id }) => store("entries").delete([log, number, id])),
      );
    return hasTurn;
  }

  /** Removes what tabs added to logs that had just been erased, and did not live to take back. */
  async #removeStrays(): Promise<void> {
    const [foundings, ...keys] = await this.#database.transact(
      "readonly",
      (store) =>
        [
          store("logs").getAll(),
          store("heads").getAllKeys(),
          store("entries").getAllKeys(),
        ] as const,
    );
    const gone = new Set(keys.flatMap(({ result }) => result.map((key) => (key as [string])[0])));
    for (const { log } of foundings.result) gone.delete(log);
    for (const log of gone)
      await this.#database.transact("readwrite", (store) => removeLog(store, log));
  }

  /** O(logs), and it reads no entry. */
  async #all(): Promise<
    (Founding & { key: IDBValidKey; head: Head | undefined; heads: number })[]
  > {
    const [keys, foundings, heads] = await this.#database.transact(
      "readonly",
      (store) =>
        [store("logs").getAllKeys(), store("logs").getAll(), store("heads").getAll()] as const,
    );
    const latest = new Map<string, { head: Head; heads: number }>();
    for (const head of heads.result)
      latest.set(head.log, { head, heads: (latest.get(head.log)?.heads ?? 0) + 1 });
    return keys.result.map((key, i) => ({
      ...foundings.result[i],
      key,
      ...(latest.get(foundings.result[i].log) ?? { head: undefined, heads: 0 }),
    }));
  }

  async #readIfAlive(copy: string, log: string, from: number): Promise<Found | undefined> {
    const [foundings, heads, entries] = await this.#database.transact(
      "readonly",
      (store) =>
        [
          foundingsOf(store, copy),
          store("heads").getAll(range(log, 0, Infinity)),
          store("entries").getAll(range(log, from, Infinity)),
        ] as const,
    );
    const head: Head | undefined = heads.result.at(-1);
    if (isErased(head) || !foundings.result.some((it) => it.log === log)) return undefined;
    return { log, head, batches: head ? batchesOf(head, entries.result) : [] };
  }

  async #takeTurn(copy: string, head: Head): Promise<boolean> {
    const { log, turn } = head;
    try {
      const [foundings, later] = await this.#database.transact("readwrite", (store) => {
        store("heads").add(head, [log, turn]);
        if (turn > 1) store("heads").delete(range(log, 0, turn - 2));
        return [
          foundingsOf(store, copy),
          store("heads").count(range(log, turn + 1, Infinity)),
        ] as const;
      });
      // The key was also free if the turn is so long past that its head has been removed.
      if (later.result === 0 && foundings.result.some((it) => it.log === log)) return true;
      this.#tidy((store) => store("heads").delete([log, turn]));
    } catch (failure) {
      if (!isKeyTaken(failure)) throw failure;
    }
    return false;
  }

  /** Removes the entries that `head` stands in for, and earlier heads, which have words of those. */
  #removeCovered({ log, turn, compacted }: Head, below: number): void {
    const kept = compacted === undefined ? [log, below] : [log, below - 1, compacted];
    this.#tidy((store) => {
      store("entries").delete(IDBKeyRange.bound([log, 0], kept, false, true));
      if (compacted !== undefined)
        store("entries").delete(IDBKeyRange.bound(kept, [log, below], true));
      if (turn > 0) store("heads").delete(range(log, 0, turn - 1));
    });
  }

  /** Removes records that nothing leads to. If that fails, a compaction or a sign-out will. */
  #tidy(remove: (store: Stores) => void): void {
    this.#database.transact("readwrite", remove).catch(() => {});
  }
}

export function drawId(): string {
  return Array.from(crypto.getRandomValues(new Uint32Array(3)), (it) => it.toString(36)).join("-");
}

function foundingsOf(store: Stores, copy: string): IDBRequest<Founding[]> {
  return store("logs").index("copy").getAll(copy);
}

function turnAfter(head: Head | undefined): number {
  return head ? head.turn + 1 : 0;
}

function isErased(head: Head | undefined): boolean {
  return !!head && !head.header;
}

/** Follows the entries back from `head`, as far as they were read. */
function batchesOf({ header, last, compacted }: Head, read: readonly Entry[]): Uint8Array[] {
  const byId = new Map<string | undefined, Entry>(read.map((entry) => [entry.id, entry]));
  const newestFirst: (Entry | undefined)[] = [];
  for (
    let entry = byId.get(last);
    entry && entry.number >= (header?.compactedBelow ?? 0);
    entry = byId.get(entry.previous)
  )
    newestFirst.push(entry);
  newestFirst.push(byId.get(compacted));
  return newestFirst.reverse().flatMap((entry) => entry?.batches ?? []);
}

function removeLog(store: Stores, log: string): void {
  for (const name of ["heads", "entries"]) store(name).delete(range(log, 0, Infinity));
}

/** A shorter key sorts before those that extend it, so for entries this leaves out `to`. */
function range(log: string, from: number, to: number): IDBKeyRange {
  return IDBKeyRange.bound([log, from], [log, to]);
}
