import { MalformedError, Replica } from "../../text";
import { CoalescingTimer } from "../coalescing-timer";
import type { LaptopContext } from "../laptop-context";
import { firstDifference } from "../rebase";
import { owedIn } from "./owed-steps";
import { storedRows } from "./receipts";
import type { LogHeader, Revision, SpareWrite, Storage } from "./storage";
import { mergeStepCounts, type StepCounts, unsavedIn } from "./unsaved-edits";

/** With the spare write itself, this must fit in the 250 ms of promise 5. */
const LOCK_WAIT_MILLIS = 100;
/** Another tab may write between the check of a log and the write to it. */
const MAX_ATTEMPTS = 3;

/** What a tab would write to a story's log now. */
export type PendingWrite = Omit<SpareWrite, "writer" | "number">;

/**
 * Keeps a tab's keys over a crash while it cannot get the lock on the user's storage. A tab that freezes in
 * the middle of a write holds that lock until it goes on.
 *
 * The keys go to another database, in writes that read nothing, and so end even if their page stops.
 * They still count as unstored, and the tab still waits to write them to the log. It then removes the
 * spare writes. If it dies first, `restoreSpareWrites` appends them to the log.
 */
export class SpareWriter {
  /** The steps that the log and the spare writes have between them. */
  kept: StepCounts = {};

  readonly #storage: Storage;
  readonly #writer: string;
  readonly #pending: () => PendingWrite | undefined;
  readonly #waiting: CoalescingTimer;
  #written = new WeakSet<Uint8Array>();
  #next = 0;
  #droppedBelow = 0;
  #isLockedOut = false;
  #hasWorked = false;
  #isWriteWaiting = false;
  #lastWrite = Promise.resolve();

  /** @param pending undefined if there is nothing that a crash would lose */
  constructor({ storage, clock, random }: LaptopContext, pending: () => PendingWrite | undefined) {
    this.#storage = storage;
    this.#writer = `${clock.epochMillis()} ${random()}`;
    this.#pending = pending;
    this.#waiting = new CoalescingTimer(clock, () => {
      this.#isLockedOut = true;
      this.onTyped();
    });
  }

  /** Whether new keys are being kept in spare writes. */
  get isInUse(): boolean {
    return this.#isLockedOut && this.#hasWorked;
  }

  /** Makes a write to the log, and spare writes for as long as that has not got the lock. */
  async writeLog(copy: string, revise: Parameters<Storage["write"]>[1]): Promise<void> {
    this.#waiting.runWithin(LOCK_WAIT_MILLIS);
    try {
      await this.#storage.write(copy, (header) => {
        this.#waiting.cancel();
        this.#isLockedOut = false;
        return revise(header);
      });
    } finally {
      this.#waiting.cancel();
    }
  }

  onTyped(): void {
    if (!this.#isLockedOut || this.#isWriteWaiting) return;
    this.#isWriteWaiting = true;
    this.#inTurn(() => {
      this.#isWriteWaiting = false;
      return this.#write();
    });
  }

  /** The log has all that the spare writes have, or is no longer the one that they belong to. */
  clear(): void {
    this.kept = {};
    this.#hasWorked = false;
    if (this.#droppedBelow === this.#next) return;
    const below = this.#next;
    this.#droppedBelow = below;
    this.#written = new WeakSet();
    // If this fails, `restoreSpareWrites` finds them to be of no use.
    this.#inTurn(() => this.#storage.dropSpareWrites(this.#writer, below));
  }

  /** Resolves once the spare writes that are due have been tried. */
  get settled(): Promise<void> {
    return this.#lastWrite;
  }

  #inTurn(work: () => Promise<void>): void {
    this.#lastWrite = this.#lastWrite.then(work).catch(() => {
      // The write to the log reports that storage is failing.
      this.#hasWorked = false;
    });
  }

  async #write(): Promise<void> {
    const pending = this.#isLockedOut ? this.#pending() : undefined;
    const written = this.#written;
    const batches = pending?.batches.filter((batch) => !written.has(batch)) ?? [];
    if (!pending || batches.length === 0) return;
    const number = this.#next++;
    await this.#storage.keepSpareWrite({ ...pending, batches, writer: this.#writer, number });
    if (number < this.#droppedBelow) return;
    for (const batch of batches) written.add(batch);
    this.kept = pending.header.tallies;
    this.#hasWorked = true;
  }
}

/**
 * Appends to their logs the spare writes that tabs have left, and removes them. It is harmless if their
 * tab is still alive, since a log may have an edit twice. It costs O(story) for each story that has any.
 *
 * @param isDue is given the time of a tab's last spare write
 * @param onRestored is given the name of each log that has grown
 */
export async function restoreSpareWrites(
  storage: Storage,
  isDue: (epochMillis: number) => boolean = () => true,
  onRestored: (copy: string) => void = () => {},
): Promise<void> {
  const all = await storage.spareWrites();
  for (const last of new Map(all.map((write) => [write.writer, write])).values()) {
    if (!isDue(last.header.changedAtMillis)) continue;
    // Those for an earlier log are left only if their removal failed.
    const batches = all
      .filter((it) => it.writer === last.writer && it.timesSetAside === last.timesSetAside)
      .flatMap((it) => it.batches);
    for (let attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      const outcome = await append(storage, { ...last, batches });
      if (outcome === "overtaken") continue;
      if (outcome === "appended") onRestored(last.header.id);
      await storage.dropSpareWrites(last.writer, last.number + 1);
      break;
    }
  }
}

async function append(
  storage: Storage,
  write: SpareWrite,
): Promise<"appended" | "useless" | "overtaken"> {
  const { id, tallies } = write.header;
  const { header, batches } = await storage.read(id, 0);
  // The user has given those edits up, or another tab has made them again under new ids.
  if ((header?.timesSetAside ?? 0) !== write.timesSetAside) return "useless";
  const isNews = Object.entries(tallies).some(
    ([nonce, { stored }]) => stored > (header?.tallies[nonce]?.stored ?? 0),
  );
  if (!isNews || !continues(batches, write.batches)) return "useless";
  let isAppended = false;
  await storage.write(id, (present) => {
    isAppended = present?.edition === header?.edition && present?.next === header?.next;
    isAppended &&= present?.timesSetAside === header?.timesSetAside;
    return isAppended ? revisionFor(write, present) : undefined;
  });
  return isAppended ? "appended" : "overtaken";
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

/** Undefined if the log is damaged. */
export function replicaOf(batches: readonly Uint8Array[]): Replica | undefined {
  const replica = new Replica();
  try {
    return batches.some((batch) => replica.load(storedRows(batch))) ? undefined : replica;
  } catch (cause) {
    if (cause instanceof MalformedError) return undefined;
    throw cause;
  }
}
