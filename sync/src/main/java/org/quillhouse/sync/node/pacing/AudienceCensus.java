package org.quillhouse.sync.node.pacing;

import java.util.HashMap;
import java.util.Map;

/// How many laptops have one story open on all nodes together, as far as this node knows.
///
/// One home *keeps* the count: the nodes that serve the story tell it theirs every few seconds, and
/// it answers with the sum. The figure only steers laptops and paces batches, so a wrong one costs
/// time and nothing else. For the node's thread.
public final class AudienceCensus {
  public static final int UNKNOWN = 0;

  /// A figure is believed for this long, and so a keeper has heard from all after this long.
  static final int FRESH_MILLIS = 5_000;

  private record Count(int laptops, long atMillis) {}

  private final Map<String, Count> byNode = new HashMap<>();
  private Count total = new Count(UNKNOWN, 0);
  private boolean isKeepersTurn;
  private long keptFromMillis;
  private long keptAtMillis = Long.MIN_VALUE / 2;

  public int total(long nowMillis) {
    return isFresh(total.atMillis(), nowMillis) ? total.laptops() : UNKNOWN;
  }

  /// True at every other call, since a node asks the keeper and other nodes in turn.
  public boolean isKeepersTurn() {
    isKeepersTurn = !isKeepersTurn;
    return isKeepersTurn;
  }

  /// Another node has said how many it has.
  public void onCount(String node, int laptops, long nowMillis) {
    byNode.put(node, new Count(laptops, nowMillis));
  }

  /// The keeper has answered.
  public void onTotal(int laptops, long nowMillis) {
    if (laptops != UNKNOWN) {
      total = new Count(laptops, nowMillis);
    }
  }

  /// This node is the keeper, and adds up what it has heard.
  public void keep(int laptopsHere, long nowMillis) {
    if (!isFresh(keptAtMillis, nowMillis)) {
      keptFromMillis = nowMillis;
    }
    keptAtMillis = nowMillis;
    byNode.values().removeIf(count -> !isFresh(count.atMillis(), nowMillis));
    if (!isFresh(keptFromMillis, nowMillis)) {
      long others = byNode.values().stream().mapToLong(Count::laptops).sum();
      // No cluster has so many, and the bound keeps arithmetic on the figure from overflowing.
      onTotal((int) Math.min(laptopsHere + others, 1 << 24), nowMillis);
    }
  }

  private static boolean isFresh(long atMillis, long nowMillis) {
    return nowMillis - atMillis < FRESH_MILLIS;
  }
}
