package org.quillhouse.trials.faults.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.quillhouse.node.api.VersionName;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.faults.history.CallKind;
import org.quillhouse.trials.faults.history.HistoryEntry.Call;
import org.quillhouse.trials.faults.rig.BareSocket;
import org.quillhouse.trials.faults.rig.RecordingClient;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Does what the page does when a sign-off is refused for a table. A line that has a tab is one.
///
/// @param user the editor whose token `client` has
record TableChecker(RecordingClient client, String user, Random random) {
  /// The same request, for its version with a check of the refused tables. Empty if a fault kept
  /// the check from being saved.
  Optional<ObjectNode> check(Call refusal) {
    var author = new Author(user, random.nextLong() ^ client.recorder().nowMicros());
    List<Edit> checks = new ArrayList<>();
    for (JsonNode table : refusal.json().path("tables")) {
      table.path("check").forEach(steps -> addChecks(author, steps, checks));
    }
    var isSaved = new AtomicBoolean();
    client
        .turns()
        .take(() -> {
          BareSocket.signIn(client.cluster(), client.nodes().get(), client.token())
              .ifPresent(socket -> isSaved.set(save(socket, refusal.subject(), checks)));
          return refusal;
        });
    if (!isSaved.get()) {
      return Optional.empty();
    }
    var request = (ObjectNode) refusal.request().deepCopy();
    ObjectNode words = request.withObject("words");
    words.put(
        "version",
        VersionName.of(VersionName.parse(words.path("version").asString()).with(checks)));
    return Optional.of(request.put("reason", request.path("reason").asString() + CallKind.CHECKED));
  }

  /// @param steps a user, a nonce and ranges, which may be too many for one annotation
  private static void addChecks(Author author, JsonNode steps, List<Edit> checks) {
    for (int from = 2; from < steps.size(); from += 1_000) {
      ObjectNode body = RecordingClient.object();
      var part = body.putArray("check").addArray().add(steps.get(0)).add(steps.get(1));
      steps.valueStream().skip(from).limit(1_000).forEach(part::add);
      checks.add(new Edit.Annotation(author, checks.size(), null, true, body.toString()));
    }
  }

  private static boolean save(BareSocket socket, String story, List<Edit> checks) {
    try (socket) {
      if (!socket.open(story)) {
        return false;
      }
      for (Edit check : checks) {
        socket.send(
            new Request.Offer(BareSocket.SUBSCRIPTION_ID, true, Batch.encode(List.of(check))));
      }
      Author author = checks.getFirst().author();
      return socket.awaitVerdict(author, checks.size())
          && socket.savedSteps(author) == checks.size();
    }
  }
}
