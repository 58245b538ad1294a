package org.quillhouse.trials.faults;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.check.Entry;
import org.quillhouse.trials.faults.check.Entry.Call;
import org.quillhouse.trials.faults.check.Purpose;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Revokes one user after another, and goes on trying their tokens for the rest of the run. One
/// thread revokes, and any may try.
final class Doorman {
  private static final int LATER_TOKENS = 4;

  private record Pass(String user, String token) {}

  private final Caller admin;
  private final Stories stories;
  private final Random random;
  private final List<Pass> voided = new CopyOnWriteArrayList<>();

  Doorman(Caller admin, Stories stories, Random random) {
    this.admin = admin;
    this.stories = stories;
    this.random = random;
  }

  /// The user is connected beforehand, and afterwards opens a story on that connection. A token
  /// that they are given later must be good.
  void revokeSomebody() {
    String user = stories.newId("leaver");
    var pass = new Pass(user, admin.cluster().token(user, "reporter"));
    tryToken(pass);
    Node node = admin.nodes().get();
    Optional<BareSocket> socket = BareSocket.signIn(admin.cluster(), node, pass.token());
    try {
      Call call =
          admin.insist(Purpose.REVOKE, pass.user(), Caller.object().put("user", pass.user()));
      if (call.status() == 200) {
        admin
            .turns()
            .take(() -> {
              admin.recorder().add(revoked(call));
              return call;
            });
        voided.add(pass);
        socket.ifPresent(connected -> admin.turns().take(() -> open(connected, node, pass)));
        tryLaterTokens(user);
      }
    } finally {
      socket.ifPresent(BareSocket::close);
    }
  }

  void tryAVoidToken() {
    if (!voided.isEmpty()) {
      tryToken(random.nextBoolean() ? voided.getLast() : voided.get(random.nextInt(voided.size())));
    }
  }

  /// A request that got no answer may void one. The next is issued in a later second than that.
  private void tryLaterTokens(String user) {
    for (int tries = 0; tries < LATER_TOKENS; tries++) {
      Caller leaver = admin.as(admin.cluster().token(user, "reader"));
      if (leaver.ask(Purpose.TRY_TOKEN, user, anyStory().put("issuedLater", true)).status()
          != 401) {
        return;
      }
      admin.recorder().sleep(2);
    }
  }

  private void tryToken(Pass pass) {
    admin.as(pass.token()).ask(Purpose.TRY_TOKEN, pass.user(), anyStory());
  }

  private Call open(BareSocket socket, Node node, Pass pass) {
    JsonNode request = anyStory();
    long sentMicros = admin.recorder().nowMicros();
    var answer = new Answer(socket.open(request.path("story").asString()) ? 200 : 0, "an open");
    return admin.record(Purpose.TRY_TOKEN, node.name(), pass.user(), request, sentMicros, answer);
  }

  private ObjectNode anyStory() {
    return Caller.object().put("story", stories.drawOrdinary(random).id());
  }

  private Entry.Revoked revoked(Call call) {
    Map<String, String> racks = new TreeMap<>();
    admin.cluster().nodes().forEach(node -> racks.put(node.name(), node.rack()));
    racks
        .keySet()
        .retainAll(call.json().path("unconfirmed").valueStream().map(JsonNode::asString).toList());
    return new Entry.Revoked(call.subject(), call.answeredMicros(), racks);
  }
}
