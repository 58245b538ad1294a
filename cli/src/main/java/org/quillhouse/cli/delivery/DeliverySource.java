package org.quillhouse.cli.delivery;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.ClusterFile;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.delivery.DeliveryProgress;
import org.quillhouse.node.delivery.DeliveryRoutes;
import org.quillhouse.node.http.NodeClient;
import org.quillhouse.node.signoff.FeedRoutes;
import org.quillhouse.node.signoff.customer.FeedPlace;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.UserRole;

/// The cluster, as a deliverer sees it. A request goes to the node that last answered, and then to
/// the others in turn. For any thread.
final class DeliverySource {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration TURN_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_TIME = Duration.ofMillis(250);

  /// An item's words are fetched once for all the customers that ask within this time. A later one
  /// fetches them again, and so learns if they have been killed.
  private static final Duration SHARE_TIME = Duration.ofMillis(500);

  /// A backup may lack a request that was under way, or not yet out, for about this long.
  private static final Duration RESTORE_OVERLAP = Duration.ofHours(1);

  private final List<String> urls;
  private final HttpClient http;
  private final Tokens tokens;
  private final Map<String, FutureTask<Optional<byte[]>>> items = new ConcurrentHashMap<>();
  private volatile int lastToAnswer;
  private volatile long turnEndsNanos = System.nanoTime();

  DeliverySource(ClusterFolder folder) {
    String ca = folder.clusterFile().ca();
    List<ClusterFile.Entry> nodes = folder.clusterFile().nodes();
    // The racks take turns, so that a silent one costs one timeout and not one for each node.
    ToLongFunction<ClusterFile.Entry> placeInRack =
        node ->
            nodes.stream()
                .limit(nodes.indexOf(node))
                .filter(it -> it.rack().equals(node.rack()))
                .count();
    urls =
        nodes.stream()
            .sorted(Comparator.comparingLong(placeInRack))
            .map(ClusterFile.Entry::url)
            .toList();
    http = NodeClient.builder(ca == null ? null : Path.of(ca)).connectTimeout(TIMEOUT).build();
    tokens = new Tokens(folder.secret(), InstantSource.system());
  }

  /// Every deliverer begins with the first node, so that the same one answers all. Empty if none
  /// does.
  Optional<DeliveryRoutes.Turn> askForTurn(DeliveryRoutes.Heartbeat beat)
      throws InterruptedException {
    for (int node = 0; node < urls.size(); node++) {
      long askedNanos = System.nanoTime();
      Optional<DeliveryRoutes.Turn> turn =
          sendTo(node, DeliveryRoutes.TURN, beat, TURN_TIMEOUT)
              .map(it -> Json.readAnswer(it.body(), DeliveryRoutes.Turn.class));
      if (turn.isPresent()) {
        turnEndsNanos =
            askedNanos + (turn.get().isYours() ? DeliveryRoutes.TURN_TIME.toNanos() : 0);
        return turn;
      }
    }
    return Optional.empty();
  }

  /// Whether the node that last gave this deliverer the turn cannot yet have given it to another.
  boolean hasTurn() {
    return System.nanoTime() - turnEndsNanos < 0;
  }

  <T> Optional<T> get(String path, Class<T> type) throws InterruptedException {
    return send(path, null, TIMEOUT).map(it -> Json.readAnswer(it.body(), type));
  }

  boolean save(DeliveryProgress progress) throws InterruptedException {
    return send(DeliveryRoutes.PROGRESS, progress, TIMEOUT).isPresent();
  }

  /// Asks until a node answers.
  ///
  /// @param waits whether the node is to wait a second for an item
  FeedRoutes.Pushes after(FeedPlace place, boolean waits) throws InterruptedException {
    String path = FeedRoutes.PUSHES_PATH + "?caught-up=" + place.at().getEpochSecond();
    HttpResponse<byte[]> answer =
        insist(path + "&wait=" + (waits ? 1 : 0) + "&cursor=" + place.cursor(), 409);
    if (answer.statusCode() == 409) {
      long since = Math.max(0, place.at().minus(RESTORE_OVERLAP).getEpochSecond());
      answer = insist(path + "&since=" + since, 200);
    }
    return Json.readAnswer(answer.body(), FeedRoutes.Pushes.class);
  }

  /// The item as customers get it, or nothing if its words must no longer be used.
  Optional<byte[]> item(FeedRoutes.Push push, String format) throws InterruptedException {
    String path = "/api/stories/" + push.story() + "/sign-offs/" + push.id() + "/" + format;
    try {
      return items.computeIfAbsent(path, this::beginFetch).get();
    } catch (ExecutionException e) {
      throw new IllegalStateException("could not fetch " + path, e);
    }
  }

  private FutureTask<Optional<byte[]>> beginFetch(String path) {
    var fetch =
        new FutureTask<>(() -> {
          // A rebuild may have lost the sign-off itself.
          HttpResponse<byte[]> answer = insist(path, 404, 410);
          CompletableFuture.delayedExecutor(SHARE_TIME.toMillis(), TimeUnit.MILLISECONDS)
              .execute(() -> items.remove(path));
          return Optional.of(answer.body()).filter(_ -> answer.statusCode() == 200);
        });
    Thread.startVirtualThread(fetch);
    return fetch;
  }

  /// The timeout grows, for an answer that is merely long.
  private HttpResponse<byte[]> insist(String path, int... alsoFinal) throws InterruptedException {
    for (int round = 1; ; round = Math.min(round + 1, 12)) {
      Optional<HttpResponse<byte[]>> answer =
          send(path, null, TIMEOUT.multipliedBy(round), alsoFinal);
      if (answer.isPresent()) {
        return answer.get();
      }
      Thread.sleep(RETRY_TIME);
    }
  }

  /// Asks each node once, until one answers with 200 or one of `alsoFinal`.
  ///
  /// @param body to be posted as JSON, or null for a GET
  private Optional<HttpResponse<byte[]>> send(
      String path, @Nullable Object body, Duration timeout, int... alsoFinal)
      throws InterruptedException {
    int first = lastToAnswer;
    for (int tried = 0; tried < urls.size(); tried++) {
      int node = (first + tried) % urls.size();
      Optional<HttpResponse<byte[]>> answer = sendTo(node, path, body, timeout, alsoFinal);
      if (answer.isPresent()) {
        lastToAnswer = node;
        return answer;
      }
    }
    return Optional.empty();
  }

  private Optional<HttpResponse<byte[]>> sendTo(
      int node, String path, @Nullable Object body, Duration timeout, int... alsoFinal)
      throws InterruptedException {
    URI url = URI.create(urls.get(node) + path);
    // As a customer, since an admin would be given killed words.
    String token =
        path.startsWith("/api/stories/")
            ? tokens.issue("(deliver)", UserRole.WIRE, Duration.ofMinutes(10))
            : tokens.issueFor(url, "(deliver)");
    var request = HttpRequest.newBuilder(url).header("Authorization", "Bearer " + token);
    if (body != null) {
      request.POST(HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body)));
    }
    var pending = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    try {
      HttpResponse<byte[]> answer = pending.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      int status = answer.statusCode();
      return Optional.of(answer)
          .filter(_ -> status == 200 || IntStream.of(alsoFinal).anyMatch(it -> it == status));
    } catch (ExecutionException | TimeoutException _) {
      return Optional.empty();
    } finally {
      pending.cancel(true);
    }
  }
}
