import type { ClusterIdentity, Member } from "../protocol/reply";
import { isFromAnotherCluster, type LogHeader, type Revision, type Storage } from "./storage";

/** IndexedDB upgrades a database in an older format, and refuses to open one in a newer. */
const FORMAT = 1;
const NEWER_FORMAT = "a newer editor has changed the format of its storage";
/** A browser's storage can also fail by never answering. */
const TIMEOUT_MILLIS = 5_000;
const STORES = ["covers", "batches", "notes"];
const GAVE_WAY = new Error("the write gave way to other tabs");

/** What ends each of this page's writes that has the lock, and needs the page to go on. */
const awaitingPage = new Set<() => void>();

/**
 * Call this just before the page stops for a prompt. A write that has yet to hear of its requests would
 * keep all the user's tabs from storing. So it is abandoned, and made again when the page goes on.
 */
export function letOtherTabsStore(): void {
  for (const giveWay of awaitingPage) giveWay();
  awaitingPage.clear();
}

type Stores = (name: string) => IDBObjectStore;

/**
 * A user's storage in IndexedDB. Writes ask for strict durability, so they are on the disk when
 * they resolve. Tabs need no lock, because transactions that write run one at a time.
 *
 * The object store "covers" has each story's `LogHeader`, "batches" has the logs' entries, and
 * "notes" has the cluster's members.
 */
export class IndexedDbStorage implements Storage {
  readonly #name: string;
  readonly #channel: BroadcastChannel;
  #database: Promise<IDBDatabase> | undefined;
  #isClosed = false;
  #onTakenAway = () => {};

  constructor(user: string) {
    this.#name = `quillhouse/${user}`;
    this.#channel = new BroadcastChannel(this.#name);
  }

