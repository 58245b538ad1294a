package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// Which nodes leave their laptops' messages waiting for a hold or a kill, and for how long.
class RightOfWayTest {
  private final UncheckedCluster cluster = new UncheckedCluster(3, 512 << 20);
  private final Server asker = cluster.servers.get(0);
  private final Server overloaded = cluster.servers.get(1);

  @Test
  void onlyOverloadedNodesYieldAndOnlyUntilTheLastHoldIsDone() {
    overload(asker);
    overload(overloaded);

    assertThat(yieldingAfterAsking(2)).containsExactly(asker, overloaded);
    assertThat(yieldingAfterAsking(1)).containsExactly(asker, overloaded);
    assertThat(yieldingAfterAsking(0)).isEmpty();
  }

  @Test
  void anAskerThatDiesStopsTheTypingForASecondAtMost() {
    overload(overloaded);
    assertThat(yieldingAfterAsking(1)).containsExactly(overloaded);

    asker.process().end();
    cluster.pass(1_000);

    assertThat(overloaded.isYielding).isFalse();
  }

  @Test
  void aFloodOfHoldsLeavesTheTypistsMostOfTheTime() {
    overload(overloaded);
    int yieldedMillis = 0;

    for (int millis = 0; millis < 20_000; millis++) {
      if (millis % 100 == 0) {
        asker.node.askForWay(16);
      }
      if (!overloaded.isYielding) {
        overloaded.node.onQueueingDelay(600);
      }
      cluster.pass(1);
      yieldedMillis += overloaded.isYielding ? 1 : 0;
    }

    assertThat(yieldedMillis).isBetween(2_000, 3_000);
  }

  private void overload(Server server) {
    for (int millis = 0; millis < 1_000; millis += 10) {
      server.node.onQueueingDelay(600);
      cluster.pass(10);
    }
  }

  private List<Server> yieldingAfterAsking(int underWay) {
    asker.node.askForWay(underWay);
    cluster.pass(5);
    return cluster.servers.stream().filter(server -> server.isYielding).toList();
  }
}
