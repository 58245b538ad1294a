package org.quillhouse.node.backup;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.net.peer.GossipMap;

/// How far behind `backup --follow` is. A node hears that in each poll, and about once a minute
/// puts it among the orders. So the cluster remembers that it is followed, and a dead follower's
/// lag goes on growing across restarts. Any thread may call it.
public final class FollowerLag {
  /// Its value is [#ENDED], or the epoch millisecond at which the folder was last complete.
  private static final String KEY = "followed";

  private static final String ENDED = "ended";
  private static final String NEVER_COMPLETE = "0";
  private static final int STORE_SECONDS = 60;

  private final GossipMap orders;
  private volatile long polledCompleteAtMillis;

  public FollowerLag(GossipMap orders) {
    this.orders = orders;
  }

  /// Null unless a follower is expected. Until its first copy is complete, it counts from 1970.
  @Nullable Long millisAt(long epochMillis) {
    GossipMap.Entry stored = orders.get(KEY);
    if (stored == null || stored.value().equals(ENDED)) {
      return null;
    }
    long polled = polledCompleteAtMillis;
    return Math.max(1, epochMillis - (polled != 0 ? polled : Long.parseLong(stored.value())));
  }

  void onPoll(long lagMillis, long epochMillis) {
    long completeAtMillis = epochMillis - Math.clamp(lagMillis, 0, epochMillis - 1);
    polledCompleteAtMillis = completeAtMillis;
    GossipMap.Entry stored = orders.get(KEY);
    if (stored == null
        || stored.value().equals(NEVER_COMPLETE)
        || epochMillis / 1000 >= stored.epochSeconds() + STORE_SECONDS) {
      orders.add(next(Long.toString(completeAtMillis), epochMillis));
    }
  }

  /// The order to expect a follower from now on, or none. If one is expected already, its lag
  /// stays.
  Map<String, GossipMap.Entry> expecting(boolean isExpected, long epochMillis) {
    if (isExpected && millisAt(epochMillis) != null) {
      return Map.of();
    }
    return next(isExpected ? NEVER_COMPLETE : ENDED, epochMillis);
  }

  private Map<String, GossipMap.Entry> next(String value, long epochMillis) {
    GossipMap.Entry stored = orders.get(KEY);
    long seconds = Math.max(epochMillis / 1000, stored == null ? 0 : stored.epochSeconds() + 1);
    return Map.of(KEY, new GossipMap.Entry(seconds, value));
  }
}
