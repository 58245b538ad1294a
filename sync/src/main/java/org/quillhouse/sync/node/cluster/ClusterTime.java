package org.quillhouse.sync.node.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.env.Freshness;

/// The time of day by the median of all nodes' clocks, so that one wrong clock cannot hide a story
/// from the story list, or break an embargo. It gives bounds, since a peer's reading is older than
/// it seems after a pause or a suspension. For the node's thread, but any thread may read the time.
///
/// Readings are dated by [Clock#nowMillis], which misses a suspension. So the first reading after
/// one replaces all that came before it, and the node goes on as if it had just started.
public final class ClusterTime {
  private static final int RECENT_MILLIS = 2_500;

  private final Clock clock;
  private final Freshness freshness;

  /// How far a time of day is ahead of [Clock#nowMillis], at least and at most.
  private record Lead(long leastMillis, long mostMillis, long askedMillis) {
    /// A slow reading that agrees with a recent quick one would only add to [#maxLagMillis].
    boolean isBetterThan(Lead later) {
      return mostMillis - leastMillis < later.mostMillis - later.leastMillis
          && Math.max(leastMillis, later.leastMillis) <= Math.min(mostMillis, later.mostMillis)
          && later.askedMillis - askedMillis < RECENT_MILLIS;
    }
  }

  /// By peer. A dead peer keeps its vote.
  private final Map<String, Lead> leads = new HashMap<>();

  /// The two middle ones of the least leads, which are the same for an odd number of nodes.
  private volatile long lowLeadMillis;

  private volatile long highLeadMillis;
  private volatile long maxLagMillis;
  private volatile long readSinceMillis = Long.MIN_VALUE;
  private volatile boolean hasPeersVote;

  ClusterTime(Clock clock, Freshness freshness) {
    this.clock = clock;
    this.freshness = freshness;
    tick(_ -> true);
  }

  /// The peer read `epochMillis` at some moment between `askedMillis` and now.
  void note(String peer, boolean isInAnotherRack, long epochMillis, long askedMillis) {
    long wokeMillis = freshness.checkedSinceMillis();
    boolean isSinceWaking = askedMillis >= wokeMillis && freshness.isCheckedUntil(askedMillis);
    if (isSinceWaking) {
      leads.values().removeIf(it -> it.askedMillis() < wokeMillis);
    }
    var lead = new Lead(epochMillis - clock.nowMillis(), epochMillis - askedMillis, askedMillis);
    leads.merge(peer, lead, (earlier, _) -> earlier.isBetterThan(lead) ? earlier : lead);
    tick(_ -> true);
    if (isSinceWaking && isInAnotherRack) {
      readSinceMillis = Math.max(readSinceMillis, askedMillis);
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
    hasPeersVote = !leads.isEmpty();
  }

  private long[] sorted(long ownMillis, ToLongFunction<Lead> bound) {
    return LongStream.concat(LongStream.of(ownMillis), leads.values().stream().mapToLong(bound))
        .sorted()
        .toArray();
  }

  /// Whether the time allows for any suspension that had ended by `millis`. It never does before a
  /// clock in another rack has been read, since until then it may be only this machine's own.
  public boolean isReadSince(long millis) {
    return hasPeersVote && readSinceMillis >= millis;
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
