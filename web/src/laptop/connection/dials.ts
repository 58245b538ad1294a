import type { LaptopContext } from "../laptop-context";
import type { NodeChooser } from "./node-chooser";
import type { NodeConnection } from "./node-connection";
import type { RoundTripEstimator } from "./round-trip-estimator";

const LONGEST_GAP_MILLIS = 1_000;
/** How long a dial has before a second is raced against it. The wait doubles with each. */
const RACE_MILLIS = 200;
const TIMEOUT_MILLIS = 10_000;
const MAX_RACING = 4;

/**
 * The connections that no node has welcomed yet, and when the next one is due.
 *
 * A dial may hang for ever, so a slow one is raced by another, as in Happy Eyeballs. One that fails
 * is repeated with exponential backoff. Either way, a dial is due at least once a second.
 */
export class Dials {
  nextAtMillis = 0;
  /** A dial made on a node's advice. It is tried once, and nothing waits for it. */
  advised: NodeConnection | undefined;

  readonly #context: LaptopContext;
  readonly #nodeChooser: NodeChooser;
  readonly #roundTrip: RoundTripEstimator;
  readonly #connect: (url: string) => NodeConnection;
  #racing: NodeConnection[] = [];
  #failures = 0;
  #redials = 0;
  #lastAtMillis = 0;

  constructor(
    context: LaptopContext,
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

  dialNextIn(millis: number): void {
    this.nextAtMillis = this.#now + millis;
  }

  /** However long the next try for a standby was to wait, a connection is needed now. */
  hurry(): void {
    this.nextAtMillis = Math.min(this.nextAtMillis, this.#lastAtMillis + LONGEST_GAP_MILLIS);
  }

  /** The first server is the user's choice, so it gets the longest start. */
  dialFirst(): void {
    this.#failures = 0;
    this.#add(this.#nodeChooser.first);
    this.dialNextIn(LONGEST_GAP_MILLIS);
  }

  startOver(): void {
    this.hangUpAdvised();
    this.hangUpRacing();
    this.#failures = 0;
    this.dialNextIn(0);
  }

  /** Races a dial to `url` against the others. With no URL, it only waits for the next turn. */
  race(url: string | undefined): void {
    let gap = LONGEST_GAP_MILLIS;
    if (url !== undefined) {
      const raceMillis = Math.max(RACE_MILLIS, 4 * this.#roundTrip.usualMillis);
      if (this.#roundTrip.isKnown) gap = Math.min(gap, raceMillis * 2 ** this.#racing.length);
      if (this.#makeWayFor(url, raceMillis)) this.#add(url);
    }
    this.#lastAtMillis = this.#now;
    this.dialNextIn(gap * (1 - this.#context.random() / 4));
  }

  dialAdvised(url: string): void {
    this.hangUpAdvised();
    const connection = this.#connect(url);
    this.advised = connection;
    // A browser makes one connection at a time to an address, so this must not hang for long.
    this.#context.clock.schedule(LONGEST_GAP_MILLIS, () => {
      if (this.advised === connection) this.hangUpAdvised();
    });
  }

  /**
   * When a partition heals, all pending dials of all laptops connect at once. To spare the nodes
   * those handshakes, the first dial to connect cancels the others, and the next waits a second.
   */
  onPickedUp(connection: NodeConnection): void {
    if (!this.#racing.includes(connection)) return;
    for (const pending of this.#racing.filter((dial) => !dial.isPickedUp)) {
      this.#hangUp(pending);
      this.dialNextIn(LONGEST_GAP_MILLIS);
    }
  }

  /** The dial has been welcomed, or has ended and need not be repeated soon. */
  remove(connection: NodeConnection): void {
    this.#racing = this.#racing.filter((each) => each !== connection);
    if (connection === this.advised) this.advised = undefined;
  }

  onFailed(connection: NodeConnection): void {
    this.remove(connection);
    this.#failures++;
    const soon = this.#now + this.backoffMillis();
    this.nextAtMillis = this.isRacing ? Math.min(this.nextAtMillis, soon) : soon;
  }

  /** The laptop's only connection has ended. If that was soon after its welcome, it is a failure. */
  onLost(connection: NodeConnection): void {
    const wasBrief = this.#now - connection.welcomedAtMillis < LONGEST_GAP_MILLIS;
    this.#failures = wasBrief ? this.#failures + 1 : 0;
    if (this.isRacing) this.hurry();
    else this.dialNextIn(this.backoffMillis());
  }

  backoffMillis(): number {
    const most = Math.min(LONGEST_GAP_MILLIS, 4 * 2 ** this.#failures);
    return most * (1 - this.#context.random() / 2);
  }

  hangUpRacing(): void {
    for (const dial of this.#racing) this.#hangUp(dial);
    this.#redials = 0;
  }

  hangUpAdvised(): void {
    if (this.advised) this.#hangUp(this.advised);
  }

  get #now(): number {
    return this.#context.clock.nowMillis();
  }

  /** Hangs up on a dial if that is needed, and says whether `url` may now be dialled. */
  #makeWayFor(url: string, raceMillis: number): boolean {
    // A browser makes one connection at a time to an address, so a stuck one would block the next.
    const same = this.#racing.find((dial) => dial.url === url);
    const [oldest, second] = this.#racing;
    if (same) {
      const allowed = Math.min(TIMEOUT_MILLIS, 2 * raceMillis * 2 ** this.#redials);
      if (this.#now - same.dialledAtMillis < allowed) return false;
      this.#redials++;
      this.#hangUp(same);
    } else if (oldest && this.#now - oldest.dialledAtMillis >= TIMEOUT_MILLIS) {
      this.#hangUp(oldest);
    } else if (second && this.#racing.length === MAX_RACING) {
      // Keep the oldest dial: on a slow network it is the closest to finishing.
      this.#hangUp(second);
    }
    return true;
  }

  #add(url: string): void {
    this.#nodeChooser.doubt(url, this.#now);
    this.#racing.push(this.#connect(url));
  }

  #hangUp(dial: NodeConnection): void {
    dial.close();
    this.remove(dial);
  }
}
