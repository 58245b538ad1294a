package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// Promises 3, 7 and 17 when people type in more stories than fit in a node's memory. The judge
/// sees only what laptops do: how long each key waits, and what they are told meanwhile.
class MemoryTurnsTest {
  private static final long HEAP_BYTES = 12 << 20;

  /// Six of these fit.
  private static final String BIG = "The jury is out. ".repeat(40_000);

  private static final String SMALL = "The jury is out. ".repeat(12_000);
  private static final String OVER_QUOTA =
      "this user's open stories take too much of this node's memory";
  private static final int STEP_MILLIS = 100;

  /// No key waits for longer than this without its laptop's being given a reason.
  private static final int SILENCE_MILLIS = 6_000;

  static LongStream seeds() {
    return LongStream.range(
        Long.getLong("seed", 0), Long.getLong("seed", 0) + Long.getLong("seeds", 6));
  }

  @ParameterizedTest(name = "-Dseed={0} -Dseeds=1")
  @MethodSource("seeds")
  void everyKeyIsSavedAndNoneWaitsInSilence(long seed) {
    var random = new SplittableRandom(seed);
    int nodes = random.nextBoolean() ? 3 : 6;
    var desk = new Desk(nodes, seed);
    var typists = new ArrayList<Typist>();
    for (int i = random.nextInt(7, 19) * nodes / 3; i > 0; i--) {
      typists.add(desk.write("big-" + i, BIG, desk.any(random), random.nextBoolean()));
    }
    for (int i = random.nextBoolean() ? 0 : random.nextInt(40); i > 0; i--) {
      Typist writer = desk.write("small-" + i, SMALL, desk.any(random), random.nextBoolean());
      if (random.nextInt(4) == 0) {
        typists.add(writer);
      }
    }
    var watched = new LinkedHashMap<OpenStory, Laptop>();
    for (int i = random.nextInt(3); i > 0; i--) {
      Laptop wall = desk.cluster.laptop("wall-" + i, desk.any(random), true);
      typists
          .subList(0, 7)
          .forEach(
              it -> wall.machine.open(it.story.id(), story -> watched.put(story, wall), _ -> {}));
    }
    desk.cluster.diskMillis = random.nextInt(2, 150);
    typists.forEach(it -> it.stepsBetweenKeys = random.nextInt(2, random.nextBoolean() ? 8 : 40));
    desk.typists.addAll(typists);

    desk.typeFor(30_000);
    if (random.nextBoolean()) {
      desk.cluster.restart(desk.any(random));
    }
    desk.typeFor(40_000);
    typists.forEach(it -> it.stepsBetweenKeys = Integer.MAX_VALUE);
    desk.typeFor(12_000);
    watched.values().forEach(wall -> wall.lastRefusals.clear());
    desk.typeFor(3_000);
    // Seven big stories can be more than one user's share, and the last is then refused.
    watched
        .entrySet()
        .removeIf(it -> OVER_QUOTA.equals(it.getValue().lastRefusals.get(it.getKey().id())));

    for (Typist typist : typists) {
      assertThat(typist.longestWaitMillis)
          .as("%s waited", typist)
          .isLessThan(10_000 + 500 * typists.size());
      assertThat(typist.longestSilenceMillis)
          .as("%s heard nothing", typist)
          .isLessThan(SILENCE_MILLIS);
      assertThat(typist.story.unsaved()).as("%s's unsaved keys", typist).isZero();
      assertThat(watched.keySet())
          .filteredOn(it -> it.id().equals(typist.story.id()))
          .allMatch(it -> it.replica().length() == typist.story.replica().length(), "up to date");
    }
    assertThat(desk.mostStoriesBytes).isLessThan(HEAP_BYTES / 8 * 5);
  }

  @Test
  void aStoryTooManyTakesTurnsAndItsTypistAndTheOperatorAreTold() {
    var desk = busyDesk(8);

    desk.typeFor(40_000);

    assertThat(desk.typists).allMatch(it -> it.longestWaitMillis < 6_000, "saved in time");
    assertThat(desk.typists.stream().flatMap(it -> it.laptop.refusals.stream()).distinct())
        .containsExactly("the desk is short of memory, and this story is waiting for its turn");
    assertThat(desk.first().node.storiesTakingTurns()).isNotEmpty();
    desk.typists.clear();
    desk.typeFor(20_000);
    assertThat(desk.first().node.storiesTakingTurns()).isEmpty();
  }

  @Test
  void storiesThatFitNeverTakeTurns() {
    var desk = busyDesk(6);

    desk.typeFor(40_000);

    assertThat(desk.typists).allMatch(it -> it.longestWaitMillis < 500, "saved at once");
    assertThat(desk.typists).allMatch(it -> it.laptop.refusals.isEmpty(), "never refused");
  }

