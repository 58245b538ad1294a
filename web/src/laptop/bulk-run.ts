import {
  Author,
  type BatchOutline,
  type Edit,
  type MergedReplica,
  type Replica,
  type SectionRange,
  type Version,
} from "../text";
import type { Clock } from "./clock";
import type { MergeOutcome, Merger, StartMerger } from "./merger";

/** A merge ends once no page has come for this long. Ending it costs O(story), and pages come in waves. */
const QUIET_MILLIS = 150;
/** Or once it is this old, since typing that builds on its pages waits for it. */
const LONGEST_MILLIS = 3_000;

/** Whose steps a batch has, from their lowest to their highest. */
export type Extent = Pick<Edit, "author" | "number" | "end">;

/** Saved edits from a node, which a bulk merge can take without the tab reading them. */
export interface BulkBatch {
  /** The same edits as a batch that stands alone, in an array of its own. */
  bytes(): Uint8Array;
  /** How many they are, in a page. Typing counts as none, so it neither begins a merge nor prolongs one. */
  readonly size: number;
  /** Called in place of `Delivery.open`, just before the replica gets them. */
  onMerged(extents: readonly Extent[]): void;
}

export function extentsOf({ extents }: BatchOutline): Extent[] {
  return extents.map(({ user, nonce, number, end }) => ({
    author: Author.of(user, nonce),
    number,
    end,
  }));
}

/** One bulk merge, from its first batch until its result is taken or dropped. It changes nothing in the tab. */
export class BulkRun<T> {
  /** What each batch came in, and its bytes. */
  readonly parts: { delivery: T; bytes: Uint8Array }[] = [];
  readonly base: Version;
  readonly beganAtMillis: number;
  state: "collecting" | "finishing" | MergeOutcome = "collecting";
  /** Made once, at the first try to take the outcome. */
  result: MergedReplica | undefined;
  /** The change for which the result had to wait at the last try. */
  obstacle: SectionRange | undefined;
  readonly #clock: Clock;
  readonly #merger: Merger;
  #lastPageMillis: number;

  constructor(replica: Replica, clock: Clock, start: StartMerger, onDone: () => void) {
    this.base = replica.history.version();
    this.#clock = clock;
    this.beganAtMillis = this.#lastPageMillis = clock.nowMillis();
    this.#merger = start(replica.image("without its order"), (outcome) => {
      this.state = outcome;
      this.close();
      onDone();
    });
  }

  get isOld(): boolean {
    return this.#clock.nowMillis() >= this.beganAtMillis + LONGEST_MILLIS;
  }

  get isQuiet(): boolean {
    return this.#clock.nowMillis() >= this.#lastPageMillis + QUIET_MILLIS;
  }

  add(parts: readonly { delivery: T; bytes: Uint8Array }[], hasPage: boolean): void {
    if (parts.length === 0) return;
    for (const part of parts) this.parts.push(part);
    this.#merger.add(parts.map(({ bytes }) => bytes));
    if (hasPage) this.#lastPageMillis = this.#clock.nowMillis();
  }

  finish(): void {
    this.state = "finishing";
    this.#merger.finish();
  }

  close(): void {
    this.#merger.close();
  }
}
