package org.quillhouse.node.api;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.quillhouse.sync.Clock;

/// What `/ready` says. The core's thread looks ten times a second and any thread reads the result,
/// so the answer never waits in the core's queue, and a busy node is not taken for a dead one.
final class Readiness {
  private static final int LOOK_EVERY_MILLIS = 100;

  /// No load keeps the core from its timers for this long.
  private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(15);

  private record Look(boolean ready, long atNanos) {}

  private final Clock core;
  private final BooleanSupplier canServe;
  private volatile Look latest = new Look(false, 0);

  Readiness(Clock core, BooleanSupplier canServe) {
    this.core = core;
    this.canServe = canServe;
  }

  /// Called once, on the core's thread.
  void keepLooking() {
    latest = new Look(canServe.getAsBoolean(), System.nanoTime());
    core.schedule(LOOK_EVERY_MILLIS, this::keepLooking);
  }

  boolean isReady() {
    Look look = latest;
    return look.ready() && System.nanoTime() - look.atNanos() < STUCK_NANOS;
  }
}
