import { type Author, covers, type History, packBatch, raise } from "../../text";
import type { Clock } from "../clock";
import { CoalescingTimer } from "../coalescing-timer";

const PAGE_WEIGHT = 32 << 10;
const PAUSE_MILLIS = 20;

/** Packs a whole history into pages, one every 20 ms, while the story goes on growing. */
export class Compaction {
  readonly pages: Uint8Array[] = [];
  isDone = false;
  readonly #packing: CoalescingTimer;

  /** @param below the history must hold all of the log's entries before this one */
  constructor(
    readonly below: number,
    history: History,
    clock: Clock,
    onDone: () => void,
  ) {
    const wanted = history.version();
    const packed = new Map<Author, number>();
    this.#packing = new CoalescingTimer(clock, () => {
      const edits = history.lacking((author) => packed.get(author) ?? 0, PAGE_WEIGHT);
      this.pages.push(packBatch(edits));
      raise(packed, edits);
      this.isDone = covers(packed, wanted);
      if (this.isDone) onDone();
      else this.#packing.runWithin(PAUSE_MILLIS);
    });
    this.#packing.runWithin(PAUSE_MILLIS);
  }

  cancel(): void {
    this.#packing.cancel();
  }
}
