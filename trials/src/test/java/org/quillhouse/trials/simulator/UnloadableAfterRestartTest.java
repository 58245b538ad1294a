package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;

/// All three homes restart with a heap that is too small for one story. Its shard must come into
/// sync all the same, or its other stories get 503, and `archive` finds no disk to read it from.
class UnloadableAfterRestartTest {
  private static final String PASTE = "The jury is out. ".repeat(40_000);

  private final UncheckedCluster cluster = new UncheckedCluster(3, 64 << 20);
  private final OpenStory story =
      cluster.laptop("ana", cluster.servers.getFirst(), true).open("live");

  @Test
  void theShardComesIntoSyncIfItsHomesHaveTheSameEdits() {
    paste(8);
    cluster.pass(2_000);

    assertThatAllHomesAreInSyncAfterARestartWithASmallHeap();
  }

  @Test
  void theShardComesIntoSyncThoughOneHomeLacksTheLastPaste() {
    paste(7);
    Runnable mend = cluster.cutOff(cluster.servers.getLast());
    paste(1);
    mend.run();

    assertThatAllHomesAreInSyncAfterARestartWithASmallHeap();
  }

  private void paste(int times) {
    for (int i = 0; i < times; i++) {
      story.insert(0, PASTE);
      cluster.millisUntil(() -> story.unsaved() == 0);
    }
  }

  private void assertThatAllHomesAreInSyncAfterARestartWithASmallHeap() {
    story.close();
    cluster.heapBytes = 4 << 20;
    List.copyOf(cluster.servers).forEach(cluster::restart);
    cluster.pass(30_000);

    long inSync =
        cluster.servers.stream()
            .filter(it -> it.node.meter(Meter.SHARDS_VOUCHED) == it.node.meter(Meter.SHARDS_HOME))
            .count();
    assertThat(inSync).as("homes that are in sync for every shard").isEqualTo(3);
  }
}
