package org.quillhouse.sync.node.pacing;

/// How fast a counter has lately grown.
final class RecentRate {
  private final double memoryMillis;
  private double perSecond;
  private long total;
  private long sampledAtMillis;

  /// @param memoryMillis about how far back it looks
  RecentRate(int memoryMillis) {
    this.memoryMillis = memoryMillis;
  }

  double perSecond() {
    return perSecond;
  }

  void sample(long nowMillis, long latestTotal) {
    double added = 1_000.0 * (latestTotal - total);
    perSecond = (perSecond * memoryMillis + added) / (memoryMillis + nowMillis - sampledAtMillis);
    total = latestTotal;
    sampledAtMillis = nowMillis;
  }
}
