package org.quillhouse.node.signoff;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quillhouse.node.config.ClusterSecret;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.EmbargoClock;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.customer.Customers;
import org.quillhouse.node.signoff.customer.Entitlement;
import org.quillhouse.node.signoff.customer.FeedPlace;
import org.quillhouse.node.signoff.feed.Feed;
import org.quillhouse.node.signoff.feed.FeedCursor;
import org.quillhouse.node.signoff.feed.RevisionOrder;
import org.quillhouse.node.signoff.item.SignOffKind;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.feature.SignOffNews;

/// The feed over HTTP: for a customer, with only what it has bought, and for `deliver`, with who is
/// to get each item. Either may wait for the next item.
public final class FeedRoutes implements Feature {
  public static final String PUSHES_PATH = "/api/delivery/feed";

  /// Less than a load balancer usually waits for an answer.
  private static final int MAX_WAIT_SECONDS = 25;

  /// Nothing announces the end of an embargo, and an announcement can be lost.
  private static final Duration RECHECK_TIME = Duration.ofSeconds(1);

  /// One sign-off, and the customers with a URL that are to get it.
  public record Push(
      String id, String story, String uri, int revision, SignOffKind kind, Set<String> customers) {}

  /// @param place is after these items. Its time holds only if the page `isEnd`.
  /// @param isEnd whether there is no more, and nothing is delayed
  /// @param customers all that have a URL
  public record Pushes(List<Push> items, FeedPlace place, boolean isEnd, Set<String> customers) {}

  private interface Filter {
    List<SignOffSummary> apply(List<SignOffSummary> items)
        throws InterruptedException, CoreBusyException;
  }

  private final FeedAfterRebuilds feeds;
  private final Customers customers;
  private final CursorSignatures cursors;
  private final EmbargoClock clock;
  private final ConcurrencyLimit polls = new ConcurrencyLimit(32);
  private final AtomicReference<CountDownLatch> nextSignOff =
      new AtomicReference<>(new CountDownLatch(1));

  public FeedRoutes(
      EmbargoClock clock,
      SignOffNews signOffs,
      FeedAfterRebuilds feeds,
      Customers customers,
      ClusterSecret secret) {
    this.feeds = feeds;
    this.customers = customers;
    cursors = new CursorSignatures(secret);
    this.clock = clock;
    signOffs.listenToSignOffs(
        () -> Objects.requireNonNull(nextSignOff.getAndSet(new CountDownLatch(1))).countDown());
  }

  @Override
  public List<Route> routes() {
    return List.of(
        Route.get(
            "/api/wire",
            UserAction.READ_WIRE,
            clock.caughtUp(
                request -> ApiResponse.json(await(request, items -> boughtOf(items, request))))),
        Route.get(PUSHES_PATH, UserAction.ADMINISTER, clock.caughtUp(this::pushes)));
  }

  /// Polls that are being answered, or wait for a turn.
  public int requests() {
    return polls.inFlight();
  }

  /// Where a customer that begins now begins.
  public String recentCursor() throws InterruptedException, CoreBusyException {
    clock.newReadings().await();
    FeedAfterRebuilds.Current current = feeds.current();
    return cursors.sign(current.feed().recent(clock.instant()).encode(), current.rebuild());
  }

  private ApiResponse pushes(ApiRequest request) throws InterruptedException, CoreBusyException {
    Instant asked = clock.instant();
    Feed.Page page = await(request, items -> items);
    List<Customer> pushed = customers.all().stream().filter(it -> it.pushFrom() != null).toList();
    var items = new ArrayList<Push>();
    Map<String, SignOffs> ledgers = ledgersOf(page.items());
    Instant caughtUpAt = Instant.ofEpochSecond(numberIn(request, "caught-up"));
    entitlementsTo(RevisionOrder.withoutGaps(page.items(), ledgers, caughtUpAt), ledgers)
        .forEach((item, entitlement) ->
            items.add(
                new Push(
                    item.id(),
                    item.story(),
                    item.uri(),
                    item.revision(),
                    item.kind(),
                    namesOf(pushed.stream().filter(entitlement::includes)))));
    return ApiResponse.json(
        new Pushes(
            items,
            new FeedPlace(page.cursor(), asked),
            !page.more() && page.delayed() == 0,
            namesOf(pushed.stream())));
  }

