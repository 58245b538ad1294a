package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.cluster.LocalCluster;

@Timeout(300)
final class ManyArchivingsTest {
  @Test
  void archiveDoesNotEndAtAThousandStories() throws IOException {
    try (var cluster = LocalCluster.brief(3).initOptions("--shards", "16").init()) {
      for (var node : cluster.nodes()) {
        GossipMap.write(node.data(), ordersFor(1_000, "budget"));
        cluster.start(node);
      }
      cluster.awaitReady();
      var eve = new ApiUser(cluster, cluster.node("n1"), cluster.token("eve", "editor"));
      eve.json("PUT", "/stories/trial/text", "The witness.");

      ApiUser.command(cluster, "archive", "trial");

      assertThat(eve.status("/stories/trial/text")).isEqualTo(403);
    }
  }

  @Test
  @KnownBug("nodes refuse another archiving")
  void norOnceTheirIdsFillEightMegabytes(@TempDir Path data) throws IOException {
    GossipMap.write(data, ordersFor(12_000, "b".repeat(116)));
    var orders = new GossipMap("n1", data, () -> {}, _ -> {});
    orders.load();

    assertThat(orders.isHalfFull()).as("nodes refuse another archiving").isFalse();
  }

  static Map<String, GossipMap.Entry> ordersFor(int archivings, String stem) {
    var orders = new HashMap<String, GossipMap.Entry>();
    for (int number = 0; number < archivings; number++) {
      String story = stem + number;
      orders.putAll(
          new ArchivedStories.Succession(story, story + ".2", story, 1, story, false).asOrder());
    }
    return orders;
  }
}
