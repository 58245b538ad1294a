package org.quillhouse.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.config.Json;
import org.quillhouse.sync.node.cluster.ShardStatus;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// `cluster recover` on real processes, with n1 and n4 in rack r1, n2 in r2 and n3 in r3.
///
/// It needs idle cores, since a node that stalls for seconds is rightly replaced.
@Tag("timed")
class SilentFormerHomeTest {
  @Test
  void aShardIsNotRebuiltWithoutItsFormerHomeUntilTheOperatorGivesThatUp(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
    try (var cluster =
        LocalCluster.brief(4)
            .in(dir.resolve("cluster"))
            .initOptions("--replace-after", "3")
            .init()) {
      cluster.nodes().forEach(cluster::start);
      for (Node node : cluster.nodes()) {
        ProcessWaits.until(node.name() + " to join", () -> hasJoined(cluster, node));
      }
      Node heir = cluster.node("n1");
      Node survivor = cluster.node("n3");
      cluster.kill(cluster.node("n4"));
      ProcessWaits.until("n1 to hold all of r1", () -> fitShards(cluster, heir) == 1024);
      ProcessWaits.until("n3 to be in step", () -> fitShards(cluster, survivor) == 1024);
      List<Node> lost = List.of(heir, cluster.node("n2"));
      cluster.kill(lost);
      lost.forEach(cluster::wipe);
      lost.forEach(cluster::start);
      lost.forEach(cluster::awaitReady);

      Launcher.Result refused = recover(cluster);

      assertThat(refused.stderr()).contains("former home n4", "--without n4");
      assertThat(refused.status()).isEqualTo(1);
      assertThat(recover(cluster, "--without", "n9").stderr()).contains("no node called n9");
      // The shards that n4 never had were rebuilt by the first command, and only those.
      assertThat(recover(cluster, "--without", "n4").orThrow()).contains("Rebuilt 512 shards");
    }
  }

  @Test
  void anOrderSucceedsWithoutOneHomeAndAFormerHomeWhoseMoveIsComplete() throws Exception {
    try (var cluster =
        LocalCluster.brief(4).initOptions("--shards", "16", "--replace-after", "3").init()) {
      cluster.nodes().forEach(cluster::start);
      for (Node node : cluster.nodes()) {
        ProcessWaits.until(node.name() + " to join", () -> hasJoined(cluster, node));
      }
      cluster.kill(cluster.node("n4"));
      ProcessWaits.until(
          "n1 to hold all of r1", () -> fitShards(cluster, cluster.node("n1")) == 16);
      cluster.kill(cluster.node("n2"));

      cluster.token("eve", "editor");
      assertThat(Launcher.run("revoke", "eve", "--dir", cluster.dir().toString()).orThrow())
          .contains("when they are back", "n2", "n4");
    }
  }

  private static Launcher.Result recover(LocalCluster cluster, String... arguments) {
    var start = Stream.of("cluster", "recover", "--dir", cluster.dir().toString());
    return Launcher.run(Stream.concat(start, Stream.of(arguments)).toArray(String[]::new));
  }

  private static Stream<MembershipReport> report(LocalCluster cluster, Node node) {
    var answer = cluster.get(node, ClusterRoutes.REPORT).join();
    return answer.status() == 200
        ? Stream.of(Json.MAPPER.readValue(answer.body(), MembershipReport.class))
        : Stream.empty();
  }

  private static boolean hasJoined(LocalCluster cluster, Node node) {
    return report(cluster, node).anyMatch(MembershipReport::joined);
  }

  private static long fitShards(LocalCluster cluster, Node node) {
    return report(cluster, node)
        .flatMap(it -> it.shards().stream())
        .filter(ShardStatus::fit)
        .count();
  }
}
