package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// The founders start without the data folders that `init` wrote.
final class FirstStartTest {
  private static final String CAUSE = "cannot tell a first start from a lost disk";

  @Test
  void statusAndTheLogNameTheFounderThatAllWaitFor() {
    try (var cluster = LocalCluster.brief(4).initOptions("--shards", "16").init()) {
      List<Node> prompt = cluster.nodes().subList(0, 3);
      Node first = prompt.getFirst();
      cluster.nodes().forEach(cluster::wipe);
      prompt.forEach(cluster::start);
      prompt.forEach(cluster::awaitListening);

      eventually(() -> assertThat(status(cluster)).contains(CAUSE + ": start n4"));
      eventually(() -> assertThat(cluster.log(first)).content().contains(CAUSE, "waits for n4"));
      assertThat(cluster.text(first, "verdict").status()).isEqualTo(503);

      cluster.start(cluster.node("n4"));

      eventually(
          () -> assertThat(status(cluster)).contains("have three copies").doesNotContain(CAUSE));
      eventually(() -> assertThat(cluster.text(first, "verdict").status()).isEqualTo(404));
    }
  }

  private static String status(LocalCluster cluster) {
    return Launcher.run("status", "--dir", cluster.dir().toString()).stdout();
  }
}