  private static Set<String> namesOf(Stream<Customer> some) {
    return some.map(it -> it.terms().name()).collect(Collectors.toSet());
  }

  private List<SignOffSummary> boughtOf(List<SignOffSummary> items, ApiRequest request)
      throws InterruptedException, CoreBusyException {
    Optional<Customer> customer = items.isEmpty() ? Optional.empty() : customers.limiting(request);
    return customer.isEmpty()
        ? items
        : entitlementsTo(items, ledgersOf(items)).entrySet().stream()
            .filter(it -> it.getValue().includes(customer.get()))
            .map(Map.Entry::getKey)
            .toList();
  }

  private Map<String, SignOffs> ledgersOf(List<SignOffSummary> items)
      throws InterruptedException, CoreBusyException {
    var ledgers = new HashMap<String, SignOffs>();
    for (String story : items.stream().map(SignOffSummary::story).distinct().toList()) {
      ledgers.put(story, feeds.current().feed().publisher().signOffsOf(story));
    }
    return ledgers;
  }

  private static Map<SignOffSummary, Entitlement> entitlementsTo(
      List<SignOffSummary> items, Map<String, SignOffs> ledgers) {
    var entitlements = new LinkedHashMap<SignOffSummary, Entitlement>();
    for (SignOffSummary item : items) {
      SignOffs signOffs = Objects.requireNonNull(ledgers.get(item.story()));
      entitlements.put(item, Entitlement.to(item.id(), signOffs));
    }
    return entitlements;
  }

  /// The first page that has an item or more after it, or else the last one within the request's
  /// `wait`.
  private Feed.Page await(ApiRequest request, Filter filter)
      throws InterruptedException, CoreBusyException {
    long deadlineNanos =
        System.nanoTime()
            + TimeUnit.SECONDS.toNanos(Math.min(numberIn(request, "wait"), MAX_WAIT_SECONDS));
    String cursor = request.query().getOrDefault("cursor", List.of("")).getFirst();
    while (true) {
      CountDownLatch news = Objects.requireNonNull(nextSignOff.get());
      String from = cursor;
      Feed.Page page =
          polls.serve(
              request,
              () -> after(from, Instant.ofEpochSecond(numberIn(request, "since")), filter));
      long leftNanos = deadlineNanos - System.nanoTime();
      if (!page.items().isEmpty() || page.more() || leftNanos <= 0 || request.isAbandoned()) {
        return page;
      }
      cursor = page.cursor();
      // Embargoes end on the second.
      long dueMillis = RECHECK_TIME.toMillis() - clock.millis() % RECHECK_TIME.toMillis();
      var _ =
          news.await(
              Math.min(leftNanos, TimeUnit.MILLISECONDS.toNanos(dueMillis)), TimeUnit.NANOSECONDS);
    }
  }

  private Feed.Page after(String given, Instant since, Filter filter)
      throws InterruptedException, CoreBusyException {
    Instant now = clock.instant();
    FeedAfterRebuilds.Current current = feeds.current();
    FeedCursor cursor =
        switch (given) {
          case "" -> new FeedCursor(Feed.beginning(now).lanes(), since);
          case "recent" -> current.feed().recent(now);
          default -> feeds.resume(cursors.check(given, current.feed()), current);
        };
    Feed.Page page = current.feed().after(cursor, now);
    return new Feed.Page(
        filter.apply(page.items()),
        cursors.sign(page.cursor(), current.rebuild()),
        page.more(),
        page.delayed());
  }

  private static long numberIn(ApiRequest request, String name) {
    String given = request.query().getOrDefault(name, List.of("0")).getFirst();
    if (!given.matches("[0-9]{1,11}")) {
      throw HttpProblem.badRequest("`" + name + "` is a number of seconds.");
    }
    return Long.parseLong(given);
  }
}
