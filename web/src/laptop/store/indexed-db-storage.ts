import type { ClusterIdentity, Member } from "../protocol/reply";
import { Database, type Schema } from "./database";
import { upgradeLogs } from "./format-1";
import { KnownClusters } from "./known-clusters";
import { Logs } from "./logs";
import { SpareWrites } from "./spare-writes";
import {
  hasUserSteps,
  isFromAnotherCluster,
  type LogHeader,
  type SpareKeys,
  type SpareWrite,
  type Storage,
} from "./storage";

const SCHEMA: Schema = {
  stores: ["logs", "heads", "entries", "notes"],
  upgrade(upgrade, from) {
    // Format 3 adds only a field to headers, and keeps older editors out.
    if (from >= 2) return;
    upgrade.db.createObjectStore("logs", { autoIncrement: true }).createIndex("copy", "copy");
    upgrade.db.createObjectStore("heads").createIndex("unsaved", "header.unsaved");
    upgrade.db.createObjectStore("entries");
    if (from === 0) upgrade.db.createObjectStore("notes");
    else upgradeLogs(upgrade);
  },
};

/**
 * A user's storage in IndexedDB. Writes ask for strict durability, so they are on the disk when
 * they resolve. `Logs` has the stories, and the object store "notes" what is known of clusters.
 */
export class IndexedDbStorage implements Storage {
  readonly #spares: SpareWrites;
  readonly #database: Database;
  readonly #logs: Logs;
  readonly #channel: BroadcastChannel;
  #importing: Promise<void> | undefined;
  #isClosed = false;

  constructor(user: string) {
    this.#database = new Database(`quillhouse/${user}`, SCHEMA);
    this.#logs = new Logs(this.#database);
    this.#spares = new SpareWrites(
      user,
      this.#logs,
      () => new KnownClusters(this),
      (copy) => this.#onWritten(copy),
    );
    this.#channel = new BroadcastChannel(`quillhouse/${user}`);
  }

  async read(story: string, from: number): ReturnType<Storage["read"]> {
    return (await this.#upgraded()).read(story, from);
  }

  async write(
    story: string,
    revise: Parameters<Storage["write"]>[1],
  ): ReturnType<Storage["write"]> {
    const written = await (await this.#upgraded()).write(story, revise);
    if (written) this.#onWritten(story);
    return written;
  }

  keepSpareWrite(write: SpareWrite): Promise<void> {
    return this.#spares.keep(write);
  }

  dropSpareWrites(writer: string, below: number): Promise<void> {
    return this.#spares.drop(writer, below);
  }

  moveSpareWrites(isWanted?: (writer: string) => boolean): Promise<void> {
    return this.#spares.moveToLogs(isWanted);
  }

  spareKeys(): Promise<SpareKeys[]> {
    return this.#spares.list();
  }

  async headers(which: "all" | "unsaved"): Promise<LogHeader[]> {
    return (await this.#upgraded()).headers(which);
  }

  /** Removes every story whose edits are all saved in the cluster that is named `issuer`. */
  async eraseSaved(issuer: string): Promise<void> {
    const isOnlyHere = (header: LogHeader) =>
      header.unsaved > 0 || (isFromAnotherCluster(header, issuer) && hasUserSteps(header));
    await (await this.#upgraded()).erase((header) => !isOnlyHere(header));
  }

  watch(listener: (story?: string) => void): void {
    this.#database.onTakenAway = listener;
    this.#channel.onmessage = ({ data }) => listener(data);
  }

  async members(): Promise<Member[]> {
    return (
      (await this.#database.transact("readonly", (store) => store("notes").get("members")))
        .result ?? []
    );
  }

  async rememberMembers(members: readonly Member[]): Promise<void> {
    await this.#database.transact("readwrite", (store) => store("notes").put(members, "members"));
  }

  async clusters(): Promise<ClusterIdentity[]> {
    const keys = IDBKeyRange.bound("cluster ", "cluster!");
    return (await this.#database.transact("readonly", (store) => store("notes").getAll(keys)))
      .result;
  }

  async rememberCluster(cluster: ClusterIdentity): Promise<void> {
    const key = `cluster ${cluster.issuer}`;
    await this.#database.transact("readwrite", (store) => store("notes").put(cluster, key));
  }

  close(): void {
    this.#isClosed = true;
    this.#channel.close();
    this.#database.close();
    this.#spares.close();
  }

  #onWritten(copy: string): void {
    if (!this.#isClosed) this.#channel.postMessage(copy);
  }

  async #upgraded(): Promise<Logs> {
    this.#importing ??= this.#spares.moveToLogs().catch((failure) => {
      this.#importing = undefined;
      throw failure;
    });
    await this.#importing;
    return this.#logs;
  }
}
