package org.quillhouse.trials.e2e;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/// Waits for real processes, which have no clock that a test could advance.
final class Eventually {
  /// Only ends a hang. It promises nothing about speed.
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  private static final Duration PAUSE = Duration.ofMillis(50);

  private Eventually() {}

  /// Repeats `assertions` until they hold.
  static void eventually(Runnable assertions) {
    long start = System.nanoTime();
    while (true) {
      try {
        assertions.run();
        return;
      } catch (AssertionError notYet) {
        if (System.nanoTime() - start > TIMEOUT.toNanos()) {
          throw notYet;
        }
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }
}
