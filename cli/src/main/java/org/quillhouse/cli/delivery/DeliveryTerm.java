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
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.delivery.DeliveryProgress;
import org.quillhouse.node.delivery.DeliveryProgress.Checkpoint;
import org.quillhouse.node.delivery.DeliveryRoutes;
import org.quillhouse.node.signoff.customer.FeedPlace;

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
  private final List<Thread> threads = new ArrayList<>();
  private final AtomicBoolean hasUnsavedProgress = new AtomicBoolean();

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
    if (!saved.isDone() || !hasTurn.getAsBoolean() || !hasUnsavedProgress.get()) {
      return false;
    }
    var all = new TreeMap<>(saved.join());
    pushers.forEach((name, pusher) -> pusher.checkpoint().ifPresent(it -> all.put(name, it)));
    boolean isSaved = source.save(DeliveryProgress.of(all));
    hasUnsavedProgress.set(!isSaved);
    return isSaved;
  }

  private synchronized void follow(DeliveryRoutes.Pushed pushed) {
    for (String name : List.copyOf(pushers.keySet())) {
      if (pushed.isWhole() && !pushed.from().containsKey(name)) {
        Objects.requireNonNull(pushers.remove(name)).stop();
      }
    }
    pushed
        .from()
        .forEach((name, first) -> {
          if (!isOver && !pushers.containsKey(name)) {
            var pusher = new CustomerPusher(name, source, live, poster, this::noteReach);
            pushers.put(name, pusher);
            pusher.start(saved.thenApply(all -> startOf(all.get(name), first)));
          }
        });
  }

  /// A place from before the customer's first is from a time when it had another URL, and then
  /// none.
  private static Checkpoint startOf(@Nullable Checkpoint saved, FeedPlace first) {
    return saved == null || saved.place().at().isBefore(first.at())
        ? new Checkpoint(first, List.of())
        : saved;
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
