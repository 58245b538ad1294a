import { type Edit, encodeBatch } from "../text";
import type { Clock } from "./clock";
import type { NodeConnection } from "./connection/node-connection";
import type { LocalStory } from "./local-story";
import { Protocol } from "./protocol/protocol";
import type { SubscriptionReply } from "./protocol/reply";

const REOPEN_MILLIS = 1_000;

/**
 * One story on the standby connection: how many steps that node has saved, compared with how many
 * the laptop has been given by its current node.
 *
 * Nothing that the standby says changes the replica or acknowledges an edit. An overdue edit that
 * is offered here only puts the standby ahead. The laptop then moves there, and is acknowledged on
 * an ordinary `Subscription`, so R8 has no second case.
 */
export class StandbyWatch {
  /** Since when the standby has been withholding counts, and has not been asked for one. */
  withheldSinceMillis = Infinity;

  readonly #clock: Clock;
  readonly #connection: NodeConnection;
  readonly #localStory: LocalStory;
  readonly #id: number;
  /**
   * The count that the laptop is timed against, until it has reached that. It is due when it came,
   * plus the time to download what the laptop then lacked.
   */
  #awaited = { savedSteps: 0, dueAtMillis: 0 };
  #latest = this.#awaited;
  #refusedAtMillis = Infinity;

  constructor(clock: Clock, connection: NodeConnection, localStory: LocalStory) {
    this.#clock = clock;
    this.#connection = connection;
    this.#localStory = localStory;
    this.#id = connection.addWatch((reply) => this.#onReply(reply));
    connection.send({ kind: "watch", subscriptionId: this.#id, story: localStory.story });
  }

  /** Whether this watch can go on serving on `standby`. One that was refused is soon replaced. */
  isGoodFor(standby: NodeConnection): boolean {
    const isStale = this.#clock.nowMillis() >= this.#refusedAtMillis + REOPEN_MILLIS;
    return this.#connection === standby && !isStale;
  }

  end(): void {
    this.#connection.remove(this.#id);
    this.#connection.send({ kind: "close", subscriptionId: this.#id });
  }

  /** Since when the standby has had saved steps that the laptop lacks; infinite if it has none. */
  aheadSinceMillis(): number {
    const steps = this.#savedStepsHere;
    if (this.#awaited.savedSteps <= steps) this.#awaited = this.#latest;
    return this.#awaited.savedSteps > steps ? this.#awaited.dueAtMillis : Infinity;
  }

  askForCount(): void {
    this.withheldSinceMillis = Infinity;
    this.#connection.send({ kind: "more", subscriptionId: this.#id });
  }

  offer(edits: readonly Edit[]): void {
    if (edits.length === 0 || this.#refusedAtMillis < Infinity) return;
    const batch = encodeBatch(edits);
    this.#connection.send({ kind: "offer", subscriptionId: this.#id, standalone: true, batch });
  }

  #onReply(reply: SubscriptionReply): void {
    const now = this.#clock.nowMillis();
    if (reply.kind === "progress") {
      const { savedSteps, withholding } = reply;
      this.withheldSinceMillis = withholding ? now : Infinity;
      this.#connection.failover.reviewAfterTimeout(this.withheldSinceMillis);
      const lacking = savedSteps - this.#savedStepsHere;
      this.#latest = { savedSteps, dueAtMillis: now + lacking / Protocol.SLOWEST_BYTES_PER_MILLI };
      if (lacking > 0) this.#connection.failover.reviewAfterTimeout(this.aheadSinceMillis());
    } else if (reply.kind !== "elsewhere") {
      // Whatever is wrong, the current node says so too if it matters.
      this.#refusedAtMillis = Math.min(this.#refusedAtMillis, now);
    }
  }

  get #savedStepsHere(): number {
    const { replica, unsavedEdits } = this.#localStory;
    return replica.history.steps - unsavedEdits.unacknowledgedSteps;
  }
}
