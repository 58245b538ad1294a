package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;
import org.quillhouse.trials.faults.history.Sha256;

final class CrashTest {
  private static final String STORY = "verdict";

  @TempDir Path dir;

  enum Mishap {
    MISSING,
    OLD,
    SCRAMBLED
  }

  @Test
  void everyAcknowledgedEditIsOnTwoDisksAfterEverythingIsKilledInMidWord() throws Exception {
    int keys = 5000;
    try (var cluster = LocalCluster.brief(3).start();
        var users = new LaptopUsers(cluster, dir.resolve("laptops"))) {
      List<String> typists = users.seatTypists(6, STORY);
      Thread typing =
          Thread.ofPlatform()
              .start(() -> {
                for (int key = 0; key < keys && users.laptops.process().isAlive(); key++) {
                  for (int i = 0; i < typists.size(); i++) {
                    users
                        .laptops
                        .send(
                            typists.get(i),
                            "type",
                            "story",
                            STORY,
                            "text",
                            LaptopUsers.key(i * keys + key))
                        .exceptionally(_ -> null)
                        .join();
                  }
                }
              });
      for (String typist : typists) {
        users.laptops.awaitSaved(typist, STORY, 100);
      }

      cluster.kill(cluster.nodes());
      users.laptops.kill();
      typing.join();

      List<String> disks =
          cluster.nodes().stream().map(node -> cluster.inspect(node, STORY).orElse("")).toList();
      for (int i = 0; i < typists.size(); i++) {
        int saved = (int) users.laptops.savedEdit(typists.get(i), STORY);
        String run =
            IntStream.range(i * keys, i * keys + saved)
                .mapToObj(LaptopUsers::key)
                .collect(Collectors.joining());
        assertThat(disks.stream().filter(text -> text.contains(run)).count())
            .as("disks with the %d saved keys of %s", saved, typists.get(i))
            .isGreaterThanOrEqualTo(2);
      }
    }
  }

