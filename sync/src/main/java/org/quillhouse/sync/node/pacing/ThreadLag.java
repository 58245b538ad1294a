package org.quillhouse.sync.node.pacing;

import java.util.Arrays;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.env.NodeContext;

/// The longest that a key must wait for this node in a usual second, whatever the cause: a host
/// that withholds its processors, long turns, a queue, or the gap that hides a queue.
///
/// It is the median of the last five seconds' worst waits, so neither a pause nor a burst counts.
/// The lateness of timers shows the waits even of a node that has no laptops. For the node's
/// thread.
final class ThreadLag {
  private static final int SECONDS = 5;

  /// The node's ticks would miss most short stalls, so a node with work sets a timer of its own.
  private static final int PROBE_MILLIS = 20;

  private static final int PROBE_FROM_EDITS_A_SECOND = 200;

  private final Clock clock;
  private final RecentRate edits = new RecentRate(2_000);
  private final long[] worstBySecond = new long[SECONDS];
  private int second;
  private long worstMillis;
  private long tickDueMillis = Long.MAX_VALUE;
  private boolean isProbing;

  ThreadLag(Clock clock) {
    this.clock = clock;
  }

  long usualMillis() {
    return Arrays.stream(worstBySecond).sorted().toArray()[SECONDS / 2];
  }

  long lastSecondMillis() {
    return worstBySecond[second];
  }

  /// @param waitMillis how long laptops' keys now wait in the node's queue, or for their gap
  void tick(long editsTotal, long waitMillis) {
    long now = clock.nowMillis();
    worstMillis = Math.max(worstMillis, Math.max(waitMillis, now - Math.min(now, tickDueMillis)));
    tickDueMillis = now + NodeContext.TICK_MILLIS;
    edits.sample(now, editsTotal);
    if (!isProbing) {
      probe();
    }
  }

  void endSecond() {
    second = (second + 1) % SECONDS;
    worstBySecond[second] = worstMillis;
    worstMillis = 0;
  }

  private void probe() {
    isProbing = edits.perSecond() >= PROBE_FROM_EDITS_A_SECOND;
    if (isProbing) {
      long dueMillis = clock.nowMillis() + PROBE_MILLIS;
      clock.schedule(
          PROBE_MILLIS,
          () -> {
            worstMillis = Math.max(worstMillis, clock.nowMillis() - dueMillis);
            probe();
          });
    }
  }
}
