package org.quillhouse.cli.delivery;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quillhouse.node.delivery.PushPermit;
import org.quillhouse.node.delivery.PushPermits;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.FakeWire;
import org.quillhouse.node.signoff.FeedRoutes.Push;
import org.quillhouse.node.signoff.PushList;
import org.quillhouse.node.signoff.customer.CustomerRecords;
import org.quillhouse.node.signoff.feed.FeedCursor;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.node.signoff.item.SignOffs;

/// One run of a deliverer for one customer, with the real rules of lists, outboxes and permits.
final class ModelDeliverer {
  /// Longer than any wait that the rules impose, unless records are in doubt.
  private static final int DRAIN_MILLIS = 20_000;

  private static final int STEP_MILLIS = 2_500;

  private final FakeWire wire;
  private final String name;
  private final RandomGenerator random;
  private final long id;
  private final FakeWire.Customer live;
  private final Optional<FakeWire.Customer> backlog;
  private final Outbox outbox = new Outbox();
  private final Map<String, PostedItem> memory = new HashMap<>();
  private long nowMillis;

  ModelDeliverer(
      FakeWire wire, String name, FeedCursor from, boolean hasBacklog, RandomGenerator random) {
    this.wire = wire;
    this.name = name;
    this.random = random;
    id = random.nextLong();
    live = wire.customer();
    live.cursor = from;
    backlog = Optional.of(wire.customer()).filter(_ -> hasBacklog);
  }

  /// Posts all that it can. Returns the place to save, if nothing more is owed.
  Optional<FeedCursor> push(Supplier<CustomerRecords> records, Consumer<SignOffSummary> post)
      throws InterruptedException, CoreBusyException {
    List<SignOffSummary> older = backlog.map(FakeWire.Customer::poll).orElse(List.of());
    List<SignOffSummary> page = live.poll();
    Map<String, SignOffs> ledgers =
        Stream.concat(older.stream(), page.stream())
            .map(SignOffSummary::story)
            .distinct()
            .collect(Collectors.toMap(it -> it, wire::signOffsOf));
    var list = new PushList(ledgers, records.get(), wire.now);
    Instant caughtUpAt = wire.now;
    Stream.concat(list.of(page, caughtUpAt).stream(), list.amendmentsIn(older).stream())
        .filter(it -> it.customers().contains(name))
        .forEach(it -> outbox.add(it.withoutCustomers(), nowMillis));
    for (long end = nowMillis + DRAIN_MILLIS;
        nowMillis < end && outbox.itemCount() > 0;
        nowMillis += STEP_MILLIS) {
      for (var next = outbox.begin(nowMillis); next.isPresent(); next = outbox.begin(nowMillis)) {
        outbox.end(next.get().push(), attempt(next.get(), records, post), nowMillis);
      }
    }
    return Optional.of(live.cursor).filter(_ -> outbox.itemCount() == 0);
  }

  private Outcome attempt(
      Outbox.Attempt attempt, Supplier<CustomerRecords> records, Consumer<SignOffSummary> post)
      throws InterruptedException, CoreBusyException {
    Push push = attempt.push();
    PostedItem item =
        memory.computeIfAbsent(push.uri(), _ -> new PostedItem(id, random.nextLong()));
    if (item.isPast(name, push)) {
      return new Outcome.LeftOut();
    }
    FakeWire.FakeNode node = wire.node();
    PushPermit permit =
        new PushPermits(node, node.feed).grant(item.claimOf(name, push), records::get);
    Optional<Outcome> objection = item.tryBegin(name, attempt, permit, nowMillis);
    if (objection.isEmpty()) {
      post.accept(wire.signOffsOf(push.story()).summaryOf(push.id()));
      item.noteTaken(name, push);
    }
    return objection.orElseGet(Outcome.Taken::new);
  }
}
