package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.quillhouse.trials.e2e.Eventually.eventually;
import static org.quillhouse.trials.e2e.SignOffFixture.approval;
import static org.quillhouse.trials.e2e.SignOffFixture.ids;
import static org.quillhouse.trials.e2e.SignOffFixture.release;
import static org.quillhouse.trials.e2e.SignOffFixture.request;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.Shards;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Folders;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.JsonNode;

/// One home of a triple is down while people work, and then the other two lose their disks. The
/// other triple runs throughout, and so remembers what `cluster recover` gives up.
final class AfterRecoverTest {
  private static final int MORE_THAN_A_VOLUME = 130;
  private static final int MORE_THAN_A_HEAVY_VOLUME = 33;

  @Test
  @Tag("timed")
  void theOtherNodesAgreeWithTheRebuiltStories(@TempDir Path dir) throws InterruptedException {
    try (var cluster = LocalCluster.brief(6).start();
        var desk = new SignOffFixture(cluster, dir);
        var users = new LaptopUsers(cluster, dir.resolve("users"))) {
      List<Node> spared = homesOfTheFeed(cluster);
      List<Node> harmed = cluster.nodes().stream().filter(it -> !spared.contains(it)).toList();
      Node home = harmed.getFirst();
      Node guest = spared.getFirst();
      List<String> ids = storiesOn(cluster, home).limit(4).toList();
      String toll = ids.get(0);
      users.startLaptop("ana", guest, toll);
      users.startLaptop("bob", guest, toll);
      users.appendAndSave("ana", toll, "Toll 3");
      Story kept = desk.write(ids.get(2), "Kept", Map.of());
      for (String story : List.of(toll, kept.id())) {
        eventually(() ->
            assertThat(cluster.localText(harmed.getLast(), story).body()).isIn("Toll 3", "Kept"));
      }
      String embargo = Instant.now().plusSeconds(3_600).toString();
      Story libel = desk.write(ids.get(1), "Libel", Map.of("embargo", embargo));
      String killed = desk.sign(guest, libel.id(), release(libel));

      cluster.kill(harmed.getLast());
      users.appendAndSave("ana", toll, "0");
      users.laptops.call("ana", "close", "story", toll);
      desk.sign(
          guest,
          libel.id(),
          SignOffFixture.request("kill").put("follows", killed).put("reason", "Untrue"));
      String inDraft = desk.sign(guest, kept.id(), release(kept));
      Story gone = desk.write(ids.get(3), "Gone", Map.of());
      String nowhere = desk.sign(guest, gone.id(), release(gone));
      desk.poll(guest);
      desk.laptop.stop().join();
      loseTwoDisksAndRecover(cluster, harmed);

      assertSoftly(softly -> {
        softly
            .assertThat(LaptopUsers.savedText(cluster, guest, toll))
            .as("the guest's text")
            .isEqualTo(LaptopUsers.savedText(cluster, home, toll));
        softly
            .assertThat(desk.signOffs(home, libel.id()))
            .as("the release and its kill")
            .extracting(it -> it.get("withdrawn").asBoolean())
            .containsExactly(true, false);
        softly.assertThat(desk.fetch(home, kept.id(), inDraft, "text").body()).isEqualTo("Kept");
        softly.assertThat(desk.fetch(home, gone.id(), nowhere, "text").status()).isEqualTo(410);
      });
      users.laptops.call("ana", "open", "story", toll);
      users.appendAndSave("ana", toll, " dead");
      assertThat(users.agreedText(toll, List.of("ana", "bob"))).isEqualTo("Toll 30 dead");
    }
  }

  @Test
  @Tag("timed")
  void aFeedThatLostAVolumeGivesEverySignOffOnEveryNode(@TempDir Path dir) {
    try (var cluster = LocalCluster.brief(6).start();
        var desk = new SignOffFixture(cluster, dir)) {
      List<Node> harmed = homesOfTheFeed(cluster);
      List<Node> spared = cluster.nodes().stream().filter(it -> !harmed.contains(it)).toList();
      String id = storiesOn(cluster, spared.getFirst()).findFirst().orElseThrow();
      Story story = desk.write(id, "Result", Map.of());
      cluster.kill(harmed.getLast());
      var earlier = new ArrayList<String>();
      for (int i = 0; i < MORE_THAN_A_VOLUME; i++) {
        earlier.add(desk.sign(spared.get(i % 3), id, release(story).put("reason", "take " + i)));
      }
      assertThat(ids(desk.poll(spared.getFirst()))).containsAll(earlier);

      loseTwoDisksAndRecover(cluster, harmed);

      for (Node node : cluster.nodes()) {
        String later = desk.sign(node, id, release(story).put("reason", node.name()));
        assertThat(ids(desk.poll(harmed.getFirst()))).as("through " + node.name()).contains(later);
      }
      try (var newCustomer = new SignOffFixture(cluster, dir.resolve("new"))) {
        assertThat(ids(newCustomer.poll(spared.getLast()))).containsAll(earlier);
      }
    }
  }

