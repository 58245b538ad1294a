package org.quillhouse.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// A cluster as the operations guide sets it up, with host names and TLS. Each JVM has a hosts file
/// of its own, so this test's JVM cannot reach the nodes, and sees only what an operator's commands
/// print. n1 and n4 share a rack, and ZooKeeper runs in n1, n2 and n3.
///
/// It needs idle cores, since a node that stalls for seconds is rightly replaced.
@Tag("timed")
@SuppressWarnings("NullAway.Init")
final class HostNamesTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @Test
  void aDeadNodeIsReplacedThoughNoMachineKnowsItsOwnAddress() throws IOException {
    try (var cluster =
        LocalCluster.brief(4)
            .in(dir.resolve("cluster"))
            .hosts(index -> "n" + (index + 1) + ".desk.example")
            .tls()
            .initOptions("--shards", "16", "--replace-after", "3")
            .init()) {
      for (String name : List.of("n1", "n2", "n4")) {
        // As Debian and Ubuntu have it.
        cluster.start(cluster.node(name), seenBy(name, Map.of(name, "127.0.1.1")));
      }
      // This one cannot resolve its own name at all.
      cluster.start(cluster.node("n3"), seenBy("n3", Map.of("n3", "")));
      ProcessWaits.until("status to pass", () -> operate("status").status() == 0);

      cluster.kill(cluster.node("n1"));
      ProcessWaits.until(
          "n1 to be replaced",
          () -> operate("status").stdout().contains("All 16 shards have three copies"));

      // The next death could end ZooKeeper.
      Launcher.Result status = operate("status");
      assertThat(status.stdout()).contains("n1 hosts ZooKeeper, and does not answer");
      assertThat(status.status()).isOne();

      operate("cluster", "retire", "n1").orThrow();
      ProcessWaits.until("status to pass again", () -> operate("status").status() == 0);
    }
  }

  private Launcher.Result operate(String... command) throws IOException {
    var arguments = new ArrayList<>(List.of(command));
    arguments.add("--dir=" + dir.resolve("cluster"));
    return Launcher.run(Launcher.quillhouse(seenBy("operator", Map.of()), arguments));
  }

  /// The options of a JVM that resolves the nodes' names to their addresses, except for `mistakes`.
  private List<String> seenBy(String machine, Map<String, String> mistakes) throws IOException {
    var addresses = new HashMap<String, String>();
    for (int i = 1; i <= 4; i++) {
      addresses.put("n" + i, "127.0.0.1" + i);
    }
    addresses.putAll(mistakes);
    addresses.values().removeIf(String::isEmpty);
    var lines = new ArrayList<>(List.of("127.0.0.1 localhost"));
    addresses.forEach((name, address) -> lines.add(address + " " + name + ".desk.example"));
    Path hosts = Files.write(dir.resolve("hosts-" + machine), lines);
    return List.of(Launcher.QUICK_START, "-Djdk.net.hosts.file=" + hosts);
  }
}