  @Test
  void aHomesOwnStoryPushesOutTheBusyStoriesThatReadersWatchThere() {
    var desk = new Desk(9, 1);
    List<Server> homes = desk.cluster.servers.stream().filter(it -> it.isHomeOf("own")).toList();
    Typist editor = desk.write("own", BIG + BIG, homes.getFirst(), false);
    editor.story.close();
    var others =
        IntStream.range(0, 100).mapToObj(i -> "s" + i).filter(it -> !homes.getFirst().isHomeOf(it));
    for (String id : others.limit(6).toList()) {
      Server home =
          desk.cluster.servers.stream().filter(it -> it.isHomeOf(id)).findAny().orElseThrow();
      desk.typists.add(desk.write(id, BIG, home, true));
    }
    desk.typeFor(25_000);
    for (Server home : homes) {
      for (Typist typist : desk.typists) {
        String id = typist.story.id();
        desk.cluster.laptop("wall-of-" + id, home, true).machine.open(id, _ -> {}, _ -> {});
      }
    }
    desk.typeFor(10_000);

    var opened = new ArrayList<OpenStory>();
    editor.laptop.machine.open("own", opened::add, _ -> {});
    desk.typeFor(1_000);
    assertThat(opened).as("open within a second").hasSize(1);
    desk.typists.add(new Typist(editor.laptop, opened.getFirst()));
    desk.typeFor(40_000);

    assertThat(desk.typists).allMatch(it -> it.longestWaitMillis < 1_000, "saved within a second");
  }

  @Test
  void smallStoriesThatAreOnlyWatchedMakeRoomForABigOneAndForASmallOne() {
    var desk = new Desk(3, 1);
    Typist editor = desk.write("election", BIG + BIG + BIG, desk.first(), true);
    var writers = new ArrayList<Typist>();
    for (int i = 0; i < 40; i++) {
      writers.add(desk.write("report-" + i, SMALL, desk.cluster.servers.get(i % 3), true));
    }
    desk.typeFor(5_000);

    desk.typists.addAll(List.of(editor, writers.getFirst(), writers.getLast()));
    desk.typeFor(30_000);

    assertThat(desk.typists).allMatch(it -> it.longestWaitMillis < 2_000, "saved in time");
    int reads = desk.first().diskReads;
    desk.typeFor(30_000);
    assertThat(desk.first().diskReads - reads).as("reads of evicted stories").isLessThan(100);
  }

  @Test
  void aReadOfAClosedStoryGetsATurnAmongBusyOnes() {
    var desk = busyDesk(7);
    desk.typists.removeFirst().story.close();
    desk.typeFor(10_000);

    var answers = new ArrayList<ReadResult<?>>();
    desk.first().node.reads().readTextFor("ben", "s0", answers::add);
    desk.typeUntil(() -> !answers.isEmpty());

    assertThat(answers.getFirst()).isInstanceOf(ReadResult.Found.class);
  }

  /// What slow readers have borrowed is in its way, and no eviction can give that back.
  @Test
  void aStoryThatCannotGetInLetsTheOthersGoOn() {
    var desk = new Desk(3, 1);
    Typist editor = desk.write("long", BIG.repeat(4), desk.first(), true);
    editor.story.close();
    desk.typeFor(25_000);
    desk.fillWithTypists(2);
    for (Server server : desk.cluster.servers) {
      assertThat(server.node.heapBudget().tryBorrow(HEAP_BYTES / 16 * 9)).isTrue();
    }

    editor.laptop.machine.open("long", _ -> {}, _ -> {});
    desk.typeFor(60_000);

    assertThat(desk.typists).allMatch(it -> it.longestWaitMillis < 15_000, "saved in time");
    assertThat(desk.first().node.storiesTakingTurns()).contains("long");
  }

  /// Each node would otherwise fill with its own laptops' stories, all waiting for the other nodes.
  @Test
  void farMoreUnsentStoriesThanFitAreSentOnlyAsFastAsTheyAreSaved() {
    long heapBytes = 32 << 20;
    var desk = new Desk(new UncheckedCluster(3, heapBytes));
    desk.cluster.diskMillis = 200;
    var laptops = new ArrayList<Laptop>();
    for (int user = 0; user < 6; user++) {
      Laptop laptop = desk.cluster.laptop("u" + user, desk.cluster.servers.get(user % 3), false);
      laptop.machine.offline();
      for (int i = 0; i < 1_000; i++) {
        OpenStory story = laptop.open("u" + user + "-" + i);
        story.insert(0, "To come.");
        story.close();
      }
      laptops.add(laptop);
    }

    laptops.forEach(it -> it.machine.online());

    int millis =
        desk.typeUntil(() -> laptops.stream().allMatch(it -> it.savedStories.size() == 1_000));
    assertThat(laptops).allMatch(it -> it.refusals.isEmpty(), "never refused");
    assertThat(millis).isLessThan(30_000);
    assertThat(desk.mostStoriesBytes).as("the most in memory").isLessThan(heapBytes / 8 * 3);
  }

