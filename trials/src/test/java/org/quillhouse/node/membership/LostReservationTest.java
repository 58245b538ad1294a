package org.quillhouse.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.config.Json;
import org.quillhouse.sync.Member;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// Two `cluster retire` commands each reach three of five nodes, and have only n3 in common. The
/// two sides run one after the other, which to each of them looks like a cut.
///
/// It needs idle cores, since a command rightly refuses if a node answers it too late.
@Tag("timed")
final class LostReservationTest {
  @Test
  @KnownBug("the racks that keep a node")
  void aRackKeepsItsLastNodeThoughTheNodeInCommonLosesItsDisk(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
    try (var cluster =
        LocalCluster.brief(5).in(dir.resolve("cluster")).initOptions("--shards", "16").init()) {
      Roster first = retire(cluster, "n1", "n4", "n2", "n3");
      cluster.wipe(cluster.node("n3"));
      Roster second = retire(cluster, "n4", "n1", "n5", "n3");

      assertThat(first.merge(second).staying())
          .as("the racks that keep a node")
          .map(Member::rack)
          .contains("r1", "r2", "r3");
    }
  }

  /// Returns the roster of `side`, which alone runs, once the command has decided.
  private static Roster retire(LocalCluster cluster, String name, String... side) throws Exception {
    List<Node> nodes = Stream.of(side).map(cluster::node).toList();
    nodes.forEach(cluster::start);
    for (Node node : nodes) {
      ProcessWaits.until(
          node.name() + " to answer",
          () -> cluster.get(node, ClusterRoutes.REPORT).join().status() == 200);
    }
    Callable<Roster> roster =
        () ->
            Json.MAPPER.readValue(
                cluster.get(nodes.getFirst(), ClusterRoutes.ROSTER).join().body(), Roster.class);
    Process command =
        Launcher.start(
            Launcher.quillhouse(
                List.of(Launcher.QUICK_START),
                List.of("cluster", "retire", name, "--dir=" + cluster.dir())));
    try {
      ProcessWaits.until(
          "it to decide", () -> !command.isAlive() || roster.call().staying().size() < 5);
      return roster.call();
    } finally {
      Launcher.kill(command);
      cluster.kill(nodes);
    }
  }
}
