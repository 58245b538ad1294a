package org.quillhouse.node.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.config.Json;
import org.quillhouse.sync.node.cluster.ShardStatus;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// The operator stops `cluster recover` after the homes have accepted it, on real processes.
/// `RecoveryLeasesTest` has the command that is killed, and cannot say so.
final class StoppedRecoveryTest {
  @Test
  void nothingIsRebuiltOnceTheCommandIsStoppedUntilItIsRunAgain(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
    try (var cluster =
            LocalCluster.brief(3).in(dir.resolve("cluster")).initOptions("--shards", "16").start();
        var proxy = new HoldingProxy(cluster, ClusterRoutes.RECOVER, dir.resolve("proxy"))) {
      List<Node> lost = List.of(cluster.node("n1"), cluster.node("n2"));
      Node survivor = cluster.node("n3");
      cluster.kill(lost);
      lost.forEach(cluster::wipe);
      lost.forEach(cluster::start);
      lost.forEach(cluster::awaitReady);
      Process command = Launcher.start(recover(proxy.dir()));
      String lastWords;
      try {
        ProcessWaits.until("the command's request", () -> proxy.heldRequests() > 0);
        // So that the homes accept the order, and cannot finish.
        cluster.kill(survivor);
        proxy.open();
        ProcessWaits.until("both homes to accept", () -> proxy.takers().size() == 2);

        command.toHandle().destroy();
        lastWords = command.errorReader(UTF_8).readAllAsString();
      } finally {
        Launcher.kill(command);
      }

      cluster.start(survivor);
      cluster.awaitReady(survivor);
      Thread.sleep(3_000);
      for (Node node : lost) {
        String report = cluster.get(node, ClusterRoutes.REPORT).join().body();
        assertThat(Json.MAPPER.readValue(report, MembershipReport.class).shards())
            .as("rebuilt")
            .noneMatch(ShardStatus::fit);
      }
      assertThat(lastWords).contains("Stopped.", "repeat any revocation or archiving");
      assertThat(Launcher.run(recover(cluster.dir())).orThrow()).contains("Rebuilt 16 shards");
    }
  }

  private static ProcessBuilder recover(Path folder) {
    return Launcher.quillhouse(
        List.of(Launcher.QUICK_START),
        List.of("cluster", "recover", "--keep-tokens", "--dir=" + folder));
  }
}
