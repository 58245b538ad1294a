package org.quillhouse.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.disk.FileTrees;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.JsonNode;

/// One host of ZooKeeper dies before another's emptied member has caught up. ZooKeeper runs in n1,
/// n2 and n3, and n4 shares n1's rack.
@SuppressWarnings("NullAway.Init")
final class EmptyMemberTest {
  private static final Duration REPLACEMENT = Duration.ofSeconds(15);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @Test
  @Tag("alone")
  void aDeadHostIsReplacedThoughAnotherMemberIsStillEmpty() throws IOException {
    try (var cluster =
        LocalCluster.brief(4)
            .in(dir.resolve("cluster"))
            .initOptions("--shards", "16", "--replace-after", "3")
            .start()) {
      // If n1 was slow to start, n4 has taken its shards for a while.
      ProcessWaits.until(
          "status to pass, with shards on n1",
          () ->
              operate("status").status() == 0
                  && cluster.metric(cluster.node("n1"), "quillhouse_shards_vouched") > 0);
      Node emptied = cluster.node("n2");
      cluster.kill(List.of(cluster.node("n1"), emptied));
      FileTrees.empty(emptied.data().resolve("zookeeper"));
      cluster.start(emptied);
      cluster.awaitReady(emptied);
      long readyNanos = System.nanoTime();

      ProcessWaits.until(
          "n1 to be replaced with no operator",
          () -> {
            assertThat(Duration.ofNanos(System.nanoTime() - readyNanos)).isLessThan(REPLACEMENT);
            return hasThreeCopiesOfEveryShard(cluster);
          });

      assertThat(operate("status").stdout())
          .contains("All 16 shards have three copies", "n1 hosts ZooKeeper, and does not answer");
      operate("cluster", "retire", "n1").orThrow();
      ProcessWaits.until("status to pass again", () -> operate("status").status() == 0);
    }
  }

  /// Asks what `status` asks, without starting a JVM for each look while the clock runs.
  private static boolean hasThreeCopiesOfEveryShard(LocalCluster cluster) {
    var answer = cluster.get(cluster.node("n3"), "/api/cluster").join();
    if (answer.status() != 200) {
      return false;
    }
    JsonNode status = Json.MAPPER.readTree(answer.body());
    return status.required("shards").asInt() == 16 && status.required("shortShards").isEmpty();
  }

  private Launcher.Result operate(String... command) {
    var arguments = new ArrayList<>(List.of(command));
    arguments.add("--dir=" + dir.resolve("cluster"));
    return Launcher.run(arguments.toArray(String[]::new));
  }
}
