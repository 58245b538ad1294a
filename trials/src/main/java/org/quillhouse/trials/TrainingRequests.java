package org.quillhouse.trials;

import static java.net.http.HttpRequest.BodyPublishers.ofString;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import tools.jackson.databind.JsonNode;

/// What scripts, editors and customers ask of a node during [AotTraining]. They all retry while a
/// node is down, so it meets each kind of request in its first seconds.
record TrainingRequests(ClusterDirectory cluster, Node node) {
  private static final int STORIES = 6;
  private static final String TEXT = "Dead: 13";

  void send() {
    for (int number = 0; number < STORIES; number++) {
      String story = "/api/stories/item-" + number;
      write(story);
      signOff(story);
      List.of("/html", "/headline", "/fields", "/access", "/sign-offs", "/audit")
          .forEach(part -> get(story + part));
    }
    List.of("/api/stories", "/api/ready", "/api/status", "/api/cluster", "/api/delivery/feed")
        .forEach(this::get);
  }

  private void write(String story) {
    for (String text : List.of("Toll: 11", "Dead: 12")) {
      cluster.send(cluster.putOver(node, story + "/text", text), cluster.adminToken()).join();
    }
    var changes = List.of(Map.of("at", 6, "deleted", 2, "inserted", "13"));
    send("PATCH", story + "/text", Map.of("version", versionOf(story), "changes", changes));
  }

  private void signOff(String story) {
    String path = story + "/sign-offs";
    String now = Instant.now().toString();
    var words =
        Map.of(
            "version",
            versionOf(story),
            "from",
            0,
            "to",
            TEXT.length(),
            "sha256",
            TextHash.sha256(TEXT));
    String id =
        send("POST", path, Map.of("kind", "release", "signedAt", now, "words", words))
            .path("id")
            .asString("");
    List.of("/text", "/html", "/ninjs", "/newsml").forEach(form -> get(path + "/" + id + form));
    String cursor = jsonIn(get("/api/wire?cursor=recent")).path("cursor").asString("");
    send("POST", path, Map.of("kind", "kill", "signedAt", now, "follows", id, "reason", "Wrong"));
    get("/api/wire?cursor=" + cursor);
  }

  private String versionOf(String story) {
    return jsonIn(get(story + "/proof")).path("version").asString("");
  }

  private Answer get(String path) {
    return cluster.get(node, path).join();
  }

  private JsonNode send(String method, String path, Map<String, ?> body) {
    var request =
        cluster.request(node, path).method(method, ofString(Json.MAPPER.writeValueAsString(body)));
    return jsonIn(cluster.send(request, cluster.adminToken()).join());
  }

  /// A request that an overloaded machine refuses must not cost the whole cache.
  private static JsonNode jsonIn(Answer answer) {
    if (answer.status() == 200) {
      return Json.MAPPER.readTree(answer.body());
    }
    System.err.println(
        "The rehearsal goes on without a request that got "
            + answer.status()
            + ": "
            + answer.body());
    return Json.MAPPER.missingNode();
  }
}
