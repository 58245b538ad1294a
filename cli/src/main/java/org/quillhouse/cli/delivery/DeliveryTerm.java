package org.quillhouse.cli.delivery;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.quillhouse.node.delivery.DeliveryProgress;
import org.quillhouse.node.delivery.DeliveryProgress.Checkpoint;
import org.quillhouse.node.delivery.DeliveryRoutes;

/// All that a deliverer does from taking the turn until another may have had it. It reads the
/// customers' places, keeps a [CustomerPusher] running for each, and saves the places. For any
/// thread.
final class DeliveryTerm {
  private static final Duration CHECK_TIME = Duration.ofMillis(500);
  private static final Duration SAVE_GAP = Duration.ofSeconds(5);

  private final DeliverySource source;
  private final LiveFeed live;
  private final Poster poster;
  private final BooleanSupplier hasTurn;
  private final CompletableFuture<Map<String, Checkpoint>> saved = new CompletableFuture<>();
  private final Map<String, CustomerPusher> pushers = new ConcurrentSkipListMap<>();

  /// Where the pushers that were dropped had got. A customer that gets a URL again goes on there.
  private final Map<String, Checkpoint> dropped = new ConcurrentSkipListMap<>();

  private final List<Thread> threads = new ArrayList<>();
  private final AtomicBoolean hasUnsavedProgress = new AtomicBoolean();

  /// Whether a pusher's record or URL has gone. Its saved place may have been lost with it.
  private final AtomicBoolean hasMissedCustomer = new AtomicBoolean();

  /// Since when posts have got no answer from anybody.
  private final AtomicLong unreachedSinceMillis = new AtomicLong(Long.MAX_VALUE);

  private boolean isOver;

  DeliveryTerm(DeliverySource source, LiveFeed live, Webhooks webhooks, BooleanSupplier hasTurn) {
    this.source = source;
    this.live = live;
    this.hasTurn = hasTurn;
    poster = new Poster(source, webhooks, hasTurn);
  }

  synchronized void begin() {
    threads.add(Daemons.start(() -> saved.complete(source.progress().byCustomer())));
    threads.add(Daemons.repeat(CHECK_TIME, () -> source.pushed().ifPresent(this::follow)));
    threads.add(
        Daemons.repeat(
            CHECK_TIME,
            () -> {
              if (saveProgress()) {
                Thread.sleep(SAVE_GAP);
              }
            }));
  }

  synchronized void end() {
    isOver = true;
    threads.forEach(Thread::interrupt);
    pushers.values().forEach(CustomerPusher::stop);
  }

  long lagSeconds() {
    return pushers.values().stream().mapToLong(it -> it.lag().toSeconds()).reduce(0, Math::max);
  }

  /// Whether posts have reached nobody for this long. If so, the count begins again.
  boolean takeUnreachedFor(long millis) {
    long since = unreachedSinceMillis.get();
    return since <= Daemons.nowMillis() - millis
        && unreachedSinceMillis.compareAndSet(since, Long.MAX_VALUE);
  }

  /// Says whether there was any, and it is saved.
  boolean saveProgress() throws InterruptedException {
    pushers.values().forEach(it -> hasUnsavedProgress.compareAndSet(false, it.takeProgress()));
    hasUnsavedProgress.compareAndSet(false, hasMissedCustomer.getAndSet(false));
    if (!saved.isDone() || !hasTurn.getAsBoolean() || !hasUnsavedProgress.get()) {
      return false;
    }
    boolean isSaved = source.save(progress());
    hasUnsavedProgress.set(!isSaved);
    return isSaved;
  }

  private synchronized DeliveryProgress progress() {
    var all = new TreeMap<>(saved.join());
    all.putAll(dropped);
    pushers.forEach((name, pusher) -> pusher.checkpoint().ifPresent(it -> all.put(name, it)));
    return DeliveryProgress.of(all);
  }

  private synchronized void follow(DeliveryRoutes.Pushed pushed) {
    if (!pushed.from().keySet().containsAll(pushers.keySet())) {
      hasMissedCustomer.set(true);
    }
    for (String name : List.copyOf(pushers.keySet())) {
      if (pushed.isWhole() && !pushed.from().containsKey(name)) {
        CustomerPusher pusher = Objects.requireNonNull(pushers.remove(name));
        pusher.checkpoint().ifPresent(it -> dropped.put(name, it));
        pusher.stop();
      }
    }
    pushed
        .from()
        .forEach((name, first) -> {
          if (!isOver && !pushers.containsKey(name)) {
            var pusher = new CustomerPusher(name, source, live, poster, this::noteReach);
            pushers.put(name, pusher);
            // Any known place wins, since a URL that was taken away looks like one that was lost.
            var anew = new Checkpoint(first, List.of());
            pusher.start(
                saved.thenApply(all -> dropped.getOrDefault(name, all.getOrDefault(name, anew))));
          }
        });
  }

  private void noteReach(Outcome outcome) {
    switch (outcome) {
      case Outcome.Failed it when it.fault() == Outcome.Fault.UNREACHED ->
          unreachedSinceMillis.accumulateAndGet(Daemons.nowMillis(), Math::min);
      case Outcome.Failed _, Outcome.Taken _ -> unreachedSinceMillis.set(Long.MAX_VALUE);
      case Outcome.LeftOut _, Outcome.NotYet _ -> {}
    }
  }
}
