package org.quillhouse.sync.node.pacing;

/// How fast a counter has grown in about the last two seconds. That is long enough for neither a
/// stall nor the burst after it to count for much.
final class RecentRate {
  private static final double MEMORY_MILLIS = 2_000;

  private double perSecond;
  private long total;
  private long sampledAtMillis;

  double perSecond() {
    return perSecond;
  }

  void sample(long nowMillis, long latestTotal) {
    double added = 1_000.0 * (latestTotal - total);
    perSecond = (perSecond * MEMORY_MILLIS + added) / (MEMORY_MILLIS + nowMillis - sampledAtMillis);
    total = latestTotal;
    sampledAtMillis = nowMillis;
  }
}
