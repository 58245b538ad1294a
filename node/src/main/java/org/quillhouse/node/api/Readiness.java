package org.quillhouse.node.api;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.quillhouse.sync.Clock;

/// The cached answer to `/ready`. The core's thread refreshes it every 100 ms and any thread reads
/// it, so a probe never waits in the core's queue, and a busy node is not taken for a dead one.
final class Readiness {
  private static final int SAMPLE_EVERY_MILLIS = 100;

  /// An answer this old means that the core is stuck, since load alone never delays a timer so
  /// long.
  private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(15);

  private record Sample(boolean ready, long atNanos) {}

  private final Clock core;
  private final BooleanSupplier canServe;
  private volatile Sample latest = new Sample(false, 0);

  Readiness(Clock core, BooleanSupplier canServe) {
    this.core = core;
    this.canServe = canServe;
  }

  /// Called once, on the core's thread.
  void keepSampling() {
    latest = new Sample(canServe.getAsBoolean(), System.nanoTime());
    core.schedule(SAMPLE_EVERY_MILLIS, this::keepSampling);
  }

  boolean isReady() {
    Sample sample = latest;
    return sample.ready() && System.nanoTime() - sample.atNanos() < STUCK_NANOS;
  }
}
