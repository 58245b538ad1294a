package org.quillhouse.cli.scripts;

import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.http.HttpAnswer;
import org.quillhouse.node.http.HttpCaller;

/// Spreads many requests that are safe to repeat over a cluster's servers. Any thread may call it.
final class StoryCalls implements AutoCloseable {
  private static final int PAUSE_MILLIS = 250;

  /// A node answers a write within 30 s.
  private static final Duration PATIENCE = Duration.ofSeconds(35);

  private final StoryTarget cluster;
  private final Duration timeout;
  private final HttpCaller http;
  private final AtomicInteger turns = new AtomicInteger();

  StoryCalls(StoryTarget cluster, Duration timeout) {
    this.cluster = cluster;
    this.timeout = timeout;
    http = new HttpCaller(cluster.ca());
  }

  HttpAnswer get(String path) throws InterruptedException {
    return call("GET", path, BodyPublishers.noBody());
  }

  HttpAnswer put(String path, byte[] body) throws InterruptedException {
    return call("PUT", path, BodyPublishers.ofByteArray(body));
  }

  /// Gives the first answer with a status below 500.
  ///
  /// @param path follows `/api/stories`
  /// @throws SetupException if none comes in time, or no request can succeed
  private HttpAnswer call(String method, String path, HttpRequest.BodyPublisher body)
      throws InterruptedException {
    long endNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      List<String> servers = cluster.options().servers();
      String server = servers.get(Math.floorMod(turns.getAndIncrement(), servers.size()));
      boolean skips = http.isSilent(server) && !servers.stream().allMatch(http::isSilent);
      if (skips) {
        continue;
      }
      HttpAnswer answer =
          http.call(
              HttpRequest.newBuilder(URI.create(server + "/api/stories" + path))
                  .header("Authorization", "Bearer " + cluster.options().token())
                  .timeout(timeout.compareTo(PATIENCE) < 0 ? timeout : PATIENCE)
                  .method(method, body)
                  .build());
      if (answer.status() == 401 || answer.mistake().isPresent()) {
        throw new SetupException(answer.trouble());
      } else if (answer.status() != 0 && answer.status() < 500) {
        return answer;
      } else if (System.nanoTime() - endNanos > 0) {
        throw new SetupException("not finished, so run it again (" + answer.trouble() + ")");
      }
      Thread.sleep(PAUSE_MILLIS);
    }
  }

  @Override
  public void close() {
    http.close();
  }
}
