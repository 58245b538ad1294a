package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.pacing.CrowdNodes;
import org.quillhouse.sync.node.pacing.HomeAffinity;
import org.quillhouse.sync.node.pacing.ServingShare;
import org.quillhouse.sync.protocol.ClusterReply.Load;
import org.quillhouse.sync.protocol.ReplicationReply;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.SimSocket;

/// Twelve nodes serve a crowd of 270, and 180 reporters in stories of two. The crowd's first home
/// is slow: it stands still for a part of each 130 ms, which may depend on how many laptops it has.
class SlowNodeTest {
  private static final int NODES = 12;
  private static final int CROWD = 270;
  private static final int REPORTERS = 180;
  private static final int STEP_MILLIS = 130;
  private static final int STALL_MILLIS = 65;

  private final UncheckedCluster cluster =
      new UncheckedCluster(NODES, 512 << 20, 1, new Shards(64));
  private final SplittableRandom random = new SplittableRandom(1);
  private final Server slow =
      named(cluster.servers.getFirst().node.placementOf("hot").names().getFirst());
  private final List<Laptop> laptops = new ArrayList<>();
  private final List<OpenStory> stories = new ArrayList<>();
  private final int usual;
  private final int usualReporters;
  private List<Server> slowed = List.of(slow);
  private List<Server> overloaded = List.of();
  private IntUnaryOperator stallMillisByLaptops = _ -> 0;
  private int slowSteps;

  SlowNodeTest() {
    for (int i = 0; i < CROWD + REPORTERS; i++) {
      laptops.add(cluster.laptop("u" + i, cluster.servers.get(i % NODES), false));
      stories.add(laptops.getLast().open(i < CROWD ? "hot" : "story" + i / 2));
    }
    type(40);
    usual = onSlow(laptops);
    usualReporters = onSlow(reporters());
  }

  @Test
  void laptopsLeaveANodeThatAloneIsSlowAndNoNodeFetchesAStoryForThem() {
    List<Long> loaded = storiesOnEachNode();
    int moves = moves();
    stallMillisByLaptops = _ -> STALL_MILLIS;

    for (int second = 0; second < 30; second++) {
      int before = onSlow(laptops);
      type(1);
      assertThat(before - onSlow(laptops)).as("a few at a time").isLessThan(usual / 2);
      assertThat(storiesOnEachNode()).isEqualTo(loaded);
    }

    assertThat(onSlow(laptops)).isZero();
    assertThat(moves() - moves).as("each moves about once").isBetween(usual, usual * 3 / 2);
  }

  @Test
  void anotherHomeSetsThePaceOfTheCrowdsBatches() {
    stallMillisByLaptops = _ -> STALL_MILLIS;
    type(10);
    long flushes = slow.node.meter(Meter.FLUSHES_TOTAL);

    type(3);

    assertThat(slow.node.meter(Meter.FLUSHES_TOTAL)).isGreaterThan(flushes + 10);
  }

  @Test
  void aHomeThatItsLaptopsHaveLeftStillSendsTheCrowdsKeysInBatches() {
    stallMillisByLaptops = _ -> STALL_MILLIS;
    type(25);
    long before = slow.node.meter(Meter.DELIVERIES_TOTAL);

    for (int key = 0; key < 500; key++) {
      stories.get(key % 25 * 10).insert(0, "k");
      cluster.pass(2);
    }

    long others = CrowdNodes.LEAST_NODES - 1;
    assertThat(slow.node.meter(Meter.DELIVERIES_TOTAL) - before).isLessThan(200 * others);
  }

  @Test
  void laptopsLeaveANodeWhoseStallsAreLong() {
    for (int i = 0; i < 60; i++) {
      slow.process().pause();
      cluster.time.after(350 * EventQueue.MILLI, slow.process()::resume);
      cluster.pass(500);
    }

    assertThat(onSlow(laptops)).isZero();
  }

  @Test
  void aSlowHomeIsSentNoKeysThatItWouldRefuseAsStale() {
    stallMillisByLaptops = _ -> STALL_MILLIS;
    type(8);
    var refusals = new ArrayList<Reply>();
    cluster.observe((_, _) ->
        new SimSocket.Observer() {
          @Override
          public void onRequest(byte[] message) {}

          @Override
          public void onReply(byte[] message) {
            if (ReplyCodec.decode(message) instanceof ReplicationReply.Stale stale) {
              refusals.add(stale);
            }
          }
        });

    type(8);

    assertThat(refusals).isEmpty();
  }

  @Test
  void aNodeWithHalfItsPowerKeepsSomeLaptopsAndIsSeldomSlowAgain() {
    stallMillisByLaptops = here -> here > usual / 2 ? STALL_MILLIS : 0;
    type(60);
    slowSteps = 0;

    type(120);

    assertThat(slowSteps * STEP_MILLIS).isLessThan(120_000 / 8);
    assertThat(onSlow(laptops)).isBetween(usual / 8, usual * 2 / 3);
  }

  @Test
  void nobodyMovesWhenEveryNodeIsSlow() {
    slowed = cluster.servers;
    stallMillisByLaptops = _ -> STALL_MILLIS;

    assertThatNobodyMovesIn(20);
  }

  @Test
  void nobodyLeavesTheSlowestOfNodesThatAreAllOverloaded() {
    overloaded = cluster.servers;

    assertThatNobodyMovesIn(20);
  }

  @Test
  void nobodyMovesForStallsThatLastASecond() {
    stallMillisByLaptops = _ -> STALL_MILLIS;

    assertThatNobodyMovesIn(1);
  }

