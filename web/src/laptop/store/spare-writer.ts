import { CoalescingTimer } from "../coalescing-timer";
import type { LaptopContext } from "../laptop-context";
import { drawId } from "./logs";
import type { SpareWrite, Storage } from "./storage";
import type { UnsavedEdits } from "./unsaved-edits";

/** Twice this, and the spare write itself, must fit in the 250 ms of promise 5. */
const LOOK_MILLIS = 75;

type Unwritten = Omit<SpareWrite, "writer" | "number">;

/**
 * Copies a tab's keys to spare writes while their write to the log is late, as when something else holds
 * its lock. If the tab dies, the next one to start appends them to the log.
 *
 * They still count as unstored, since another tab's rebase would leave them nothing to build on.
 */
export class SpareWriter {
  readonly #storage: Storage;
  readonly #unsavedEdits: UnsavedEdits;
  readonly #unwritten: () => Unwritten | undefined;
  readonly #looking: CoalescingTimer;
  readonly #writer = drawId();
  #kept = new WeakSet<Uint8Array>();
  #areOldKeysStored: (() => boolean) | undefined;
  #areKeptKeysStored: (() => boolean) | undefined;
  #next = 0;
  #isKeeping = false;

  /** @param unwritten gives what the log lacks, unless the tab may not append to it */
  constructor(
    { storage, clock }: LaptopContext,
    unsavedEdits: UnsavedEdits,
    unwritten: () => Unwritten | undefined,
  ) {
    this.#storage = storage;
    this.#unsavedEdits = unsavedEdits;
    this.#unwritten = unwritten;
    this.#looking = new CoalescingTimer(clock, () => this.#look());
  }

  onTyped(): void {
    this.#areOldKeysStored ??= this.#unsavedEdits.whenStored();
    this.#looking.runWithin(LOOK_MILLIS);
  }

  onWritten(): void {
    if (!this.#areKeptKeysStored?.()) return;
    this.#areKeptKeysStored = undefined;
    // The log may still lack a colleague's batch that was kept with them, and later keys build on it.
    this.#kept = new WeakSet();
    // If this fails, the next tab finds that the log has them.
    this.#storage.dropSpareWrites(this.#writer, this.#next).catch(() => {});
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
    const [unwritten, kept] = [this.#unwritten(), this.#kept];
    const batches = unwritten?.batches.filter((batch) => !kept.has(batch)) ?? [];
    if (!unwritten || batches.length === 0) return;
    this.#areKeptKeysStored = this.#unsavedEdits.whenStored();
    this.#isKeeping = true;
    try {
      const write = { ...unwritten, batches, writer: this.#writer, number: this.#next++ };
      await this.#storage.keepSpareWrite(write);
      for (const batch of batches) kept.add(batch);
    } catch {
      // The write to the log reports that storage is failing.
    }
    this.#isKeeping = false;
  }
}
