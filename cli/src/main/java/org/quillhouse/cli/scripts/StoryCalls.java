package org.quillhouse.cli.scripts;

import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.quillhouse.cli.scripts.EachStory.StoryRefused;
import org.quillhouse.node.access.ListConfirmationRoutes;
import org.quillhouse.node.config.Json;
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
  private final AtomicInteger answered = new AtomicInteger();
  private final AtomicInteger turns = new AtomicInteger();

  StoryCalls(StoryTarget cluster, Duration timeout) {
    this.cluster = cluster;
    this.timeout = timeout;
    http = new HttpCaller(cluster.ca());
  }

  HttpAnswer get(String path) throws InterruptedException, StoryRefused {
    return call("GET", path, BodyPublishers.noBody(), "");
  }

  HttpAnswer put(String path, byte[] body) throws InterruptedException, StoryRefused {
    return put(path, body, "");
  }

  HttpAnswer delete(String path, String tag) throws InterruptedException, StoryRefused {
    return call("DELETE", path, BodyPublishers.noBody(), tag);
  }

  /// @param tag for `If-Match`, or empty
  HttpAnswer put(String path, byte[] body, String tag) throws InterruptedException, StoryRefused {
    return call("PUT", path, BodyPublishers.ofByteArray(body), tag);
  }

  /// @throws SetupException if no page comes in time
  HttpAnswer list(String query) throws InterruptedException {
    HttpAnswer answer = repeat("GET", "?" + query, BodyPublishers.noBody(), "");
    if (answer.status() != 200) {
      throw isFinal(answer) ? new SetupException(answer.trouble()) : notFinished(answer);
    }
    return answer;
  }

  /// Gives the first answer with a status below 500. If none comes in time, that is this story's
  /// failure while the cluster serves others, and else the end of the command.
  private HttpAnswer call(String method, String path, HttpRequest.BodyPublisher body, String tag)
      throws InterruptedException, StoryRefused {
    int answeredBefore = answered.get();
    HttpAnswer answer = repeat(method, path, body, tag);
    if (isFinal(answer)) {
      answered.incrementAndGet();
      return answer;
    } else if (answered.get() != answeredBefore || (answer.status() != 0 && listsAll())) {
      throw new StoryRefused(answer.detail().orElseGet(answer::trouble));
    }
    throw notFinished(answer);
  }

  /// The stories that no list shows, since a restore has closed them. Only an admin is told of
  /// them, and each server knows those on its own disk.
  SortedSet<String> closedStories() throws InterruptedException {
    var closed = new TreeSet<String>();
    for (String server : cluster.options().servers()) {
      if (!http.isSilent(server)) {
        http.call(requestTo(server + ListConfirmationRoutes.WAITING).build())
            .as(ListConfirmationRoutes.OnDisk.class)
            .ifPresent(it -> closed.addAll(it.stories()));
      }
    }
    return closed;
  }

  private HttpRequest.Builder requestTo(String url) {
    return HttpRequest.newBuilder(URI.create(url))
        .header("Authorization", "Bearer " + cluster.options().token())
        .timeout(timeout.compareTo(PATIENCE) < 0 ? timeout : PATIENCE);
  }

  private boolean listsAll() throws InterruptedException {
    HttpAnswer page = repeat("GET", "?limit=1", BodyPublishers.noBody(), "");
    return page.status() == 200 && !Json.MAPPER.readTree(page.text()).path("partial").asBoolean();
  }

  private static boolean isFinal(HttpAnswer answer) {
    return answer.status() != 0 && answer.status() < 500;
  }

  private static SetupException notFinished(HttpAnswer last) {
    return new SetupException("not finished, so run it again (" + last.trouble() + ")");
  }

  /// Gives the first answer with a status below 500, or else the last in the time.
  ///
  /// @param path follows `/api/stories`
  /// @throws SetupException if no request can succeed
  private HttpAnswer repeat(String method, String path, HttpRequest.BodyPublisher body, String tag)
      throws InterruptedException {
    long endNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      List<String> servers = cluster.options().servers();
      String server = servers.get(Math.floorMod(turns.getAndIncrement(), servers.size()));
      boolean skips = http.isSilent(server) && !servers.stream().allMatch(http::isSilent);
      if (skips) {
        continue;
      }
      HttpRequest.Builder request = requestTo(server + "/api/stories" + path).method(method, body);
      HttpAnswer answer =
          http.call((tag.isEmpty() ? request : request.header("If-Match", tag)).build());
      if (answer.status() == 401 || answer.mistake().isPresent()) {
        throw new SetupException(answer.trouble());
      } else if (isFinal(answer) || System.nanoTime() - endNanos > 0) {
        return answer;
      }
      Thread.sleep(PAUSE_MILLIS);
    }
  }

  @Override
  public void close() {
    http.close();
  }
}
