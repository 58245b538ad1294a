package org.quillhouse.cli.scripts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.SetupException;

/// How long a command may still wait. After that, waiting fails with one line for its user.
///
/// A laptop says why it is not connected only if a node has told it. So once the wait has grown
/// long, another thread asks the servers over HTTP. That gives the line its reason, and ends a wait
/// that cannot succeed. If the time runs out before the first server has been heard of, as on a
/// loaded machine, the line waits for that.
final class Deadline {
  /// See [StoryTarget#trouble].
  interface Diagnosis {
    String trouble(Consumer<String> onEach) throws InterruptedException;
  }

  private static final Duration BETWEEN_CHECKS = Duration.ofSeconds(2);
  private static final long POLL_MILLIS = 100;

  /// A silent server is given up on long before this.
  private static final long FIRST_FINDING_MILLIS = 30_000;

  private final Diagnosis diagnosis;
  private final CountDownLatch firstFinding = new CountDownLatch(1);
  private final long endNanos;
  private final String timeoutMessage;
  private long nextCheckNanos;
  private volatile boolean checking;
  private volatile String trouble = "";
  private volatile String refusal = "";
  private volatile @Nullable SetupException fatal;

  Deadline(Diagnosis diagnosis, Duration timeout, String timeoutMessage) {
    long now = System.nanoTime();
    this.diagnosis = diagnosis;
    this.endNanos = now + timeout.toNanos();
    this.timeoutMessage = timeoutMessage;
    nextCheckNanos = now + Math.min(BETWEEN_CHECKS.toNanos(), timeout.toNanos() / 4);
  }

  /// A node is busy or has refused for now. That is the reason, if HTTP gives none in the end.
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

  private void failIfOver() throws InterruptedException {
    long now = System.nanoTime();
    if (now - nextCheckNanos > 0 && !checking) {
      nextCheckNanos = now + BETWEEN_CHECKS.toNanos();
      checking = true;
      Thread.startVirtualThread(this::check);
    }
    boolean isOver = now - endNanos > 0;
    if (isOver && !firstFinding.await(FIRST_FINDING_MILLIS, MILLISECONDS)) {
      throw new SetupException(timeoutMessage);
    }
    SetupException failure = fatal;
    if (failure != null) {
      throw failure;
    }
    if (isOver) {
      String reason = trouble.isEmpty() ? refusal : trouble;
      throw new SetupException(
          reason.isEmpty() ? timeoutMessage : timeoutMessage + " (" + reason + ")");
    }
  }

  private void onTrouble(String ofOneServer) {
    if (firstFinding.getCount() > 0) {
      trouble = ofOneServer;
      firstFinding.countDown();
    }
  }

  private void check() {
    try {
      trouble = diagnosis.trouble(this::onTrouble);
    } catch (SetupException e) {
      fatal = e;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      checking = false;
      firstFinding.countDown();
    }
  }
}
