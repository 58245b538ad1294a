package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;

/// The figure on which `QuillhouseStoriesCannotSave` pages.
@Timeout(400)
final class SilentHomesTest {
  private static final String SILENT = "quillhouse_silent_home_sets";

  @Test
  void otherNodesCountHomesThatAnswerHeartbeatsAndCannotSave() {
    try (var cluster = LocalCluster.brief(6).start()) {
      List<Node> homes = cluster.homes("verdict");
      List<Node> others = cluster.nodes().stream().filter(it -> !homes.contains(it)).toList();
      cluster.kill(homes.subList(0, 2));
      cluster.wipe(homes.get(1));
      cluster.start(homes.get(1));
      cluster.awaitStarted(homes.get(1));

      others.forEach(it -> eventually(() -> assertThat(cluster.metric(it, SILENT)).isPositive()));

      cluster.start(homes.get(0));
      others.forEach(it -> eventually(() -> assertThat(cluster.metric(it, SILENT)).isZero()));
    }
  }
}
