package org.quillhouse.node.membership;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quillhouse.node.config.ClusterFile;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

@Timeout(300)
final class TwoAdditionsTest {
  /// The test is the command that is changing the file as the others begin.
  @Test
  void commandsThatAddNodesAtOnceTakeTurnsWithTheFile() throws Exception {
    try (var cluster = LocalCluster.brief(3).initOptions("--shards", "16").start()) {
      var commands = new ArrayList<CompletableFuture<Launcher.Result>>();
      try (var channel = FileChannel.open(cluster.dir().resolve("cluster.lock"), CREATE, WRITE);
          var _ = channel.lock()) {
        for (int rack = 1; rack <= 3; rack++) {
          String node = "m%d,r%d,127.0.9.%d:7400".formatted(rack, rack, rack);
          String dir = cluster.dir().toString();
          commands.add(
              CompletableFuture.supplyAsync(
                  () -> Launcher.run("cluster", "add", "--no-wait", "--node", node, "--dir", dir),
                  Thread.ofPlatform().daemon()::start));
        }
        var any = CompletableFuture.anyOf(commands.toArray(CompletableFuture<?>[]::new));
        assertThatThrownBy(() -> any.get(10, TimeUnit.SECONDS))
            .isInstanceOf(TimeoutException.class);
      }
      commands.forEach(command -> command.join().orThrow());

      assertThat(ClusterFile.read(cluster.dir()).nodes())
          .extracting(ClusterFile.Entry::name)
          .containsExactlyInAnyOrder("n1", "n2", "n3", "m1", "m2", "m3");
    }
  }
}
