package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.CommandsTest.assertFails;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LaptopsDriver;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.JsonNode;

/// Runs this release's archive beside later releases, which are made from it by the patches in
/// `resources/releases`. `journal/decisions/formats.md` says what that proves, and what it does
/// not.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class UpgradeTest {
  private static final String STORY = "verdict";
  private static final List<String> TYPISTS = List.of("ana", "ben", "cy", "dee", "eve", "fay");
  private static final int MAX_KEYS = 20_000;
  private static final long KEY_NANOS = 10_000_000;

  @TempDir Path dir;
  private InstalledRelease current;

  @BeforeAll
  void unpack(@TempDir Path folder) throws IOException {
    current = InstalledRelease.unpack(folder);
  }

  @Test
  void aClusterIsUpgradedRackByRackWhilePeopleTypeAndOthersAreOffline() throws Exception {
    InstalledRelease next = current.patched("next");
    var installed = new HashMap<Node, InstalledRelease>();
    try (var cluster = start(installed);
        var desk = new LaptopUsers(cluster, dir.resolve("desk"), current.launcher())) {
      // One reporter comes back with the old client. The other's is upgraded too, and reads her old
      // folder.
      desk.startLaptop("gus", cluster.node("n1"), STORY);
      desk.laptops.call("gus", "offline");
      desk.append("gus", STORY, "[From the court.]");
      try (var train = new LaptopUsers(cluster, dir.resolve("train"), current.launcher())) {
        train.startLaptop("hana", cluster.node("n2"), STORY);
        train.laptops.call("hana", "offline");
        train.append("hana", STORY, "[From the train.]");
      }
      for (String typist : TYPISTS) {
        String token = cluster.token(typist, "reporter");
        desk.laptops.call(typist, "start", "token", token, "servers", cluster.urls());
        desk.laptops.call(typist, "open", "story", STORY);
      }

      var done = new AtomicBoolean();
      var typing =
          CompletableFuture.supplyAsync(
              () -> typeUntil(done, desk.laptops), Thread.ofPlatform()::start);
      for (Node rack : cluster.nodes()) {
        assertNoBadMessages(cluster);
        cluster.stop(rack);
        // While the second rack is down, every save needs one old node and one new.
        awaitMoreSaves(desk.laptops);
        installed.put(rack, next);
        cluster.start(rack);
        eventually(() -> {
          Launcher.Result status = current.run("status", "--dir", cluster.dir().toString());
          assertThat(status.status()).as(status.stdout()).isZero();
          assertThat(status.stdout().lines().filter(line -> line.endsWith("(next)")))
              .hasSameSizeAs(installed.keySet());
        });
        awaitMoreSaves(desk.laptops);
      }
      done.set(true);
      int keys = typing.join();

      desk.laptops.call("gus", "online");
      try (var train = new LaptopUsers(cluster, dir.resolve("train"), next.launcher())) {
        train.startLaptop("hana", cluster.node("n2"), STORY);
        train.laptops.awaitSaved("hana", STORY, 1);
        var everyone = new ArrayList<>(TYPISTS);
        everyone.add("gus");
        String text = desk.agreedText(STORY, everyone);
        assertThat(train.agreedText(STORY, List.of("hana"))).isEqualTo(text);
        for (int typist = 0; typist < TYPISTS.size(); typist++) {
          assertThat(text).containsOnlyOnce(keysOf(typist, keys));
          text = text.replace(keysOf(typist, keys), "");
        }
        assertThat(text)
            .isIn("[From the court.][From the train.]", "[From the train.][From the court.]");
      }
      assertNoBadMessages(cluster);
      assertThat(cluster.log(cluster.node("n1")))
          .content()
          .containsSubsequence("Speaking protocol 5 with n3", "Speaking protocol 6 with n3");
      eventually(
          () -> assertThat(cluster.metric(cluster.node("n3"), "quillhouse_joined")).isEqualTo(1));

      // The way back is closed, since the new release may have written what the old would misread.
      cluster.stop(cluster.node("n1"));
      assertFails(
          current.run("node", cluster.node("n1").config().toString()),
          "is in format 9, and this build reads format 2 to 8: use a newer release");
      String token = cluster.token("hana", "reporter");
      try (var train = new LaptopUsers(cluster, dir.resolve("train"), current.launcher())) {
        assertThat(
                train
                    .laptops
                    .send("hana", "start", "token", token, "servers", cluster.urls())
                    .join()
                    .toString())
            .contains("folder is in format 4, and this build reads format 1 to 3");
      }
    }
  }

  @Test
  void aReleaseWithNoFormatInCommonSaysSoOnceAndChangesNothing() throws Exception {
    InstalledRelease distant = current.patched("distant");
    var installed = new HashMap<Node, InstalledRelease>();
    var events = new CopyOnWriteArrayList<JsonNode>();
    try (var cluster = start(installed);
        var laptops =
            new LaptopsDriver(
                current.launcher(),
                dir.resolve("laptops"),
                null,
                List.of(Launcher.QUICK_START),
                events::add)) {
      String desk = cluster.dir().toString();
      Node odd = cluster.node("n3");
      laptops.call(
          "ana",
          "start",
          "token",
          cluster.token("ana", "reporter"),
          "servers",
          List.of(odd.url()),
          "only",
          true);
      laptops.call("ana", "open", "story", STORY);
      laptops.call("ana", "type", "story", STORY, "text", "Not");
      laptops.awaitSaved("ana", STORY, 1);
      String backup = dir.resolve("backup").toString();
      current.run("backup", backup, "--dir", desk).orThrow();
      // An operator's machine that runs another release than the nodes.
      CommandsTest.assertFailsMidway(
          distant.run("backup", backup, "--dir", desk),
          "sends stories in backup format 7, and this build writes format 11");
      assertThat(distant.firstComplaintOf("tail", STORY, "--dir", desk))
          .endsWith("speaks protocol 3: upgrade the node");
      eventually(() -> assertThat(cluster.metric(odd, "quillhouse_joined")).isEqualTo(1));
      cluster.stop(odd);

      Map<Path, String> before = filesIn(cluster.node("n3").data());
      String tooOld = "is in format %d, and this build reads format 10 to 11: use an older release";
      assertFails(distant.run("node", odd.config().toString()), tooOld.formatted(8));
      assertFails(
          distant.run("inspect", odd.data().toString(), "--story", STORY), tooOld.formatted(8));
      assertFails(distant.run("restore", backup, "--dir", desk), tooOld.formatted(7));
      assertThat(filesIn(odd.data())).isEqualTo(before);

      // With an empty disk it starts, and meets the other nodes, ZooKeeper and a laptop.
      cluster.wipe(odd);
      installed.put(odd, distant);
      cluster.start(odd);
      laptops.call("ana", "type", "story", STORY, "text", " guilty");
      eventually(() ->
          assertThat(cluster.log(odd))
              .content()
              .containsOnlyOnce("ZooKeeper's data is in format 1"));
      Launcher.Result status = current.run("status", "--dir", desk);
      assertThat(status.status()).isEqualTo(1);
      assertThat(status.stdout())
          .contains(
              "speaks protocol 8 to 9, and so cannot talk to n1, n2",
              "NO PROTOCOL IN COMMON",
              "ZooKeeper's data is in format 1");
      assertThat(cluster.get(cluster.node("n1"), "/api/cluster").join().body())
          .contains("\"incompatibleWith\":[\"n3\"]");
      assertThat(cluster.log(cluster.node("n1")))
          .content()
          .containsOnlyOnce("n1 speaks protocol 5, and n3 speaks protocol 8 to 9: upgrade n1");
      assertThat(cluster.localText(odd, STORY).status()).isEqualTo(404);
      eventually(() ->
          assertThat(events)
              .map(JsonNode::toString)
              .filteredOn(event -> event.contains("refused"))
              .singleElement()
              .asString()
              .contains("upgrade this laptop"));

      cluster.stop(odd);
      cluster.wipe(odd);
      installed.remove(odd);
      cluster.start(odd);
      laptops.awaitSaved("ana", STORY, 2);
      assertThat(LaptopUsers.savedText(cluster, odd, STORY)).isEqualTo("Not guilty");
    }
  }

  /// Three racks of one node. A node runs the current release, unless another is `installed`.
  private LocalCluster start(Map<Node, InstalledRelease> installed) {
    return LocalCluster.brief(3)
        .launcher(node -> installed.getOrDefault(node, current).launcher())
        .start();
  }

  /// Returns how many keys each typist has typed.
  private static int typeUntil(AtomicBoolean done, LaptopsDriver laptops) {
    int keys = 0;
    for (; keys < MAX_KEYS && !done.get(); keys++) {
      for (int typist = 0; typist < TYPISTS.size(); typist++) {
        String key = LaptopUsers.key(typist * MAX_KEYS + keys);
        laptops.call(TYPISTS.get(typist), "type", "story", STORY, "text", key);
      }
      LockSupport.parkNanos(KEY_NANOS);
    }
    return keys;
  }

  private static String keysOf(int typist, int keys) {
    return IntStream.range(typist * MAX_KEYS, typist * MAX_KEYS + keys)
        .mapToObj(LaptopUsers::key)
        .collect(Collectors.joining());
  }

  private static void awaitMoreSaves(LaptopsDriver laptops) throws InterruptedException {
    long savedEdits =
        TYPISTS.stream().mapToLong(typist -> laptops.savedEdit(typist, STORY)).max().orElseThrow();
    for (String typist : TYPISTS) {
      laptops.awaitSaved(typist, STORY, savedEdits + 30);
    }
  }

  private static void assertNoBadMessages(LocalCluster cluster) {
    for (Node node : cluster.nodes()) {
      assertThat(cluster.get(node, "/metrics").join().body())
          .contains("quillhouse_bad_messages_total 0.0");
    }
  }

  /// The size and time of each file under `folder`.
  private static Map<Path, String> filesIn(Path folder) throws IOException {
    var found = new TreeMap<Path, String>();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.toList()) {
        found.put(file, Files.size(file) + " " + Files.getLastModifiedTime(file));
      }
    }
    return found;
  }
}
