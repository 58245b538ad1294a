import { MalformedError } from "../../text";
import { firstDifference } from "../rebase";
import { Database, inTime, type Schema } from "./database";
import type { KnownClusters } from "./known-clusters";
import type { Logs } from "./logs";
import { owedIn } from "./owed-steps";
import type { LogHeader, Revision, SpareWrite } from "./storage";
import { replicaOf, storedRows } from "./stored-batches";
import { mergeStepCounts, unsavedIn } from "./unsaved-edits";

/** A tab that has kept none for this long has probably died. */
const ABANDONED_MILLIS = 2_000;

const SCHEMA: Schema = {
  stores: ["writes"],
  upgrade({ db }, from) {
    if (from === 0) db.createObjectStore("writes", { keyPath: ["writer", "number"] });
  },
};

/** A user's spare writes. They are in a database of their own, since that has its own lock. */
export class SpareWrites {
  readonly #name: string;
  readonly #database: Database;
  readonly #logs: Logs;
  readonly #recallClusters: () => KnownClusters;
  readonly #ownWriters = new Set<string>();

  constructor(user: string, logs: Logs, recallClusters: () => KnownClusters) {
    this.#logs = logs;
    this.#recallClusters = recallClusters;
    this.#name = `quillhouse.spare/${user}`;
    this.#database = new Database(this.#name, SCHEMA);
  }

  async keep(write: SpareWrite): Promise<void> {
    this.#ownWriters.add(write.writer);
    await this.#database.transact("readwrite", (store) => store("writes").put(write));
  }

  async drop(writer: string, below: number): Promise<void> {
    const keys = IDBKeyRange.bound([writer, 0], [writer, below], false, true);
    await this.#database.transact("readwrite", (store) => store("writes").delete(keys));
  }

  /** Appends them to their logs, and removes them. It is harmless to repeat, or while their tabs live. */
  async moveToLogs(isDue = (_last: SpareWrite) => true): Promise<void> {
    if (!(await inTime(indexedDB.databases())).some(({ name }) => name === this.#name)) return;
    const all: SpareWrite[] = (
      await this.#database.transact("readonly", (store) => store("writes").getAll())
    ).result;
    for (const last of new Map(all.map((write) => [write.writer, write])).values()) {
      if (!isDue(last)) continue;
      const batches = all
        .filter((it) => it.writer === last.writer)
        .filter((it) => (it.timesSetAside ?? last.timesSetAside) === last.timesSetAside)
        .flatMap((it) => it.batches);
      await append(this.#logs, { ...last, header: await this.#withOwnCopy(last), batches });
      await this.drop(last.writer, last.number + 1);
    }
  }

  /** The same for dead tabs' alone. Moving one loads its story, which is too slow to do beside every late write. */
  moveAbandoned(): Promise<void> {
    return this.moveToLogs(
      ({ writer, header }) =>
        !this.#ownWriters.has(writer) &&
        Math.abs(Date.now() - header.changedAtMillis) >= ABANDONED_MILLIS,
    );
  }

  close(): void {
    this.#database.close();
  }

  async #withOwnCopy({ header, isUnread }: SpareWrite): Promise<LogHeader> {
    let { id } = header;
    if (isUnread)
      await this.#recallClusters().readOwnCopy(
        this.#logs,
        id,
        () => header.issuer ?? "",
        (copy) => {
          id = copy;
        },
      );
    return { ...header, id };
  }
}

async function append(storage: Logs, write: SpareWrite): Promise<void> {
  const { id, tallies } = write.header;
  const { header, batches } = await storage.read(id, 0);
  const times = header?.timesSetAside ?? 0;
  // The user has given those edits up, or another tab has made them again under new ids.
  if (times !== (write.timesSetAside ?? times)) return;
  const isNews = Object.entries(tallies).some(
    ([nonce, { stored }]) => stored > (header?.tallies[nonce]?.stored ?? 0),
  );
  if (!isNews || !continues(batches, write.batches)) return;
  const written = await storage.write(id, (present) => {
    const isSame = (["edition", "next", "timesSetAside"] as const).every(
      (it) => present?.[it] === header?.[it],
    );
    return isSame ? revisionFor(write, present) : undefined;
  });
  if (!written) await append(storage, write);
}

/** Whether `more` applies after `log`, and has no other content under any of its ids. */
function continues(log: readonly Uint8Array[], more: readonly Uint8Array[]): boolean {
  const replica = replicaOf(log);
  if (!replica) return false;
  try {
    return more.every((batch) => {
      const rows = storedRows(batch);
      const differs = rows.edits().some((edit) => firstDifference(edit, replica.history));
      return !differs && !replica.load(rows);
    });
  } catch (cause) {
    if (cause instanceof MalformedError) return false;
    throw cause;
  }
}

function revisionFor({ header, batches }: SpareWrite, present: LogHeader | undefined): Revision {
  const number = present?.next ?? 0;
  const tallies = mergeStepCounts(present?.tallies ?? {}, header.tallies);
  const userSteps = { ...present?.userSteps };
  for (const [nonce, count] of Object.entries(header.userSteps ?? {}))
    userSteps[nonce] = Math.max(count, userSteps[nonce] ?? 0);
  const { slug, state, urgency, headline, opening, changedAtMillis } = header;
  const summary = { slug, state, urgency, headline, opening, changedAtMillis };
  const base = present ?? header;
  const unsaved = unsavedIn(tallies) + owedIn(base.owed ?? {});
  return {
    removeBelow: 0,
    entries: [{ number, batches }],
    header: { ...base, ...summary, tallies, userSteps, unsaved, next: number + 1 },
  };
}
