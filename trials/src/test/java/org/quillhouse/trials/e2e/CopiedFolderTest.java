package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// R16, on three real nodes: a data folder that is a copy may be an old one.
final class CopiedFolderTest {
  private static final String STORY = "verdict";
  private static final String WAITING = "quillhouse_shards_copied";

  @TempDir Path dir;

  /// Nothing but the seal tells the two nodes that their first start together differs from the
  /// last.
  @Test
  void aRestoredFolderDoesNotAnswerWithAHomeThatIsBehindThoughARestartedOneDoes() throws Exception {
    try (var cluster = LocalCluster.brief(3).start()) {
      Node witness = cluster.node("n1");
      Node behind = cluster.node("n2");
      Node restored = cluster.node("n3");
      file(cluster, witness, "ana", "Guilty.");
      cluster.kill(List.of(behind, restored));
      cluster.copyData(restored, dir.resolve("backup"));
      start(cluster, restored);
      file(cluster, witness, "ben", " Correction: not guilty.");

      cluster.kill(List.of(witness, restored));
      cluster.restoreData(restored, dir.resolve("backup"));
      start(cluster, behind, restored);
      assertNotNow(cluster, behind, restored);
      assertThat(cluster.metric(restored, WAITING)).isEqualTo(1024);
      assertThat(status(cluster)).containsPattern("n3 .*copied folder: waits for both other homes");

      // A restart does not make it forget.
      cluster.kill(restored);
      start(cluster, restored);
      assertNotNow(cluster, restored);

      start(cluster, witness);
      assertThat(LaptopUsers.savedText(cluster, restored, STORY))
          .isEqualTo("Guilty. Correction: not guilty.");
      awaitThreeCopies(cluster);

      cluster.kill(cluster.nodes());
      start(cluster, behind, restored);
      assertThat(LaptopUsers.savedText(cluster, restored, STORY))
          .isEqualTo("Guilty. Correction: not guilty.");
    }
  }

  @Test
  void aStoreThatIsPutBackFileByFileIsACopyAndWithALostDiskNeedsTheOperator() throws Exception {
    try (var cluster = LocalCluster.brief(3).start()) {
      Node restored = cluster.node("n3");
      Node wiped = cluster.node("n2");
      file(cluster, restored, "ana", "Guilty.");
      cluster.pause(restored);
      Path backup = dir.resolve("backup");
      run("cp", "-a", restored.data().resolve("store").toString(), backup.toString());
      cluster.resume(restored);
      file(cluster, restored, "ben", " Correction: not guilty.");
      eventually(() ->
          assertThat(cluster.localText(cluster.node("n1"), STORY).body()).contains("not guilty"));
      cluster.kill(cluster.nodes());
      putBackWhatDiffers(backup, restored.data().resolve("store"));
      cluster.wipe(wiped);

      start(cluster, restored);
      assertThat(cluster.metric(restored, WAITING)).isEqualTo(1024);
      start(cluster, wiped, cluster.node("n1"));
      assertNotNow(cluster, restored);

      assertThat(operate(cluster, "recover", "--keep-tokens")).isEqualTo("Rebuilt 1024 shards.\n");
      assertThat(LaptopUsers.savedText(cluster, restored, STORY))
          .isEqualTo("Guilty. Correction: not guilty.");
    }
  }

  @Test
  void aNewClusterThatWasCopiedToItsMachinesWaitsForItsThirdRackOrTheOperator() throws Exception {
    try (var cluster = LocalCluster.brief(3).init()) {
      for (Node node : cluster.nodes()) {
        cluster.copyData(node, dir.resolve("in-transit"));
        cluster.restoreData(node, dir.resolve("in-transit"));
      }
      Node first = cluster.node("n1");
      start(cluster, first, cluster.node("n2"));
      assertNotNow(cluster, first);

      assertThat(operate(cluster, "recover", "--trust-copy", "n1", "n2"))
          .isEqualTo("n1 trusts its copy of 1024 shards.\nn2 trusts its copy of 1024 shards.\n");
      file(cluster, first, "ana", "Guilty.");
      // ZooKeeper's members have copied folders too, and may not rejoin yet.
      assertThat(cluster.metric(first, "quillhouse_joined")).isZero();

      start(cluster, cluster.node("n3"));
      awaitThreeCopies(cluster);
      eventually(() -> assertThat(cluster.metric(first, "quillhouse_joined")).isOne());
    }
  }