  async read(
    story: string,
    from: number,
  ): Promise<{ header: LogHeader | undefined; batches: Uint8Array[] }> {
    const [header, batches] = await this.#transact(
      "readonly",
      (store) =>
        [
          store("covers").get(story),
          store("batches").getAll(entries(story, from, Infinity)),
        ] as const,
    );
    return { header: header.result, batches: batches.result };
  }

  async write(
    story: string,
    revise: (header: LogHeader | undefined) => Revision | undefined,
  ): Promise<void> {
    let wasRevised = false;
    await this.#update(
      (store) => store("covers").get(story),
      (present: LogHeader | undefined, store) => {
        const revision = revise(present);
        // The caller would take its earlier revision, which gave way, for written.
        if (wasRevised && !revision) throw new Error("a write was abandoned");
        wasRevised = !!revision;
        if (revision) put(story, revision, store);
      },
    );
    if (!this.#isClosed) this.#channel.postMessage(story);
  }

  async headers(which: "all" | "unsaved"): Promise<LogHeader[]> {
    const headers = await this.#transact("readonly", (store) =>
      which === "all"
        ? store("covers").getAll()
        : store("covers").index("unsaved").getAll(IDBKeyRange.lowerBound(1)),
    );
    return headers.result;
  }

  /** Removes every story whose edits are all saved in the cluster that is named `issuer`. */
  async eraseSaved(issuer: string): Promise<void> {
    await this.#update(
      (store) => store("covers").index("unsaved").getAll(0),
      (saved: LogHeader[], store) => {
        for (const header of saved) {
          if (isFromAnotherCluster(header, issuer)) continue;
          store("batches").delete(entries(header.id, 0, Infinity));
          store("covers").delete(header.id);
        }
      },
    );
  }

  watch(listener: (story?: string) => void): void {
    this.#onTakenAway = listener;
    this.#channel.onmessage = ({ data }) => listener(data);
  }

  async members(): Promise<Member[]> {
    return (
      (await this.#transact("readonly", (store) => store("notes").get("members"))).result ?? []
    );
  }

  async rememberMembers(members: readonly Member[]): Promise<void> {
    await this.#transact("readwrite", (store) => store("notes").put(members, "members"));
  }

  async clusters(): Promise<ClusterIdentity[]> {
    const keys = IDBKeyRange.bound("cluster ", "cluster!");
    return (await this.#transact("readonly", (store) => store("notes").getAll(keys))).result;
  }

  async rememberCluster(cluster: ClusterIdentity): Promise<void> {
    const key = `cluster ${cluster.issuer}`;
    await this.#transact("readwrite", (store) => store("notes").put(cluster, key));
  }

  close(): void {
    this.#isClosed = true;
    this.#channel.close();
    this.#disconnect();
  }

  /** For reads, or one write. It is committed by hand, so it ends even if the page stops. */
  #transact<T>(mode: IDBTransactionMode, request: (store: Stores) => T): Promise<T> {
    return this.#run(mode, (transaction) => {
      const requests = request((name) => transaction.objectStore(name));
      transaction.commit();
      return requests;
    });
  }

  /**
   * Writes in one transaction with a read, and by what that found. It commits only once every write
   * has worked: asked sooner, Firefox commits the rest without one that fails.
   */
  async #update<T>(
    read: (store: Stores) => IDBRequest<T>,
    write: (found: T, store: Stores) => void,
  ): Promise<void> {
    for (;;) {
      try {
        return await this.#run("readwrite", (transaction, fail) => {
          const store: Stores = (name) => transaction.objectStore(name);
          const reading = read(store);
          const giveWay = () => fail(GAVE_WAY);
          awaitingPage.add(giveWay);
          const stopAwaiting = () => void awaitingPage.delete(giveWay);
          for (const end of ["error", "abort"]) transaction.addEventListener(end, stopAwaiting);
          reading.onsuccess = () => {
            try {
              write(reading.result, store);
              // Requests are answered in order, and one that fails ends the transaction.
              store("notes").getKey("members").onsuccess = () => {
                stopAwaiting();
                transaction.commit();
              };
            } catch (failure) {
              stopAwaiting();
              fail(failure);
            }
          };
        });
      } catch (failure) {
        if (failure !== GAVE_WAY) throw failure;
      }
      // Not in this turn, which ends only after the prompt.
      await new Promise((resolve) => setTimeout(resolve));
    }
  }

  /** Resolves to what `begin` returned, once the transaction has committed. */
  async #run<T>(
    mode: IDBTransactionMode,
    begin: (transaction: IDBTransaction, fail: (failure: unknown) => void) => T,
  ): Promise<T> {
    if (this.#isClosed) throw new Error("the storage is closed");
    try {
      this.#database ??= this.#connect();
      const database = await inTime(this.#database);
      const transaction = database.transaction(STORES, mode, { durability: "strict" });
      const committed = new Promise<T>((resolve, reject) => {
        const fail = (failure: unknown) => {
          reject(failure);
          transaction.abort();
        };
        const begun = begin(transaction, fail);
        // One that was committed by hand can complete although a request has failed.
        let failed: IDBRequest | undefined;
        transaction.onerror = ({ target }) => {
          failed ??= target as IDBRequest;
        };
        transaction.oncomplete = () => (failed ? reject(failed.error) : resolve(begun));
        transaction.onabort = () => reject(transaction.error ?? new Error("a write was abandoned"));
      });
      return await inTime(committed);
    } catch (failure) {
      // Some browsers lose the connection for good, and a new one is all that helps.
      if (failure !== GAVE_WAY) this.#disconnect();
      throw failure;
    }
  }

  #connect(): Promise<IDBDatabase> {
    return new Promise((resolve, reject) => {
      const opening = indexedDB.open(this.#name, FORMAT);
      opening.onupgradeneeded = () => {
        const database = opening.result;
        database.createObjectStore("covers", { keyPath: "id" }).createIndex("unsaved", "unsaved");
        database.createObjectStore("batches");
        database.createObjectStore("notes");
      };
      opening.onerror = () =>
        reject(opening.error?.name === "VersionError" ? new Error(NEWER_FORMAT) : opening.error);
      opening.onsuccess = () => {
        const onTakenAway = () => {
          this.#disconnect();
          this.#onTakenAway();
        };
        opening.result.onversionchange = onTakenAway;
        opening.result.onclose = onTakenAway;
        resolve(opening.result);
      };
    });
  }

  #disconnect(): void {
    this.#database?.then(
      (database) => database.close(),
      () => {},
    );
    this.#database = undefined;
  }
}

/** Work that is given up on may still be done later, so it must be harmless to repeat. */
function inTime<T>(work: Promise<T>): Promise<T> {
  let timer: ReturnType<typeof setTimeout>;
  return new Promise<T>((resolve, reject) => {
    timer = setTimeout(() => reject(new Error("its storage does not answer")), TIMEOUT_MILLIS);
    work.then(resolve, reject);
  }).finally(() => clearTimeout(timer));
}

function put(story: string, revision: Revision, store: Stores): void {
  if (revision.removeBelow > 0) store("batches").delete(entries(story, 0, revision.removeBelow));
  for (const { number, batches } of revision.entries) {
    batches.forEach((batch, part) => void store("batches").put(batch, [story, number, part]));
  }
  store("covers").put(revision.header);
}

/** The keys of the entries from `from` up to `to`. A shorter key sorts before those that extend it. */
function entries(story: string, from: number, to: number): IDBKeyRange {
  return IDBKeyRange.bound([story, from], [story, to]);
}
