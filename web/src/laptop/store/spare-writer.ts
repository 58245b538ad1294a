import { CoalescingTimer } from "../coalescing-timer";
import type { LaptopContext } from "../laptop-context";
import { drawId } from "./logs";
import type { SpareWrite, Storage } from "./storage";
import type { UnsavedEdits } from "./unsaved-edits";

/** Twice this, and the spare write itself, must fit in the 250 ms of promise 5. */
const LOOK_MILLIS = 75;
const RETRY_MILLIS = 1_000;

/** @param isNew says which of the batches that the log lacks to put in it */
type Unwritten = (
  isNew: (batch: Uint8Array) => boolean,
) => Omit<SpareWrite, "writer" | "number" | "first">;

/**
 * Copies a tab's keys to spare writes whenever their write to the log is late, whatever the reason. If the
 * tab dies, `SpareWrites` appends them to the log, or offers them to the user.
 *
 * They still count as unstored, since another tab's rebase would leave them nothing to build on.
 */
export class SpareWriter {
  readonly name = drawId();
  readonly #storage: Storage;
  readonly #unsavedEdits: UnsavedEdits;
  readonly #unwritten: Unwritten;
  readonly #looking: CoalescingTimer;
  #kept = new WeakSet<Uint8Array>();
  #areOldKeysStored: (() => boolean) | undefined;
  #areKeptKeysStored: (() => boolean) | undefined;
  #first = 0;
  #next = 0;
  #isKeeping = false;
  #isClosed = false;

  constructor({ storage, clock }: LaptopContext, unsavedEdits: UnsavedEdits, unwritten: Unwritten) {
    this.#storage = storage;
    this.#unsavedEdits = unsavedEdits;
    this.#unwritten = unwritten;
    this.#looking = new CoalescingTimer(clock, () => this.#look());
  }

  /** Whether it has ever begun one. Another tab may then have put this tab's keys in the log. */
  get hasWritten(): boolean {
    return this.#next > 0;
  }

  onTyped(): void {
    this.#areOldKeysStored ??= this.#unsavedEdits.whenStored();
    this.#looking.runWithin(LOOK_MILLIS);
  }

  /** The next spare write has all that the log lacks, and so takes the place of the earlier ones. */
  startAfresh(): void {
    this.#kept = new WeakSet();
    this.#first = this.#next;
  }

  onWritten(): void {
    if (!this.#areKeptKeysStored?.()) return;
    this.#areKeptKeysStored = undefined;
    // The log may still lack a colleague's batch that was kept with them, and later keys build on it.
    this.startAfresh();
    // If this fails, the next sweep finds that the log has them.
    this.#storage.dropSpareWrites(this.name, this.#next).catch(() => {});
  }

  /** Keys that are still unstored get one more try. */
  close(): void {
    this.#isClosed = true;
  }

  #look(): void {
    if (this.#isKeeping) {
      this.#looking.runWithin(LOOK_MILLIS);
    } else if (this.#areOldKeysStored?.() === false) {
      void this.#keep();
    } else {
      this.#areOldKeysStored = undefined;
      if (this.#unsavedEdits.unstored > 0) this.onTyped();
    }
  }

  async #keep(): Promise<void> {
    const kept = this.#kept;
    const unwritten = this.#unwritten((batch) => !kept.has(batch));
    if (unwritten.batches.length === 0) return;
    this.#areKeptKeysStored = this.#unsavedEdits.whenStored();
    this.#isKeeping = true;
    try {
      const place = { writer: this.name, first: this.#first, number: this.#next++ };
      await this.#storage.keepSpareWrite({ ...unwritten, ...place });
      for (const batch of unwritten.batches) kept.add(batch);
    } catch {
      // The write to the log reports that storage is failing.
      if (!this.#isClosed) this.#looking.runWithin(RETRY_MILLIS);
    }
    this.#isKeeping = false;
  }
}
