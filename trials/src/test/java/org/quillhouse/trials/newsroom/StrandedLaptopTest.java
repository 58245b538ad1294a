package org.quillhouse.trials.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.newsroom.Eventually.eventually;
import static org.quillhouse.trials.newsroom.RawSocket.LINK;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quillhouse.sync.wire.Request;
import org.quillhouse.text.Author;
import org.quillhouse.text.Batch;
import org.quillhouse.text.Edit;
import org.quillhouse.text.Side;
import org.quillhouse.text.Version;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// A lost vote on a forged id (R5) on real processes, from the forgery to `cluster believe`.
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class StrandedLaptopTest {
  private static final String STORY = "verdict";
  private static final Author FORGER = new Author("forger", 1);

  @Test
  void anOperatorsWordBringsBackWhatAnaWasShownAndSavesWhatSheTypedSince() throws Exception {
    try (var cluster = LocalCluster.brief(3).init();
        var desk = new Desk(cluster, cluster.dir().resolve("laptops"))) {
      Node supporter = cluster.node("n1");
      Node decider = cluster.node("n2");
      Node dissenter = cluster.node("n3");

      cluster.start(dissenter);
      forge(cluster, dissenter, "exempt");
      cluster.stop(dissenter);

      List.of(supporter, decider).forEach(cluster::start);
      forge(cluster, supporter, "guilty");
      desk.seat("ana", supporter, STORY);
      eventually(() -> assertThat(desk.text("ana", STORY)).isEqualTo("guilty"));

      cluster.kill(List.of(supporter, decider));
      cluster.wipe(decider);
      long edit = desk.append("ana", STORY, "!");
      List.of(dissenter, decider).forEach(cluster::start);
      List.of(dissenter, decider).forEach(cluster::awaitReady);
      cluster.start(supporter);
      cluster.awaitReady(supporter);
      eventually(() -> assertThat(stranded(cluster, supporter)).isOne());
      assertThat(cluster.log(supporter)).content().contains("Story verdict: ana is stranded");
      assertThat(Desk.firstAnswer(cluster, dissenter, STORY).status()).isEqualTo(404);

      assertThat(believe(cluster, FORGER.user()).stderr()).contains("no laptop of forger");
      assertThat(believe(cluster, "ana").orThrow()).contains("ana's laptop has been asked");

      desk.laptops.awaitSaved("ana", STORY, edit);
      assertThat(desk.agreedText(STORY, List.of("ana"))).isEqualTo("guilty!");
      assertThat(stranded(cluster, supporter)).isZero();
    }
  }

  /// A node takes edits even while it has no second home to let it answer.
  private static void forge(LocalCluster cluster, Node node, String text) throws IOException {
    cluster.awaitReady(node);
    try (var raw = RawSocket.signedIn(node, cluster.token(FORGER.user(), "reporter"))) {
      var edit = new Edit.Insert(FORGER, 0, null, null, Side.RIGHT, text);
      raw.send(new Request.Open(LINK, STORY, Version.EMPTY));
      raw.send(new Request.Offer(LINK, true, Batch.encode(List.of(edit))));
      eventually(() -> assertThat(cluster.localText(node, STORY).body()).isEqualTo(text));
    }
  }

  private static double stranded(LocalCluster cluster, Node node) {
    return cluster.metric(node, "quillhouse_laptops_stranded");
  }

  private static Launcher.Result believe(LocalCluster cluster, String user) {
    return Launcher.run("cluster", "believe", STORY, user, "--dir", cluster.dir().toString());
  }
}
