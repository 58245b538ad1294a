import { FLAPPING_MILLIS } from "./deadlines";
import type { Dials } from "./dials";
import { type FailoverState, isTroubled } from "./failover-state";
import type { NodeChooser } from "./node-chooser";
import type { ConnectionContext, NodeConnection } from "./node-connection";

/** A try comes after one to three times this. Each doubles it. */
const DELAY_MILLIS = 500;
const MAX_DOUBLINGS = 7;
const FIRST_TURN_MILLIS = 1_000;
const TURNS_MILLIS = 5_000;
/**
 * A load balancer picks the wrong rack one time in three, so that is no reason to slow down. After
 * this many in a row, it is probably a proxy for one node.
 */
const MAX_WRONG_RACKS = 8;

/**
 * Where a laptop looks for a standby, and when.
 *
 * A good standby is in another rack than the current node, and is the home that that node
 * recommends, if any.
 *
 * When a rack fails, two laptops in three lose a standby at once. Their handshakes would cost the
 * other racks more than the failure itself, so each laptop then waits for a turn of its own.
 */
export class StandbySearch {
  homes: readonly string[] = [];

  readonly #context: ConnectionContext;
  readonly #nodeChooser: NodeChooser;
  readonly #dials: Dials;
  #tries = 0;
  #wrongRacks = 0;
  #tryAtMillis = 0;
  #turnAtMillis = -Infinity;

  constructor(context: ConnectionContext, nodeChooser: NodeChooser, dials: Dials) {
    this.#context = context;
    this.#nodeChooser = nodeChooser;
    this.#dials = dials;
  }

  /** Returns whether the recommendation is new. */
  recommend(homes: readonly string[]): boolean {
    const isNew = String(homes) !== String(this.homes);
    this.homes = homes;
    return isNew;
  }

  isInAnotherRack(standby: NodeConnection, current: NodeConnection): boolean {
    return !this.#nodeChooser.isSameRack(standby.node, current.node);
  }

  knowsBetterHome(standby: NodeConnection, current: NodeConnection): boolean {
    return (this.#bestHome(current) ?? standby.node) !== standby.node;
  }

  /** The more trouble the current node is in, the less the next try waits for. */
  nextAtMillis(state: FailoverState): number {
    if (state === "LEAVING") return -Infinity;
    const mayHurry = isTroubled(state) && (this.#tries === 0 || this.#dials.isRacing);
    return mayHurry ? this.#turnAtMillis : Math.max(this.#tryAtMillis, this.#turnAtMillis);
  }

  /** @param current the node to avoid, unless any will do */
  dial(current: NodeConnection | undefined): void {
    const home = current && this.#bestHome(current);
    const url = home && this.#nodeChooser.ifTrusted(home, this.#now);
    this.#dials.race(url ?? this.#nodeChooser.choose(this.homes, current?.node, this.#now));
    this.#tries++;
    this.#putOffNextTry();
  }

  onFound(standby: NodeConnection, current: NodeConnection): void {
    if (this.isInAnotherRack(standby, current)) this.#wrongRacks = 0;
    else this.#tries = ++this.#wrongRacks < MAX_WRONG_RACKS ? 0 : MAX_DOUBLINGS;
    this.#putOffNextTry();
  }

  /** `standby` has ended, or has taken a failed node's place. If it was brief, the delays go on growing. */
  onLost(standby: NodeConnection): void {
    if (this.#now - standby.welcomedAtMillis >= FLAPPING_MILLIS) this.startOver();
    const turnMillis = FIRST_TURN_MILLIS + Math.floor(this.#context.random() * TURNS_MILLIS);
    this.#turnAtMillis = this.#now + turnMillis;
  }

  onMoved(): void {
    this.#tries = 0;
    this.#putOffNextTry();
  }

  startOver(): void {
    this.#tries = 0;
    this.#tryAtMillis = this.#now;
  }

  get #now(): number {
    return this.#context.clock.nowMillis();
  }

  #putOffNextTry(): void {
    const least = DELAY_MILLIS * 2 ** Math.min(this.#tries, MAX_DOUBLINGS);
    this.#tryAtMillis = this.#now + least + Math.floor(this.#context.random() * 2 * least);
  }

  /** The first recommended home that may be dialled, and is in another rack than `current`. */
  #bestHome(current: NodeConnection): string | undefined {
    return this.homes.find(
      (home) =>
        !this.#nodeChooser.isSameRack(home, current.node) &&
        (this.#dials.isDialling(home) || this.#nodeChooser.ifTrusted(home, this.#now)),
    );
  }
}
