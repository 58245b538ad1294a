package org.quillhouse.node.put;

import org.quillhouse.sync.Clock;

/// Notices that this node has stood still. A request that it reads just afterwards may have been
/// waiting in its socket all that time. The core's thread samples, and any thread may ask.
final class StallWatch {
  private static final int SAMPLE_MILLIS = 200;
  private static final int STALL_MILLIS = 1_000;

  /// Long enough for a node that has woken to read all that was waiting.
  private static final int BACKLOG_MILLIS = 2_000;

  private final Clock clock;
  private long sampledMillis;
  private long stallBeganMillis;
  private long stallEndedMillis;

  StallWatch(Clock clock) {
    this.clock = clock;
    sampledMillis = clock.epochMillis();
  }

  void keepSampling() {
    arrivalNow();
    clock.schedule(SAMPLE_MILLIS, this::keepSampling);
  }

  /// Of a request that is read now.
  synchronized Arrival arrivalNow() {
    long now = clock.epochMillis();
    if (now - sampledMillis >= STALL_MILLIS) {
      stallBeganMillis = followsStall(sampledMillis) ? stallBeganMillis : sampledMillis;
      stallEndedMillis = now;
    }
    sampledMillis = now;
    return followsStall(now)
        ? new Arrival(stallBeganMillis, stallEndedMillis, now)
        : Arrival.at(now);
  }

  private boolean followsStall(long millis) {
    return Math.abs(millis - stallEndedMillis) < BACKLOG_MILLIS;
  }
}
