import { encodeBatch } from "../../text";
import type { Clock } from "../clock";
import type { SubscriptionReply } from "../protocol/reply";
import type { Deadlines } from "./deadlines";
import type { NodeConnection, Stream } from "./node-connection";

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
 * insists that it stand in.
 *
 * A reader insists too, if the standby has told her to expect an edit and neither node sends any.
 */
export class StandbyWatch {
  readonly #clock: Clock;
  readonly #deadlines: Deadlines;
  readonly #current: NodeConnection;
  readonly #standby: NodeConnection;
  readonly #stream: Stream;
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
    deadlines: Deadlines,
    current: NodeConnection,
    standby: NodeConnection,
    stream: Stream,
  ) {
    this.#clock = clock;
    this.#current = current;
    this.#standby = standby;
    this.#stream = stream;
    this.#deadlines = deadlines;
    this.#id = standby.addWatch((reply) => this.#onReply(reply));
    const { story } = stream;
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

  /** Since when the story has needed more than a stand-in can give; infinite if it does not. */
  get unservedSinceMillis(): number {
    if (this.#gapAtMillis >= this.#current.heardAtMillis) return this.#gapAtMillis;
    const { needsOwnNode, waitingSinceMillis } = this.#stream;
    return needsOwnNode
      ? Math.min(waitingSinceMillis, this.#clock.nowMillis())
      : this.#refusedAtMillis;
  }

  insist(): void {
    this.#expectedAtMillis = -Infinity;
    this.#standby.send({ kind: "more", subscriptionId: this.#id });
  }

  /**
   * Insists if the standby has had the story expect an edit in vain. One timeout is for the edit, and
   * one for the ping that follows. Returns when to look again.
   */
  askForExpectedEdit(): number {
    const [current, deadlines] = [this.#current, this.#deadlines];
    const since = current.afterDownload(this.#expectingSinceMillis);
    const insistAt = deadlines.insistAtMillis(current, deadlines.overdueAtMillis(current, since));
    if (this.#clock.nowMillis() < insistAt) return insistAt;
    this.insist();
    return Infinity;
  }

  /**
   * From `lateAtMillis`, offers all unacknowledged keys, unless the last such offer is still to be answered.
   * Returns when to look again.
   */
  hedge(lateAtMillis: number): number {
    const now = this.#clock.nowMillis();
    const hedgeAt = Math.max(lateAtMillis, this.#hedgedAtMillis + this.#standby.offerGapMillis);
    if (now < hedgeAt) return hedgeAt;
    const insistAt = this.#deadlines.insistAtMillis(this.#current, lateAtMillis);
    const since = this.#stream.waitingSinceMillis;
    const isUnanswered = this.#hedgedSinceMillis === since;
    const beginsToInsist = now >= insistAt && this.#insistedSinceMillis !== since;
    const hasNews = this.#refusedAtMillis === Infinity && (!isUnanswered || beginsToInsist);
    const edits = hasNews ? this.#stream.unacknowledgedKeys() : [];
    if (edits.length > 0) {
      if (!isUnanswered || now >= this.#hedgedAtMillis + KEPT_MILLIS) {
        this.#hedgedSinceMillis = since;
        this.#hedgedAtMillis = now;
        const batch = encodeBatch(edits);
        this.#standby.send({ kind: "offer", subscriptionId: this.#id, standalone: true, batch });
      }
      if (beginsToInsist) this.#insistedSinceMillis = since;
      if (this.#insistedSinceMillis === since) this.insist();
    }
    return now < insistAt ? insistAt : Infinity;
  }

  get #expectingSinceMillis(): number {
    return this.#expectedAtMillis >= this.#current.heardAtMillis
      ? this.#expectedAtMillis
      : Infinity;
  }

  #onReply(reply: SubscriptionReply): void {
    const now = this.#clock.nowMillis();
    switch (reply.kind) {
      case "edits":
        this.#expectedAtMillis = -Infinity;
        this.#standby.failover.watches.streamedAtMillis = now;
        this.#stream.applyFromStandby(reply.batch, reply.tags, () => this.#onGap());
        return;
      case "suspected":
        this.#suspectedAtMillis = Math.min(now, this.suspectedAtMillis);
        this.#expectedAtMillis = Math.min(now, this.#expectingSinceMillis);
        break;
      case "saved":
        this.#hedgedSinceMillis = undefined;
        this.#standby.failover.watches.savedAtMillis = now;
        this.#stream.takeAcks(reply.acks);
        break;
      case "nearer":
        this.#onGap();
        return;
      case "elsewhere":
        return;
      default:
        // Whatever is wrong, the current node says so too if it matters.
        this.#refusedAtMillis = Math.min(this.#refusedAtMillis, now);
    }
    this.#standby.failover.reviewNow();
  }

  #onGap(): void {
    if (this.#gapAtMillis >= this.#current.heardAtMillis) return;
    this.#gapAtMillis = this.#clock.nowMillis();
    this.#standby.failover.reviewNow();
  }
}
