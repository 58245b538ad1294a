package org.quillhouse.node.backup;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.net.peer.GossipMap;

/// How far behind `backup --follow` is. A node hears that in each poll, and about once a minute
/// puts it among the orders. So the cluster remembers that it is followed, and a dead follower's
/// lag goes on growing across restarts. Any thread may call it.
public final class FollowerLag {
  /// Its time is that at which the folder was last complete, or the operator ended the following.
  private static final String KEY = "followed";

  private static final String ENDED = "ended";
  private static final int STORE_SECONDS = 60;

  private final GossipMap orders;
  private volatile long polledCompleteAtMillis;

  public FollowerLag(GossipMap orders) {
    this.orders = orders;
  }

  /// Null unless a follower is expected.
  @Nullable Long millisAt(long epochMillis) {
    GossipMap.Entry stored = orders.get(KEY);
    if (stored == null || stored.value().equals(ENDED)) {
      return null;
    }
    long polled = polledCompleteAtMillis;
    return Math.max(1, epochMillis - (polled != 0 ? polled : 1000 * stored.epochSeconds()));
  }

  void onPoll(long completeAtEpochMillis) {
    polledCompleteAtMillis = completeAtEpochMillis;
    long seconds = Math.max(0, completeAtEpochMillis / 1000);
    GossipMap.Entry stored = orders.get(KEY);
    if (stored == null || seconds >= stored.epochSeconds() + STORE_SECONDS) {
      orders.add(Map.of(KEY, new GossipMap.Entry(seconds, "")));
    }
  }

  /// The order to expect a follower from now on, or none. If one is expected already, its lag
  /// stays.
  Map<String, GossipMap.Entry> expecting(boolean isExpected, long epochMillis) {
    GossipMap.Entry stored = orders.get(KEY);
    String value = isExpected ? "" : ENDED;
    if (stored != null && isExpected && stored.value().equals(value)) {
      return Map.of(KEY, stored);
    }
    long seconds = Math.max(epochMillis / 1000, stored == null ? 0 : stored.epochSeconds() + 1);
    return Map.of(KEY, new GossipMap.Entry(seconds, value));
  }
}
