import type { Clock } from "../clock";
import { Protocol } from "../protocol/protocol";
import type { Deadlines } from "./deadlines";
import type { NodeConnection, Stream } from "./node-connection";
import { StandbyWatch } from "./standby-watch";

/** A laptop with more stories than this watches only those that are overdue. */
const MAX_WATCHED_STORIES = 16;

/** The `StandbyWatch` of each story on the current connection, and what they show together. */
export class Watches {
  /** Whether any story's next keys should go to the standby at once. */
  isLate = false;
  /** When the standby last acknowledged keys. */
  savedAtMillis = -Infinity;
  /** When it last sent edits. */
  streamedAtMillis = -Infinity;

  readonly #clock: Clock;
  readonly #deadlines: Deadlines;
  readonly #watches = new Map<Stream, StandbyWatch>();

  constructor(clock: Clock, deadlines: Deadlines) {
    this.#clock = clock;
    this.#deadlines = deadlines;
  }

  end(stream: Stream): void {
    this.#watches.get(stream)?.end();
    this.#watches.delete(stream);
  }

  /**
   * Opens the watches that are due, and has each do its work. Returns when to do so again.
   *
   * @param isStaying false for a standby that is about to be replaced, and need not load a story
   */
  review(current: NodeConnection, standby: NodeConnection, isStaying: boolean): number {
    const [now, deadlines, { streams }] = [this.#clock.nowMillis(), this.#deadlines, current];
    const watchesAll = isStaying && streams.length <= MAX_WATCHED_STORIES;
    let nextAt = Infinity;
    this.isLate = current.isClosed;
    // A download excuses a late answer, so that a slow line is spared a second stream. That is no
    // reason once the standby is sending one.
    const isStoodIn = this.streamedAtMillis >= now - Protocol.STAND_IN_MILLIS;
    for (const stream of streams) {
      const { waitingSinceMillis } = stream;
      const since = isStoodIn ? waitingSinceMillis : current.afterDownload(waitingSinceMillis);
      let watch = this.#watches.get(stream);
      if (!watch?.isGoodFor(standby)) {
        this.end(stream);
        const isOverdue = now >= deadlines.overdueAtMillis(current, since);
        if (!isOverdue && !(watchesAll && stream.isLive)) continue;
        watch = new StandbyWatch(this.#clock, deadlines, current, standby, stream);
        this.#watches.set(stream, watch);
      }
      const lateAt = deadlines.lateAtMillis(current, since);
      this.isLate ||= now >= lateAt;
      nextAt = Math.min(nextAt, watch.hedge(lateAt), watch.askForExpectedEdit());
    }
    return nextAt;
  }

  /** Since when the standby has suspected the current node, which has been silent since. */
  get suspectedAtMillis(): number {
    return Math.min(...[...this.#watches.values()].map((watch) => watch.suspectedAtMillis));
  }

  /** Since when the laptop has needed more than `standby` can give by standing in. */
  unservedSinceMillis(current: NodeConnection, standby: NodeConnection | undefined): number {
    const { streams, heardAtMillis } = current;
    if (!standby || !this.#deadlines.isAlive(standby) || streams.length === 0) return heardAtMillis;
    const sinces = streams.map((stream) => {
      const watch = this.#watches.get(stream);
      return watch?.isGoodFor(standby) ? watch.unservedSinceMillis : heardAtMillis;
    });
    return Math.min(...sinces);
  }

  insist(): void {
    for (const watch of this.#watches.values()) watch.insist();
  }
}
