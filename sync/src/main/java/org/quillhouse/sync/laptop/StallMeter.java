package org.quillhouse.sync.laptop;

import java.util.function.BooleanSupplier;
import org.quillhouse.sync.Clock;

/// Adds up how long the laptop's own thread has stood still, from how late a repeating timer runs.
/// An answer may have lain unread for all that time, so it is not the node's delay.
final class StallMeter {
  private static final int STEP_MILLIS = 100;
  private static final long STOPPED = Long.MAX_VALUE;

  private final Clock clock;
  private final BooleanSupplier onStep;
  private long dueAtMillis = STOPPED;
  private long pastMillis;

  /// @param onStep runs at each step, and says whether to go on
  StallMeter(Clock clock, BooleanSupplier onStep) {
    this.clock = clock;
    this.onStep = onStep;
  }

  void start() {
    if (dueAtMillis == STOPPED) {
      dueAtMillis = clock.nowMillis() + STEP_MILLIS;
      clock.schedule(STEP_MILLIS, this::step);
    }
  }

  /// Only the difference between two readings means anything.
  long stalledMillis() {
    long now = clock.nowMillis();
    return pastMillis + (now > dueAtMillis ? now - dueAtMillis : 0);
  }

  private void step() {
    pastMillis = stalledMillis();
    dueAtMillis = STOPPED;
    if (onStep.getAsBoolean()) {
      start();
    }
  }
}
