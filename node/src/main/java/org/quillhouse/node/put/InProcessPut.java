package org.quillhouse.node.put;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.laptop.LaptopException;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.sync.laptop.LaptopMachine;
import org.quillhouse.sync.laptop.LaptopSettings;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.quota.Limit;

/// Takes the steps of one [PutAttempt] on a laptop that lives for one request, inside the node.
///
/// The laptop signs in with the caller's token, so roles, quotas and archiving apply to it as to
/// any other. It has a thread of its own, on which it builds the text and compares it.
final class InProcessPut {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int PAUSE_MILLIS = 250;

  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("put").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private final CompletableFuture<PutAttempt.Outcome> outcome = new CompletableFuture<>();
  private final Clock clock = new ThreadClock();
  private final ApiRequest request;
  private final PutAttempt attempt;
  private final LaptopMachine laptop;
  private @Nullable OpenStory story;
  private volatile String whyWaiting = "too few of its homes answer";

  InProcessPut(
      CoreLoop core,
      Function<Connection, Receiver> accept,
      String nodeUrl,
      ApiRequest request,
      PutAttempt attempt) {
    this.request = request;
    this.attempt = attempt;
    var settings =
        new LaptopSettings(
            request.user(),
            request.token(),
            List.of(nodeUrl),
            /* only= */ true,
            /* offline= */ false,
            /* looseBytes= */ Integer.MAX_VALUE,
            Protocol.OFFER_WEIGHT);
    laptop =
        new LaptopMachine(
            settings,
            clock,
            RANDOM,
            (_, receiver) ->
                new InProcessConnection(
                    core, accept, request.user(), task -> clock.schedule(0, task), receiver),
            new NoStorage(clock),
            new Refusals());
    thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  /// Blocks until the attempt has ended, and its thread with it.
  PutAttempt.Outcome run(Duration timeout) throws InterruptedException {
    clock.schedule(0, () -> laptop.start(this::open, this::onFailed));
    try {
      return outcome.get(timeout.toMillis(), MILLISECONDS);
    } catch (TimeoutException _) {
      throw notSaved(whyWaiting);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } finally {
      outcome.cancel(false);
      thread.execute(laptop::offline);
      thread.close();
    }
  }

  private void open() {
    laptop.open(request.name("story"), opened -> story = opened, this::onFailed);
  }

  private void onFailed(LaptopException failure) {
    refuse(String.valueOf(failure.getMessage()));
  }

  private void refuse(String reason) {
    outcome.completeExceptionally(new HttpProblem(403, "Refused: " + reason + "."));
  }

  static HttpProblem notSaved(String reason) {
    return HttpProblem.notNow("Not known to be saved: " + reason + ". Send it again.");
  }

  /// Runs after each of the laptop's events.
  private void advance(OpenStory story) {
    story.whyClosed().ifPresent(this::refuse);
    if (request.isAbandoned() && !attempt.owesItsEdits()) {
      // The caller may have repeated it elsewhere, and gone on to a newer text.
      outcome.completeExceptionally(notSaved("the caller hung up"));
    }
    attempt.onGrowth(story.replica().history());
    if (outcome.isDone() || !story.isLive() || story.unsaved() > 0) {
      return;
    }
    // Connecting again is how a laptop makes a fresh read.
    laptop.offline();
    switch (attempt.next(story.replica())) {
      case PutAttempt.LookAgain _ -> {}
      case PutAttempt.Wait _ -> {
        whyWaiting = "an earlier PUT of this user may be unfinished";
        clock.schedule(PAUSE_MILLIS, laptop::online);
        return;
      }
      case PutAttempt.Write write ->
          write.values().forEach(it -> story.setField(PutAttempt.FIELD, it));
      case PutAttempt.Send send -> story.take(send.edits());
      case PutAttempt.Outcome ended -> outcome.complete(ended);
    }
    if (!outcome.isDone()) {
      laptop.online();
    }
  }

  private void handle(Runnable event) {
    try {
      if (!outcome.isDone()) {
        event.run();
        if (story != null) {
          advance(story);
        }
      }
    } catch (RuntimeException | Error e) {
      outcome.completeExceptionally(e);
    }
  }

  private final class ThreadClock implements Clock {
    private final long startNanos = System.nanoTime();

    @Override
    public long nowMillis() {
      return (System.nanoTime() - startNanos) / 1_000_000;
    }

    @Override
    public long epochMillis() {
      return System.currentTimeMillis();
    }

    /// Any thread may call this.
    @Override
    public void schedule(long delayMillis, Runnable task) {
      thread.schedule(() -> handle(task), delayMillis, MILLISECONDS);
    }
  }

  private final class Refusals implements LaptopListener {
    @Override
    public void onRefused(String story, boolean retryable, String reason) {
      if (!retryable) {
        refuse(reason);
      } else if (reason.equals(Limit.WRITTEN_BYTES_PER_DAY.refusal())) {
        // The other quotas recover within seconds, and are waited for.
        outcome.completeExceptionally(notSaved(reason));
      } else {
        whyWaiting = reason;
      }
    }

    @Override
    public void onDelayed(String story, String reason) {
      whyWaiting = reason;
    }
  }
}
