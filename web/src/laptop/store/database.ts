/** IndexedDB upgrades a database in an older format, and refuses to open one in a newer. */
const FORMAT = 3;
const NEWER_FORMAT = "a newer editor has changed the format of its storage";
/** A browser's storage can also fail by never answering. */
const TIMEOUT_MILLIS = 5_000;

export type Stores = (name: string) => IDBObjectStore;

export interface Schema {
  readonly stores: readonly [string, ...string[]];
  /** @param from 0 for a new database */
  upgrade(upgrade: IDBTransaction, from: number): void;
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

  /**
   * Resolves to what `request` returned, once all of its requests have worked. It is committed at once,
   * so it ends even if the page stops. Firefox then commits the rest without a request that fails.
   */
  async transact<T>(mode: IDBTransactionMode, request: (store: Stores) => T): Promise<T> {
    if (this.#isClosed) throw new Error("the storage is closed");
    try {
      this.#database ??= this.#connect();
      const database = await inTime(this.#database);
      const transaction = database.transaction([...this.#schema.stores], mode, {
        durability: "strict",
      });
      const committed = new Promise<T>((resolve, reject) => {
        const requests = request((name) => transaction.objectStore(name));
        transaction.commit();
        // One that was committed by hand can complete although a request has failed.
        let failed: IDBRequest | undefined;
        transaction.onerror = (event) => {
          // Or Firefox reports it as the page's own error.
          event.preventDefault();
          failed ??= event.target as IDBRequest;
        };
        transaction.oncomplete = () => (failed ? reject(failed.error) : resolve(requests));
        transaction.onabort = () => {
          // Chromium gives the transaction only an UnknownError when a request's key was taken.
          const cause = isKeyTaken(failed?.error) ? failed?.error : transaction.error;
          reject(cause ?? failed?.error ?? new Error("a write was abandoned"));
        };
      });
      const requests = await inTime(committed);
      await inTime(Promise.all([requests].flat().map(answered)));
      return requests;
    } catch (failure) {
      // Some browsers lose the connection for good, and a new one is all that helps.
      if (!isKeyTaken(failure)) this.#disconnect();
      throw failure;
    }
  }

  #connect(): Promise<IDBDatabase> {
    return new Promise((resolve, reject) => {
      const opening = indexedDB.open(this.#name, FORMAT);
      opening.onupgradeneeded = ({ oldVersion }) =>
        this.#schema.upgrade(opening.transaction as IDBTransaction, oldVersion);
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

/** Chromium answers a read of a value over 64 KB only after its transaction has completed. */
function answered(request: unknown): Promise<unknown> {
  return new Promise((resolve, reject) => {
    if (!(request instanceof IDBRequest) || request.readyState === "done")
      return resolve(undefined);
    request.onsuccess = resolve;
    request.onerror = () => reject(request.error);
  });
}

export function isKeyTaken(failure: unknown): boolean {
  return (failure as Error | null)?.name === "ConstraintError";
}

/** Work that is given up on may still be done later, so it must be harmless to repeat. */
export function inTime<T>(work: Promise<T>): Promise<T> {
  let timer: ReturnType<typeof setTimeout>;
  return new Promise<T>((resolve, reject) => {
    timer = setTimeout(() => reject(new Error("its storage does not answer")), TIMEOUT_MILLIS);
    work.then(resolve, reject);
  }).finally(() => clearTimeout(timer));
}
