package org.quillhouse.cli.backup;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.SetupException;

/// Waits for a request to one node only while that node answers pings. So a large story may take
/// its time, and a node that hangs costs a follower about half a second, once. Any thread may call
/// it.
final class NodeWatch {
  private static final long PING_MILLIS = 100;

  /// A ping may take this, and twice as long as the slowest of late.
  private static final Duration PATIENCE = Duration.ofMillis(300);

  private static final Duration OF_LATE = Duration.ofSeconds(10);

  private final Supplier<CompletableFuture<Boolean>> ping;
  private final InstantSource clock;
  private @Nullable Instant unansweredSince;
  private boolean hasFailed;
  private Duration slowest = Duration.ZERO;
  private Instant slowestAt = Instant.EPOCH;

  /// @param ping says whether the node has answered, and ends in any case
  NodeWatch(Supplier<CompletableFuture<Boolean>> ping, InstantSource clock) {
    this.ping = ping;
    this.clock = clock;
  }

  /// Empty also if the node has stopped answering. The request is then interrupted.
  <T> Optional<T> ask(Callable<Optional<T>> request) throws InterruptedException {
    var task = new FutureTask<>(request);
    Optional<T> answer = Optional.empty();
    if (mayAnswer()) {
      Thread.startVirtualThread(task);
      answer = await(task);
      task.cancel(true);
    }
    if (answer.isEmpty()) {
      ping();
    }
    return answer;
  }

  /// If not, it finds out for the next caller whether the node is back.
  synchronized boolean mayAnswer() {
    if (hasFailed) {
      ping();
      return false;
    }
    return unansweredSince == null
        || clock.instant().isBefore(unansweredSince.plus(PATIENCE).plus(slowest.multipliedBy(2)));
  }

  private <T> Optional<T> await(Future<Optional<T>> task) throws InterruptedException {
    do {
      try {
        return task.get(PING_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException _) {
        ping();
      } catch (ExecutionException e) {
        throw new SetupException(
            "cannot copy a story", e.getCause() instanceof Exception cause ? cause : e);
      }
    } while (mayAnswer());
    return Optional.empty();
  }

  private synchronized void ping() {
    if (unansweredSince == null) {
      Instant sent = clock.instant();
      unansweredSince = sent;
      var _ = ping.get().thenAccept(isAnswered -> onPingEnded(sent, isAnswered));
    }
  }

  private synchronized void onPingEnded(Instant sent, boolean isAnswered) {
    Instant now = clock.instant();
    Duration took = Duration.between(sent, now);
    unansweredSince = null;
    hasFailed = !isAnswered;
    if (isAnswered && (took.compareTo(slowest) > 0 || now.isAfter(slowestAt.plus(OF_LATE)))) {
      slowest = took;
      slowestAt = now;
    }
  }
}
