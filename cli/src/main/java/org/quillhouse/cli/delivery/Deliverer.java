package org.quillhouse.cli.delivery;

import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quillhouse.node.delivery.DeliveryProgress;
import org.quillhouse.node.delivery.DeliveryRoutes;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.customer.FeedPlace;

/// Asks for the turn twice a second. While it has that, it keeps a [CustomerPusher] running for
/// each customer with a URL, and saves their places in the cluster.
final class Deliverer {
  private static final Duration BEAT_TIME = Duration.ofMillis(500);
  private static final Duration SAVE_GAP = Duration.ofSeconds(5);

  private interface Endless {
    void run() throws InterruptedException;
  }

  private record Running(CustomerPusher pusher, Thread thread) {}

  private final DeliverySource source;
  private final Webhooks webhooks;
  private final LiveFeed live;
  private final long id = new SecureRandom().nextLong();
  private final Map<String, Running> running = new ConcurrentSkipListMap<>();
  private final AtomicBoolean hasUnsavedProgress = new AtomicBoolean();
  private volatile boolean hasTurn;
  private volatile boolean isLeaving;
  private long savedAtNanos = System.nanoTime() - SAVE_GAP.toNanos();

  Deliverer(DeliverySource source, Webhooks webhooks) {
    this.source = source;
    this.webhooks = webhooks;
    live = new LiveFeed(source);
  }

  void runForEver() throws InterruptedException {
    start(live::followForEver);
    start(this::beatUntilLeaving);
    while (true) {
      if (hasTurn) {
        followCustomers();
        if (System.nanoTime() - savedAtNanos >= SAVE_GAP.toNanos() && saveProgress()) {
          savedAtNanos = System.nanoTime();
        }
      } else {
        // The other deliverer may have saved later places by now.
        stopAllBut(Set.of());
      }
      Thread.sleep(BEAT_TIME);
    }
  }

  /// Saves the progress, and lets another deliverer take over at once.
  void leave() {
    isLeaving = true;
    try {
      saveProgress();
      source.askForTurn(new DeliveryRoutes.Heartbeat(id, 0, true));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void beatUntilLeaving() throws InterruptedException {
    Optional<DeliveryRoutes.Turn> told = Optional.empty();
    for (boolean isFirst = true; !isLeaving; isFirst = false) {
      Optional<DeliveryRoutes.Turn> turn =
          source.askForTurn(new DeliveryRoutes.Heartbeat(id, lagSeconds(), false));
      turn.ifPresent(it -> hasTurn = it.isYours());
      if (isFirst || !turn.equals(told)) {
        System.err.println(
            turn.map(it -> it.isYours() ? "Delivering." : "Standing by for another deliverer.")
                .orElse("No node answers. Still trying."));
      }
      told = turn;
      Thread.sleep(BEAT_TIME);
    }
  }

  private long lagSeconds() {
    Instant now = Instant.now();
    return running.values().stream()
        .mapToLong(it -> Duration.between(it.pusher.place().at(), now).toSeconds())
        .reduce(0, Math::max);
  }

  /// If the cluster does not answer, all goes on as it was.
  private void followCustomers() throws InterruptedException {
    Optional<Customer[]> all = source.get(DeliveryRoutes.CUSTOMERS, Customer[].class);
    if (all.isEmpty()) {
      return;
    }
    Map<String, Customer> pushed =
        Stream.of(all.get())
            .filter(it -> it.pushFrom() != null)
            .collect(Collectors.toMap(it -> it.terms().name(), it -> it));
    stopAllBut(pushed.keySet());
    Optional<DeliveryProgress> progress =
        running.size() == pushed.size()
            ? Optional.empty()
            : source.get(DeliveryRoutes.PROGRESS, DeliveryProgress.class);
    pushed.forEach((name, customer) -> {
      Running was = running.get(name);
      if (was != null) {
        was.pusher.update(customer);
      } else if (progress.isPresent()) {
        FeedPlace place =
            progress.get().placeOf(name).orElse(Objects.requireNonNull(customer.pushFrom()));
        var pusher =
            new CustomerPusher(
                customer, place, source, live, webhooks, () -> hasUnsavedProgress.set(true));
        running.put(name, new Running(pusher, start(pusher::pushForEver)));
      }
    });
  }

  /// Says whether there was any, and it is saved.
  private boolean saveProgress() throws InterruptedException {
    if (running.isEmpty() || !hasUnsavedProgress.getAndSet(false)) {
      return false;
    }
    var places = new TreeMap<String, FeedPlace>();
    running.forEach((name, it) -> places.put(name, it.pusher.place()));
    boolean isSaved = source.save(DeliveryProgress.of(places));
    hasUnsavedProgress.compareAndSet(false, !isSaved);
    return isSaved;
  }

  private void stopAllBut(Set<String> names) {
    running.forEach((name, it) -> {
      if (!names.contains(name)) {
        it.thread.interrupt();
      }
    });
    running.keySet().retainAll(names);
  }

  /// A thread that died unnoticed would leave customers unserved while this process kept the turn.
  private static Thread start(Endless work) {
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
