package org.quillhouse.trials.bench.relay;

/// How the relay trades latency for throughput. Unlike a node, it is tuned for each load.
public enum RelayTuning {
  /// The most laptops at a seen p99 of 100 ms.
  THROUGHPUT(3_000, 40, 50, true),
  /// The most at 20 ms, and the desk.
  LATENCY(500, 0, 5, false);

  private static final int MANY_READERS = 10;

  /// The least time between two turns of the loop.
  final long turnNanos;

  /// Whether an acknowledgement waits for its story's next batch, and shares its packet.
  final boolean acknowledgesWithBatch;

  private final long holdMillis;
  private final long holdForManyMillis;

  RelayTuning(
      long turnMicros, long holdMillis, long holdForManyMillis, boolean acknowledgesWithBatch) {
    this.turnNanos = 1_000 * turnMicros;
    this.holdMillis = holdMillis;
    this.holdForManyMillis = holdForManyMillis;
    this.acknowledgesWithBatch = acknowledgesWithBatch;
  }

  /// The least time between two batches of one story.
  long holdNanos(int readers) {
    return 1_000_000 * (readers < MANY_READERS ? holdMillis : holdForManyMillis);
  }
}
