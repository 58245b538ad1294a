package org.quillhouse.trials.bench;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.http.HttpRequest;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.quillhouse.node.delivery.DeliveryRoutes;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.item.SignedText;
import org.quillhouse.trials.bench.harness.BenchFailure;
import org.quillhouse.trials.bench.harness.BoundedWaits;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.LatencyHistogram;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.Launcher;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// `quillhouse bench delivery`. A flash is timed from when its sign-off is sent until the last
/// customer has its push. One more customer never answers.
@Command(name = "delivery", description = "A flash is pushed to 200 customers.")
public final class DeliveryBench extends ClusterBenchmark {
  private static final int FLASH_GAP_MILLIS = 300;

  /// For each sign-off, when each customer first got it.
  private final Map<String, Map<String, Long>> takenAtNanos = new ConcurrentHashMap<>();

  private int flashes;

  @Override
  public String checked() {
    return "Every customer that was up got every flash.";
  }

  @Override
  public void run(Testbed testbed, Measurements measurements) {
    ClusterDirectory cluster = testbed.cluster();
    int customers = options.scaled(200);
    var loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var deaf = new ServerSocket(0, 1, loopback.getAddress())) {
      HttpServer receiver = HttpServer.create(loopback, 2 * customers, "/", this::receive);
      receiver.start();
      for (int i = 0; i <= customers; i++) {
        int port = i < customers ? receiver.getAddress().getPort() : deaf.getLocalPort();
        var terms =
            new Customer.Terms(
                "customer-" + i,
                Customer.Purchase.EVERYTHING,
                "http://127.0.0.1:" + port + "/" + i,
                "ninjs");
        send(
            cluster,
            "POST",
            DeliveryRoutes.CUSTOMERS,
            JsonMapper.shared().writeValueAsString(terms));
      }
      Process deliverer =
          Launcher.start(
              Launcher.quillhouse(List.of(), List.of("deliver", "--dir", cluster.dir().toString()))
                  .redirectError(ProcessBuilder.Redirect.INHERIT));
      try {
        flashFor(options.warmUpSeconds(), cluster, customers, new Measurements());
        flashFor(options.seconds(), cluster, customers, measurements);
      } finally {
        Launcher.kill(deliverer);
        receiver.stop(0);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void flashFor(
      int seconds, ClusterDirectory cluster, int customers, Measurements measurements) {
    var signed = new LatencyHistogram();
    var pushed = new LatencyHistogram();
    for (long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
        System.nanoTime() - end < 0; ) {
      String story = "/api/stories/flash-" + options.seed() + "-" + flashes++;
      send(cluster, "PUT", story + "/headline", "The prime minister resigns");
      var words =
          Map.of(
              "version",
              send(cluster, "GET", story + "/proof", "").get("version"),
              "from",
              0,
              "to",
              0,
              "sha256",
              SignedText.sha256Of(""));
      String release =
          JsonMapper.shared()
              .writeValueAsString(
                  Map.of("kind", "release", "signedAt", Instant.now(), "words", words));
      long sentNanos = System.nanoTime();
      Map<String, Long> taken =
          takersOf(send(cluster, "POST", story + "/sign-offs", release).get("id").asString());
      signed.add((System.nanoTime() - sentNanos) / 1_000);
      BoundedWaits.until(() -> taken.size() == customers, 30, "a customer lacks a flash");
      pushed.add((Collections.max(taken.values()) - sentNanos) / 1_000);
      BoundedWaits.sleepMillis(FLASH_GAP_MILLIS);
    }
    measurements.add("sign-off answered, median", "ms", signed.median());
    measurements.add("at the last customer, median", "ms", pushed.median());
    measurements.atMost("at the last customer, worst", "ms", pushed.worst(), 250.0);
  }

  private Map<String, Long> takersOf(String signOff) {
    return takenAtNanos.computeIfAbsent(signOff, _ -> new ConcurrentHashMap<>());
  }

  private void receive(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      takersOf(exchange.getRequestHeaders().getFirst("webhook-id"))
          .putIfAbsent(exchange.getRequestURI().getPath(), System.nanoTime());
      exchange.sendResponseHeaders(204, -1);
    }
  }

  private static JsonNode send(ClusterDirectory cluster, String method, String path, String body) {
    var request =
        cluster
            .request(cluster.nodes().getLast(), path)
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    Answer answer = cluster.send(request, cluster.adminToken()).join();
    if (answer.status() != 200) {
      throw new BenchFailure(path + " got " + answer.status() + ": " + answer.body());
    }
    return JsonMapper.shared().readTree(answer.body());
  }
}
