import { encodeBatch } from "../../text";
import type { Clock } from "../clock";
import type { SubscriptionReply } from "../protocol/reply";
import type { Subscription } from "../subscription";
import type { HedgeBudget } from "./hedge-budget";
import type { NodeConnection } from "./node-connection";

const REOPEN_MILLIS = 1_000;
/** The standby keeps an offer that it has not read for a little longer than this. */
const KEPT_MILLIS = 400;

/**
 * One story on the standby connection, which is silent until that node stands in for the current
 * one. It then acknowledges keys and streams saved edits, and the story takes whichever node's come
 * first.
 *
 * A key whose acknowledgement is late is hedged: offered here too. That costs one packet, since the
 * standby reads it only if it suspects the current node. If a whole timeout then passes, the laptop
 * insists that it stand in, within a `HedgeBudget`.
 *
 * A reader insists too, if the standby has told her to expect an edit and neither node sends any.
 */
export class StandbyWatch {
  readonly #clock: Clock;
  readonly #current: NodeConnection;
  readonly #standby: NodeConnection;
  readonly #subscription: Subscription;
  readonly #budget: HedgeBudget;
  readonly #id: number;
  /** Each of these two names a wait for the current node by when it began. */
  #hedgedSinceMillis: number | undefined;
  #insistedSinceMillis: number | undefined;
  #hedgedAtMillis = -Infinity;
  #suspectedAtMillis = -Infinity;
  #expectedAtMillis = -Infinity;
  #gapAtMillis = -Infinity;
  #refusedAtMillis = Infinity;

  constructor(
    clock: Clock,
    current: NodeConnection,
    standby: NodeConnection,
    subscription: Subscription,
    budget: HedgeBudget,
  ) {
    this.#clock = clock;
    this.#current = current;
    this.#standby = standby;
    this.#subscription = subscription;
    this.#budget = budget;
    this.#id = standby.addWatch((reply) => this.#onReply(reply));
    const { story } = subscription;
    standby.send({ kind: "watch", subscriptionId: this.#id, story, node: current.node as string });
  }

  /** Whether this watch can go on serving on `standby`. One that was refused is soon replaced. */
  isGoodFor(standby: NodeConnection): boolean {
    const isStale = this.#clock.nowMillis() >= this.#refusedAtMillis + REOPEN_MILLIS;
    return this.#standby === standby && !isStale;
  }

  end(): void {
    this.#standby.remove(this.#id);
    this.#standby.send({ kind: "close", subscriptionId: this.#id });
  }

  /** When the standby said that it suspects the current node; infinite if that has spoken since. */
  get suspectedAtMillis(): number {
    return this.#suspectedAtMillis >= this.#current.heardAtMillis
      ? this.#suspectedAtMillis
      : Infinity;
  }

  /** Since when the standby has had the story expect an edit in vain; infinite if it has not. */
  get expectingSinceMillis(): number {
    return this.#expectedAtMillis >= this.#current.heardAtMillis
      ? this.#expectedAtMillis
      : Infinity;
  }

  /** Since when the story has needed more than a stand-in can give; infinite if it does not. */
  get unservedSinceMillis(): number {
    if (this.#gapAtMillis >= this.#current.heardAtMillis) return this.#gapAtMillis;
    const { needsOwnNode, waitingSinceMillis } = this.#subscription;
    return needsOwnNode
      ? Math.min(waitingSinceMillis, this.#clock.nowMillis())
      : this.#refusedAtMillis;
  }

  /** When the standby, if it is busy, will take the next offer. */
  get mayHedgeAtMillis(): number {
    return this.#hedgedAtMillis + this.#standby.offerGapMillis;
  }

  insist(): void {
    this.#expectedAtMillis = -Infinity;
    this.#standby.send({ kind: "more", subscriptionId: this.#id });
  }

  /** Offers all unacknowledged keys, unless the last such offer is still to be answered. */
  hedge(mayInsist: boolean): void {
    const now = this.#clock.nowMillis();
    const since = this.#subscription.waitingSinceMillis;
    const isUnanswered = this.#hedgedSinceMillis === since;
    const beginsToInsist =
      mayInsist && this.#insistedSinceMillis !== since && this.#budget.hasCredit;
    if (this.#refusedAtMillis < Infinity || (isUnanswered && !beginsToInsist)) return;
    const edits = this.#subscription.unacknowledgedKeys();
    if (edits.length === 0) return;
    if (beginsToInsist) {
      this.#budget.spend();
      this.#insistedSinceMillis = since;
    }
    if (!isUnanswered || now >= this.#hedgedAtMillis + KEPT_MILLIS) {
      this.#hedgedSinceMillis = since;
      this.#hedgedAtMillis = now;
      const batch = encodeBatch(edits);
      this.#standby.send({ kind: "offer", subscriptionId: this.#id, standalone: true, batch });
    }
    if (this.#insistedSinceMillis === since) this.insist();
  }

  #onReply(reply: SubscriptionReply): void {
    const now = this.#clock.nowMillis();
    switch (reply.kind) {
      case "edits":
        this.#expectedAtMillis = -Infinity;
        this.#subscription.applyFromStandby(reply.batch, reply.tags, () => this.#onGap());
        return;
      case "suspected":
        this.#suspectedAtMillis = Math.min(now, this.suspectedAtMillis);
        this.#expectedAtMillis = Math.min(now, this.expectingSinceMillis);
        break;
      case "saved":
        this.#hedgedSinceMillis = undefined;
        if (this.#insistedSinceMillis === this.#subscription.waitingSinceMillis)
          this.#budget.refund();
        this.#standby.failover.savedByStandbyAtMillis = now;
        this.#subscription.takeAcks(reply.acks);
        break;
      case "nearer":
        this.#onGap();
        break;
      case "elsewhere":
        break;
      default:
        // Whatever is wrong, the current node says so too if it matters.
        this.#refusedAtMillis = Math.min(this.#refusedAtMillis, now);
    }
    this.#standby.failover.reviewBy(now);
  }

  #onGap(): void {
    if (this.#gapAtMillis >= this.#current.heardAtMillis) return;
    this.#gapAtMillis = this.#clock.nowMillis();
    this.#standby.failover.reviewBy(this.#gapAtMillis);
  }
}