  /// Two homes of the other triple are down, so the repair cannot end.
  @Test
  void aBackupGetsNoStoriesUntilTheWireIsRepaired() {
    try (var cluster = LocalCluster.brief(6).start()) {
      List<Node> spared = homesOfTheFeed(cluster);
      List<Node> harmed = cluster.nodes().stream().filter(it -> !spared.contains(it)).toList();
      Node home = harmed.getLast();
      String story = storiesOn(cluster, home).findFirst().orElseThrow();
      String inventory = "/api/backup/shards/" + Shards.DEFAULT.of(story);
      cluster.kill(home);
      loseTwoDisks(cluster, harmed);
      List<Node> down = spared.subList(0, 2);
      cluster.kill(down);
      eventually(() -> {
        Launcher.run("cluster", "recover", "--keep-tokens", "--dir", cluster.dir().toString());
        assertThat(cluster.text(home, story).status()).isEqualTo(404);
      });

      eventually(
          () -> assertThat(cluster.get(home, inventory).join().body()).contains("being checked"));

      down.forEach(cluster::start);
      eventually(() -> assertThat(cluster.get(home, inventory).join().status()).isEqualTo(200));
    }
  }

  @Test
  @Tag("timed")
  void aKillThatComesBackWithAGivenUpDiskReachesCustomers(@TempDir Path dir) {
    try (var cluster = LocalCluster.brief(3).start();
        var desk = new SignOffFixture(cluster, dir)) {
      Node first = cluster.nodes().getFirst();
      Story libel = desk.write("libel", "Libel", Map.of());
      String release = desk.sign(first, "libel", release(libel));
      cluster.kill(cluster.nodes().getLast());
      String kill = desk.sign(first, "libel", request("kill").put("follows", release));
      cluster.kill(first);
      cluster.copyData(first, dir.resolve("disk"));
      loseTwoDisksAndRecover(cluster, cluster.nodes());
      Story result = desk.write("result", "Result", Map.of());
      for (int i = 0; i < MORE_THAN_A_VOLUME; i++) {
        desk.sign(first, "result", release(result).put("reason", "take " + i));
      }
      String update =
          desk.sign(first, "libel", approval("update", libel, 0, 5).put("follows", release));
      int highest =
          desk.poll(first).stream().mapToInt(it -> it.get("revision").asInt()).max().orElseThrow();

      cluster.kill(first);
      cluster.restoreData(first, dir.resolve("disk"));
      cluster.start(first);

      eventually(() -> assertThat(ids(desk.signOffs(first, "libel"))).contains(kill));
      var got = new ArrayList<>(desk.pollPastRepair(first));
      assertThat(ids(got)).as("what the customer got after the disk came back").contains(kill);
      assertThat(desk.fetch(first, "libel", update, "text").status()).isEqualTo(410);
      eventually(() -> {
        got.addAll(desk.pollPastRepair(first));
        assertThat(got)
            .map(it -> it.get("revision") + " " + it.get("kind").asString())
            .contains((highest + 1) + " kill");
      });
    }
  }

  /// Two homes of the other triple are down, so the repair after the disk's return cannot end.
  @Test
  void aKillDoesNotWaitForTheRepairAfterADisksReturn(@TempDir Path dir) {
    try (var cluster = LocalCluster.brief(6).start();
        var desk = new SignOffFixture(cluster, dir)) {
      List<Node> harmed = homesOfTheFeed(cluster);
      Node first = harmed.getFirst();
      Node other = harmed.getLast();
      String id = storiesOn(cluster, first).findFirst().orElseThrow();
      String release = desk.sign(first, id, release(desk.write(id, "Libel", Map.of())));
      eventually(() -> assertThat(cluster.localText(other, id).body()).isEqualTo("Libel"));
      cluster.kill(harmed);
      cluster.copyData(first, dir.resolve("disk"));
      loseTwoDisksAndRecover(cluster, harmed);
      desk.poll(other);
      List<Node> down =
          cluster.nodes().stream().filter(it -> !harmed.contains(it)).limit(2).toList();
      cluster.kill(down);

      cluster.kill(first);
      cluster.restoreData(first, dir.resolve("disk"));
      cluster.start(first);
      String inventory = "/api/backup/shards/" + Shards.DEFAULT.of(id);
      eventually(
          () -> assertThat(cluster.get(other, inventory).join().body()).contains("being checked"));
      assertThat(desk.statusOfText(other, id, release)).as("words, meanwhile").isEqualTo(503);
      String kill = desk.sign(other, id, request("kill").put("follows", release));

      var got = new ArrayList<JsonNode>();
      assertThat(desk.readToEnd(other, got)).as("delayed items").isPositive();
      assertThat(ids(got)).containsExactly(kill);
      down.forEach(cluster::start);
      assertThat(ids(desk.pollPastRepair(other))).contains(release, kill);
    }
  }

