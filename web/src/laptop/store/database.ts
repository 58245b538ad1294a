/** IndexedDB upgrades a database in an older format, and refuses to open one in a newer. */
const FORMAT = 1;
const NEWER_FORMAT = "a newer editor has changed the format of its storage";
/** A browser's storage can also fail by never answering. */
const TIMEOUT_MILLIS = 5_000;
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

export type Stores = (name: string) => IDBObjectStore;

export interface Schema {
  readonly stores: readonly [string, ...string[]];
  create(database: IDBDatabase): void;
}

/**
 * A connection to one IndexedDB database, which is made when it is needed, and again after a failure.
 * Every transaction takes all of the object stores, asks for strict durability and has a time limit.
 */
export class Database {
  /** Hears that the browser has emptied or closed the database. */
  onTakenAway = () => {};

  readonly #name: string;
  readonly #schema: Schema;
  #database: Promise<IDBDatabase> | undefined;
  #isClosed = false;

  constructor(name: string, schema: Schema) {
    this.#name = name;
    this.#schema = schema;
  }

  close(): void {
    this.#isClosed = true;
    this.#disconnect();
  }

  /** For reads, or one write. It is committed by hand, so it ends even if the page stops. */
  transact<T>(mode: IDBTransactionMode, request: (store: Stores) => T): Promise<T> {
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
  async update<T>(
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
              store(this.#schema.stores[0]).getKey("").onsuccess = () => {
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
      const transaction = database.transaction([...this.#schema.stores], mode, {
        durability: "strict",
      });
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
      opening.onupgradeneeded = () => this.#schema.create(opening.result);
      opening.onerror = () =>
        reject(opening.error?.name === "VersionError" ? new Error(NEWER_FORMAT) : opening.error);
      opening.onsuccess = () => {
        const onTakenAway = () => {
          this.#disconnect();
          this.onTakenAway();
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
