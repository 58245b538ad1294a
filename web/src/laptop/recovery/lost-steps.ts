import type { Version } from "../../text";
import { CoalescingTimer } from "../coalescing-timer";
import type { LaptopContext } from "../laptop-context";
import { Protocol } from "../protocol/protocol";

/** Up to twice this, so that colleagues who lack the same steps do not all recover at once. */
const WAIT_MILLIS = 2_000;
const QUIET_MILLIS = Protocol.HOLD_FOR_LOST_STEPS_MILLIS + 500;

/**
 * Each leads to the next, with a new subscription. Any leads back to the first two, if lost steps
 * have come back.
 */
type Phase = "none" | "waiting" | "quiet" | "last-look";

/**
 * Decides when one story stops waiting for steps that the cluster has lost and others must send.
 *
 * Colleagues who are online get a moment to send them, which restores the story exactly. Then the
 * tab offers nothing until no node can still be holding an edit of its own, and asks once more. If
 * the same steps are lacking, its edits that build on them are not saved and never will be through
 * this tab, so it is safe to make them again.
 */
export class LostSteps {
  readonly #context: LaptopContext;
  readonly #resubscribe: () => void;
  readonly #advancing: CoalescingTimer;
  #awaited: Version = new Map();
  #phase: Phase = "none";

  constructor(context: LaptopContext, resubscribe: () => void) {
    this.#context = context;
    this.#resubscribe = resubscribe;
    this.#advancing = new CoalescingTimer(context.clock, () => this.#advance());
  }

  get areAwaited(): boolean {
    return this.#phase !== "none";
  }

  get mayOffer(): boolean {
    return this.#phase === "none" || this.#phase === "waiting";
  }

  /**
   * A subscription has caught up. Returns whether to recover now. It may have been replaced.
   *
   * @param lacked the first step of each author that the cluster lacks
   * @param isRemade whether some laptop has already gone on without any of them
   */
  onLive(lacked: Version, isRemade: boolean): boolean {
    const others = new Map([...lacked].filter(([{ user }]) => user !== this.#context.user));
    const isSame =
      others.size === this.#awaited.size &&
      [...others].every(([author, step]) => this.#awaited.get(author) === step);
    this.#awaited = others;
    if (this.#phase === "last-look" && (isRemade || (others.size > 0 && isSame))) {
      this.#enter("none");
      return true;
    }
    if (isRemade) {
      // Those will not come back, and until the recovery the text shows them twice.
      this.#enter("last-look");
      this.#resubscribe();
    } else if (others.size === 0) {
      this.#enter("none");
    } else if (this.#phase === "none" || !isSame) {
      this.#enter("waiting");
      this.#advancing.runWithin(WAIT_MILLIS * (1 + this.#context.random()));
    }
    return false;
  }

  close(): void {
    this.#advancing.cancel();
  }

  #enter(phase: Phase): void {
    this.#phase = phase;
    this.#advancing.cancel();
  }

  #advance(): void {
    this.#phase = this.#phase === "waiting" ? "quiet" : "last-look";
    if (this.#phase === "quiet") this.#advancing.runWithin(QUIET_MILLIS);
    this.#resubscribe();
  }
}
