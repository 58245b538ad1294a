import { MalformedError } from "../../text";
import { firstDifference } from "../rebase";
import { Database, inTime } from "./database";
import { drawId, type Entry, type Head, type Logs } from "./logs";
import { owedIn } from "./owed-steps";
import type { LogHeader, Revision } from "./storage";
import { replicaOf, storedRows } from "./stored-batches";
import { mergeStepCounts, unsavedIn } from "./unsaved-edits";

/** Edits that a tab kept in a second database while the first was locked. */
interface SpareWrite {
  /** Names the tab and the story. Each of its writes builds on those before. */
  writer: string;
  /** As it would be if the log had been empty. */
  header: LogHeader;
  /** That of the log which the edits belong to. */
  timesSetAside: number;
  batches: Uint8Array[];
}

/** Turns each log of browser storage 1 into one entry and its head, all in the upgrade's transaction. */
export function upgradeLogs(upgrade: IDBTransaction): void {
  const covers = upgrade.objectStore("covers").openCursor();
  covers.onsuccess = () => {
    const cursor = covers.result;
    if (!cursor) {
      for (const name of ["covers", "batches"]) upgrade.db.deleteObjectStore(name);
      return;
    }
    const header: LogHeader = { ...cursor.value, next: 1, compactedBelow: 0 };
    const batches = upgrade
      .objectStore("batches")
      .getAll(IDBKeyRange.bound([header.id], [header.id, Infinity]));
    batches.onsuccess = () => {
      const log = drawId();
      const entry: Entry = { id: log, number: 0, previous: undefined, batches: batches.result };
      const head: Head = { log, turn: 0, header, last: entry.id, compacted: undefined };
      upgrade.objectStore("logs").add({ copy: header.id, log });
      upgrade.objectStore("entries").add(entry, [log, 0, entry.id]);
      upgrade.objectStore("heads").add(head, [log, 0]);
      cursor.continue();
    };
  };
}

/** Appends the spare writes to their logs, and removes them. It is harmless to repeat. */
export async function importSpareWrites(user: string, storage: Logs): Promise<void> {
  const name = `quillhouse.spare/${user}`;
  if (!(await inTime(indexedDB.databases())).some((it) => it.name === name)) return;
  // Opening it in the new format keeps old tabs from adding to it.
  const spares = new Database(name, { stores: ["writes"], upgrade: () => {} });
  try {
    const all: SpareWrite[] = (
      await spares.transact("readonly", (store) => store("writes").getAll())
    ).result;
    for (const last of new Map(all.map((write) => [write.writer, write])).values()) {
      const batches = all
        .filter((it) => it.writer === last.writer && it.timesSetAside === last.timesSetAside)
        .flatMap((it) => it.batches);
      await append(storage, { ...last, batches });
    }
  } finally {
    spares.close();
  }
  indexedDB.deleteDatabase(name);
}

async function append(storage: Logs, write: SpareWrite): Promise<void> {
  const { id, tallies } = write.header;
  const { header, batches } = await storage.read(id, 0);
  // The user has given those edits up, or another tab has made them again under new ids.
  if ((header?.timesSetAside ?? 0) !== write.timesSetAside) return;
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
