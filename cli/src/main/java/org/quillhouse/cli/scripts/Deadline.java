package org.quillhouse.cli.scripts;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.quillhouse.node.config.SetupException;

/// How long a command may still wait. After that, waiting fails with one line for its user.
final class Deadline {
  private final long endNanos;
  private final String excuse;

  Deadline(Duration timeout, String excuse) {
    this.endNanos = System.nanoTime() + timeout.toNanos();
    this.excuse = excuse;
  }

  void pause(long millis) throws InterruptedException {
    if (System.nanoTime() - endNanos > 0) {
      throw new SetupException(excuse);
    }
    Thread.sleep(millis);
  }

  <T> T await(CompletableFuture<T> future) throws InterruptedException {
    try {
      return future.get(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException _) {
      throw new SetupException(excuse);
    } catch (ExecutionException _) {
      throw new SetupException(String.valueOf(future.exceptionNow().getMessage()));
    }
  }
}
