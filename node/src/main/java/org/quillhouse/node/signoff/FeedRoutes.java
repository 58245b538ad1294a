package org.quillhouse.node.signoff;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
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
import org.quillhouse.node.signoff.customer.CustomerRecords;
import org.quillhouse.node.signoff.customer.Customers;
import org.quillhouse.node.signoff.customer.FeedPlace;
import org.quillhouse.node.signoff.feed.Feed;
import org.quillhouse.node.signoff.feed.FeedCursor;
import org.quillhouse.node.signoff.feed.Readership;
import org.quillhouse.node.signoff.item.SignOffKind;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.feature.SignOffNews;

/// The feed over HTTP: for a customer, with only what it has bought, and for `deliver`, with who is
/// to get each item. Either may wait for the next item.
public final class FeedRoutes implements Feature {
  public static final String PUSHES_PATH = "/api/delivery/feed";
  public static final String RESTORED_PATH = "/api/delivery/restored-place";

  /// Less than a load balancer usually waits for an answer.
  private static final int MAX_WAIT_SECONDS = 25;

  /// Nothing announces the end of an embargo, and an announcement can be lost.
  private static final Duration RECHECK_TIME = Duration.ofSeconds(1);

  /// One sign-off, and the customers with a URL that may be owed it. Its permit decides.
  public record Push(
      String id, String story, String uri, int revision, SignOffKind kind, Set<String> customers) {
    public static Push of(SignOffRecord it, Set<String> customers) {
      return new Push(it.id(), it.story(), it.uri(), it.revision(), it.kind(), customers);
    }

    public Push withoutCustomers() {
      return new Push(id, story, uri, revision, kind, Set.of());
    }
  }

