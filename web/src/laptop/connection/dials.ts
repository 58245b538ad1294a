import type { NodeChooser } from "./node-chooser";
import type { ConnectionContext, NodeConnection } from "./node-connection";
import type { RoundTripEstimator } from "./round-trip-estimator";

export const DIAL_TIMEOUT_MILLIS = 10_000;
const LONGEST_GAP_MILLIS = 1_000;
/** How long a dial has before a second is raced against it. The wait doubles with each. */
const RACE_MILLIS = 200;
/**
 * After many failures, Chromium holds each dial back for up to five seconds. With fewer places, most
 * would be hung up on before they had begun.
 */
const MAX_RACING = 8;

/**
 * The connections that no node has welcomed yet, and how soon another may be dialled.
 *
 * A dial may hang for ever, so a slow one is raced by another, as in Happy Eyeballs. One that fails
 * is repeated with exponential backoff. Either way, the next may follow within a second.
 */
export class Dials {
  nextAtMillis = 0;

  readonly #context: ConnectionContext;
  readonly #nodeChooser: NodeChooser;
  readonly #roundTrip: RoundTripEstimator;
  readonly #connect: (url: string) => NodeConnection;
  #racing: NodeConnection[] = [];
  #failures = 0;

  constructor(
    context: ConnectionContext,
    nodeChooser: NodeChooser,
    roundTrip: RoundTripEstimator,
    connect: (url: string) => NodeConnection,
  ) {
    this.#context = context;
    this.#nodeChooser = nodeChooser;
    this.#roundTrip = roundTrip;
    this.#connect = connect;
  }

  get isRacing(): boolean {
    return this.#racing.length > 0;
  }

  isDialling(node: string): boolean {
    return this.#racing.some(({ url }) => this.#nodeChooser.nodeAt(url) === node);
  }

  startOver(): void {
    this.hangUp();
    this.#failures = 0;
    this.nextAtMillis = this.#now;
  }

  /** The first server is the user's choice, so it gets the longest start. */
  dialFirst(): void {
    this.startOver();
    this.#add(this.#nodeChooser.first(this.#now));
    this.nextAtMillis += LONGEST_GAP_MILLIS;
  }

  /** Races a dial to `url` against the others. With no URL, it only waits for the next turn. */
  race(url: string | undefined): void {
    const [oldest, second] = this.#racing;
    if (oldest && this.#now - oldest.dialledAtMillis >= DIAL_TIMEOUT_MILLIS) this.#close(oldest);
    // The oldest is spared: on a slow line it is the nearest to being done.
    else if (second && this.#racing.length === MAX_RACING) this.#close(second);
    let gap = LONGEST_GAP_MILLIS;
    if (url !== undefined) {
      const raceMillis = Math.max(RACE_MILLIS, 4 * this.#roundTrip.usualMillis);
      if (this.#roundTrip.isKnown) gap = Math.min(gap, raceMillis * 2 ** this.#racing.length);
      this.#add(url);
    }
    this.nextAtMillis = this.#now + gap - Math.floor((this.#context.random() * gap) / 4);
  }

  /**
   * When a partition heals, every dial that it held up connects, for every laptop at once. So the
   * first to connect cancels the others, and gets a second to finish its handshakes.
   */
  onPickedUp(connection: NodeConnection): void {
    if (!this.#racing.includes(connection)) return;
    for (const connecting of this.#racing.filter((dial) => !dial.isPickedUp)) {
      this.#close(connecting);
      this.nextAtMillis = this.#now + LONGEST_GAP_MILLIS;
    }
  }

  /** @param isStandby the next dial then waits, since this standby may be no good either */
  onWelcomed(connection: NodeConnection, isStandby: boolean): void {
    this.#remove(connection);
    this.hangUp();
    this.nextAtMillis = this.#now + (isStandby ? LONGEST_GAP_MILLIS : 0);
  }

  /** @param isUrgent whether the laptop needs another node now */
  onFailed(connection: NodeConnection, isUrgent: boolean): void {
    this.#remove(connection);
    if (!isUrgent) return;
    this.#failures++;
    this.#backOff();
  }

  /** The laptop's only connection has ended. If that was soon after its welcome, it is a failure. */
  onLost(connection: NodeConnection): void {
    const wasBrief = this.#now - connection.welcomedAtMillis < LONGEST_GAP_MILLIS;
    this.#failures = wasBrief ? this.#failures + 1 : 0;
    if (!this.isRacing) this.#backOff();
  }

  hangUp(): void {
    for (const dial of this.#racing) this.#close(dial);
  }

  get #now(): number {
    return this.#context.clock.nowMillis();
  }

  #backOff(): void {
    const most = Math.min(LONGEST_GAP_MILLIS, 2 * 2 ** this.#failures);
    const atMillis = this.#now + most - Math.floor((this.#context.random() * most) / 2);
    this.nextAtMillis = this.isRacing ? Math.min(this.nextAtMillis, atMillis) : atMillis;
  }

  #add(url: string): void {
    this.#nodeChooser.doubt(url, this.#now);
    this.#racing.push(this.#connect(url));
  }

  #close(dial: NodeConnection): void {
    dial.close();
    this.#remove(dial);
  }

  #remove(dial: NodeConnection): void {
    this.#racing = this.#racing.filter((each) => each !== dial);
  }
}
