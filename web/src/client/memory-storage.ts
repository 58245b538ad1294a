import type { ClusterIdentity, Member } from "../laptop/protocol/reply";
import type { LogHeader, Revision, SpareKeys, Storage } from "../laptop/store/storage";

/** Storage that lasts as long as the process. Edits outlive an outage, but not a crash. A saved story goes once it is closed. */
export class MemoryStorage implements Storage {
  readonly #logs = new Map<string, Pick<Revision, "header" | "entries">>();

  async read(story: string, from: number): ReturnType<Storage["read"]> {
    const log = this.#logs.get(story);
    const entries = log?.entries.filter(({ number }) => number >= from) ?? [];
    return {
      header: structuredClone(log?.header),
      batches: entries.flatMap(({ batches }) => batches),
    };
  }

  async write(
    story: string,
    revise: Parameters<Storage["write"]>[1],
  ): ReturnType<Storage["write"]> {
    // Not in the caller's turn, as with any other storage.
    await undefined;
    const log = this.#logs.get(story);
    const revision = revise(structuredClone(log?.header));
    if (!revision) return undefined;
    let entries = log?.entries ?? [];
    if (revision.removeBelow > 0)
      entries = entries.filter(({ number }) => number >= revision.removeBelow);
    for (const entry of revision.entries) {
      entries.splice(entries.findLastIndex(({ number }) => number < entry.number) + 1, 0, entry);
    }
    this.#logs.set(story, { header: structuredClone(revision.header), entries });
    return revision.header;
  }

  release(story: string): void {
    if (this.#logs.get(story)?.header.unsaved === 0) this.#logs.delete(story);
  }

  async headers(which: "all" | "unsaved"): Promise<LogHeader[]> {
    const headers = Array.from(this.#logs.values(), ({ header }) => header);
    return headers.filter(({ unsaved }) => which === "all" || unsaved > 0);
  }

  async keepSpareWrite(): Promise<void> {}

  async dropSpareWrites(): Promise<void> {}

  async moveSpareWrites(): Promise<void> {}

  async spareKeys(): Promise<SpareKeys[]> {
    return [];
  }

  watch(): void {}

  async members(): Promise<Member[]> {
    return [];
  }

  async rememberMembers(): Promise<void> {}

  async clusters(): Promise<ClusterIdentity[]> {
    return [];
  }

  async rememberCluster(): Promise<void> {}

  close(): void {}
}
