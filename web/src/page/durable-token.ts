/**
 * A second copy of the last sign-in or sign-out, which outlives a crash. Tabs share the token
 * through local storage, but browsers write that to disk seconds later. IndexedDB can be told to
 * write at once.
 */

const DATABASE = "quillhouse.sign-in";
const STORE = "changes";
const KEY = "last";

/** Whose saved stories a change of user erases. */
export interface Leaver {
  user: string;
  /** The cluster that is known to have them. */
  savedAt: string;
}

export interface TokenChange {
  /** Missing after a sign-out. */
  token: string | undefined;
  /** Higher for a later change. */
  serial: number;
  /** Who was signed in before. */
  leaver?: Leaver | undefined;
}

export function readTokenChange(): Promise<TokenChange | undefined> {
  return transact("readonly", (store) => store.get(KEY));
}

/** Leaves a later change alone, since a write that was held up can come at any time. */
export async function writeTokenChange(change: TokenChange): Promise<void> {
  await transact("readwrite", (store) => {
    const last: IDBRequest<TokenChange | undefined> = store.get(KEY);
    last.onsuccess = () => {
      if ((last.result?.serial ?? 0) <= change.serial) store.put(change, KEY);
    };
    return last;
  });
}

async function transact<T>(
  mode: IDBTransactionMode,
  ask: (store: IDBObjectStore) => IDBRequest<T>,
): Promise<T> {
  const database = await new Promise<IDBDatabase>((resolve, reject) => {
    const opening = indexedDB.open(DATABASE, 1);
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE);
    opening.onerror = () => reject(opening.error);
    opening.onsuccess = () => resolve(opening.result);
  });
  return new Promise<T>((resolve, reject) => {
    const transaction = database.transaction(STORE, mode, { durability: "strict" });
    const request = ask(transaction.objectStore(STORE));
    transaction.oncomplete = () => resolve(request.result);
    transaction.onabort = () => reject(transaction.error);
  }).finally(() => database.close());
}
