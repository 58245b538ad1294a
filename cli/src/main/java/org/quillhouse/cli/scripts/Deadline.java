package org.quillhouse.cli.scripts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.SetupException;

/// How long a command may still wait. After that, waiting fails with one line for its user.
///
/// A laptop says why it is not connected only if a node has told it. So once the wait has grown
/// long, another thread asks the servers over HTTP. That gives the line its reason, and ends a wait
/// that cannot succeed.
final class Deadline {
  private static final Duration BETWEEN_CHECKS = Duration.ofSeconds(2);
  private static final long POLL_MILLIS = 100;

  private final StoryTarget target;
  private final long endNanos;
  private final String timeoutMessage;
  private long nextCheckNanos;
  private volatile boolean checking;
  private volatile String trouble = "";
  private volatile String refusal = "";
  private volatile @Nullable SetupException fatal;

  Deadline(StoryTarget target, Duration timeout, String timeoutMessage) {
    long now = System.nanoTime();
    this.target = target;
    this.endNanos = now + timeout.toNanos();
    this.timeoutMessage = timeoutMessage;
    nextCheckNanos = now + Math.min(BETWEEN_CHECKS.toNanos(), timeout.toNanos() / 4);
  }

  /// A node has refused for now. That is the reason, if the time runs out and HTTP gives none.
  void onRefused(String reason) {
    refusal = reason;
  }

  void pause(long millis) throws InterruptedException {
    failIfOver();
    Thread.sleep(millis);
  }

  <T> T await(CompletableFuture<T> future) throws InterruptedException {
    while (true) {
      try {
        return future.get(POLL_MILLIS, MILLISECONDS);
      } catch (TimeoutException _) {
        failIfOver();
      } catch (ExecutionException _) {
        throw new SetupException(String.valueOf(future.exceptionNow().getMessage()));
      }
    }
  }

  private void failIfOver() {
    SetupException failure = fatal;
    if (failure != null) {
      throw failure;
    }
    long now = System.nanoTime();
    if (now - endNanos > 0) {
      String reason = trouble.isEmpty() ? refusal : trouble;
      throw new SetupException(
          reason.isEmpty() ? timeoutMessage : timeoutMessage + " (" + reason + ")");
    }
    if (now - nextCheckNanos > 0 && !checking) {
      nextCheckNanos = now + BETWEEN_CHECKS.toNanos();
      checking = true;
      Thread.startVirtualThread(this::check);
    }
  }

  private void check() {
    try {
      trouble = target.trouble();
    } catch (SetupException e) {
      fatal = e;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      checking = false;
    }
  }
}
