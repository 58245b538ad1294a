package org.quillhouse.sync.node.cluster;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.quillhouse.sync.Clock;

/// The time of day by the median of all nodes' clocks, so that one wrong clock cannot hide a story
/// from the story list, or break an embargo. It gives bounds, since a peer's reading is older than
/// it seems after a pause or a suspension. For the node's thread, but any thread may read the time.
public final class ClusterTime {
  private final Clock clock;

  /// How far each peer's time of day was ahead of [Clock#nowMillis]. A dead peer keeps its vote.
  private final Map<String, Long> leadMillis = new HashMap<>();

  /// The two middle leads, which are the same for an odd number of nodes.
  private volatile long lowLeadMillis;

  private volatile long highLeadMillis;

  ClusterTime(Clock clock) {
    this.clock = clock;
    tick(_ -> true);
  }

  void note(String peer, long epochMillis) {
    if (leadMillis.put(peer, epochMillis - clock.nowMillis()) == null) {
      // A node that has just started must not go by its own clock until the next tick.
      tick(_ -> true);
    }
  }

  void tick(Predicate<String> isMember) {
    leadMillis.keySet().removeIf(isMember.negate());
    long[] leads = new long[1 + leadMillis.size()];
    int count = 0;
    leads[count++] = clock.epochMillis() - clock.nowMillis();
    for (long lead : leadMillis.values()) {
      leads[count++] = lead;
    }
    Arrays.sort(leads);
    lowLeadMillis = leads[(count - 1) / 2];
    highLeadMillis = leads[count / 2];
  }

  /// The earliest time of day that it may have been when [Clock#nowMillis] was `millis`.
  public long earliestAt(long millis) {
    return millis + lowLeadMillis;
  }

  /// The earliest time of day that it may be now.
  public long earliest() {
    return earliestAt(clock.nowMillis());
  }

  /// The latest time of day that it may be now.
  public long latest() {
    return Math.max(clock.epochMillis(), clock.nowMillis() + highLeadMillis);
  }
}
