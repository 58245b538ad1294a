package org.quillhouse.cli.delivery;

import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.ClusterSecret;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.delivery.DeliveryProgress;
import org.quillhouse.node.delivery.DeliveryRoutes;
import org.quillhouse.node.delivery.PushPermit;
import org.quillhouse.node.delivery.TurnQueue;
import org.quillhouse.node.http.HttpAnswer;
import org.quillhouse.node.signoff.FeedRoutes;
import org.quillhouse.node.signoff.SignOffRoutes;
import org.quillhouse.node.signoff.customer.CustomerRecords;
import org.quillhouse.node.signoff.customer.FeedPlace;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.UserRole;

/// The cluster, as a deliverer sees it. A request goes to the node that last answered, and then to
/// the others in turn. For any thread.
final class DeliverySource {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration TURN_TIMEOUT = Duration.ofSeconds(1);
  private static final long COMPLAINT_GAP_MILLIS = 10_000;
  private static final Duration RETRY_TIME = Duration.ofMillis(250);

  /// An item's words, or its permit, are fetched once for all the customers that ask within this
  /// time.
  static final long SHARE_MILLIS = 500;

  /// The timeout grows to this many times its first, for an answer that is merely long.
  private static final int MOST_TIMEOUTS = 12;

  record Granted(PushPermit permit, long askedMillis, long askedEpochMillis) {}

  private final AdminClient admin;
  private final ClusterSecret secret;
  private final Tokens tokens;
  private final InstantSource timeOfDay;
  private final Map<String, FutureTask<Optional<HttpAnswer>>> items = new ConcurrentHashMap<>();
  private final Map<String, FutureTask<Optional<Granted>>> permits = new ConcurrentHashMap<>();
  private volatile String lastToAnswer = "";
  private volatile long quietUntilMillis = Long.MIN_VALUE;

  DeliverySource(ClusterFolder folder, InstantSource timeOfDay) {
    this.timeOfDay = timeOfDay;
    admin = new AdminClient(folder);
    secret = folder.secret();
    tokens = new Tokens(secret, timeOfDay);
  }

  /// Asks all nodes at once, and returns the answers that come in time.
  List<TurnQueue.Turn> askForTurn(TurnQueue.Heartbeat beat) throws InterruptedException {
    List<Member> nodes = admin.members();
    var turns = new ConcurrentHashMap<String, TurnQueue.Turn>();
    var asking = new ArrayList<Thread>();
    for (Member node : nodes) {
      asking.add(
          Daemons.start(() ->
              sendTo(node, DeliveryRoutes.TURN, beat, TURN_TIMEOUT)
                  .as(TurnQueue.Turn.class)
                  .ifPresent(it -> turns.put(node.name(), it))));
    }
    for (Thread thread : asking) {
      thread.join();
    }
    if (!turns.containsKey(lastToAnswer)) {
      lastToAnswer =
          nodes.stream().map(Member::name).filter(turns::containsKey).findFirst().orElse("");
    }
    return List.copyOf(turns.values());
  }

  Optional<DeliveryRoutes.Pushed> pushed() throws InterruptedException {
    return send(DeliveryRoutes.PUSHED, null, TIMEOUT)
        .map(it -> read(it, DeliveryRoutes.Pushed.class));
  }

  /// Asks until a node answers.
  DeliveryProgress progress() throws InterruptedException {
    return read(insist(DeliveryRoutes.PROGRESS, null), DeliveryProgress.class);
  }

  boolean save(DeliveryProgress progress) throws InterruptedException {
    return send(DeliveryRoutes.PROGRESS, progress, TIMEOUT).isPresent();
  }

  /// Asks until a node answers.
  ///
  /// @param waits whether the node is to wait a second for an item
  FeedRoutes.Pushes after(FeedPlace place, boolean waits) throws InterruptedException {
    String path =
        FeedRoutes.PUSHES_PATH
            + "?caught-up="
            + place.at().getEpochSecond()
            + "&wait="
            + (waits ? 1 : 0)
            + "&cursor=";
    HttpAnswer answer = insist(path + place.cursor(), null, 409);
    if (answer.status() == 409) {
      FeedPlace restored = read(insist(FeedRoutes.RESTORED_PATH, place), FeedPlace.class);
      answer = insist(path + restored.cursor(), null);
    }
    return read(answer, FeedRoutes.Pushes.class);
  }

  /// Empty if no node grants one.
  Optional<Granted> permit(String customer, Supplier<PushPermit.Claim> claim)
      throws InterruptedException {
    PushPermit.Claim first = claim.get();
    return shared(
        permits,
        first.id() + " " + first.memory(),
        answer -> answer.stream().noneMatch(it -> it.permit.unclaimed().contains(customer)),
        () -> {
          long askedMillis = Daemons.nowMillis();
          long askedEpochMillis = timeOfDay.millis();
          return send(
                  DeliveryRoutes.PERMITS, claim.get(), Duration.ofMillis(PushPermit.VALID_MILLIS))
              .map(it -> new Granted(read(it, PushPermit.class), askedMillis, askedEpochMillis));
        });
  }

