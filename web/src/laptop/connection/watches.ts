import type { Clock } from "../clock";
import type { Subscription } from "../subscription";
import type { Deadlines } from "./deadlines";
import { HedgeBudget } from "./hedge-budget";
import type { NodeConnection } from "./node-connection";
import { StandbyWatch } from "./standby-watch";

/** A laptop with more stories than this watches only those that are overdue. */
const MAX_WATCHED_STORIES = 16;

/** The `StandbyWatch` of each story on the current connection, and what they show together. */
export class Watches {
  readonly budget = new HedgeBudget();
  readonly #clock: Clock;
  readonly #deadlines: Deadlines;
  readonly #watches = new Map<Subscription, StandbyWatch>();

  constructor(clock: Clock, deadlines: Deadlines) {
    this.#clock = clock;
    this.#deadlines = deadlines;
  }

  end(subscription: Subscription): void {
    this.#watches.get(subscription)?.end();
    this.#watches.delete(subscription);
  }

  /**
   * Opens the watches that are due and hedges late keys. Returns when to do so again.
   *
   * @param isStaying false for a standby that is about to be replaced, and need not load a story
   */
  review(current: NodeConnection, standby: NodeConnection, isStaying: boolean): number {
    const now = this.#clock.nowMillis();
    const deadlines = this.#deadlines;
    const { subscriptions } = current;
    const watchesAll = isStaying && subscriptions.length <= MAX_WATCHED_STORIES;
    let nextAt = Infinity;
    for (const subscription of subscriptions) {
      const since = current.afterDownload(subscription.waitingSinceMillis);
      const isOverdue = now >= deadlines.overdueAtMillis(current, since);
      let watch = this.#watches.get(subscription);
      if (!watch?.isGoodFor(standby)) {
        this.end(subscription);
        if (!isOverdue && !(watchesAll && subscription.isLive)) continue;
        watch = new StandbyWatch(this.#clock, current, standby, subscription, this.budget);
        this.#watches.set(subscription, watch);
      }
      const lateAt = deadlines.lateAtMillis(current, since);
      const hedgeAt = Math.max(lateAt, watch.mayHedgeAtMillis);
      const insistAt = deadlines.overdueAtMillis(current, lateAt);
      if (now >= hedgeAt) watch.hedge(now >= insistAt);
      // One timeout is for the edit, and one for the ping that follows.
      const pingAt = deadlines.overdueAtMillis(
        current,
        current.afterDownload(watch.expectingSinceMillis),
      );
      const askAt = deadlines.overdueAtMillis(current, pingAt);
      if (now >= askAt) watch.insist();
      nextAt = Math.min(nextAt, ...[hedgeAt, insistAt, askAt].filter((at) => at > now));
    }
    return nextAt;
  }

  /** Since when the standby has suspected the current node, which has been silent since. */
  get suspectedAtMillis(): number {
    return Math.min(...[...this.#watches.values()].map((watch) => watch.suspectedAtMillis));
  }

  /** Since when any story has needed more than `standby` can give by standing in. */
  unservedSinceMillis(current: NodeConnection, standby: NodeConnection): number {
    const sinces = current.subscriptions.map((subscription) => {
      const watch = this.#watches.get(subscription);
      return watch?.isGoodFor(standby) ? watch.unservedSinceMillis : current.heardAtMillis;
    });
    return Math.min(...sinces);
  }

  insist(): void {
    for (const watch of this.#watches.values()) watch.insist();
  }
}
