package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.ArchivingLists;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.config.ChecksummedJson;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.disk.FileTrees;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.sync.Shards;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;

/// With these ids, 0.3.0 refused another archiving after 11,000, and no message could carry 25,000.
@Timeout(400)
final class ManyArchivingsTest {
  private static final int MANY = 30_000;
  private static final String STEM = "b".repeat(116);

  record OrdersFile(Map<String, GossipMap.Entry> orders) {}

  @TempDir Path dir;

  @Test
  void aNodeThatLacksTheFileOfAnArchivingNeverOpensItsStory() throws IOException {
    try (var site = LostSiteTest.small().start()) {
      Node n1 = site.node("n1");
      Node n2 = site.node("n2");
      Node n3 = site.node("n3");
      String token = site.token("eve", "editor");
      new ApiUser(site, n3, token).json("PUT", "/stories/trial/text", "The witness.");
      site.kill(n3);
      String successor = ApiUser.command(site, "archive", "trial").strip();
      site.kill(List.of(n1, n2));
      for (Node node : List.of(n1, n2)) {
        Path file = node.data().resolve("orders.json");
        var orders = new HashMap<>(ChecksummedJson.read(file, OrdersFile.class).orders());
        orders.putAll(ordersFor(MANY, STEM));
        ChecksummedJson.write(file, new OrdersFile(orders));
      }

      site.nodes().forEach(site::start);
      assertThatItIsClosed(new ApiUser(site, n3, token), successor);
      assertThat(n1.data().resolve("orders.json")).content().doesNotContain("trial");
      site.awaitReady();

      site.kill(n2);
      site.wipe(n2);
      site.start(n2);
      assertThatItIsClosed(new ApiUser(site, n2, token), successor);

      site.kill(n1);
      FileTrees.delete(n1.data().resolve("archivings"));
      FileTrees.delete(n1.data().resolve("archivings-copy"));
      site.start(n1);
      assertThatItIsClosed(new ApiUser(site, n1, token), successor);
    }
  }

  @Test
  void archiveGoesOnAndTheFollowerAndARestoreKeepEveryArchiving() throws IOException {
    Path followed = dir.resolve("followed");
    String successor;
    try (var site = LostSiteTest.small().init()) {
      for (Node node : site.nodes()) {
        GossipMap.write(node.data(), ordersFor(MANY, STEM));
        site.start(node);
      }
      site.awaitReady();
      var eve = new ApiUser(site, site.node("n1"), site.token("eve", "editor"));
      eve.json("PUT", "/stories/trial/text", "The witness.");
      Process follower = LostSiteTest.follow(site, followed);
      try {
        LostSiteTest.awaitFollower(site);
        successor = ApiUser.command(site, "archive", "trial").strip();
        assertThatItIsClosed(eve, successor);
        LostSiteTest.awaitFollower(site);
      } finally {
        Launcher.kill(follower);
      }
      // Only the follower's folder is left to say so.
      Files.move(site.dir().resolve("archivings"), dir.resolve("records"));

      try (var restored = LostSiteTest.small().init()) {
        restored.restore(followed).orThrow();
        restored.nodes().forEach(restored::start);
        restored.awaitReady();
        restored.confirm();

        assertThatItIsClosed(
            new ApiUser(restored, restored.node("n2"), restored.token("eve", "editor")), successor);
        try (var admin = new AdminClient(new ClusterFolder(restored.dir()))) {
          assertThat(new ArchivingLists(admin).all().orElseThrow().size()).isEqualTo(MANY + 1);
        }
      }
    }
  }

  /// The very first answer that is not "not now" must be a refusal.
  private static void assertThatItIsClosed(ApiUser eve, String successor) {
    assertThat(eve.status("/stories/trial/text")).isEqualTo(403);
    assertThat(eve.send("PUT", "/stories/trial/headline", "Named").status()).isEqualTo(403);
    assertThat(eve.send("GET", "/stories/" + successor + "/text", "").body())
        .isEqualTo("The witness.");
    eventually(() -> {
      var page = eve.json("/stories?count=true");
      assertThat(page.get("stories").findValuesAsString("id")).containsExactly(successor);
      assertThat(page.get("count").asInt()).isEqualTo(1);
    });
  }

  /// Each story is carried on by the next of these ids that has its position.
  static Map<String, GossipMap.Entry> ordersFor(int archivings, String stem) {
    var orders = new HashMap<String, GossipMap.Entry>();
    var unpaired = new HashMap<Integer, String>();
    for (int number = 0, left = archivings; left > 0; number++) {
      String id = stem + number;
      String story = unpaired.remove(Shards.positionOf(id));
      if (story == null) {
        unpaired.put(Shards.positionOf(id), id);
      } else {
        orders.putAll(new Succession(story, id, story, 1, story, false).asOrder());
        left--;
      }
    }
    return orders;
  }
}
