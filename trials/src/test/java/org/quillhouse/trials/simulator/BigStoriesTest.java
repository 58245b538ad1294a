package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.trials.KnownBug;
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

  /// It takes over an eighth of the heap, and each home loads it only when the first has.
  @ParameterizedTest
  @ValueSource(ints = {1_400, 2_700})
  void aClosedStoryThatLoadsSlowlyIsReadByACallerWhoTriesAgain(int diskMillis) {
    var cluster = new UncheckedCluster(3, HEAP_BYTES);
    Server server = cluster.servers.getFirst();
    OpenStory story = cluster.laptop("ana", server, true).open("long");
    for (int paste = 0; paste < 6; paste++) {
      story.insert(0, TEXT);
      cluster.millisUntil(() -> story.unsaved() == 0);
    }
    story.close();
    cluster.pass(30_000);
    cluster.diskMillis = diskMillis;

    var answers = new ArrayList<ReadResult<TextSnapshot>>();
    for (int attempt = 0; attempt < 4; attempt++) {
      int before = answers.size();
      server.node.reads().readTextFor("ben", "long", answers::add);
      cluster.millisUntil(() -> answers.size() > before);
      cluster.pass(1_100);
    }

    assertThat(answers).anyMatch(ReadResult.Found.class::isInstance);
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

  @Test
  void aFloodOfReadsKeepsNobodyFromSaving() {
    var cluster = new UncheckedCluster(3, HEAP_BYTES);
    List<OpenStory> stories = write(cluster, 40, true);
    stories.subList(8, 40).forEach(OpenStory::close);
    var flood = new ReadFlood(cluster, stories.subList(8, 40));
    flood.lastUntil(() -> false);

    for (OpenStory story : stories.subList(0, 8)) {
      story.insert(0, "x");
      flood.lastUntil(() -> story.unsaved() == 0);
      assertThat(story.unsaved()).isZero();
    }
  }

  /// With six nodes, half of the reads are on guests.
  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void aFloodOfReadsKeepsNobodyElseFromReading(int nodes) {
    var cluster = new UncheckedCluster(nodes, HEAP_BYTES);
    List<OpenStory> stories = write(cluster, 40, true);
    stories.forEach(OpenStory::close);
    var flood = new ReadFlood(cluster, stories.subList(8, 40));
    flood.lastUntil(() -> false);

    var answers = new ArrayList<ReadResult<TextSnapshot>>();
    stories
        .subList(0, 8)
        .forEach(it ->
            cluster.servers.getFirst().node.reads().readTextFor("ana", it.id(), answers::add));
    flood.lastUntil(() -> answers.size() == 8);

    assertThat(answers).as("the colleague's reads").allMatch(ReadResult.Found.class::isInstance);
  }

  /// The stories are so large that these few fill the memory.
  @Test
  void aFloodOfReadsOfFewStoriesKeepsNobodyElseFromReading() {
    int flooded = 8;
    var cluster = new UncheckedCluster(3, HEAP_BYTES);
    List<OpenStory> stories = write(cluster, flooded + 8, true);
    for (OpenStory story : stories) {
      for (int more = 0; more < 2; more++) {
        story.insert(0, TEXT);
        cluster.millisUntil(() -> story.unsaved() == 0);
        cluster.pass(1_500);
      }
    }
    stories.forEach(OpenStory::close);
    var flood = new ReadFlood(cluster, stories.subList(0, flooded));
    flood.lastUntil(() -> false);

    var answers = new ArrayList<ReadResult<TextSnapshot>>();
    for (int i = 0; i < 8; i++) {
      int before = answers.size();
      cluster
          .servers
          .getFirst()
          .node
          .reads()
          .readTextFor("u" + i, "s" + (flooded + i), answers::add);
      flood.lastUntil(() -> answers.size() > before);
    }

    assertThat(answers).as("colleagues' reads").allMatch(ReadResult.Found.class::isInstance);
  }

  @Test
  void aUserWhoReadsEveryStoryInTurnGetsThemAll() {
    var cluster = new UncheckedCluster(3, HEAP_BYTES);
    List<OpenStory> stories = write(cluster, 24, true);
    cluster.pass(10_000);

    for (OpenStory story : stories) {
      var answers = new ArrayList<ReadResult<TextSnapshot>>();
      cluster.servers.getFirst().node.reads().readTextFor("archivist", story.id(), answers::add);
      cluster.millisUntil(() -> !answers.isEmpty());
      assertThat(answers.getFirst()).as(story.id()).isInstanceOf(ReadResult.Found.class);
    }
  }

  @Test
  void aStoryWhoseLogTakesHalfOfTheHeapLoadsAfterACrash() {
    assertThat(readAfterCrashingWithADeleteOf(10_000)).isInstanceOf(ReadResult.Found.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {15_000, 18_000})
  void aStoryWhoseLogTakesMostOfTheHeapLoadsAfterACrash(int ranges) {
    assertThat(readAfterCrashingWithADeleteOf(ranges)).isInstanceOf(ReadResult.Found.class);
  }

  @Test
  void anEditWithWhichItsStoryWouldNotLoadStaysOnTheLaptop() {
    var cluster = new UncheckedCluster(3, 8 << 20);
    Laptop ana = cluster.laptop("ana", cluster.servers.getFirst(), true);
    OpenStory story = deleteRanges(cluster, ana, 25_000);
    cluster.pass(5_000);

    assertThat(story.unsaved()).isOne();
    assertThat(ana.refusals).contains("this node is short of memory");
    assertThat(readAfterCrashing(cluster, story)).isInstanceOf(ReadResult.Found.class);
  }

  /// The wait that the test above requires is the lesser evil. A cure replaces that test with this.
  @Test
  @KnownBug("this node is short of memory")
  void aHugeEditIsSavedInTheEndThoughTheHeapIsSmall() {
    var cluster = new UncheckedCluster(3, 8 << 20);
    Laptop ana = cluster.laptop("ana", cluster.servers.getFirst(), true);
    OpenStory story = deleteRanges(cluster, ana, 25_000);

    cluster.pass(60_000);

    assertThat(story.unsaved())
        .as("the edits that wait after a minute, refused with %s", Set.copyOf(ana.refusals))
        .isZero();
    assertThat(readAfterCrashing(cluster, story)).isInstanceOf(ReadResult.Found.class);
  }

  /// Each edit is one that a story loads with, as above. A home never refuses another home.
  @Test
  @KnownBug("a read after three huge edits")
  void aStoryLoadsThoughThreeHomesEachTookAHugeEditAtOnce() {
    int ranges = 12_000;
    var cluster = new UncheckedCluster(3, 8 << 20);
    var stories = new ArrayList<OpenStory>();
    for (Server home : cluster.servers) {
      stories.add(cluster.laptop("at-" + home.member.name(), home, true).open("verdict"));
    }
    scatter(cluster, stories.getFirst(), ranges);
    cluster.delayBetweenServers(200);

    stories.forEach(story -> story.delete(0, ranges));
    cluster.millisUntil(() -> stories.stream().allMatch(story -> story.unsaved() == 0));
    stories.subList(1, 3).forEach(OpenStory::close);
    cluster.delayBetweenServers(0);

    assertThat(readAfterCrashing(cluster, stories.getFirst()))
        .as("a read after three huge edits")
        .isInstanceOf(ReadResult.Found.class);
  }

  @Test
  void aStoryThatNoNodeCanLoadKeepsNoDiskFromBeingRefilled() {
    int[] letters = new SplittableRandom(1).ints(TEXT.length(), 'a', 'z').toArray();
    assertThat(readBesideABigStoryAfterARefill(4 << 20, new String(letters, 0, letters.length)))
        .as("a read of a story beside one that is too large")
        .isInstanceOf(ReadResult.Found.class);
  }

  /// The emptied node then has the story in memory, where no other home can send it anything.
  @Test
  void aStoryThatNoNodeCanLoadIsCopiedThoughALaptopKeepsTryingToOpenIt() {
    var cluster = new UncheckedCluster(3, 64 << 20);
    OpenStory big = cluster.laptop("ana", cluster.servers.getLast(), true).open("live");
    for (int paste = 0; paste < 8; paste++) {
      big.insert(0, TEXT);
      cluster.millisUntil(() -> big.unsaved() == 0);
    }
    cluster.pass(2_000);
    cluster.heapBytes = 4 << 20;
    List.copyOf(cluster.servers).forEach(cluster::restart);
    cluster.pass(10_000);
    List<Server> sources = cluster.servers.subList(0, 2);
    sources.forEach(it -> it.process().pause());
    Node emptied = cluster.wipe(cluster.servers.getLast()).node;
    cluster.millisUntil(() -> emptied.meter(Meter.STORIES_LOADED) == 1);

    sources.forEach(it -> it.process().resume());
    cluster.pass(40_000);

    assertThat(emptied.meter(Meter.SHARDS_VOUCHED)).isEqualTo(UncheckedCluster.SHARDS.count());
  }

  @Test
  void norDoesOneThatPacksIntoARange() {
    assertThat(readBesideABigStoryAfterARefill(4 << 20, TEXT)).isInstanceOf(ReadResult.Found.class);
  }

  @Test
  void norDoesOneThatTheyCan() {
    assertThat(readBesideABigStoryAfterARefill(64 << 20, TEXT))
        .isInstanceOf(ReadResult.Found.class);
  }

  @Test
  void aHomeNamesAStoryThatItCannotLoadAndAHeapThatLoadsIt() {
    var cluster = new UncheckedCluster(3, 64 << 20);
    OpenStory big = cluster.laptop("ana", cluster.servers.getFirst(), true).open("live");
    for (int paste = 0; paste < 8; paste++) {
      big.insert(0, TEXT);
      cluster.millisUntil(() -> big.unsaved() == 0);
    }
    big.close();
    cluster.pass(30_000);

    assertThat(readAfterRestartingWith(cluster, 4 << 20)).isInstanceOf(ReadResult.NotNow.class);

    Map<String, Long> unloadable = cluster.servers.getFirst().node.unloadableStories();
    assertThat(unloadable).containsOnlyKeys("live");
    long neededBytes = unloadable.getOrDefault("live", 0L);
    assertThat(readAfterRestartingWith(cluster, neededBytes / 4 * 3))
        .isInstanceOf(ReadResult.NotNow.class);
    assertThat(readAfterRestartingWith(cluster, neededBytes)).isInstanceOf(ReadResult.Found.class);
    assertThat(cluster.servers.getFirst().node.unloadableStories()).isEmpty();
  }

  private static ReadResult<List<byte[]>> readAfterRestartingWith(
      UncheckedCluster cluster, long heapBytes) {
    cluster.heapBytes = heapBytes;
    List.copyOf(cluster.servers).forEach(cluster::restart);
    cluster.pass(5_000);
    var answers = new ArrayList<ReadResult<List<byte[]>>>();
    cluster.servers.getFirst().node.read("live", answers::add);
    cluster.millisUntil(() -> !answers.isEmpty());
    return answers.getFirst();
  }

  private static ReadResult<TextSnapshot> readBesideABigStoryAfterARefill(
      long heapBytes, String text) {
    var cluster = new UncheckedCluster(3, 64 << 20);
    Laptop ana = cluster.laptop("ana", cluster.servers.getFirst(), true);
    OpenStory big = ana.open("live");
    for (int paste = 0; paste < 8; paste++) {
      big.insert(0, text);
      cluster.millisUntil(() -> big.unsaved() == 0);
    }
    var shards = cluster.servers.getFirst().node.sharding();
    String beside =
        IntStream.range(0, 1_000)
            .mapToObj(i -> "s" + i)
            .filter(id -> shards.of(id) == shards.of("live"))
            .findFirst()
            .orElseThrow();
    ana.open(beside).insert(0, "Not guilty.");
    cluster.pass(10_000);
    ana.machine.offline();
    cluster.heapBytes = heapBytes;
    List.copyOf(cluster.servers).forEach(cluster::restart);
    cluster.pass(10_000);

    cluster.wipe(cluster.servers.get(2));
    cluster.pass(120_000);
    cluster.cutOff(cluster.servers.get(1));
    cluster.pass(5_000);

    var answers = new ArrayList<ReadResult<TextSnapshot>>();
    cluster.servers.getFirst().node.reads().readTextFor("ben", beside, answers::add);
    cluster.millisUntil(() -> !answers.isEmpty());
    return answers.getFirst();
  }

  private static ReadResult<List<byte[]>> readAfterCrashingWithADeleteOf(int ranges) {
    var cluster = new UncheckedCluster(3, 8 << 20);
    Laptop ana = cluster.laptop("ana", cluster.servers.getFirst(), true);
    OpenStory story = deleteRanges(cluster, ana, ranges);
    cluster.millisUntil(() -> story.unsaved() == 0);
    return readAfterCrashing(cluster, story);
  }

  /// A log is read as unsaved edits, and each range of an unsaved delete counts as 400 bytes.
  private static OpenStory deleteRanges(UncheckedCluster cluster, Laptop laptop, int ranges) {
    OpenStory story = laptop.open("verdict");
    scatter(cluster, story, ranges);
    story.delete(0, ranges);
    return story;
  }

  /// Leaves a text of `ranges` letters, of which no two have neighbouring ids.
  private static void scatter(UncheckedCluster cluster, OpenStory story, int ranges) {
    story.insert(0, "ab".repeat(ranges));
    for (int i = 0; i < ranges; i++) {
      story.delete(i, i + 1);
      if (i % 500 == 0) {
        cluster.millisUntil(() -> story.unsaved() == 0);
      }
    }
    cluster.pass(30_000);
  }

  private static ReadResult<List<byte[]>> readAfterCrashing(
      UncheckedCluster cluster, OpenStory story) {
    story.close();
    List.copyOf(cluster.servers).forEach(cluster::restart);

    var answers = new ArrayList<ReadResult<List<byte[]>>>();
    for (int i = 0; i < 6; i++) {
      cluster.servers.getFirst().node.read(story.id(), answers::add);
      cluster.pass(10_000);
    }
    return answers.getLast();
  }

  /// Asks every node for each story in turn, twenty times a second.
  private static final class ReadFlood {
    private final UncheckedCluster cluster;
    private final List<OpenStory> stories;
    private int turns;

    ReadFlood(UncheckedCluster cluster, List<OpenStory> stories) {
      this.cluster = cluster;
      this.stories = stories;
    }

    /// Goes on for at most five seconds.
    void lastUntil(BooleanSupplier isDone) {
      for (int millis = 0; millis < 5_000 && !isDone.getAsBoolean(); millis += 50) {
        String id = stories.get(turns++ % stories.size()).id();
        cluster.servers.forEach(server -> server.node.reads().readTextFor("mallory", id, _ -> {}));
        cluster.pass(50);
      }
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
