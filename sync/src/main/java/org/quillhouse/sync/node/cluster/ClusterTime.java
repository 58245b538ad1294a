package org.quillhouse.sync.node.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.quillhouse.sync.Clock;

/// The time of day by the median of all nodes' clocks, so that one wrong clock cannot hide a story
/// from the story list, or break an embargo. It gives bounds, since a peer's reading is older than
/// it seems after a pause or a suspension. For the node's thread, but any thread may read the time.
public final class ClusterTime {
  private final Clock clock;

  /// How far a time of day is ahead of [Clock#nowMillis], at least and at most.
  private record Lead(long leastMillis, long mostMillis) {}

  /// By peer. A dead peer keeps its vote.
  private final Map<String, Lead> leads = new HashMap<>();

  /// The two middle ones of the least leads, which are the same for an odd number of nodes.
  private volatile long lowLeadMillis;

  private volatile long highLeadMillis;
  private volatile long maxLagMillis;

  ClusterTime(Clock clock) {
    this.clock = clock;
    tick(_ -> true);
  }

  /// The peer read `epochMillis` at some moment between `askedMillis` and now.
  void note(String peer, long epochMillis, long askedMillis) {
    var lead = new Lead(epochMillis - clock.nowMillis(), epochMillis - askedMillis);
    if (leads.put(peer, lead) == null) {
      // A node that has just started must not go by its own clock until the next tick.
      tick(_ -> true);
    }
  }

  void tick(Predicate<String> isMember) {
    leads.keySet().removeIf(isMember.negate());
    long ownMillis = clock.epochMillis() - clock.nowMillis();
    long[] least = sorted(ownMillis, Lead::leastMillis);
    int middle = (least.length - 1) / 2;
    lowLeadMillis = least[middle];
    highLeadMillis = least[least.length / 2];
    maxLagMillis = sorted(ownMillis, Lead::mostMillis)[middle] - least[middle];
  }

  private long[] sorted(long ownMillis, ToLongFunction<Lead> bound) {
    return LongStream.concat(LongStream.of(ownMillis), leads.values().stream().mapToLong(bound))
        .sorted()
        .toArray();
  }

  /// The most that [#earliest] is behind the median, because readings took time to get here.
  public long maxLagMillis() {
    return maxLagMillis;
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
