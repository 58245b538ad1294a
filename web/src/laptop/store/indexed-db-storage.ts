import type { ClusterIdentity, Member } from "../protocol/reply";
import { Database, type Schema, type Stores } from "./database";
import {
  hasUserSteps,
  isFromAnotherCluster,
  type LogHeader,
  type Revision,
  type SpareWrite,
  type Storage,
} from "./storage";

const LOGS: Schema = {
  stores: ["covers", "batches", "notes"],
  create(database) {
    database.createObjectStore("covers", { keyPath: "id" }).createIndex("unsaved", "unsaved");
    database.createObjectStore("batches");
    database.createObjectStore("notes");
  },
};

const SPARE_WRITES: Schema = {
  stores: ["writes"],
  create: (database) => database.createObjectStore("writes", { keyPath: ["writer", "number"] }),
};

/**
 * A user's storage in IndexedDB. Writes ask for strict durability, so they are on the disk when
 * they resolve. Tabs need no lock, because transactions that write run one at a time.
 *
 * The object store "covers" has each story's `LogHeader`, "batches" has the logs' entries, and
 * "notes" has the cluster's members. Spare writes are in a database of their own, which has its own lock.
 */
export class IndexedDbStorage implements Storage {
  readonly isShared = true;
  readonly #logs: Database;
  readonly #spares: Database;
  readonly #channel: BroadcastChannel;
  #isClosed = false;

  constructor(user: string) {
    this.#logs = new Database(`quillhouse/${user}`, LOGS);
    this.#spares = new Database(`quillhouse.spare/${user}`, SPARE_WRITES);
    this.#channel = new BroadcastChannel(`quillhouse/${user}`);
  }

  async read(
    story: string,
    from: number,
  ): Promise<{ header: LogHeader | undefined; batches: Uint8Array[] }> {
    const [header, batches] = await this.#logs.transact(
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
    await this.#logs.update(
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
    const headers = await this.#logs.transact("readonly", (store) =>
      which === "all"
        ? store("covers").getAll()
        : store("covers").index("unsaved").getAll(IDBKeyRange.lowerBound(1)),
    );
    return headers.result;
  }

  async keepSpareWrite(write: SpareWrite): Promise<void> {
    await this.#spares.transact("readwrite", (store) => store("writes").put(write));
  }

  async spareWrites(): Promise<SpareWrite[]> {
    return (await this.#spares.transact("readonly", (store) => store("writes").getAll())).result;
  }

  async dropSpareWrites(writer: string, below: number): Promise<void> {
    const keys = IDBKeyRange.bound([writer], [writer, below], false, true);
    await this.#spares.transact("readwrite", (store) => store("writes").delete(keys));
  }

  /** Removes every story whose edits are all saved in the cluster that is named `issuer`. */
  async eraseSaved(issuer: string): Promise<void> {
    // A spare write is of no use without the log that it continues.
    const spares = await this.spareWrites().catch(() => []);
    const continued = new Set(spares.map(({ header }) => header.id));
    await this.#logs.update(
      (store) => store("covers").index("unsaved").getAll(0),
      (saved: LogHeader[], store) => {
        for (const header of saved) {
          if (continued.has(header.id)) continue;
          if (isFromAnotherCluster(header, issuer) && hasUserSteps(header)) continue;
          store("batches").delete(entries(header.id, 0, Infinity));
          store("covers").delete(header.id);
        }
      },
    );
  }

  watch(listener: (story?: string) => void): void {
    this.#logs.onTakenAway = listener;
    this.#channel.onmessage = ({ data }) => listener(data);
  }

  async members(): Promise<Member[]> {
    return (
      (await this.#logs.transact("readonly", (store) => store("notes").get("members"))).result ?? []
    );
  }

  async rememberMembers(members: readonly Member[]): Promise<void> {
    await this.#logs.transact("readwrite", (store) => store("notes").put(members, "members"));
  }

  async clusters(): Promise<ClusterIdentity[]> {
    const keys = IDBKeyRange.bound("cluster ", "cluster!");
    return (await this.#logs.transact("readonly", (store) => store("notes").getAll(keys))).result;
  }

  async rememberCluster(cluster: ClusterIdentity): Promise<void> {
    const key = `cluster ${cluster.issuer}`;
    await this.#logs.transact("readwrite", (store) => store("notes").put(cluster, key));
  }

  close(): void {
    this.#isClosed = true;
    this.#channel.close();
    this.#logs.close();
    this.#spares.close();
  }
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