  @Test
  void whereSnapshotsAreRestoredEveryStartWaitsForBothOtherHomes() throws Exception {
    try (var cluster = LocalCluster.brief(3).initOptions("--restores-snapshots").start()) {
      Node restarted = cluster.node("n1");
      Node down = cluster.node("n2");
      file(cluster, restarted, "ana", "Guilty.");
      awaitThreeCopies(cluster);

      cluster.kill(List.of(down, restarted));
      start(cluster, restarted);
      assertNotNow(cluster, restarted);

      start(cluster, down);
      assertThat(LaptopUsers.savedText(cluster, restarted, STORY)).isEqualTo("Guilty.");
    }
  }

  /// A test cannot reboot, so it changes the node's record of the boot in which it last ran.
  @Test
  void afterARebootANodeWaitsForBothOtherHomesOrTheCommandThatStatusNames() throws Exception {
    try (var cluster = LocalCluster.brief(3).start()) {
      Node rebooted = cluster.node("n1");
      Node down = cluster.node("n2");
      file(cluster, rebooted, "ana", "Guilty.");
      awaitThreeCopies(cluster);

      cluster.kill(List.of(down, rebooted));
      Files.writeString(rebooted.data().resolve("store/mount"), "an earlier boot");
      start(cluster, rebooted);
      assertNotNow(cluster, rebooted);
      assertThat(status(cluster)).contains("cluster recover --dir DIR --trust-copy n1\n");

      operate(cluster, "recover", "--trust-copy", "n1");
      assertThat(LaptopUsers.savedText(cluster, rebooted, STORY)).isEqualTo("Guilty.");

      cluster.kill(rebooted);
      Files.delete(rebooted.data().resolve("store/CURRENT"));
      start(cluster, rebooted, down);
      awaitThreeCopies(cluster);
      assertThat(status(cluster)).containsPattern("n1 .*was damaged, and is kept in damaged-1");
    }
  }

  /// No peer then remembers that any of them has run before.
  @Test
  void threeHomesThatAllSetTheirStoresAsideDoNotSayThatThereIsNoSuchStory() throws Exception {
    try (var cluster = LocalCluster.brief(3).start()) {
      file(cluster, cluster.node("n1"), "ana", "Guilty.");
      awaitThreeCopies(cluster);
      cluster.kill(cluster.nodes());
      for (Node node : cluster.nodes()) {
        Files.delete(node.data().resolve("store/CURRENT"));
      }

      Node[] all = cluster.nodes().toArray(Node[]::new);
      start(cluster, all);

      assertNotNow(cluster, all);
    }
  }

  private void file(LocalCluster cluster, Node node, String user, String words) throws Exception {
    LaptopUsers.firstAnswer(cluster, node, STORY);
    try (var users = new LaptopUsers(cluster, dir.resolve(user))) {
      users.startLaptop(user, node, STORY);
      users.appendAndSave(user, STORY, words);
    }
  }

  /// Each read waits as long as the node will, which is longer than it waits for a silent home.
  private static void assertNotNow(LocalCluster cluster, Node... nodes) {
    for (Node node : nodes) {
      var answer = cluster.text(node, STORY);
      assertThat(answer.status()).as("%s says %s", node.name(), answer.body()).isEqualTo(503);
    }
  }

  private static void start(LocalCluster cluster, Node... nodes) {
    Stream.of(nodes).forEach(cluster::start);
    for (Node node : nodes) {
      eventually(() -> assertThat(cluster.get(node, "/api/status").join().status()).isEqualTo(200));
    }
  }

  /// What `rsync -a --inplace` does: it skips the seal, which has not changed since the backup.
  private static void putBackWhatDiffers(Path backup, Path store) throws IOException {
    try (var files = Files.list(backup)) {
      for (Path file : files.toList()) {
        Path original = store.resolve(backup.relativize(file));
        if (Files.notExists(original) || Files.mismatch(file, original) >= 0) {
          run("cp", "-p", file.toString(), original.toString());
        }
      }
    }
  }

  private static void awaitThreeCopies(LocalCluster cluster) {
    eventually(() -> assertThat(status(cluster)).contains("All 1024 shards have three copies"));
  }

  private static String status(LocalCluster cluster) {
    return Launcher.run("status", "--dir", cluster.dir().toString()).stdout();
  }

  private static String operate(LocalCluster cluster, String... arguments) {
    var command =
        Stream.of(
            List.of("cluster"), List.of(arguments), List.of("--dir", cluster.dir().toString()));
    return Launcher.run(command.flatMap(List::stream).toArray(String[]::new)).orThrow();
  }

  private static void run(String... command) {
    Launcher.run(new ProcessBuilder(command)).orThrow();
  }
}
