package org.quillhouse.node.membership;

import java.time.Duration;
import java.util.concurrent.Callable;

/// Waits for real processes. The limit only ends a run that hangs; it is no claim about speed.
final class ProcessWaits {
  private static final Duration LIMIT = Duration.ofMinutes(2);

  private ProcessWaits() {}

  static void until(String what, Callable<Boolean> happened) {
    long deadlineNanos = System.nanoTime() + LIMIT.toNanos();
    try {
      while (!happened.call()) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new AssertionError("waited " + LIMIT + " for " + what);
        }
        Thread.sleep(200);
      }
    } catch (Exception e) {
      throw new AssertionError("failed while waiting for " + what, e);
    }
  }
}
