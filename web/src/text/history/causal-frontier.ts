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
  readonly #entries = new Map<AuthorLog, Entry>();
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
    const entry = { log, older: this.#newest, newer: undefined };
    if (this.#newest) this.#newest.newer = entry;
    this.#newest = entry;
    this.#entries.set(log, entry);
  }

  remove(log: AuthorLog): void {
    const entry = this.#entries.get(log);
    if (!entry) return;
    this.#entries.delete(log);
    if (entry.older) entry.older.newer = entry.newer;
    if (entry.newer) entry.newer.older = entry.older;
    else this.#newest = entry.older;
  }
}
