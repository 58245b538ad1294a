package org.quillhouse.trials.faults.workload;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.history.CallKind;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.history.HistoryEntry.Call;
import org.quillhouse.trials.faults.rig.BareSocket;
import org.quillhouse.trials.faults.rig.RecordingClient;
import org.quillhouse.trials.faults.rig.StoryPool;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Revokes one user after another, and goes on trying their tokens for the rest of the run. One
/// thread revokes, and any may try.
final class Revoker {
  private static final int LATER_TOKENS = 4;

  private record Credential(String user, String token) {}

  private final RecordingClient admin;
  private final StoryPool stories;
  private final Random random;
  private final List<Credential> revokedCredentials = new CopyOnWriteArrayList<>();

  Revoker(RecordingClient admin, StoryPool stories, Random random) {
    this.admin = admin;
    this.stories = stories;
    this.random = random;
  }

  /// The user is connected beforehand, and afterwards opens a story on that connection. A token
  /// that they are given later must be good.
  void revokeSomebody() {
    String user = stories.newId("leaver");
    var credential = new Credential(user, admin.cluster().token(user, "reporter"));
    tryToken(credential);
    Node node = admin.nodes().get();
    Optional<BareSocket> socket = BareSocket.signIn(admin.cluster(), node, credential.token());
    try {
      Call call =
          admin.askWithRetries(
              CallKind.REVOKE,
              credential.user(),
              RecordingClient.object().put("user", credential.user()));
      if (call.status() == 200) {
        admin
            .turns()
            .take(() -> {
              admin.recorder().add(revoked(call));
              return call;
            });
        revokedCredentials.add(credential);
        socket.ifPresent(connected -> admin.turns().take(() -> open(connected, node, credential)));
        tryLaterTokens(user);
      }
    } finally {
      socket.ifPresent(BareSocket::close);
    }
  }

  void tryARevokedToken() {
    if (!revokedCredentials.isEmpty()) {
      tryToken(
          random.nextBoolean()
              ? revokedCredentials.getLast()
              : revokedCredentials.get(random.nextInt(revokedCredentials.size())));
    }
  }

  /// A request that got no answer may void one. The next is issued in a later second than that.
  private void tryLaterTokens(String user) {
    for (int tries = 0; tries < LATER_TOKENS; tries++) {
      RecordingClient leaver = admin.as(admin.cluster().token(user, "reader"));
      if (leaver.ask(CallKind.TRY_TOKEN, user, anyStory().put("issuedLater", true)).status()
          != 401) {
        return;
      }
      admin.recorder().sleep(2);
    }
  }

  private void tryToken(Credential credential) {
    admin.as(credential.token()).ask(CallKind.TRY_TOKEN, credential.user(), anyStory());
  }

  private Call open(BareSocket socket, Node node, Credential credential) {
    JsonNode request = anyStory();
    long sentMicros = admin.recorder().nowMicros();
    var answer = new Answer(socket.open(request.path("story").asString()) ? 200 : 0, "an open");
    return admin.record(
        CallKind.TRY_TOKEN, node.name(), credential.user(), request, sentMicros, answer);
  }

  private ObjectNode anyStory() {
    return RecordingClient.object().put("story", stories.drawOrdinary(random).id());
  }

  private HistoryEntry.Revoked revoked(Call call) {
    Map<String, String> racks = new TreeMap<>();
    admin.cluster().nodes().forEach(node -> racks.put(node.name(), node.rack()));
    racks
        .keySet()
        .retainAll(call.json().path("unconfirmed").valueStream().map(JsonNode::asString).toList());
    return new HistoryEntry.Revoked(call.subject(), call.answeredMicros(), racks);
  }
}