  /// The rest of the data folder stays, and hears of the rebuild.
  @Test
  @Tag("timed")
  void soDoesOneThatComesBackWithOnlyTheStore(@TempDir Path dir) {
    try (var cluster = LocalCluster.brief(3).start();
        var desk = new SignOffFixture(cluster, dir)) {
      Node first = cluster.nodes().getFirst();
      String release = desk.sign(first, "libel", release(desk.write("libel", "Libel", Map.of())));
      cluster.kill(cluster.nodes().getLast());
      String kill = desk.sign(first, "libel", request("kill").put("follows", release));
      cluster.kill(first);
      cluster.copyData(first, dir.resolve("disk"));
      loseTwoDisksAndRecover(cluster, cluster.nodes());
      Story result = desk.write("result", "Result", Map.of("byline", "x".repeat(9_000)));
      for (int i = 0; i < MORE_THAN_A_HEAVY_VOLUME; i++) {
        desk.sign(first, "result", release(result).put("reason", "take " + i));
      }
      desk.poll(first);

      cluster.kill(first);
      Folders.replace(first.data().resolve("store"), dir.resolve("disk/store"));
      cluster.start(first);

      eventually(() -> assertThat(ids(desk.signOffs(first, "libel"))).contains(kill));
      assertThat(ids(desk.pollPastRepair(first))).as("what the customer got").contains(kill);
    }
  }

  @Test
  @Tag("timed")
  void whatWasKilledOrWentOutOnTheLostDisksIsHeldAndOnlyTheFirstIsCalledWithdrawn(
      @TempDir Path dir) {
    try (var cluster = LocalCluster.brief(3).start();
        var desk = new SignOffFixture(cluster, dir)) {
      Node first = cluster.nodes().getFirst();
      Node last = cluster.nodes().getLast();
      // With a home down, whatever is saved is on the disk that survives.
      cluster.kill(first);
      var farOff = Map.of("embargo", Instant.now().plusSeconds(3_600).toString());
      String hoax = desk.sign(last, "hoax", release(desk.write("hoax", "Dead", farOff)));
      var soon = Map.of("embargo", Instant.now().plusSeconds(5).toString());
      String rates = desk.sign(last, "rates", release(desk.write("rates", "Up", soon)));
      cluster.start(first);
      cluster.awaitReady();
      cluster.kill(last);
      desk.sign(first, "hoax", request("kill").put("follows", hoax));
      eventually(() -> assertThat(ids(desk.poll(first))).contains(rates));
      loseTwoDisksAndRecover(cluster, cluster.nodes());

      String kill = desk.sign(first, "rates", request("kill").put("follows", rates));

      assertThat(ids(desk.poll(first))).contains(kill).doesNotContain(hoax);
      assertThat(desk.signOffs(first, "rates")).noneMatch(it -> it.get("withdrawn").asBoolean());
      assertThat(desk.get(first, "/api/stories/hoax/sign-offs").body())
          .contains("\"state\":\"held\"", "\"withdrawn\":true");
    }
  }

  private static void loseTwoDisks(LocalCluster cluster, List<Node> triple) {
    List<Node> lost = triple.subList(0, 2);
    cluster.kill(lost);
    lost.forEach(cluster::wipe);
    triple.forEach(cluster::start);
    triple.forEach(cluster::awaitReady);
  }

  private static void loseTwoDisksAndRecover(LocalCluster cluster, List<Node> triple) {
    loseTwoDisks(cluster, triple);
    // The command skips the shards of a node that is too slow to answer it.
    eventually(() ->
        assertThat(
                Launcher.run(
                        "cluster", "recover", "--keep-tokens", "--dir", cluster.dir().toString())
                    .status())
            .isZero());
    cluster.confirm();
  }

  static List<Node> homesOfTheFeed(LocalCluster cluster) {
    return homesOf(cluster, "_wire.0");
  }

  static List<Node> homesOf(LocalCluster cluster, String internalStory) {
    int shard = Shards.DEFAULT.of(internalStory);
    return cluster.homes(
        names().filter(it -> Shards.DEFAULT.of(it) == shard).findFirst().orElseThrow());
  }

  static Stream<String> storiesOn(LocalCluster cluster, Node home) {
    return names().filter(it -> cluster.homes(it).contains(home));
  }

  private static Stream<String> names() {
    return IntStream.range(0, 100_000).mapToObj(i -> "story-" + i);
  }
}
