package org.quillhouse.cli.delivery;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/// The deliverer's threads, and the clock by which they wait.
final class Daemons {
  interface Work {
    void run() throws InterruptedException;
  }

  private Daemons() {}

  static long nowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /// Does `work` with pauses between, until the thread is interrupted.
  static Thread repeat(Duration pause, Work work) {
    return start(() -> {
      while (true) {
        work.run();
        Thread.sleep(pause);
      }
    });
  }

  /// A thread that died unnoticed would leave customers unserved while this process kept the turn.
  static Thread start(Work work) {
    return Thread.ofVirtual()
        .uncaughtExceptionHandler((_, failure) -> {
          System.err.println("quillhouse: " + failure);
          Runtime.getRuntime().halt(1);
        })
        .start(() -> {
          try {
            work.run();
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          }
        });
  }
}