  @Test
  void smallStoriesStayWhileTheirOtherHomesHaveNoRoom() {
    overloaded = cluster.servers.stream().filter(it -> it != slow && it.isHomeOf("hot")).toList();
    type(3);
    stallMillisByLaptops = _ -> STALL_MILLIS;
    List<Laptop> there = reporters().stream().filter(it -> isOn(slow, it)).toList();

    type(30);

    assertThat(onSlow(there)).isEqualTo(usualReporters);
  }

  @Test
  void nobodyIsSteeredToASlowNode() {
    stallMillisByLaptops = _ -> STALL_MILLIS;
    type(25);

    assertThat(arrive(90)).noneMatch(it -> it.links.contains(slow.member.name()));
  }

  @Test
  void aNodeThatAllHaveLeftFetchesAStoryOnlyForALaptopThatCannotMove() {
    stallMillisByLaptops = _ -> STALL_MILLIS;
    type(32);
    String story =
        IntStream.range(0, 99)
            .mapToObj(i -> "far" + i)
            .filter(id -> !slow.isHomeOf(id))
            .toList()
            .getFirst();
    long loaded = slow.node.meter(Meter.STORIES_LOADED);

    Laptop free = cluster.laptop("free", slow, false);
    free.open(story).insert(0, "x");
    for (int second = 0; second < 3; second++) {
      type(1);
      assertThat(slow.node.meter(Meter.STORIES_LOADED)).isEqualTo(loaded);
    }
    OpenStory bound = cluster.laptop("bound", slow, true).open(story);
    type(3);

    assertThat(isOn(slow, free)).isFalse();
    assertThat(bound.replica().length()).isEqualTo(1);
  }

  @Test
  void laptopsReturnGraduallyOnceTheNodeIsWell() {
    stallMillisByLaptops = _ -> STALL_MILLIS;
    type(25);

    stallMillisByLaptops = _ -> 0;
    type(27);
    assertThat(onSlow(laptops)).isBetween(1, usual * 2 / 3);
    type(50);

    assertThat(onSlow(reporters())).isEqualTo(usualReporters);
    assertThat(onSlow(laptops.subList(0, CROWD))).isGreaterThan(CROWD / 9 / 2);
  }

  @Test
  void aLaptopOnALongLineFinishesItsUploadBeforeItLeaves() {
    cluster.laptopLatencyMillis = 300;
    Laptop uploader = cluster.laptop("far", slow, false);
    OpenStory story = uploader.open(firstStoryToLeave());
    type(8);
    stallMillisByLaptops = _ -> STALL_MILLIS;
    type(3);
    story.insert(0, "x".repeat(2_000_000));

    for (int second = 0; story.unsaved() > 0; second++) {
      assertThat(second).isLessThan(60);
      assertThat(uploader.links).containsExactly(slow.member.name());
      type(1);
    }
    assertThat(slow.node.meter(Meter.SERVING_SIXTEENTHS)).isLessThan(14);
    // Its dials raced each other, which left it in doubt of the other racks for half a minute.
    type(30);

    assertThat(isOn(slow, uploader)).isFalse();
  }

  private void assertThatNobodyMovesIn(int seconds) {
    int moves = moves();
    type(seconds);
    stallMillisByLaptops = _ -> 0;
    overloaded = List.of();
    type(10);
    assertThat(moves()).isEqualTo(moves);
    assertThat(cluster.servers).allMatch(it -> it.node.meter(Meter.SERVING_SIXTEENTHS) == 16);
  }

  private String firstStoryToLeave() {
    return IntStream.range(0, 10_000)
        .mapToObj(i -> "long" + i)
        .filter(id -> !ServingShare.includes(new Load(0, 15, true), id))
        .filter(id ->
            named(HomeAffinity.inOrder(id, slow.node.placementOf(id).names()).getFirst()) == slow)
        .findFirst()
        .orElseThrow();
  }

  /// Each opens a story of its own, on any other node.
  private List<Laptop> arrive(int count) {
    List<Server> others = cluster.servers.stream().filter(it -> it != slow).toList();
    var newcomers = new ArrayList<Laptop>();
    for (int i = 0; i < count; i++) {
      newcomers.add(cluster.laptop("new" + i, others.get(i % others.size()), false));
      newcomers.getLast().open("new" + i);
    }
    type(5);
    return newcomers;
  }

  /// One laptop in ten types, a key each second.
  private void type(int seconds) {
    for (int millis = 0; millis < 1_000 * seconds; millis += STEP_MILLIS) {
      overloaded.forEach(it -> it.node.onQueueingDelay(it == slow ? 3_000 : 300));
      int stallMillis = stallMillisByLaptops.applyAsInt(onSlow(laptops));
      if (stallMillis > 0) {
        slowSteps++;
        for (Server server : slowed) {
          server.process().pause();
          cluster.time.after(stallMillis * EventQueue.MILLI, server.process()::resume);
        }
      }
      for (int i = 0; i < stories.size(); i += 10) {
        if (random.nextInt(1_000) < STEP_MILLIS) {
          stories.get(i).insert(0, "k");
        }
      }
      cluster.pass(STEP_MILLIS);
    }
  }

  private Server named(String name) {
    return cluster.servers.stream()
        .filter(it -> it.member.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  private List<Long> storiesOnEachNode() {
    return cluster.servers.stream().map(it -> it.node.meter(Meter.STORIES_LOADED)).toList();
  }

  private List<Laptop> reporters() {
    return laptops.subList(CROWD, laptops.size());
  }

  private int onSlow(List<Laptop> some) {
    return (int) some.stream().filter(it -> isOn(slow, it)).count();
  }

  private static boolean isOn(Server server, Laptop laptop) {
    return !laptop.links.isEmpty() && laptop.links.getLast().equals(server.member.name());
  }

  private int moves() {
    return laptops.stream().mapToInt(it -> it.links.size()).sum();
  }
}
