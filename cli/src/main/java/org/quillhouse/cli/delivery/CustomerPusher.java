package org.quillhouse.cli.delivery;

import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.quillhouse.node.delivery.DeliveryProgress.Checkpoint;
import org.quillhouse.node.signoff.FeedRoutes;
import org.quillhouse.node.signoff.customer.FeedPlace;

/// Fills one customer's [Outbox] from the feed, and makes its attempts, on threads of its own, so
/// that it delays no other. For any thread.
final class CustomerPusher {
  /// Beyond this the rest waits in the feed.
  private static final int MOST_OWED_ITEMS = 10_000;

  /// How long its saved place is waited for, before the live feed is pushed without it.
  private static final Duration PLACE_TIME = Duration.ofSeconds(3);

  private static final long TICK_MILLIS = 50;

  private final String name;
  private final DeliverySource source;
  private final LiveFeed live;
  private final Poster poster;
  private final Consumer<Outcome> onOutcome;
  private final Outbox outbox = new Outbox();
  private final Set<Thread> threads = new HashSet<>();
  private final Instant startedAt = Instant.now();
  private Optional<FeedPlace> place = Optional.empty();
  private final Checkpoints checkpoints = new Checkpoints(outbox::owes);
  private boolean hasProgress;
  private boolean isStopped;
  private String lastComplaint = "";

  CustomerPusher(
      String name,
      DeliverySource source,
      LiveFeed live,
      Poster poster,
      Consumer<Outcome> onOutcome) {
    this.name = name;
    this.source = source;
    this.live = live;
    this.poster = poster;
    this.onOutcome = onOutcome;
  }

  /// @param saved may take as long as its homes are down
  void start(CompletableFuture<Checkpoint> saved) {
    fork(this::dispatchForEver);
    var _ = saved.thenAccept(from -> fork(() -> readForEver(from)));
    fork(() -> {
      Thread.sleep(PLACE_TIME);
      for (long number = live.oldest(); !saved.isDone(); number++) {
        awaitRoom();
        live.page(number).ifPresent(this::addItemsOf);
      }
    });
  }

  synchronized void stop() {
    isStopped = true;
    threads.forEach(Thread::interrupt);
  }

  /// Empty until its saved one has been read.
  synchronized Optional<Checkpoint> checkpoint() {
    return checkpoints.latest();
  }

  /// Whether it has passed any items since the last call.
  synchronized boolean takeProgress() {
    boolean had = hasProgress;
    hasProgress = false;
    return had;
  }

  synchronized Duration lag() {
    return Collections.max(
        List.of(
            Duration.between(place.map(FeedPlace::at).orElse(startedAt), Instant.now()),
            Duration.ofMillis(outbox.longestWaitMillis(Daemons.nowMillis()))));
  }

  private void readForEver(Checkpoint saved) throws InterruptedException {
    FeedPlace reached = resume(saved);
    while (true) {
      long number;
      FeedRoutes.Pushes own;
      boolean waits = false;
      do {
        number = live.next();
        own = readAlone(reached, waits);
        reached = take(own, reached);
        waits = true;
      } while (!own.isEnd());
      // A page from a node that had not heard of this customer says nothing about it.
      for (Optional<FeedRoutes.Pushes> page = live.page(number);
          page.isPresent() && page.get().customers().contains(name);
          page = live.page(++number)) {
        reached = take(page.get(), reached);
      }
    }
  }

  private FeedRoutes.Pushes readAlone(FeedPlace from, boolean waits) throws InterruptedException {
    FeedRoutes.Pushes page = source.after(from, waits);
    while (!page.customers().contains(name)) {
      Thread.sleep(Outbox.FIRST_RETRY_MILLIS);
      page = source.after(from, waits);
    }
    return page;
  }

  private synchronized FeedPlace resume(Checkpoint saved) {
    saved.owed().forEach(it -> outbox.add(it, Daemons.nowMillis()));
    place = Optional.of(saved.place());
    checkpoints.add(saved);
    notifyAll();
    return saved.place();
  }

  private synchronized FeedPlace take(FeedRoutes.Pushes page, FeedPlace from)
      throws InterruptedException {
    awaitRoom();
    addItemsOf(page);
    FeedPlace reached =
        page.isEnd() ? page.place() : new FeedPlace(page.place().cursor(), from.at());
    place = Optional.of(reached);
    hasProgress |= !page.items().isEmpty();
    checkpoints.add(new Checkpoint(reached, itemsOf(page)));
    return reached;
  }

  private synchronized void awaitRoom() throws InterruptedException {
    while (outbox.itemCount() >= MOST_OWED_ITEMS) {
      wait();
    }
  }

  private synchronized void addItemsOf(FeedRoutes.Pushes page) {
    itemsOf(page).forEach(it -> outbox.add(it, Daemons.nowMillis()));
    notifyAll();
  }

  private List<FeedRoutes.Push> itemsOf(FeedRoutes.Pushes page) {
    return page.items().stream()
        .filter(it -> it.customers().contains(name))
        .map(FeedRoutes.Push::withoutCustomers)
        .toList();
  }

  private synchronized void dispatchForEver() throws InterruptedException {
    while (true) {
      outbox
          .begin(Daemons.nowMillis())
          .ifPresent(it -> fork(() -> end(it.push(), poster.attempt(name, it))));
      wait(outbox.itemCount() == 0 ? 0 : TICK_MILLIS);
    }
  }

  private synchronized void end(FeedRoutes.Push push, Outcome outcome) {
    outbox.end(push, outcome, Daemons.nowMillis());
    if (outcome instanceof Outcome.Failed it && !it.why().equals(lastComplaint)) {
      lastComplaint = it.why();
      System.err.println(
          name + " did not take " + push.id() + ", and will be asked again: " + it.why());
    } else if (outbox.itemCount() == 0) {
      lastComplaint = "";
    }
    hasProgress |= outcome instanceof Outcome.Taken || outcome instanceof Outcome.LeftOut;
    notifyAll();
    onOutcome.accept(outcome);
  }

  private synchronized void fork(Daemons.Work work) {
    threads.removeIf(it -> !it.isAlive());
    if (!isStopped) {
      threads.add(Daemons.start(work));
    }
  }
}
