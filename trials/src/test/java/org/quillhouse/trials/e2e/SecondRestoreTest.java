package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.sync.node.env.ReceiptKey;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// A restored cluster is lost before its first backup, so the same backup is restored once more.
class SecondRestoreTest {
  @TempDir static Path dir;

  @BeforeAll
  static void writeAndArchiveInARestoredCluster() {
    try (var first = small().in(dir.resolve("first")).start();
        var people = new SignOffFixture(first, dir)) {
      people.write("budget", "Taxes rise.", Map.of());
      Launcher.run("backup", backup().toString(), "--dir=" + first.dir()).orThrow();
    }
    try (var second = small().in(dir.resolve("second")).init()) {
      startFromTheBackup(second);
      Launcher.run("archive", "budget", "--dir=" + second.dir()).orThrow();
      try (var people = new SignOffFixture(second, dir)) {
        people.write("verdict", "Not guilty.", Map.of());
        people.laptopOf("cleo", "reader").open("verdict").join();
      }
    }
  }

  /// Each test's own restore leaves a line after that of the second cluster.
  @AfterEach
  void forgetTheThirdCluster() throws IOException {
    for (String trail : List.of("backup.restored-into", "first/restored-into")) {
      Files.write(dir.resolve(trail), Files.readAllLines(dir.resolve(trail)).subList(0, 1));
    }
    Files.deleteIfExists(dir.resolve("second/restored-into"));
  }

  @Test
  void theLostClustersFolderGivesItsArchivingsAndItsReceiptKey() {
    try (var third = small().init()) {
      startFromTheBackup(third, "--old-dir=" + dir.resolve("second"));
      try (var people = new SignOffFixture(third, dir)) {
        people.laptopOf("cleo", "reader");

        Eventually.eventually(() ->
            assertThat(people.get(third.node("n1"), "/api/stories/verdict/text").body())
                .isEqualTo("Not guilty."));
        assertThat(people.get(third.node("n1"), "/api/stories/budget/text").status())
            .isEqualTo(403);
        assertThat(third.dir().resolve("archivings")).isNotEmptyDirectory();
      }
    }
  }

  @Test
  void unlessItIsNamedTheOperatorIsAskedWhetherThatWasARehearsal() {
    try (var third = small().init()) {
      CommandsTest.assertFailsMidway(
          third.restore(backup()), "has archived budget", "--old-dir " + dir.resolve("second"));

      third.restore(backup(), "--rehearsal=" + dir.resolve("second")).orThrow();

      assertThat(third.dir().resolve("archivings")).doesNotExist();
      assertThat(third.node("n1").data().resolve("orders.json")).content().doesNotContain("budget");
    }
  }

  @Test
  void aClusterIsMissedThoughANewOneHasItsFoldersName() throws IOException {
    Path first = dir.resolve("first");
    Path aside = Files.move(first, dir.resolve("aside"));
    try (var third = small().in(first).init()) {
      assertThat(third.restore(backup(), "--old-dir=" + dir.resolve("second")).stderr())
          .contains("was not found in " + first);
    } finally {
      Files.move(first, dir.resolve("third"));
      Files.move(aside, first);
    }
  }

  @Test
  void anUnrelatedClustersReceiptKeysCountAsNone() throws IOException {
    Path keys = Files.writeString(dir.resolve("other.keys"), ReceiptKey.seeded(1, 1).spelled());
    try (var third = small().init()) {
      assertThat(
              third
                  .restore(
                      backup(), "--receipt-keys=" + keys, "--rehearsal=" + dir.resolve("second"))
                  .stderr())
          .as("what restore says of the keys")
          .contains("another cluster's");
      assertThat(new ClusterFolder(third.dir()).secret().receiptKeys())
          .as("the keys of the folder that was found, and no others")
          .doesNotContain(ReceiptKey.seeded(1, 1))
          .containsAll(new ClusterFolder(dir.resolve("first")).secret().receiptKeys());
    }
  }

  private static void startFromTheBackup(LocalCluster cluster, String... options) {
    cluster.restore(backup(), options).orThrow();
    cluster.nodes().forEach(cluster::start);
    cluster.awaitReady();
  }

  private static Path backup() {
    return dir.resolve("backup");
  }

  private static LocalCluster.Options small() {
    return LocalCluster.brief(3).initOptions("--shards", "16");
  }
}
