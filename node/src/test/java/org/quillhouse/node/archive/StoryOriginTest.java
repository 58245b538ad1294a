package org.quillhouse.node.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.net.peer.GossipMap;

final class StoryOriginTest {
  @Test
  void aStoryKeepsItsWireItemsThoughTheNodeThatArchivedItMissedTheFirstArchiving(@TempDir Path data)
      throws IOException {
    var merged = new HashMap<>(new Succession("budget", "budget.2", "budget", 10).asOrder());
    merged.putAll(new Succession("budget.2", "budget.3", "budget.2", 20).asOrder());
    GossipMap.write(data, merged);
    var orders = new GossipMap("n1", data, () -> {}, _ -> {});
    orders.load();

    assertThat(new ArchivedStories(orders).originOf("budget.3")).isEqualTo("budget");
  }
}
