import { CoalescingTimer } from "../coalescing-timer";
import type { LaptopContext } from "../laptop-context";
import type { SpareKeys, Storage } from "./storage";

const SWEEP_MILLIS = 2_000;

export interface SpareSweepOwner {
  /** Whether a story in this tab's memory made those spare writes, and so still looks after their keys. */
  isOwn(writer: string): boolean;
  /** Resolves once this tab has read what is new in the story's log, if it has the story in memory. */
  read(story: string): Promise<void> | undefined;
  onChange(): void;
}

/** Moves others' spare writes to their logs every 2 s, online or not, and knows which are left. */
export class SpareSweep {
  /** Keys that are in no log, and in no story in this tab's memory. */
  left: readonly SpareKeys[] = [];
  readonly #storage: Storage;
  readonly #owner: SpareSweepOwner;
  readonly #sweeping: CoalescingTimer;
  #isMoving = false;
  #isStopped = false;

  constructor({ storage, clock }: LaptopContext, owner: SpareSweepOwner) {
    this.#storage = storage;
    this.#owner = owner;
    this.#sweeping = new CoalescingTimer(clock, () => void this.sweep());
  }

  async sweep(): Promise<void> {
    if (this.#isStopped) return;
    this.#sweeping.runWithin(SWEEP_MILLIS);
    try {
      // First, since a lock on the logs holds up the move.
      await this.#list();
      if (this.left.some(({ isStranded }) => !isStranded)) await this.#move();
    } catch {
      // Whoever next reads or writes a story reports that storage is failing.
    }
  }

  /** The user has given these keys up. Any that their writer has added since stay. */
  async discard({ writer, below }: SpareKeys): Promise<void> {
    await this.#storage.dropSpareWrites(writer, below);
    await this.#list();
  }

  stop(): void {
    this.#isStopped = true;
    this.#sweeping.cancel();
  }

  async #move(): Promise<void> {
    if (this.#isMoving) return;
    this.#isMoving = true;
    try {
      await this.#storage.moveSpareWrites((writer) => !this.#owner.isOwn(writer));
    } finally {
      this.#isMoving = false;
    }
    await this.#list();
  }

  async #list(): Promise<void> {
    const left = (await this.#storage.spareKeys()).filter((it) => !this.#owner.isOwn(it.writer));
    // A story must count the keys that were moved before it stops waiting for them.
    const moved = this.left.filter(({ writer }) => !left.some((it) => it.writer === writer));
    await Promise.all(moved.map(({ story }) => this.#owner.read(story)));
    const spell = (all: readonly SpareKeys[]) =>
      all.map(({ writer, below, isStranded }) => [writer, below, isStranded]).join();
    if (this.#isStopped || spell(left) === spell(this.left)) return;
    this.left = left;
    this.#owner.onChange();
  }
}
