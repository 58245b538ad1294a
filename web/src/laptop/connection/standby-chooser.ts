import type { LaptopContext } from "../laptop-context";
import type { Dials } from "./dials";
import type { NodeChooser } from "./node-chooser";
import type { NodeConnection } from "./node-connection";

/** A try comes after one to three times this. Each doubles it. */
const DELAY_MILLIS = 500;
const MAX_DOUBLINGS = 7;
const FIRST_TURN_MILLIS = 1_000;
const LAST_TURN_MILLIS = 6_000;
/**
 * A load balancer picks the wrong rack one time in three, so that is no reason to slow down. After
 * this many in a row, it is probably a proxy for one node.
 */
const MAX_WRONG_RACKS = 8;

/**
 * Where a laptop should have its standby, and how long to wait between tries for one.
 *
 * A good standby is in another rack than the current node, and is the home that that node
 * recommends, if any.
 *
 * When a rack fails, two laptops in three lose a standby at once. Their handshakes would cost the
 * other racks more than the failure itself, so each laptop waits for a turn of its own.
 */
export class StandbyChooser {
  homes: readonly string[] = [];

  readonly #context: LaptopContext;
  readonly #nodeChooser: NodeChooser;
  readonly #dials: Dials;
  readonly #turnMillis: number;
  #tries = 0;
  #wrongRacks = 0;
  #turnAtMillis = -Infinity;

  constructor(context: LaptopContext, nodeChooser: NodeChooser, dials: Dials) {
    this.#context = context;
    this.#nodeChooser = nodeChooser;
    this.#dials = dials;
    this.#turnMillis =
      FIRST_TURN_MILLIS + context.random() * (LAST_TURN_MILLIS - FIRST_TURN_MILLIS);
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

  /** The URL to try next, unless there is no other node. */
  choose(current: NodeConnection): string | undefined {
    const home = this.#bestHome(current);
    const url = home === undefined ? undefined : this.#nodeChooser.ifTrusted(home, this.#now);
    return url ?? this.#nodeChooser.choose(this.homes, current.node, this.#now);
  }

  delayMillis(): number {
    const least = DELAY_MILLIS * 2 ** Math.min(this.#tries, MAX_DOUBLINGS);
    return least * (1 + 2 * this.#context.random());
  }

  /** Whether an overdue answer is reason to try at once. */
  get mayHurry(): boolean {
    return this.#tries === 0 && this.#now >= this.#turnAtMillis;
  }

  onTry(): void {
    this.#tries++;
  }

  onFound(standby: NodeConnection, current: NodeConnection): void {
    if (this.isInAnotherRack(standby, current)) this.#wrongRacks = 0;
    else this.#tries = ++this.#wrongRacks < MAX_WRONG_RACKS ? 0 : MAX_DOUBLINGS;
  }

  startOver(): void {
    this.#tries = 0;
  }

  /** The standby has closed, or become current. Returns how long to wait before the next try. */
  onLost(): number {
    const waitMillis = Math.max(this.#turnMillis, this.delayMillis());
    this.#turnAtMillis = this.#now + waitMillis;
    return waitMillis;
  }

  /**
   * When to replace a standby that looks dead from `deadAtMillis`, unless it has answered by then.
   * Its silence has taken two seconds to notice, so these turns are packed into one.
   */
  replaceAtMillis(deadAtMillis: number): number {
    return deadAtMillis + (this.#turnMillis - FIRST_TURN_MILLIS) / 5;
  }

  get #now(): number {
    return this.#context.clock.nowMillis();
  }

  /** The first recommended home that may be dialled, and is in another rack than `current`. */
  #bestHome(current: NodeConnection): string | undefined {
    const chooser = this.#nodeChooser;
    return this.homes.find(
      (home) =>
        !chooser.isSameRack(home, current.node) &&
        (this.#dials.isDialling(home) || chooser.ifTrusted(home, this.#now) !== undefined),
    );
  }
}
