import type { Clock } from "../clock";
import { Protocol } from "../protocol/protocol";
import { BEAT_MILLIS, type NodeConnection } from "./node-connection";
import { RoundTripEstimator } from "./round-trip-estimator";
import { SlowLineAllowance } from "./slow-line-allowance";

/** If the laptop left a node this recently, moving is evidently no quick cure. */
export const FLAPPING_MILLIS = 5_000;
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
const PONG_MILLIS = 3 * BEAT_MILLIS;
const MAX_PONG_MILLIS = 2_750;
/** A timer this late means that the tab itself stood still. */
const STALL_MILLIS = 25;

/**
 * When a laptop stops waiting for a node.
 *
 * - An answer is late after two round trips, and overdue after one timeout.
 * - A suspected node that stays silent, while a story needs more than a stand-in, has stopped.
 * - A node that has kept a story waiting for seconds is stuck.
 * - A connection that has ended, is silent, or does not answer a ping, is dead.
 *
 * No node is blamed for the time in which the tab itself stood still.
 */
export class Deadlines {
  readonly roundTrip = new RoundTripEstimator();
  readonly slowLine: SlowLineAllowance;

  readonly #clock: Clock;
  #flappingUntilMillis = -Infinity;
  #listeningSinceMillis = -Infinity;
  #excusedUntilMillis = -Infinity;
  #wasExcused = false;

  constructor(clock: Clock) {
    this.#clock = clock;
    this.slowLine = new SlowLineAllowance(clock);
  }

  onLeaving(node: NodeConnection): void {
    if (node.isClosed) return;
    this.#flappingUntilMillis = this.#clock.nowMillis() + FLAPPING_MILLIS;
    this.slowLine.onGivingUp(node);
  }

  /**
   * After a stall of its own, the tab first reads the answers that have queued meanwhile. It does so
   * only once in a row, so that a tab whose timers are always late still fails over.
   */
  onTimer(lateMillis: number, isTroubled: boolean, node: NodeConnection | undefined): void {
    const [now, hasStalled] = [this.#clock.nowMillis(), lateMillis > STALL_MILLIS];
    if (hasStalled) this.#listeningSinceMillis = now;
    this.#wasExcused = hasStalled && !this.#wasExcused && !isTroubled;
    if (this.#wasExcused && node)
      this.#excusedUntilMillis = now + Math.min(lateMillis, this.#timeoutMillis(node));
  }

  /**
   * When what `node` has owed since `sinceMillis` will be late. Nothing excuses a connection that has
   * ended, since no answer can come on it.
   */
  lateAtMillis(node: NodeConnection, sinceMillis: number): number {
    return node.isClosed ? sinceMillis : this.#after(sinceMillis, this.roundTrip.lateMillis);
  }

  /** When what `node` has owed since `sinceMillis` will be overdue. */
  overdueAtMillis(node: NodeConnection, sinceMillis: number): number {
    return this.#after(sinceMillis, this.#timeoutMillis(node));
  }

  /**
   * The same, but only after the tab has itself been listening for that long. One that is short of CPU
   * must not ask for a second stream, which would slow it further.
   */
  insistAtMillis(node: NodeConnection, sinceMillis: number): number {
    return this.overdueAtMillis(node, Math.max(sinceMillis, this.#listeningSinceMillis));
  }

  /** A busy node may be slow to answer, but it must still hear. So it too is pinged. */
  busyPingAtMillis(node: NodeConnection): number {
    return node.offerGapMillis > 0 ? this.#after(node.waitingSinceMillis, BEAT_MILLIS) : Infinity;
  }

  /**
   * @param suspectedAt since when the standby has suspected `node`, which has been silent
   * @param unservedSince since when a story has needed more than a stand-in can give
   */
  stoppedAtMillis(node: NodeConnection, suspectedAt: number, unservedSince: number): number {
    const since = Math.max(suspectedAt, node.afterDownload(unservedSince));
    return Math.max(this.overdueAtMillis(node, since) + STOPPED_MILLIS, this.#flappingUntilMillis);
  }

  stuckAtMillis(node: NodeConnection): number {
    const { timeoutMillis, usualMillis } = this.roundTrip;
    const leastMillis = timeoutMillis + (node.isOnlyBusy ? OVERLOADED_MILLIS : 0);
    const stuckAts = node.streams.map(({ waitingSinceMillis, awaitsLargeEdit }) => {
      const since = node.afterDownload(waitingSinceMillis);
      const isHurried = since >= this.#flappingUntilMillis && awaitsLargeEdit;
      const allowedMillis = (isHurried ? LARGE_EDIT_STUCK_MILLIS : STUCK_MILLIS) + usualMillis;
      return this.#after(since, Math.max(allowedMillis, leastMillis));
    });
    return Math.min(...stuckAts);
  }

  /** When the unanswered ping of `node` will be a bad sign. */
  doubtfulAtMillis(node: NodeConnection): number {
    return this.#after(node.pingedSinceMillis, BEAT_MILLIS + 2 * this.roundTrip.usualMillis);
  }

  /**
   * When `node` will look dead in one direction or the other: a heartbeat is well overdue, or a ping has
   * gone unanswered for three beats. After a cut, TCP may resume one direction half a minute before the other.
   */
  deadAtMillis(node: NodeConnection): number {
    if (node.isClosed) return node.closedAtMillis;
    const allowedMillis = PONG_MILLIS + 2 * this.roundTrip.usualMillis;
    const pongMillis = Math.min(node.offerGapMillis ? Infinity : allowedMillis, MAX_PONG_MILLIS);
    const silenceMillis = Math.max(
      Protocol.HEARTBEAT_MILLIS + Math.min(allowedMillis - BEAT_MILLIS, 4 * BEAT_MILLIS),
      node.offerGapMillis + allowedMillis + this.slowLine.forSilenceMillis,
    );
    return Math.min(
      this.#after(node.silentSinceMillis, silenceMillis),
      this.#after(node.afterDownload(node.pingedSinceMillis), node.uploadMillis + pongMillis),
    );
  }

  isAlive(node: NodeConnection): boolean {
    return this.#clock.nowMillis() < this.deadAtMillis(node);
  }

  #timeoutMillis(node: NodeConnection): number {
    const busyMillis = node.isOverloaded ? OVERLOADED_MILLIS : BUSY_MILLIS;
    return this.roundTrip.timeoutMillis + (node.isOnlyBusy ? busyMillis : 0);
  }

  #after(sinceMillis: number, allowedMillis: number): number {
    return Math.max(sinceMillis + allowedMillis, this.#excusedUntilMillis);
  }
}
