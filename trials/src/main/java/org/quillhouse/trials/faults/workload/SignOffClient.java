package org.quillhouse.trials.faults.workload;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.quillhouse.trials.faults.history.CallKind;
import org.quillhouse.trials.faults.history.HistoryEntry.Call;
import org.quillhouse.trials.faults.history.Sha256;
import org.quillhouse.trials.faults.rig.RecordingClient;
import org.quillhouse.trials.faults.rig.StoryPool;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Signs off stories that people are typing in. After a failure they send the same request to
/// another node, or walk away; now and then they send one again that has succeeded.
final class SignOffClient {
  private static final List<String> FOLLOW_UPS =
      List.of("update", "update", "correction", "hold", "kill");

  private final RecordingClient client;
  private final StoryPool stories;
  private final Random random;
  private final TableChecker tables;

  /// For each story, a sign-off that may be followed. One under embargo would be withdrawn by that.
  private final Map<String, JsonNode> toFollow = new HashMap<>();

  SignOffClient(RecordingClient client, String user, StoryPool stories, Random random) {
    this.client = client;
    this.stories = stories;
    this.random = random;
    tables = new TableChecker(client, user, random);
  }

  void signOff() {
    String story = stories.drawEdited(random).id();
    Call proof = client.ask(CallKind.PROOF, story, RecordingClient.object());
    if (proof.status() != 200 || proof.json().path("text").asString().isEmpty()) {
      return;
    }
    ObjectNode request = request(story, proof.json());
    Call call =
        random.nextInt(4) == 0
            ? client.ask(CallKind.SIGN, story, request)
            : client.askWithRetries(CallKind.SIGN, story, request);
    if (random.nextInt(8) == 0) {
      client.ask(CallKind.SIGN, story, request);
    }
    if (call.status() == 409 && call.json().has("tables")) {
      call =
          tables
              .check(call)
              .map(it -> client.askWithRetries(CallKind.SIGN, story, it))
              .orElse(call);
    }
    if (random.nextInt(4) == 0) {
      client.ask(CallKind.SIGN_OFFS, story, RecordingClient.object());
    }
    if (call.status() == 200
        && !call.json().path("fields").has("embargo")
        && !call.json().path("kind").asString().equals("kill")) {
      toFollow.put(story, call.json());
    }
  }

  private ObjectNode request(String story, JsonNode proof) {
    JsonNode follows = random.nextBoolean() ? toFollow.get(story) : null;
    String kind = follows == null ? "release" : FOLLOW_UPS.get(random.nextInt(FOLLOW_UPS.size()));
    if (follows != null && kind.equals("update") && follows.path("words").isNull()) {
      // What brings newer words after a hold is the release that lifts it.
      kind = "release";
    }
    ObjectNode request =
        RecordingClient.object()
            .put("kind", kind)
            .put("signedAt", Instant.now().toString())
            .put("reason", stories.newId("take"));
    if (follows != null) {
      request.put("follows", follows.path("id").asString());
    }
    if (!kind.equals("hold") && !kind.equals("kill")) {
      int[] text = proof.path("text").asString().codePoints().toArray();
      int from = random.nextBoolean() ? 0 : random.nextInt(text.length);
      int to = random.nextBoolean() ? text.length : random.nextInt(from, text.length) + 1;
      request
          .putObject("words")
          .put("version", proof.path("version").asString())
          .put("from", from)
          .put("to", to)
          .put("sha256", Sha256.of(new String(text, from, to - from)));
    }
    return request;
  }
}
