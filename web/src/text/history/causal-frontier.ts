import type { AuthorLog } from "./author-log";

interface Entry {
  readonly log: AuthorLog;
  older: Entry | undefined;
  newer: Entry | undefined;
}

/**
 * The authors whose latest burst no other burst has named. It is a linked list, since a stamp needs
 * only the newest few, and there may be thousands.
 */
export class CausalFrontier {
  /** By author's index. One that has left the list has no neighbours. */
  readonly #entries: (Entry | undefined)[] = [];
  #newest: Entry | undefined;

  /** At most `count` authors, newest first. */
  newest(count: number): AuthorLog[] {
    const logs: AuthorLog[] = [];
    for (let at = this.#newest; at && logs.length < count; at = at.older) logs.push(at.log);
    return logs;
  }

  moveToFront(log: AuthorLog): void {
    if (this.#newest?.log === log) return;
    this.remove(log);
    const entry = this.#entries[log.index] ?? { log, older: undefined, newer: undefined };
    this.#entries[log.index] = entry;
    entry.older = this.#newest;
    if (this.#newest) this.#newest.newer = entry;
    this.#newest = entry;
  }

  remove(log: AuthorLog): void {
    const entry = this.#entries[log.index];
    if (!entry) return;
    if (entry === this.#newest) this.#newest = entry.older;
    if (entry.older) entry.older.newer = entry.newer;
    if (entry.newer) entry.newer.older = entry.older;
    entry.older = undefined;
    entry.newer = undefined;
  }
}
