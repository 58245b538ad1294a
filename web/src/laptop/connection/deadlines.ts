import type { Clock } from "../clock";
import type { NodeConnection } from "./node-connection";
import type { RoundTripEstimator } from "./round-trip-estimator";

/** Each move within this of the last doubles the timeout: moving is evidently not helping. */
export const FLAPPING_MILLIS = 5_000;
const MAX_TIMEOUT_MILLIS = 3_000;
const MAX_DOUBLINGS = 7;
/** A node that says it is busy gets this much longer, since asking again adds to the load. */
const BUSY_MILLIS = 100;
/** An overloaded one gets this, and so does a busy one before it counts as stuck. */
const OVERLOADED_MILLIS = 10_000;
/** Longer than a healthy node waits for its collector or for a processor. */
const STOPPED_MILLIS = 200;
/** A catch-up may wait behind hundreds of others. */
const STUCK_MILLIS = 3_000;
/** A node that is working on a large edit says so in its receipts. */
const LARGE_EDIT_STUCK_MILLIS = 750;
/** A timer this late means that the tab itself was paused, so the node may not be at fault. */
const STALL_MILLIS = 25;

/**
 * When a laptop stops waiting for a node. There are five deadlines:
 *
 * - An answer is late after two round trips, and overdue after one timeout.
 * - A suspected node that stays silent well beyond that has stopped.
 * - A node that has kept a story waiting for seconds is stuck.
 * - A connection that is silent, or does not answer a ping, is dead.
 */
export class Deadlines {
  readonly #clock: Clock;
  readonly #roundTrip: RoundTripEstimator;
  #moves = 0;
  #movedAtMillis = -Infinity;
  #excused = false;
  #excusedUntilMillis = -Infinity;

  constructor(clock: Clock, roundTrip: RoundTripEstimator) {
    this.#clock = clock;
    this.#roundTrip = roundTrip;
  }

  /** The laptop has left a node for missing a deadline. */
  onMoved(): void {
    this.#moves = this.#isFlapping ? Math.min(this.#moves + 1, MAX_DOUBLINGS) : 0;
    this.#movedAtMillis = this.#clock.nowMillis();
  }

  /**
   * After a pause of this tab, the node's answers may be queued behind the timer, so wait for them.
   * Only once in a row, so that a tab whose timers are always late still fails over.
   */
  onTimer(lateMillis: number, isTroubled: boolean, current: NodeConnection | undefined): void {
    this.#excused = lateMillis > STALL_MILLIS && !this.#excused && !isTroubled;
    if (!this.#excused) return;
    const waitMillis = Math.min(lateMillis, this.#timeoutMillis(current));
    this.#excusedUntilMillis = this.#clock.nowMillis() + waitMillis;
  }

  /** When what `connection` has owed since `sinceMillis` will be late. */
  lateAtMillis(connection: NodeConnection | undefined, sinceMillis: number): number {
    return this.#excuse(sinceMillis + (connection?.isClosed ? 0 : this.#roundTrip.lateMillis));
  }

  /** When what `connection` has owed since `sinceMillis` will be overdue. */
  overdueAtMillis(connection: NodeConnection | undefined, sinceMillis: number): number {
    return this.#excuse(sinceMillis + this.#timeoutMillis(connection));
  }

  /** When `connection`, which has been suspected and silent since `sinceMillis`, will have stopped. */
  stoppedAtMillis(connection: NodeConnection, sinceMillis: number): number {
    return this.#excuse(sinceMillis + this.#timeoutMillis(connection) + STOPPED_MILLIS);
  }

  stuckAtMillis(connection: NodeConnection): number {
    const leastMillis = this.#timeoutMillis() + (connection.isOnlyBusy ? OVERLOADED_MILLIS : 0);
    const stuckAts = connection.subscriptions.map(({ outgoing, waitingSinceMillis }) => {
      const stuckMillis = outgoing.awaitsLargeEdit ? LARGE_EDIT_STUCK_MILLIS : STUCK_MILLIS;
      const allowedMillis = stuckMillis + this.#roundTrip.usualMillis;
      const since = connection.afterDownload(waitingSinceMillis);
      return since + Math.max(allowedMillis, leastMillis);
    });
    return this.#excuse(Math.min(...stuckAts));
  }

  deadAtMillis(connection: NodeConnection): number {
    return this.#excuse(connection.deadAtMillis);
  }

  get #isFlapping(): boolean {
    return this.#clock.nowMillis() - this.#movedAtMillis < FLAPPING_MILLIS;
  }

  #timeoutMillis(connection?: NodeConnection): number {
    const doubled = this.#roundTrip.timeoutMillis * 2 ** (this.#isFlapping ? this.#moves : 0);
    const busyMillis = connection?.isOverloaded ? OVERLOADED_MILLIS : BUSY_MILLIS;
    return Math.min(doubled, MAX_TIMEOUT_MILLIS) + (connection?.isOnlyBusy ? busyMillis : 0);
  }

  #excuse(dueAtMillis: number): number {
    return Math.max(dueAtMillis, this.#excusedUntilMillis);
  }
}
