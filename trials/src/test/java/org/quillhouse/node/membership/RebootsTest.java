package org.quillhouse.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;

/// Reboots that need no operator though a fellow home is dead or empty (R18), on real processes
/// while people type. `WitnessesTest` has the times, and what a snapshot must not get away with.
final class RebootsTest {
  @TempDir Path dir;

  @Test
  void sixNodesSaveAfterRebootsThoughOneMachineIsDeadOrEmpty() throws Exception {
    try (var cluster = LocalCluster.brief(6).start();
        var typists = new BackgroundTypists(cluster, dir)) {
      Node lost = cluster.node("n1");
      List<Node> rest = cluster.nodes().stream().filter(node -> !node.equals(lost)).toList();
      awaitWitnesses(cluster);

      cluster.kill(cluster.nodes());
      startAfterReboot(cluster, rest);
      typists.assertAllIsSavedAndReadableAt(rest.getFirst());

      cluster.kill(rest.getFirst());
      startAfterReboot(cluster, List.of(rest.getFirst()));
      typists.assertAllIsSavedAndReadableAt(rest.getFirst());

      cluster.kill(rest);
      cluster.wipe(lost);
      cluster.start(lost);
      startAfterReboot(cluster, rest);
      typists.assertNothingIsLost();
    }
  }

  private static void awaitWitnesses(LocalCluster cluster) {
    for (Node node : cluster.nodes()) {
      ProcessWaits.until(
          node.name() + " to have witnesses",
          () -> cluster.metric(node, "quillhouse_witnesses") == 2);
    }
  }

  /// A test cannot reboot, so it changes each node's record of the boot in which it last ran.
  private static void startAfterReboot(LocalCluster cluster, List<Node> nodes) throws IOException {
    for (Node node : nodes) {
      Files.writeString(node.data().resolve("store/mount"), "an earlier boot");
      Files.delete(cluster.log(node));
      cluster.start(node);
    }
    for (Node node : nodes) {
      cluster.awaitReady(node);
      assertThat(cluster.log(node)).content().contains("may be a snapshot after a reboot");
    }
  }
}