  /// By both clocks, since the steady one stands still while a machine is suspended, and the time
  /// of day can be set back.
  boolean isValid(Granted granted) {
    return Math.max(
            Daemons.nowMillis() - granted.askedMillis,
            timeOfDay.millis() - granted.askedEpochMillis)
        < PushPermit.VALID_MILLIS;
  }

  /// The item as customers get it, or a 404 or a 410. Empty if no node gives any of those.
  Optional<HttpAnswer> item(FeedRoutes.Push push, PushPermit.Target target)
      throws InterruptedException {
    String path =
        "/api/stories/"
            + push.story()
            + "/sign-offs/"
            + push.id()
            + "/"
            + target.format()
            + (target.isBare() ? "?" + SignOffRoutes.BARE + "=true" : "");
    return shared(
        items,
        path,
        _ -> true,
        () -> {
          Optional<HttpAnswer> answer = send(path, null, TIMEOUT, 404, 410);
          return answer.isPresent() || !push.kind().hasWords()
              ? answer
              : send(path, null, TIMEOUT.multipliedBy(MOST_TIMEOUTS), 404, 410);
        });
  }

  /// @param isOfUse must hold for any answer to `request` itself
  private static <V> V shared(
      Map<String, FutureTask<V>> recent, String key, Predicate<V> isOfUse, Callable<V> request)
      throws InterruptedException {
    while (true) {
      var own = new FutureTask<>(request);
      FutureTask<V> earlier = recent.putIfAbsent(key, own);
      if (earlier == null) {
        Daemons.start(() -> {
          own.run();
          Thread.sleep(SHARE_MILLIS);
          recent.remove(key, own);
        });
      }
      try {
        V answer = Objects.requireNonNullElse(earlier, own).get();
        if (earlier == null || isOfUse.test(answer)) {
          return answer;
        }
        recent.remove(key, earlier);
      } catch (ExecutionException e) {
        throw new IllegalStateException("could not fetch " + key, e);
      }
    }
  }

  private HttpAnswer insist(String path, @Nullable Object body, int... alsoFinal)
      throws InterruptedException {
    for (int round = 1; ; round = Math.min(round + 1, MOST_TIMEOUTS)) {
      Optional<HttpAnswer> answer = send(path, body, TIMEOUT.multipliedBy(round), alsoFinal);
      if (answer.isPresent()) {
        return answer.get();
      }
      Thread.sleep(RETRY_TIME);
    }
  }

  /// Asks each node once, until one answers with 200 or one of `alsoFinal`.
  ///
  /// @param body to be posted as JSON, or null for a GET
  private Optional<HttpAnswer> send(
      String path, @Nullable Object body, Duration timeout, int... alsoFinal)
      throws InterruptedException {
    List<Member> nodes = admin.bestFirst();
    int first = Math.max(0, nodes.stream().map(Member::name).toList().indexOf(lastToAnswer));
    var failures = new ArrayList<HttpAnswer>();
    for (int tried = 0; tried < nodes.size(); tried++) {
      Member node = nodes.get((first + tried) % nodes.size());
      HttpAnswer answer = sendTo(node, path, body, timeout);
      if (answer.status() == 200 || IntStream.of(alsoFinal).anyMatch(it -> it == answer.status())) {
        lastToAnswer = node.name();
        return Optional.of(answer);
      }
      failures.add(answer);
    }
    if (Daemons.nowMillis() >= quietUntilMillis) {
      quietUntilMillis = Daemons.nowMillis() + COMPLAINT_GAP_MILLIS;
      System.err.println(
          "No node serves "
              + URI.create(path).getPath()
              + " just now: "
              + AdminClient.reasonsOf(failures));
    }
    return Optional.empty();
  }

  private HttpAnswer sendTo(Member node, String path, @Nullable Object body, Duration timeout)
      throws InterruptedException {
    URI url = URI.create(node.url() + path);
    secret.reread();
    // As a customer, since an admin would be given killed words.
    String token =
        path.startsWith("/api/stories/")
            ? tokens.issue(CustomerRecords.DELIVERER, UserRole.WIRE, Duration.ofMinutes(10))
            : tokens.issueFor(url, CustomerRecords.DELIVERER);
    var request =
        HttpRequest.newBuilder(url).timeout(timeout).header("Authorization", "Bearer " + token);
    if (body != null) {
      request.POST(HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body)));
    }
    return admin.call(request.build());
  }

  private static <T> T read(HttpAnswer answer, Class<T> type) {
    return Json.readAnswer(answer.bytes().orElseThrow(), type);
  }
}
