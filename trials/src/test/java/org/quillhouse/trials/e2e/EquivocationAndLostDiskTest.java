package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;
import static org.quillhouse.trials.e2e.RawSocket.SUBSCRIPTION_ID;

import java.io.IOException;
import java.util.List;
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
  private static final String STORY = "verdict";
  private static final Author EQUIVOCATOR = new Author("forger", 1);

  @Test
  void whatAnaWasShownStaysAndWhatSheTypedSinceIsSavedWithNoOperator() throws Exception {
    try (var cluster = LocalCluster.brief(3).init();
        var users = new LaptopUsers(cluster, cluster.dir().resolve("laptops"))) {
      Node witness = cluster.node("n1");
      Node wiped = cluster.node("n2");
      Node dissenter = cluster.node("n3");

      cluster.start(dissenter);
      forge(cluster, dissenter, "exempt");
      cluster.stop(dissenter);

      List.of(witness, wiped).forEach(cluster::start);
      forge(cluster, witness, "guilty");
      users.startLaptop("ana", witness, STORY);
      eventually(() -> assertThat(users.text("ana", STORY)).isEqualTo("guilty"));

      cluster.kill(List.of(witness, wiped));
      cluster.wipe(wiped);
      long edit = users.append("ana", STORY, "!");
      List<Node> unaware = List.of(dissenter, wiped);
      unaware.forEach(cluster::start);
      unaware.forEach(cluster::awaitListening);
      eventually(() -> assertThat(cluster.localText(dissenter, STORY).body()).isEqualTo("exempt"));
      // The equivocator tries the empty disk too, to have two homes agree on the wrong word.
      try (var _ = offer(cluster, wiped, "exempt")) {
        for (Node node : unaware) {
          assertThat(cluster.text(node, STORY).status()).as(node.name()).isEqualTo(503);
        }
      }

      cluster.start(witness);
      for (Node node : cluster.nodes()) {
        assertThat(LaptopUsers.firstAnswer(cluster, node, STORY).body()).isIn("guilty", "guilty!");
      }
      users.laptops.awaitSaved("ana", STORY, edit);
      assertThat(users.agreedText(STORY, List.of("ana"))).isEqualTo("guilty!");
      assertThat(cluster.metric(dissenter, "quillhouse_disputes_total")).isPositive();
    }
  }

  /// A node takes edits even while it has no second home to let it answer.
  private static void forge(LocalCluster cluster, Node node, String text) throws IOException {
    try (var _ = offer(cluster, node, text)) {
      eventually(() -> assertThat(cluster.localText(node, STORY).body()).isEqualTo(text));
    }
  }

  private static RawSocket offer(LocalCluster cluster, Node node, String text) throws IOException {
    cluster.awaitStarted(node);
    var raw = RawSocket.signedIn(node, cluster.token(EQUIVOCATOR.user(), "reporter"));
    var edit = new Edit.Insert(EQUIVOCATOR, 0, null, null, Side.RIGHT, text);
    raw.send(new Request.Open(SUBSCRIPTION_ID, STORY, Version.EMPTY));
    raw.send(new Request.Offer(SUBSCRIPTION_ID, true, Batch.encode(List.of(edit))));
    return raw;
  }
}