  @Test
  void aNodeThatReachesNoOtherAcknowledgesNothing() throws Exception {
    try (var cluster = LocalCluster.brief(3).start();
        var users = new LaptopUsers(cluster, dir.resolve("laptops"))) {
      Node alone = cluster.node("n1");
      users.startLaptop("ana", alone, STORY);
      users.appendAndSave("ana", STORY, "The jury is out.");
      cluster.kill(cluster.node("n2"));
      cluster.pause(cluster.node("n3"));

      long edit = users.append("ana", STORY, " Guilty.");

      // Each of these waits as long as the node will, which is ample time for a wrong answer.
      assertThat(cluster.text(alone, STORY).status()).isEqualTo(503);
      assertThat(cluster.text(alone, "never-written").status()).isEqualTo(503);
      eventually(() -> assertThat(cluster.metric(alone, "quillhouse_peers_reachable")).isZero());
      assertThat(users.laptops.savedEdit("ana", STORY)).isLessThan(edit);

      cluster.resume(cluster.node("n3"));
      users.laptops.awaitSaved("ana", STORY, edit);
      assertThat(LaptopUsers.savedText(cluster, alone, STORY))
          .isEqualTo("The jury is out. Guilty.");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aNodeWithABadDiskRefillsByItselfAndNeverAnswersWithOldText(Mishap disk) throws Exception {
    try (var cluster = LocalCluster.brief(3).start()) {
      Node victim = cluster.node("n3");
      try (var users = new LaptopUsers(cluster, dir.resolve("laptops"))) {
        users.startLaptop("ana", cluster.node("n1"), STORY, "unread");
        users.appendAndSave("ana", STORY, "Not");
        users.agreedText(STORY, List.of("ana"));
        cluster.kill(victim);
        cluster.copyData(victim, dir.resolve("backup"));
        cluster.start(victim);
        cluster.awaitReady(victim);
        users.appendAndSave("ana", STORY, " guilty");
        users.appendAndSave("ana", "unread", "Nobody asks for this one.");
        users.agreedText(STORY, List.of("ana"));
      }
      cluster.kill(victim);
      switch (disk) {
        case MISSING -> cluster.wipe(victim);
        case OLD -> cluster.restoreData(victim, dir.resolve("backup"));
        case SCRAMBLED -> scramble(victim.data());
      }

      // With the others frozen, nothing can tell it what it has missed.
      List<Node> others = cluster.nodes().subList(0, 2);
      others.forEach(cluster::pause);
      cluster.start(victim);
      cluster.awaitStarted(victim);
      assertThat(cluster.isReady(victim)).isFalse();
      assertThat(cluster.text(victim, STORY).status()).isEqualTo(503);
      others.forEach(cluster::resume);

      assertThat(LaptopUsers.savedText(cluster, victim, STORY)).isEqualTo("Not guilty");
      eventually(() ->
          assertThat(cluster.localText(victim, "unread").body())
              .isEqualTo("Nobody asks for this one."));
    }
  }

  @ParameterizedTest(name = "with witnesses: {0}")
  @ValueSource(booleans = {false, true})
  void storiesOpenAndSaveAndANodeRestartsWithZooKeeperDown(boolean hasWitnesses) throws Exception {
    String setting = "--restores-snapshots=" + (hasWitnesses ? "offline" : "never");
    try (var cluster = LocalCluster.brief(6).initOptions(setting).start();
        var users = new LaptopUsers(cluster, dir.resolve("laptops"))) {
      // The first node of each rack runs ZooKeeper.
      List<Node> keepers = cluster.nodes().subList(0, 3);
      String story =
          IntStream.range(0, 1000)
              .mapToObj(i -> "story" + i)
              .filter(id -> cluster.homes(id).stream().noneMatch(keepers::contains))
              .findFirst()
              .orElseThrow();
      cluster.kill(keepers);

      users.startLaptop("ana", cluster.node("n4"), story);
      users.appendAndSave("ana", story, "Polls close");
      cluster.restart(cluster.node("n5"));
      users.startLaptop("ben", cluster.node("n5"), story);
      cluster.kill(cluster.node("n4"));
      if (hasWitnesses) {
        // Two homes that are left alone need a witness (R18). One member gives ZooKeeper no quorum.
        cluster.start(cluster.node("n1"));
      }
      users.appendAndSave("ben", story, " at ten");

      assertThat(LaptopUsers.savedText(cluster, cluster.node("n6"), story))
          .isEqualTo("Polls close at ten");
    }
  }

  @Test
  void aNodeWhoseDiskFillsStopsRatherThanAcknowledge() throws Exception {
    // While this file exists, n2 may grow no file past a megabyte.
    Path full = Files.createFile(dir.resolve("full"));
    List<String> limit =
        List.of("bash", "-c", "[ -e \"$0\" ] && ulimit -f 1024; exec \"$@\"", full.toString());
    var options = LocalCluster.brief(3).wrapper(n -> n.name().equals("n2") ? limit : List.of());
    try (var cluster = options.start();
        var users = new LaptopUsers(cluster, dir.resolve("laptops"))) {
      Node n2 = cluster.node("n2");
      users.startLaptop("ana", cluster.node("n1"), STORY);
      users.appendAndSave("ana", STORY, "Transcript: ");
      cluster.kill(cluster.node("n3"));
      int[] keys = new Random(1).ints(800_000, 0x20000, 0x30000).toArray();
      String transcript = new String(keys, 0, keys.length);

      long edit = users.append("ana", STORY, transcript);

      eventually(() -> assertThat(cluster.isRunning(n2)).isFalse());
      assertThat(cluster.process(n2).exitValue()).isEqualTo(1);
      assertThat(cluster.log(n2)).content().contains("so that the cluster replaces this node");
      assertThat(users.laptops.savedEdit("ana", STORY)).isLessThan(edit);

      Files.delete(full);
      cluster.start(n2);
      users.laptops.awaitSaved("ana", STORY, edit);
      assertThat(Sha256.of(LaptopUsers.savedText(cluster, n2, STORY)))
          .isEqualTo(Sha256.of("Transcript: " + transcript));
    }
  }

  private static void scramble(Path folder) throws IOException {
    try (var paths = Files.walk(folder)) {
      for (Path file :
          paths.filter(Files::isRegularFile).filter(f -> !f.endsWith("stamp.json")).toList()) {
        byte[] bytes = Files.readAllBytes(file);
        for (int i = 7; i < Math.min(bytes.length, 1 << 20); i += 13) {
          bytes[i] ^= 0x55;
        }
        Files.write(file, bytes);
      }
    }
  }
}
