package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.pacing.HomeAffinity;
import org.quillhouse.sync.node.pacing.ServingShare;
import org.quillhouse.sync.protocol.ClusterReply.Load;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// Nine nodes serve a crowd of 270, and 180 reporters in stories of two. Work takes no time here,
/// so a slow node is only told how long its laptops' messages have waited, by how many it has.
class SlowNodeTest {
  private static final int CROWD = 270;
  private static final int REPORTERS = 180;
  private static final int STEP_MILLIS = 50;
  private static final int OVERLOADED_MILLIS = 400;

  private final UncheckedCluster cluster = new UncheckedCluster(9, 512 << 20);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Server slow =
      cluster.servers.stream().filter(it -> it.isHomeOf("hot")).findFirst().orElseThrow();
  private final List<Laptop> laptops = new ArrayList<>();
  private final List<OpenStory> stories = new ArrayList<>();
  private final int usual;
  private List<Server> slowed = List.of(slow);
  private IntUnaryOperator waitMillisByLaptops = _ -> 0;
  private int slowestKeyMillis;
  private int shedMillis;

  SlowNodeTest() {
    for (int i = 0; i < CROWD + REPORTERS; i++) {
      laptops.add(cluster.laptop("u" + i, cluster.servers.get(i % 9), false));
      stories.add(laptops.getLast().open(i < CROWD ? "hot" : "story" + i / 2));
    }
    type(20);
    usual = laptopsOnSlow();
  }

  @Test
  void laptopsLeaveANodeThatAloneIsSlowAndTheirKeysAreQuickAgain() {
    waitMillisByLaptops = _ -> OVERLOADED_MILLIS;
    int moves = moves();

    type(25);
    slowestKeyMillis = 0;
    type(10);

    assertThat(slowestKeyMillis).isLessThanOrEqualTo(2 * STEP_MILLIS);
    assertThat(laptopsOnSlow()).isZero();
    assertThat(moves() - moves).as("each moves about once").isBetween(usual, usual * 5 / 4);
  }

  @Test
  void theyLeaveGraduallyAndOnlyUntilTheNodeHasRoom() {
    waitMillisByLaptops = here -> here > usual / 2 ? OVERLOADED_MILLIS : 0;

    for (int second = 0; second < 20; second++) {
      int before = laptopsOnSlow();
      type(1);
      assertThat(before - laptopsOnSlow()).isLessThan(usual / 2);
    }

    assertThat(laptopsOnSlow()).isBetween(usual / 8, usual / 2);
  }

  @Test
  void nobodyMovesWhenEveryNodeIsOverloaded() {
    slowed = cluster.servers;
    waitMillisByLaptops = _ -> OVERLOADED_MILLIS;
    int moves = moves();

    type(20);
    waitMillisByLaptops = _ -> 0;
    type(10);

    assertThat(moves()).isEqualTo(moves);
    assertThat(cluster.servers).allMatch(it -> it.node.meter(Meter.SERVING_SIXTEENTHS) == 16);
  }

  @Test
  void nobodyMovesForAQueueOfOneSecond() {
    int moves = moves();

    waitMillisByLaptops = _ -> OVERLOADED_MILLIS;
    type(1);
    waitMillisByLaptops = _ -> 0;
    type(10);

    assertThat(shedMillis).isPositive();
    assertThat(moves()).isEqualTo(moves);
  }

  @Test
  void nobodyIsSteeredToASlowNode() {
    waitMillisByLaptops = _ -> OVERLOADED_MILLIS;
    type(25);

    List<Laptop> newcomers = arrive(90);

    assertThat(newcomers).noneMatch(it -> it.links.contains(slow.member.name()));
  }

  @Test
  void laptopsReturnOnlyAfterTheNodeHasBeenWellForAWhile() {
    waitMillisByLaptops = _ -> OVERLOADED_MILLIS;
    type(25);

    waitMillisByLaptops = _ -> 0;
    type(45);
    assertThat(slow.node.meter(Meter.SERVING_SIXTEENTHS)).isBetween(6L, 10L);
    assertThat(laptopsOnSlow()).isZero();
    type(75);

    assertThat(laptopsOnSlow()).as("of the crowd").isGreaterThan(CROWD / 9 / 2);
    assertThat(arrive(90)).anyMatch(it -> isOn(slow, it));
  }

  @Test
  void aLaptopOnALongLineFinishesItsUploadBeforeItLeaves() {
    cluster.laptopLatencyMillis = 300;
    Laptop uploader = cluster.laptop("far", slow, false);
    OpenStory story = uploader.open(firstStoryToLeave());
    type(8);
    waitMillisByLaptops = _ -> OVERLOADED_MILLIS;
    type(2);
    story.insert(0, "x".repeat(2_000_000));

    for (int second = 0; story.unsaved() > 0; second++) {
      assertThat(second).isLessThan(60);
      assertThat(uploader.links).containsExactly(slow.member.name());
      type(1);
    }
    assertThat(slow.node.meter(Meter.SERVING_SIXTEENTHS)).isLessThan(14);
    type(10);

    assertThat(isOn(slow, uploader)).isFalse();
  }

  private String firstStoryToLeave() {
    return IntStream.range(0, 10_000)
        .mapToObj(i -> "long" + i)
        .filter(id -> !ServingShare.includes(new Load(15, true, false), id))
        .filter(id ->
            HomeAffinity.inOrder(id, slow.node.placementOf(id).names())
                .getFirst()
                .equals(slow.member.name()))
        .findFirst()
        .orElseThrow();
  }

  /// Each opens a story of its own, on any other node.
  private List<Laptop> arrive(int count) {
    List<Server> others = cluster.servers.stream().filter(it -> it != slow).toList();
    var newcomers = new ArrayList<Laptop>();
    for (int i = 0; i < count; i++) {
      newcomers.add(cluster.laptop("new" + i, others.get(i % 8), false));
      newcomers.getLast().open("new" + i);
    }
    type(5);
    return newcomers;
  }

  /// One laptop in ten types, a key each second.
  private void type(int seconds) {
    int[] typists = IntStream.range(0, stories.size()).filter(i -> i % 10 == 0).toArray();
    var waitedMillis = new int[stories.size()];
    for (int millis = 0; millis < 1_000 * seconds; millis += STEP_MILLIS) {
      int waitMillis = waitMillisByLaptops.applyAsInt(laptopsOnSlow());
      slowed.forEach(server -> server.node.onQueueingDelay(waitMillis));
      shedMillis += slow.node.meter(Meter.OFFER_GAP_MILLIS) > 2 ? STEP_MILLIS : 0;
      for (int i : typists) {
        waitedMillis[i] = stories.get(i).unsaved() > 0 ? waitedMillis[i] + STEP_MILLIS : 0;
        slowestKeyMillis = Math.max(slowestKeyMillis, waitedMillis[i]);
        if (waitedMillis[i] == 0 && random.nextInt(1_000) < STEP_MILLIS) {
          stories.get(i).insert(0, "k");
        }
      }
      cluster.pass(STEP_MILLIS);
    }
  }

  private int laptopsOnSlow() {
    return (int) laptops.stream().filter(it -> isOn(slow, it)).count();
  }

  private static boolean isOn(Server server, Laptop laptop) {
    return !laptop.links.isEmpty() && laptop.links.getLast().equals(server.member.name());
  }

  private int moves() {
    return laptops.stream().mapToInt(it -> it.links.size()).sum();
  }
}
