import { MalformedError } from "../../text";
import { firstDifference } from "../rebase";
import { RebaseRecord, turnOfRebase } from "../rebase-record";
import { Database, inTime, type Schema } from "./database";
import { type KnownClusters, storyOf } from "./known-clusters";
import type { Logs } from "./logs";
import { owedIn } from "./owed-steps";
import { wordsOf } from "./spare-words";
import {
  inheritedIn,
  type LogHeader,
  type Revision,
  type SpareKeys,
  type SpareWrite,
} from "./storage";
import { replicaOf, storedRows } from "./stored-batches";
import { mergeStepCounts, unsavedIn } from "./unsaved-edits";

const SCHEMA: Schema = {
  stores: ["writes"],
  upgrade({ db }, from) {
    if (from === 0) db.createObjectStore("writes", { keyPath: ["writer", "number"] });
  },
};

/** One writer's spare writes, each building on those before it. */
interface Series {
  writes: SpareWrite[];
  last: SpareWrite;
}

/**
 * A user's spare writes. They are in a database of their own, since that has its own lock.
 *
 * One is removed only once its log has its keys, or by the user. One that fits no log is *stranded*: it
 * stays here, and the page offers its words as a file.
 */
export class SpareWrites {
  readonly #name: string;
  readonly #database: Database;
  readonly #logs: Logs;
  readonly #recallClusters: () => KnownClusters;
  readonly #onAppended: (copy: string) => void;
  /** By writer, the last write of a series that is stranded. Finding that out again would load its story. */
  readonly #stranded = new Map<string, number>();

  constructor(
    user: string,
    logs: Logs,
    recallClusters: () => KnownClusters,
    onAppended: (copy: string) => void,
  ) {
    this.#logs = logs;
    this.#recallClusters = recallClusters;
    this.#onAppended = onAppended;
    this.#name = `quillhouse.spare/${user}`;
    this.#database = new Database(this.#name, SCHEMA);
  }

  async keep(write: SpareWrite): Promise<void> {
    await this.#database.transact("readwrite", (store) => store("writes").put(write));
  }

  async drop(writer: string, below: number): Promise<void> {
    const keys = IDBKeyRange.bound([writer, 0], [writer, below], false, true);
    await this.#database.transact("readwrite", (store) => store("writes").delete(keys));
  }

  /** It reads no log, so a lock on those does not hold it up. */
  async list(): Promise<SpareKeys[]> {
    return (await this.#all()).map(({ writes, last }) => ({
      writer: last.writer,
      below: last.number + 1,
      story: storyOf(last.header.id),
      title: last.header.slug || last.header.headline || storyOf(last.header.id),
      isStranded: this.#isStranded(last),
      get words() {
        return wordsOf(writes);
      },
    }));
  }

  /** Appends them to their logs, and removes them. It is harmless to repeat, or while their tabs live. */
  async moveToLogs(isWanted = (_writer: string) => true): Promise<void> {
    for (const { writes, last } of await this.#all()) {
      if (!isWanted(last.writer) || this.#isStranded(last)) continue;
      const header = await this.#withOwnCopy(last);
      if (await this.#append({ ...last, header, batches: writes.flatMap((it) => it.batches) }))
        await this.drop(last.writer, last.number + 1);
      else this.#stranded.set(last.writer, last.number);
    }
  }

  close(): void {
    this.#database.close();
  }

  #isStranded({ writer, number }: SpareWrite): boolean {
    return this.#stranded.get(writer) === number;
  }

  async #all(): Promise<Series[]> {
    if (!(await inTime(indexedDB.databases())).some(({ name }) => name === this.#name)) return [];
    const all: SpareWrite[] = (
      await this.#database.transact("readonly", (store) => store("writes").getAll())
    ).result;
    return Array.from(new Map(all.map((write) => [write.writer, write])).values(), (last) => ({
      last,
      writes: all.filter(
        ({ writer, number, timesSetAside }) =>
          writer === last.writer &&
          (last.first === undefined ? timesSetAside === last.timesSetAside : number >= last.first),
      ),
    }));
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

  /** False if the keys are not now in the log, as they are or as a rebase has made them again, nor saved. */
  async #append(write: SpareWrite): Promise<boolean> {
    const { id } = write.header;
    if (hasKeys(write, (await this.#logs.read(id, Infinity)).header, new Map())) return true;
    const { header, batches } = await this.#logs.read(id, 0);
    const remade = remadeIn(batches);
    if (hasKeys(write, header, remade)) return true;
    if (!isFor(write, header, remade) || !continues(batches, write.batches))
      return unsavedIn(write.header.tallies) === 0;
    const written = await this.#logs.write(id, (present) => {
      const isSame = (["edition", "next", "timesSetAside"] as const).every(
        (it) => present?.[it] === header?.[it],
      );
      return isSame ? revisionFor(write, present) : undefined;
    });
    if (!written) return this.#append(write);
    this.#onAppended(id);
    return true;
  }
}

/** By nonce, the step up to which rebases have made an author's again. */
function remadeIn(log: readonly Uint8Array[]): Map<string, number> {
  const records = log.filter((batch) => turnOfRebase(batch) !== undefined).map(RebaseRecord.read);
  const withdrawn = records.flatMap((it) => it.withdrawn).sort((a, b) => a.end - b.end);
  return new Map(withdrawn.map(({ author, end }) => [author.nonce, end]));
}

function hasKeys(
  write: SpareWrite,
  log: LogHeader | undefined,
  remade: ReadonlyMap<string, number>,
): boolean {
  return Object.entries(write.header.tallies).every(
    ([nonce, { stored }]) =>
      stored <= Math.max(log?.tallies[nonce]?.stored ?? 0, remade.get(nonce) ?? 0),
  );
}

/** False if the keys were typed on a log that has since been erased, given up or rebased. */
function isFor(
  { header, edition, timesSetAside }: SpareWrite,
  log: LogHeader | undefined,
  remade: ReadonlyMap<string, number>,
): boolean {
  if (timesSetAside === undefined) return !Object.keys(header.tallies).some((it) => remade.has(it));
  return timesSetAside === (log?.timesSetAside ?? 0) && (edition ?? log?.edition) === log?.edition;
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
  const { slug, state, urgency, routing, headline, opening, changedAtMillis } = header;
  const summary = { slug, state, urgency, routing, headline, opening, changedAtMillis };
  const base = present ?? header;
  const unsaved = unsavedIn(tallies) + owedIn(base.owed ?? {});
  return {
    removeBelow: 0,
    entries: [{ number, batches }],
    header: {
      ...base,
      ...summary,
      tallies,
      userSteps,
      unsaved,
      inherited: [...new Set([present, header].flatMap(inheritedIn))],
      next: number + 1,
      isEmptied: false,
    },
  };
}
