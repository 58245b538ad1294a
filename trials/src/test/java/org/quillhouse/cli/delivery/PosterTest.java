package org.quillhouse.cli.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.config.ClusterFile;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.delivery.PushPermit;
import org.quillhouse.node.signoff.FeedRoutes.Push;
import org.quillhouse.node.signoff.item.SignOffKind;

/// One server is the node and the customer. It answers every request with a permit.
@Timeout(60)
class PosterTest {
  @Test
  void aPermitDoesNotOutliveASuspensionOfTheDeliverersMachine(@TempDir Path dir)
      throws IOException, InterruptedException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    var targets = Map.of("times", new PushPermit.Target(url, "ninjs", "whsec_AAAA", false));
    var permit =
        new PushPermit(targets, List.of(), Set.of(), false, targets.keySet(), Map.of(), List.of());
    server.createContext(
        "/", HttpHandlers.of(200, new Headers(), Json.MAPPER.writeValueAsString(permit)));
    server.createContext("/api/status", HttpHandlers.of(503, new Headers(), ""));
    server.start();
    try {
      Files.writeString(dir.resolve("cluster.key"), "0".repeat(64));
      var folder = new ClusterFolder(dir);
      folder.write(new ClusterFile(List.of(new ClusterFile.Entry("n1", "a", url, "", "")), null));
      var seconds = new AtomicLong();
      var posts = new AtomicInteger();
      // A post is signed between its permit and its write. Only the time of day shows the sleep.
      var webhooks =
          new Webhooks(() ->
              Instant.ofEpochSecond(seconds.addAndGet(posts.incrementAndGet() == 1 ? 3_600 : 0)));
      var source = new DeliverySource(folder, () -> Instant.ofEpochSecond(seconds.get()));
      var poster = new Poster(source, webhooks, () -> true);
      var attempt =
          new Outbox.Attempt(
              new Push("id", "toll", "toll", 1, SignOffKind.RELEASE, Set.of()), false, 0);

      while (!(poster.attempt("times", attempt) instanceof Outcome.Taken)) {
        Thread.sleep(20);
      }

      assertThat(posts).as("the posts that were begun until one was sent").hasValueGreaterThan(1);
    } finally {
      server.stop(0);
    }
  }
}
