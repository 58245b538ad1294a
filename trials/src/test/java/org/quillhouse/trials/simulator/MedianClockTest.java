package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.cluster.ClusterTime;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// Embargoes end by the median of the nodes' clocks (promise 19). Here all clocks are right.
class MedianClockTest {
  @Test
  void aNodeThatSeldomGetsAProcessorIsNeverEarlyAndKnowsHowLateItMayBe() {
    var cluster = new UncheckedCluster(3, 64 << 20);
    cluster.delayBetweenServers(2);
    Server server = cluster.servers.getFirst();
    ClusterTime time = server.node.clusterTime();
    long worstLagMillis = 0;

    for (int turn = 0; turn < 100; turn++) {
      server.process().pause();
      cluster.pass(150);
      server.process().resume();
      cluster.pass(1);

      long lagMillis = server.process().epochMillis() - time.earliest();
      assertThat(lagMillis).isBetween(0L, time.maxLagMillis());
      worstLagMillis = Math.max(worstLagMillis, lagMillis);
    }

    assertThat(worstLagMillis).as("readings waited in its sockets").isGreaterThan(100);
    cluster.pass(2_000);
    assertThat(time.maxLagMillis()).isLessThan(10);
  }
}
