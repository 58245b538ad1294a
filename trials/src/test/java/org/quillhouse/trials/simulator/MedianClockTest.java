package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.node.cluster.ClusterTime;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// Embargoes end by the median of the nodes' clocks (promise 19).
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

  @ParameterizedTest
  @ValueSource(ints = {300, 2_600, 60_000})
  void aMachineThatWakesWithHalfTheNodesOutOfReachDoesNotGoByTheirOldReadings(int sleepMillis) {
    var cluster = sixWithHalfOutOfReach();
    Server server = cluster.servers.getFirst();

    server.process().pause();
    cluster.pass(sleepMillis);
    server.process().wakeUp(sleepMillis);

    assertThat(lagAsARequestFindsIt(cluster, server)).isBetween(0L, 20L);
  }

  @Test
  void aClockThatIsSetForwardCostsNoOtherNodeItsVote() {
    var cluster = sixWithHalfOutOfReach();

    cluster.servers.subList(0, 3).forEach(it -> it.process().host.clockErrorMillis += 3_600_000);

    assertThat(lagAsARequestFindsIt(cluster, cluster.servers.getFirst())).isBetween(0L, 20L);
  }

  @Test
  void aNodeThatRestartsWithAFastClockDoesNotGoByThatAlone() {
    var cluster = new UncheckedCluster(6, 64 << 20);
    cluster.servers.getFirst().host.clockErrorMillis += 7_200_000;

    Server server = cluster.restart(cluster.servers.getFirst());

    assertThat(lagAsARequestFindsIt(cluster, server)).isBetween(0L, 20L);
  }

  @Test
  void aNodeWhoseFellowsAreOutOfReachAsksAnotherRackAndNotItsOwn() {
    var cluster = new UncheckedCluster(12, 64 << 20);
    cluster.pass(5_000);
    Server server = cluster.servers.getFirst();
    cluster.servers.stream()
        .filter(it -> !it.equals(cluster.servers.get(8)))
        .filter(it -> !it.member.rack().equals(server.member.rack()))
        .forEach(cluster::cutOff);
    cluster.pass(10_000);

    for (int turn = 0; turn < 10; turn++) {
      long askedMillis = server.process().nowMillis();
      server.node.checkClocks();
      cluster.pass(30);
      assertThat(server.node.clusterTime().isReadSince(askedMillis)).isTrue();
    }
  }

  private static UncheckedCluster sixWithHalfOutOfReach() {
    var cluster = new UncheckedCluster(6, 64 << 20);
    cluster.pass(5_000);
    cluster.servers.subList(3, 6).forEach(cluster::cutOff);
    return cluster;
  }

  private static long lagAsARequestFindsIt(UncheckedCluster cluster, Server server) {
    ClusterTime time = server.node.clusterTime();
    long wokeMillis = server.node.freshness().awakeSinceMillis();
    assertThat(time.isReadSince(wokeMillis)).isFalse();
    int waitedMillis =
        cluster.millisUntil(() -> {
          server.node.checkClocks();
          return time.isReadSince(wokeMillis);
        });
    assertThat(waitedMillis).isLessThan(1_000);
    return cluster.servers.getLast().process().epochMillis() - time.earliest();
  }
}
