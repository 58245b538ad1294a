package org.quillhouse.cli.scripts;

import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.laptop.LaptopOptions;
import org.quillhouse.laptop.LaptopPool;
import org.quillhouse.node.config.ClusterFile;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.Pem;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.http.HttpAnswer;
import org.quillhouse.node.http.HttpCaller;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.UserRole;

/// A story, the cluster that has it, and who is asking.
record StoryTarget(String story, LaptopOptions options, @Nullable Path ca) {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /// A story's text or other document, as a node gave it.
  record Answer(String server, int status, Optional<String> tag, String body) {
    static Answer of(String server, HttpAnswer answer) {
      return new Answer(server, answer.status(), answer.header("ETag"), answer.text());
    }

    /// A balancer's own refusal is not JSON.
    String detail() {
      return body.startsWith("{")
          ? Json.MAPPER.readTree(body).path("detail").asString(body)
          : server + " answered " + status;
    }

    SetupException asFailure() {
      return new SetupException(detail());
    }
  }

  static StoryTarget in(ClusterFolder folder, String story, String user, UserRole role) {
    ClusterFile cluster = folder.clusterFile();
    folder.tokenHolders().add(List.of(user));
    String token =
        new Tokens(folder.secret(), InstantSource.system()).issue(user, role, Duration.ofDays(30));
    return new StoryTarget(
        story,
        LaptopOptions.of(token, cluster.nodes().stream().map(ClusterFile.Entry::url).toList()),
        cluster.ca() == null ? null : Path.of(cluster.ca()));
  }

  static StoryTarget at(List<String> servers, @Nullable Path ca, String story, String token) {
    if (ca != null) {
      // Netty would say what is wrong with it in a stack trace.
      Pem.certificates(ca);
    }
    return new StoryTarget(story, LaptopOptions.of(token, servers).onlyThose(), ca);
  }

  LaptopPool newPool() {
    return new LaptopPool(ca, 1);
  }

  /// Asks each server in turn for `/api/stories/STORY/what`, until one answers with a status below
  /// 500.
  Optional<Answer> ask(String what) throws InterruptedException {
    return ask("GET", what, _ -> {});
  }

  /// The same, with no body.
  Optional<Answer> askForHeaders(String what) throws InterruptedException {
    return ask("HEAD", what, _ -> {});
  }

  /// The same story, for which the server with this index is asked first. The list is a ring.
  StoryTarget startingAt(int index) {
    var servers = new ArrayList<>(options.servers());
    Collections.rotate(servers, -index);
    return new StoryTarget(story, LaptopOptions.of(options.token(), servers), ca);
  }

  HttpRequest.Builder request(String server, String what) {
    return HttpRequest.newBuilder(URI.create(server + "/api/stories/" + story + "/" + what))
        .header("Authorization", "Bearer " + options.token());
  }

  /// Tells `troubles` what was wrong with each server that gave no answer.
  private Optional<Answer> ask(String method, String what, Consumer<String> troubles)
      throws InterruptedException {
    int misconfigured = 0;
    try (var http = new HttpCaller(ca)) {
      for (String server : options.servers()) {
        HttpAnswer answer =
            http.call(
                request(server, what)
                    .timeout(TIMEOUT)
                    .method(method, HttpRequest.BodyPublishers.noBody())
                    .build());
        if (answer.status() != 0 && answer.status() < 500) {
          return Optional.of(Answer.of(server, answer));
        }
        // Any other node will do, but waiting will not mend a certificate or a URL.
        if (answer.mistake().isPresent() && ++misconfigured == options.servers().size()) {
          throw new SetupException(answer.trouble(), answer.failure().orElseThrow());
        }
        troubles.accept(answer.trouble());
      }
    }
    return Optional.empty();
  }

  /// A laptop waits for a new token when its own is turned down. A script has none to give it.
  void failIfSignedOut() throws InterruptedException {
    failIfSignedOut(ask("homes"));
  }

  /// Why no server answers, or nothing if one does.
  ///
  /// @param onEach hears of each server that gives no answer, before the next is asked
  /// @throws SetupException if waiting cannot help
  String trouble(Consumer<String> onEach) throws InterruptedException {
    var troubles = new ArrayList<String>();
    Optional<Answer> answer = ask("GET", "homes", onEach.andThen(troubles::add));
    failIfSignedOut(answer);
    return answer.isPresent() ? "" : String.join("; ", troubles.stream().limit(3).toList());
  }

  private static void failIfSignedOut(Optional<Answer> answer) {
    if (answer.isPresent() && answer.get().status() == 401) {
      throw answer.get().asFailure();
    }
  }
}
