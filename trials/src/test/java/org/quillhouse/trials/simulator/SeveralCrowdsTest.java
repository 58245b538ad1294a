package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;

/// Three nodes serve two stories, each with 270 laptops.
class SeveralCrowdsTest {
  private static final int LAPTOPS = 270;
  private static final int KEY_EVERY_MILLIS = 4;

  private final UncheckedCluster cluster = new UncheckedCluster(3, 512 << 20);
  private final List<OpenStory> count = seat("count");
  private final List<OpenStory> verdict = seat("verdict");

  @Test
  void readersGetTwentyBatchesASecondOnlyWhileBothCrowdsAreBusy() {
    // The nodes must first count the laptops.
    cluster.pass(10_000);

    long alone = batchesForEachReader(List.of(count));
    long together = batchesForEachReader(List.of(count, verdict));
    long aloneAgain = batchesForEachReader(List.of(verdict));

    assertThat(together).isBetween(19L, 21L);
    assertThat(List.of(alone, aloneAgain)).allMatch(batches -> batches > 100);
  }

  /// Types for half a second, and then for the second that is counted.
  private long batchesForEachReader(List<List<OpenStory>> crowds) {
    type(crowds, 500);
    long before = deliveries();
    type(crowds, 1_000);
    long batches = (deliveries() - before) / LAPTOPS / crowds.size();

    cluster.pass(75);
    for (List<OpenStory> crowd : crowds) {
      String text = crowd.getFirst().replica().text();
      assertThat(crowd).allMatch(screen -> screen.replica().text().equals(text));
    }
    return batches;
  }

  private void type(List<List<OpenStory>> crowds, int millis) {
    for (int key = 0; key < millis / KEY_EVERY_MILLIS; key++) {
      for (List<OpenStory> crowd : crowds) {
        crowd.get(key % 30).insert(0, "x");
      }
      cluster.pass(KEY_EVERY_MILLIS);
    }
  }

  private long deliveries() {
    return cluster.servers.stream().mapToLong(it -> it.node.meter(Meter.DELIVERIES_TOTAL)).sum();
  }

  private List<OpenStory> seat(String story) {
    var screens = new ArrayList<OpenStory>();
    for (int i = 0; i < LAPTOPS; i++) {
      screens.add(cluster.laptop(story + i, cluster.servers.get(i % 3), true).open(story));
    }
    return screens;
  }
}
