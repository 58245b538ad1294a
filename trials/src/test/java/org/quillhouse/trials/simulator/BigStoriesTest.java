package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.ReadResult;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// Promise 7 when more big stories are open than fit in a node's memory. About 12 of these do.
class BigStoriesTest {
  private static final String TEXT = "The jury is out. ".repeat(40_000);
  private static final long HEAP_BYTES = 24 << 20;

  @Test
  void keysGoAheadOfStoriesInWhichNobodyTypes() {
    var cluster = new UncheckedCluster(3, HEAP_BYTES);
    List<OpenStory> stories = write(cluster, 18, false);
    cluster.pass(10_000);

    stories.forEach(story -> story.insert(0, "x"));

    assertThat(cluster.millisUntil(() -> stories.stream().allMatch(it -> it.unsaved() == 0)))
        .isLessThan(5_000);
  }

  @Test
  void storiesThatAreOnlyWatchedDoNotKeepEvictingEachOther() {
    var cluster = new UncheckedCluster(3, HEAP_BYTES);
    write(cluster, 18, false);
    cluster.pass(30_000);
    int before = cluster.servers.getFirst().diskReads;

    cluster.pass(60_000);

    // Ranks are drawn twice in this time, and a load may be begun a few times before it has room.
    assertThat(cluster.servers.getFirst().diskReads - before).isLessThan(100);
  }

  @Test
  void aWatcherOnAGuestSeesAKeyInAStoryThatWasEvicted() {
    var cluster = new UncheckedCluster(4, HEAP_BYTES);
    List<OpenStory> stories = write(cluster, 20, true);
    var watched = new ArrayList<OpenStory>();
    for (OpenStory story : stories) {
      Server guest =
          cluster.servers.stream().filter(it -> !it.isHomeOf(story.id())).findAny().orElseThrow();
      watched.add(cluster.laptop("watcher-" + story.id(), guest, true).open(story.id()));
    }
    cluster.pass(10_000);

    for (int i = 0; i < stories.size(); i++) {
      stories.get(i).insert(0, "x");
      OpenStory copy = watched.get(i);
      assertThat(cluster.millisUntil(() -> copy.replica().length() > TEXT.length()))
          .isLessThan(5_000);
      cluster.pass(500);
    }
  }

  @Test
  void aReaderWhoOpensEverythingKeepsNobodyFromSavingOrReading() {
    var cluster = new UncheckedCluster(3, HEAP_BYTES);
    List<OpenStory> stories = write(cluster, 50, true);
    stories.subList(10, 50).forEach(OpenStory::close);
    for (Server server : cluster.servers) {
      Laptop reader = cluster.laptop("reader", server, true);
      IntStream.range(10, 50).forEach(i -> reader.machine.open("s" + i, _ -> {}, _ -> {}));
    }
    cluster.pass(3_000);

    for (OpenStory story : stories.subList(0, 5)) {
      story.insert(0, "x");
      assertThat(cluster.millisUntil(() -> story.unsaved() == 0)).isLessThan(5_000);
    }
    for (OpenStory story : stories.subList(5, 10)) {
      var answers = new ArrayList<ReadResult<List<byte[]>>>();
      cluster.servers.getFirst().node.read(story.id(), answers::add);
      cluster.millisUntil(() -> !answers.isEmpty());
      assertThat(answers.getFirst()).isInstanceOf(ReadResult.Found.class);
    }
  }

  /// Each story has a writer of its own, who keeps it open.
  private static List<OpenStory> write(UncheckedCluster cluster, int count, boolean only) {
    var stories = new ArrayList<OpenStory>();
    for (int i = 0; i < count; i++) {
      Server server = cluster.servers.get(i % cluster.servers.size());
      OpenStory story = cluster.laptop("u" + i, server, only).open("s" + i);
      story.insert(0, TEXT);
      cluster.millisUntil(() -> story.unsaved() == 0);
      cluster.pass(1_500);
      stories.add(story);
    }
    return stories;
  }
}
