package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// Three homes share a story. Messages wait 300 ms on the first, whatever gap its laptops leave.
class SlowNodeGapTest {
  private static final int WAIT_MILLIS = 300;
  private static final int LONGEST_GAP_MILLIS = 1_500;

  private final UncheckedCluster cluster = new UncheckedCluster(3, 64 << 20);
  private final Server slow = cluster.servers.getFirst();

  @Test
  void itsLaptopsAreNotHeldBackForKeysThatAreTypedElsewhere() {
    assertThat(gapMillis(2, List.of(slow))).isBetween(1L, 4L * WAIT_MILLIS);
  }

  @Test
  void theyAreIfTheyTypeMuchOfItsWork() {
    assertThat(gapMillis(20, List.of(slow))).isEqualTo(LONGEST_GAP_MILLIS);
  }

  @Test
  void andIfTheOtherNodesMustSlowDownToo() {
    assertThat(gapMillis(2, cluster.servers)).isEqualTo(LONGEST_GAP_MILLIS);
  }

  /// Each other node has ten typists.
  private long gapMillis(int typistsOnTheSlowNode, List<Server> waiting) {
    var typists = new ArrayList<OpenStory>();
    for (Server server : cluster.servers) {
      for (int i = server == slow ? typistsOnTheSlowNode : 10; i > 0; i--) {
        typists.add(cluster.laptop("u" + typists.size(), server, true).open("count"));
      }
    }
    cluster.pass(15_000);
    for (int step = 0; step < 1_000; step++) {
      waiting.forEach(it -> it.node.onQueueingDelay(WAIT_MILLIS));
      typists.get(step % typists.size()).insert(0, "x");
      cluster.pass(10);
    }
    return slow.node.meter(Meter.OFFER_GAP_MILLIS);
  }
}