  @Test
  void aKillInALongLedgerWaitsForNobodysTurn() {
    var desk = new Desk(3, 1);
    String ledger = Names.attachedTo("verdict", "sign-offs");
    var saved = new ArrayList<Boolean>();
    for (int i = 0; i < 700; i++) {
      desk.first().node.statements().append(ledger, "release ".repeat(125), saved::add);
      desk.cluster.pass(20);
    }
    assertThat(desk.first().node.meter(Meter.STORIES_BYTES)).isGreaterThan(600_000);
    desk.fillWithTypists(18);
    desk.typeFor(25_000);

    saved.clear();
    desk.first().node.statements().append(ledger, "kill", saved::add);

    assertThat(desk.typeUntil(() -> !saved.isEmpty())).isLessThan(1_000);
    assertThat(saved).containsExactly(true);
  }

  private static Desk busyDesk(int stories) {
    var desk = new Desk(3, 1);
    desk.fillWithTypists(stories);
    return desk;
  }

  private static final class Desk {
    final UncheckedCluster cluster;
    final List<Typist> typists = new ArrayList<>();
    long mostStoriesBytes;
    private int steps;

    Desk(UncheckedCluster cluster) {
      this.cluster = cluster;
    }

    Desk(int nodes, long seed) {
      this(new UncheckedCluster(nodes, HEAP_BYTES, seed));
    }

    Server first() {
      return cluster.servers.getFirst();
    }

    Server any(SplittableRandom random) {
      return cluster.servers.get(random.nextInt(cluster.servers.size()));
    }

    void fillWithTypists(int stories) {
      for (int i = 0; i < stories; i++) {
        typists.add(write("s" + i, BIG, cluster.servers.get(i % 3), false));
      }
    }

    /// Each story has a writer of its own, who keeps it open.
    Typist write(String id, String text, Server server, boolean only) {
      Laptop laptop = cluster.laptop("writer-of-" + id, server, only);
      OpenStory story = laptop.open(id);
      for (int at = 0; at < text.length(); at += SMALL.length()) {
        story.insert(0, text.substring(at, Math.min(text.length(), at + SMALL.length())));
        cluster.millisUntil(() -> story.unsaved() == 0);
      }
      cluster.pass(1_500);
      laptop.refusals.clear();
      return new Typist(laptop, story);
    }

    void typeFor(int millis) {
      int last = steps + millis / STEP_MILLIS;
      var _ = typeUntil(() -> steps >= last);
    }

    int typeUntil(BooleanSupplier isDone) {
      int first = steps;
      for (; !isDone.getAsBoolean(); steps++) {
        typists.forEach(it -> it.step(steps));
        cluster.pass(STEP_MILLIS);
        for (Server server : cluster.servers) {
          mostStoriesBytes = Math.max(mostStoriesBytes, server.node.meter(Meter.STORIES_BYTES));
        }
      }
      return (steps - first) * STEP_MILLIS;
    }
  }

  private static final class Typist {
    final Laptop laptop;
    final OpenStory story;
    int stepsBetweenKeys = 4;
    int longestWaitMillis;
    int longestSilenceMillis;
    private final Queue<Integer> unsavedSince = new ArrayDeque<>();
    private int refusals;
    private int toldAt;

    Typist(Laptop laptop, OpenStory story) {
      this.laptop = laptop;
      this.story = story;
    }

    void step(int step) {
      while (unsavedSince.size() > story.unsaved()) {
        unsavedSince.remove();
      }
      if (refusals != laptop.refusals.size()) {
        refusals = laptop.refusals.size();
        toldAt = step;
      }
      int oldest = unsavedSince.isEmpty() ? step : unsavedSince.element();
      longestWaitMillis = Math.max(longestWaitMillis, (step - oldest) * STEP_MILLIS);
      longestSilenceMillis =
          Math.max(longestSilenceMillis, (step - Math.max(oldest, toldAt)) * STEP_MILLIS);
      if (step % stepsBetweenKeys == 0) {
        story.insert(0, "x");
        unsavedSince.add(step);
      }
    }

    @Override
    public String toString() {
      return "%s (%d ms)".formatted(story.id(), longestWaitMillis);
    }
  }
}