  /// @param place is after these items. Its time holds only if the page `isEnd`.
  /// @param isEnd whether there is no more, and nothing is delayed
  /// @param customers all that have a URL
  public record Pushes(List<Push> items, FeedPlace place, boolean isEnd, Set<String> customers) {}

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
        Route.get("/api/wire", UserAction.READ_WIRE, clock.caughtUp(this::poll)),
        Route.get(PUSHES_PATH, UserAction.ADMINISTER, clock.caughtUp(this::pushes)),
        Route.query(RESTORED_PATH, UserAction.ADMINISTER, this::placeAfterRestore));
  }

  /// Polls that are being answered, or wait for a turn.
  public int requests() {
    return polls.inFlight();
  }

  /// Where a customer that begins now begins.
  public FeedPlace recentPlace() throws InterruptedException, CoreBusyException {
    clock.newReadings().await();
    FeedAfterRebuilds.Current current = feeds.current();
    Instant now = clock.instant();
    return new FeedPlace(cursors.sign(current.feed().recent(now).encode(), current.rebuild()), now);
  }

  /// Makes a place in this feed of one that was saved before a restore.
  private ApiResponse placeAfterRestore(ApiRequest request)
      throws InterruptedException, CoreBusyException {
    FeedPlace old = request.json(FeedPlace.class);
    if (old.cursor() == null || old.at() == null) {
      throw HttpProblem.badRequest("A place has a cursor and a time.");
    }
    FeedAfterRebuilds.Current current = feeds.current();
    var was = PushCursor.parse(old.cursor());
    FeedCursor cursor =
        current.feed().afterRestore(CursorSignatures.unchecked(was.live()), old.at());
    var place = new FeedPlace(cursors.sign(cursor.encode(), current.rebuild()), old.at());
    return ApiResponse.json(was.backlog().isPresent() ? PushCursor.withBacklog(place) : place);
  }

  private ApiResponse poll(ApiRequest request) throws InterruptedException, CoreBusyException {
    Feed.Page page =
        await(
            request,
            cursorIn(request),
            numberIn(request, "wait"),
            feed -> customers.readershipOf(request, feed.statementsInReach()));
    return ApiResponse.json(
        new Feed.Page(page.items(), cursors.crypt(page.cursor()), page.more(), page.delayed()));
  }

  private ApiResponse pushes(ApiRequest request) throws InterruptedException, CoreBusyException {
    Instant asked = clock.instant();
    var from = PushCursor.parse(cursorIn(request));
    Function<Feed, Readership> everybody = _ -> Readership.EVERYBODY;
    Optional<Feed.Page> older = Optional.empty();
    if (from.backlog().isPresent()) {
      older = Optional.of(await(request, from.backlog().get(), 0, everybody));
    }
    long waitSeconds = older.filter(Feed.Page::more).isPresent() ? 0 : numberIn(request, "wait");
    Feed.Page page = await(request, from.live(), waitSeconds, everybody);
    List<SignOffSummary> backlog = older.map(Feed.Page::items).orElse(List.of());
    CustomerRecords records = customers.current(feeds.current().feed().statementsInReach());
    var list =
        new PushList(
            ledgersOf(Stream.concat(page.items().stream(), backlog.stream()).toList()),
            records,
            clock.instant());
    var items =
        new ArrayList<>(
            list.of(page.items(), Instant.ofEpochSecond(numberIn(request, "caught-up"))));
    items.addAll(list.amendmentsIn(backlog));
    var next = new PushCursor(page.cursor(), older.filter(it -> !isEnd(it)).map(Feed.Page::cursor));
    return ApiResponse.json(
        new Pushes(
            items,
            new FeedPlace(next.encode(), asked),
            isEnd(page) && next.backlog().isEmpty(),
            records.pushed().stream().map(it -> it.terms().name()).collect(Collectors.toSet())));
  }

  private static boolean isEnd(Feed.Page page) {
    return !page.more() && page.delayed() == 0;
  }

  private static String cursorIn(ApiRequest request) {
    return request.query().getOrDefault("cursor", List.of("")).getFirst();
  }

  private Map<String, SignOffs> ledgersOf(List<SignOffSummary> items)
      throws InterruptedException, CoreBusyException {
    var ledgers = new HashMap<String, SignOffs>();
    for (String story : items.stream().map(SignOffSummary::story).distinct().toList()) {
      ledgers.put(story, feeds.current().feed().publisher().signOffsOf(story));
    }
    return ledgers;
  }

  /// The first page that has an item or more after it, or else the last one within the wait.
  private Feed.Page await(
      ApiRequest request, String given, long waitSeconds, Function<Feed, Readership> readership)
      throws InterruptedException, CoreBusyException {
    long deadlineNanos =
        System.nanoTime() + TimeUnit.SECONDS.toNanos(Math.min(waitSeconds, MAX_WAIT_SECONDS));
    String cursor = given;
    while (true) {
      CountDownLatch news = Objects.requireNonNull(nextSignOff.get());
      String from = cursor;
      Feed.Page page = polls.serve(request, () -> after(from, readership));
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

  private Feed.Page after(String given, Function<Feed, Readership> readership)
      throws InterruptedException, CoreBusyException {
    Instant now = clock.instant();
    FeedAfterRebuilds.Current current = feeds.current();
    FeedCursor cursor =
        switch (given) {
          case "" -> Feed.beginning(now);
          case "recent" -> current.feed().recent(now);
          default -> feeds.resume(cursors.check(given, current.feed()), current);
        };
    Feed.Page page = current.feed().after(cursor, readership.apply(current.feed()), now);
    int delayed = page.delayed() + (feeds.mayLackSome(current) ? Feed.UNKNOWN_ITEMS : 0);
    return new Feed.Page(
        page.items(), cursors.sign(page.cursor(), current.rebuild()), page.more(), delayed);
  }

  private static long numberIn(ApiRequest request, String name) {
    String given = request.query().getOrDefault(name, List.of("0")).getFirst();
    if (!given.matches("[0-9]{1,11}")) {
      throw HttpProblem.badRequest("`" + name + "` is a number of seconds.");
    }
    return Long.parseLong(given);
  }
}
