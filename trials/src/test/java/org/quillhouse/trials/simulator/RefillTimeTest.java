package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.cluster.ShardStatus;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// Promise 7 for a node that has lost its disk, or has been away.
class RefillTimeTest {
  private static final int LAPTOPS = 12;

  @Test
  void anEmptyDiskIsRefilledWithinFiveSeconds() {
    assertThat(millisToRefill(500, 10, 0))
        .as("the milliseconds until the empty disk has 6,000 one-line stories")
        .isLessThan(5_000);
  }

  /// On a busy machine, each read or write waits for several threads to get a turn.
  @Test
  void aFewHundredStoriesAreRefilledWithinFiveSecondsThoughEachStepIsSlow() {
    assertThat(millisToRefill(50, 50, 0))
        .as("the milliseconds until the empty disk has 600 one-line stories")
        .isLessThan(5_000);
  }

  /// After a blackout on full processors, a range took half a second from asking until written.
  @Test
  void soAreAFewHundredThatAreSpreadOverHundredsOfShards() {
    var cluster = new UncheckedCluster(3, 512 << 20, 1, new Shards(512));
    write(cluster, 50, cluster.servers);
    cluster.pass(30_000);
    cluster.diskMillis = 100;
    cluster.bulkReadMillis = 100;
    cluster.delayBetweenServers(100);

    Node node = cluster.wipe(cluster.servers.get(1)).node;

    assertThat(cluster.millisUntil(() -> node.isReady() && node.meter(Meter.SHARDS_VOUCHED) == 512))
        .as("the milliseconds until the empty disk has 512 small shards")
        .isLessThan(5_000);
  }

  /// A busy machine took 0.6 ms for each of 10,000. Here stories are fewer and cost more, so that
  /// the test is quick.
  @Test
  void aDiskIsRefilledWithinFiveSecondsThoughItsProcessorIsSlow() {
    assertThat(millisToRefill(50, 10, 10_000))
        .as("the milliseconds until a slow processor has copied 600 stories")
        .isLessThan(5_000);
  }

  @Test
  void aRestartedHomeCatchesUpWithinFiveSeconds() {
    assertThat(millisToCatchUpAfterARestart(0)).isLessThan(5_000);
  }

  @Test
  void aRestartedHomeCatchesUpWithinFiveSecondsThoughItsProcessorIsSlow() {
    assertThat(millisToCatchUpAfterARestart(10_000))
        .as("the milliseconds until a slow processor has caught up with 600 stories")
        .isLessThan(5_000);
  }

  /// The stories were in use a moment ago, and so have logs.
  private static int millisToCatchUpAfterARestart(int microsForAStory) {
    var cluster = new UncheckedCluster(3, 512 << 20);
    Server away = cluster.servers.getLast();
    cluster.cutOff(away);
    write(cluster, 50, cluster.servers.subList(0, 2));

    Server restarted = cluster.restart(away);
    restarted.chargeForEach(Meter.STORIES_REPAIRED_TOTAL, microsForAStory);
    restarted.chargeForEach(Meter.RANGE_STORIES_TOTAL, microsForAStory / 10);

    return cluster.millisUntil(
        () -> restarted.node.meter(Meter.SHARDS_VOUCHED) == UncheckedCluster.SHARDS.count());
  }

  private static void write(UncheckedCluster cluster, int storiesEach, List<Server> through) {
    for (int i = 0; i < LAPTOPS; i++) {
      Laptop laptop = cluster.laptop("u" + i, through.get(i % through.size()), true);
      var stories = new ArrayList<OpenStory>();
      for (int j = 0; j < storiesEach; j++) {
        laptop.machine.open("s" + i + "-" + j, stories::add, _ -> {});
      }
      cluster.millisUntil(() -> stories.size() == storiesEach);
      stories.forEach(story -> story.insert(0, "Guilty."));
      cluster.millisUntil(() -> stories.stream().allMatch(story -> story.unsaved() == 0));
      laptop.machine.stop(() -> {});
    }
  }

  private static int millisToRefill(int storiesEach, int diskMillis, int microsForAStory) {
    var cluster = new UncheckedCluster(3, 512 << 20);
    cluster.diskMillis = diskMillis;
    write(cluster, storiesEach, cluster.servers);
    cluster.pass(30_000);

    Server wiped = cluster.wipe(cluster.servers.get(1));
    wiped.chargeForEach(Meter.STORIES_REPAIRED_TOTAL, microsForAStory);
    // By the CPU time of all of a real node's threads, as if there were only one.
    wiped.chargeForEach(Meter.RANGE_STORIES_TOTAL, microsForAStory / 10);
    Node node = wiped.node;

    return cluster.millisUntil(
        () -> node.isReady() && node.shards().stream().allMatch(ShardStatus::vouches));
  }
}
