import type { Clock } from "../clock";
import type { NodeConnection } from "./node-connection";

const FIRST_MILLIS = 500;
const MAX_MILLIS = 16_000;
/**
 * Heartbeats and parts get through a slow line, so silence is more likely a cut or a dead node,
 * which must be left within five seconds.
 */
const MAX_FOR_SILENCE_MILLIS = 3_000;
/** An offer that arrives sooner than this fits in the usual deadlines. */
const SLOW_OFFER_MILLIS = 250;
/** A slow offer may be the node's doing, so a dead node must still be left within five seconds. */
const MAX_FOR_OFFERS_MILLIS = 1_500;
/** A transfer may pause for a moment between its steps. */
const PAUSE_MILLIS = 200;
/** A robot may never be without a transfer. */
const LONGEST_MILLIS = 60_000;

/**
 * How much longer every deadline is, because the laptop's own line seems to be slow.
 *
 * Leaving a node starts a transfer again, and on a slow line the next node would do no better in
 * the same time. So the allowance doubles whenever a transfer is given up that the line may have
 * held back. It ends with the transfer, so ordinary typing fails over as quickly as ever.
 */
export class SlowLineAllowance {
  millis = 0;

  readonly #clock: Clock;
  #neededAtMillis = 0;

  constructor(clock: Clock) {
    this.#clock = clock;
  }

  get forSilenceMillis(): number {
    return Math.min(this.millis, MAX_FOR_SILENCE_MILLIS);
  }

  /** The laptop is about to leave `connection` for missing a deadline. */
  onGivingUp(connection: NodeConnection): void {
    if (!connection.mayBeClogged) return;
    const isSilent = this.#clock.nowMillis() >= connection.quietAtMillis;
    const mostMillis = isSilent ? MAX_FOR_SILENCE_MILLIS : MAX_MILLIS;
    this.#raiseTo(Math.min(Math.max(2 * this.millis, FIRST_MILLIS), mostMillis));
  }

  /** A large offer was answered `tookMillis` after it had the line to itself. */
  onOfferArrived(tookMillis: number): void {
    if (tookMillis > SLOW_OFFER_MILLIS)
      this.#raiseTo(Math.min(2 * tookMillis, MAX_FOR_OFFERS_MILLIS));
  }

  /** A ping that waited behind the transfer keeps the allowance until it is answered. */
  endIfNeedless(current: NodeConnection): void {
    if (this.millis === 0) return;
    const isNeeded = current.isTransferring || current.awaitsPong;
    const unneededMillis = this.#clock.nowMillis() - this.#neededAtMillis;
    if (unneededMillis > (isNeeded ? LONGEST_MILLIS : PAUSE_MILLIS)) this.millis = 0;
  }

  #raiseTo(leastMillis: number): void {
    this.millis = Math.max(this.millis, leastMillis);
    this.#neededAtMillis = this.#clock.nowMillis();
  }
}
