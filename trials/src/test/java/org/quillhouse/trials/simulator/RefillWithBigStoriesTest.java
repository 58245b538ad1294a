package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.cluster.ShardStatus;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// An empty disk copies few big stories at a time, and many small ones. About 12 big ones fit in a
/// node's memory.
class RefillWithBigStoriesTest {
  private static final String TEXT = "x".repeat(1_500_000);
  private static final long HEAP_BYTES = 96 << 20;
  private static final int STORIES = 40;

  @Test
  void sourcesDoNotKeepReadingStoriesThatThereIsNoRoomToCopy() {
    UncheckedCluster cluster = slowClusterWithBigStories();
    Server source = cluster.servers.get(2);
    int before = source.diskReads;

    Server wiped = cluster.wipe(cluster.servers.get(1));
    wiped.chargeForEachEdit(40_000);
    millisToRefill(cluster, wiped);

    // Each story takes one read to list it, and one to load it.
    assertThat(source.diskReads - before).as("a source's reads").isLessThan(4 * STORIES);
  }

  /// A download that changes its source takes no pages, and is packed again afterwards.
  @Test
  void aStoryThatMustLeaveMemoryIsNotWrittenAsOneValue() {
    UncheckedCluster cluster = slowClusterWithBigStories();

    Server wiped = cluster.wipe(cluster.servers.get(1));
    wiped.chargeForEachEdit(40_000);
    millisToRefill(cluster, wiped);

    assertThat(wiped.largestValueWritten).as("the largest value's bytes").isLessThan(256 << 10);
  }

  @Test
  void fewBigStoriesAreQueuedAtATime() {
    UncheckedCluster cluster = slowClusterWithBigStories();

    Server wiped = cluster.wipe(cluster.servers.get(1));

    for (int millis = 0; millis < 3_000; millis += 10) {
      cluster.pass(10);
      assertThat(wiped.node.meter(Meter.REPAIRS_WAITING)).isLessThan(STORIES / 2);
    }
  }

  @Test
  void aFewBigStoriesThatAreOpenDoNotHoldUpHundredsOfSmallOnes() {
    var cluster = new UncheckedCluster(3, HEAP_BYTES);
    for (int i = 0; i < 12; i++) {
      writeSmallStories(cluster, "u" + i, 50);
    }
    for (int i = 0; i < 8; i++) {
      writeBigStory(cluster, cluster.servers.get(1), i);
    }
    cluster.pass(30_000);
    cluster.diskMillis = 50;
    cluster.delayBetweenServers(30);
    for (int source : new int[] {0, 2}) {
      cluster.restart(cluster.servers.get(source));
      cluster.pass(3_000);
    }

    assertThat(millisToRefill(cluster, cluster.wipe(cluster.servers.get(1))))
        .as("the milliseconds until the empty disk has 600 small stories and 8 big ones")
        .isLessThan(5_000);
  }

  private static UncheckedCluster slowClusterWithBigStories() {
    var cluster = new UncheckedCluster(4, HEAP_BYTES);
    for (int i = 0; i < STORIES; i++) {
      writeBigStory(cluster, cluster.servers.getFirst(), i).machine.stop(() -> {});
    }
    cluster.pass(3_000);
    cluster.diskMillis = 50;
    cluster.delayBetweenServers(20);
    return cluster;
  }

  private static int millisToRefill(UncheckedCluster cluster, Server wiped) {
    return cluster.millisUntil(
        () -> wiped.node.isReady() && wiped.node.shards().stream().allMatch(ShardStatus::vouches));
  }

  private static Laptop writeBigStory(UncheckedCluster cluster, Server server, int number) {
    Laptop laptop = cluster.laptop("writer" + number, server, true);
    OpenStory story = laptop.open("archive" + number);
    story.insert(0, TEXT);
    cluster.millisUntil(() -> story.unsaved() == 0);
    cluster.pass(1_500);
    return laptop;
  }

  private static void writeSmallStories(UncheckedCluster cluster, String user, int count) {
    Laptop laptop = cluster.laptop(user, cluster.servers.getFirst(), true);
    var stories = new ArrayList<OpenStory>();
    for (int i = 0; i < count; i++) {
      laptop.machine.open(user + "-" + i, stories::add, _ -> {});
    }
    cluster.millisUntil(() -> stories.size() == count);
    stories.forEach(story -> story.insert(0, "Guilty."));
    cluster.millisUntil(() -> stories.stream().allMatch(story -> story.unsaved() == 0));
    laptop.machine.stop(() -> {});
  }
}
