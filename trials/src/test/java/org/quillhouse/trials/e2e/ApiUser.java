package org.quillhouse.trials.e2e;

import java.net.http.HttpRequest;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import org.quillhouse.trials.faults.history.Sha256;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// One user's HTTP requests to a real node, each repeated until it gets an answer but "not now".
record ApiUser(LocalCluster cluster, Node node, String token) {
  /// Runs a command on the cluster's folder, and returns what it printed.
  static String command(LocalCluster cluster, String... words) {
    return Launcher.run(
            Stream.concat(Stream.of(words), Stream.of("--dir", cluster.dir().toString()))
                .toArray(String[]::new))
        .orThrow();
  }

  Answer send(String method, String path, String body) {
    return SignOffFixture.firstAnswer(() ->
        cluster
            .send(
                cluster
                    .request(node, "/api" + path)
                    .method(method, HttpRequest.BodyPublishers.ofString(body)),
                token)
            .join());
  }

  /// Replaces a story's present list, or opens the story if `list` is empty.
  void share(String story, String list) {
    replace(list.isEmpty() ? "DELETE" : "PUT", "/stories/" + story + "/access", list);
  }

  /// Sets fields whatever they were, and returns them all.
  JsonNode setFields(String story, String fields) {
    return replace("PATCH", "/stories/" + story + "/fields", fields);
  }

  /// Sends the tag that `path` has now.
  JsonNode replace(String method, String path, String body) {
    var request =
        cluster
            .request(node, "/api" + path)
            .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
            .header("If-Match", tagOf(path));
    return SignOffFixture.json(
        SignOffFixture.firstAnswer(() -> cluster.send(request.copy(), token).join()));
  }

  String tagOf(String path) {
    return send("GET", path, "").headers().firstValue("ETag").orElseThrow();
  }

  int status(String path) {
    return send("GET", path, "").status();
  }

  /// @param body JSON, with apostrophes in place of quotation marks
  JsonNode json(String method, String path, String body) {
    return SignOffFixture.json(send(method, path, body.replace('\'', '"')));
  }

  JsonNode json(String path) {
    return json("GET", path, "");
  }

  /// The ids on one page of the story list.
  List<String> listed(String query) {
    return json("/stories?" + query).get("stories").findValuesAsString("id");
  }

  /// Signs off the whole saved story, and returns the sign-off's id.
  String sign(String story, String kind, @Nullable String follows) {
    ObjectNode request = SignOffFixture.request(kind).put("follows", follows);
    if (!kind.matches("hold|kill")) {
      JsonNode proof = json("/stories/" + story + "/proof");
      String text = proof.get("text").asString();
      request
          .putObject("words")
          .put("version", proof.get("version").asString())
          .put("from", 0)
          .put("to", text.codePointCount(0, text.length()))
          .put("sha256", Sha256.of(text));
    }
    return json("POST", "/stories/" + story + "/sign-offs", request.toString())
        .get("id")
        .asString();
  }
}
