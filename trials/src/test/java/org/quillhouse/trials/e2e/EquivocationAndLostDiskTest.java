package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;
import static org.quillhouse.trials.e2e.RawSocket.SUBSCRIPTION_ID;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;

/// R5 on real processes. One id has two contents, and one of the two homes that saved the second
/// loses its disk. The disks that are left have one content each, and only a pledge tells them
/// apart.
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class EquivocationAndLostDiskTest {
  private static final Author EQUIVOCATOR = new Author("forger", 1);

  @Test
  void whatAnaWasShownStaysAndWhatSheTypedSinceIsSavedWithNoOperator() throws Exception {
    try (var cluster = LocalCluster.brief(4).init();
        var users = new LaptopUsers(cluster, cluster.dir().resolve("laptops"))) {
      Node witness = cluster.node("n1");
      Node wiped = cluster.node("n2");
      Node dissenter = cluster.node("n3");

      // A node takes edits only while it reaches another rack, but that need not be a home.
      Node bystander = cluster.node("n4");

      List.of(dissenter, bystander).forEach(cluster::start);
      cluster.awaitReady(dissenter);
      String story =
          IntStream.iterate(0, number -> number + 1)
              .mapToObj(number -> "verdict" + number)
              .filter(id -> !cluster.homes(id, List.of(dissenter)).contains(bystander))
              .findFirst()
              .orElseThrow();
      forgeAsTheOtherDies(cluster, dissenter, witness, story, "exempt");
      List.of(dissenter, bystander).forEach(cluster::stop);

      List.of(witness, wiped).forEach(cluster::start);
      forge(cluster, witness, story, "guilty");
      users.startLaptop("ana", witness, story);
      eventually(() -> assertThat(users.text("ana", story)).isEqualTo("guilty"));

      cluster.kill(List.of(witness, wiped));
      cluster.wipe(wiped);
      long edit = users.append("ana", story, "!");
      List<Node> unaware = List.of(dissenter, wiped);
      unaware.forEach(cluster::start);
      unaware.forEach(cluster::awaitListening);
      eventually(() -> assertThat(cluster.localText(dissenter, story).body()).isEqualTo("exempt"));
      // The equivocator tries the empty disk too, to have two homes agree on the wrong word.
      try (var _ = offer(cluster, wiped, story, "exempt")) {
        for (Node node : unaware) {
          assertThat(cluster.text(node, story).status()).as(node.name()).isEqualTo(503);
        }
      }

      cluster.start(witness);
      for (Node node : List.of(witness, wiped, dissenter)) {
        assertThat(LaptopUsers.firstAnswer(cluster, node, story).body()).isIn("guilty", "guilty!");
      }
      users.laptops.awaitSaved("ana", story, edit);
      cluster.start(bystander);
      assertThat(users.agreedText(story, List.of("ana"))).isEqualTo("guilty!");
      assertThat(cluster.metric(dissenter, "quillhouse_disputes_total")).isPositive();
    }
  }

  /// A home takes edits for only 1.9 s after it last heard from another (R20), and not once their
  /// connection has closed. So the other is paused first. If that moment is missed, no disk has
  /// them, and the scene is staged again.
  private static void forgeAsTheOtherDies(
      LocalCluster cluster, Node node, Node other, String story, String text) throws Exception {
    do {
      cluster.start(other);
      cluster.awaitReady(other);
      try (var socket = open(cluster, node, story)) {
        eventually(() -> assertThat(cluster.text(node, story).status()).isEqualTo(404));
        cluster.pause(other);
        socket.send(offerOf(text));
        for (int i = 0; i < 100 && cluster.localText(node, story).status() != 200; i++) {
          Thread.sleep(100);
        }
        cluster.kill(other);
      }
    } while (!cluster.localText(node, story).body().equals(text));
  }

  private static void forge(LocalCluster cluster, Node node, String story, String text)
      throws IOException {
    try (var socket = offer(cluster, node, story, text)) {
      eventually(() -> {
        // As a laptop would after a refusal for now.
        socket.send(offerOf(text));
        assertThat(cluster.localText(node, story).body()).isEqualTo(text);
      });
    }
  }

  private static RawSocket offer(LocalCluster cluster, Node node, String story, String text)
      throws IOException {
    RawSocket raw = open(cluster, node, story);
    raw.send(offerOf(text));
    return raw;
  }

  private static RawSocket open(LocalCluster cluster, Node node, String story) throws IOException {
    cluster.awaitReady(node);
    var raw = RawSocket.signedIn(node, cluster.token(EQUIVOCATOR.user(), "reporter"));
    raw.send(new Request.Open(SUBSCRIPTION_ID, story, Version.EMPTY));
    return raw;
  }

  private static Request.Offer offerOf(String text) {
    var edit = new Edit.Insert(EQUIVOCATOR, 0, null, null, Side.RIGHT, text);
    return new Request.Offer(SUBSCRIPTION_ID, true, Batch.encode(List.of(edit)));
  }
}
