package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;

/// A node whose messages wait for their turn, however few of them there are.
class CrowdedMachineTest {
  private final UncheckedCluster cluster = new UncheckedCluster(3, 512 << 20);
  private final Node node = cluster.servers.getFirst().node;

  @Test
  void aDesksUsualKeysAreNotHeldBackOrRefusedForAWaitThatTheyDoNotCause() {
    List<Laptop> laptops = typeForFiveSeconds(30, 80);

    assertThat(laptops).allSatisfy(laptop -> assertThat(laptop.refusals).isEmpty());
    assertThat(laptops).allSatisfy(laptop -> assertThat(laptop.delays).isEmpty());
    assertThat(node.meter(Meter.OFFER_GAP_MILLIS)).isOne();
  }

  @Test
  void manyKeysAreStillMerged() {
    typeForFiveSeconds(300, 80);

    assertThat(node.meter(Meter.OFFER_GAP_MILLIS)).isGreaterThan(500);
  }

  @Test
  void soAreFewIfTheWaitIsLong() {
    typeForFiveSeconds(30, 600);

    assertThat(node.meter(Meter.OFFER_GAP_MILLIS)).isGreaterThan(500);
  }

  @Test
  void usersWhoAreSlowedHearOfADelayAndOfNoRefusal() {
    List<Laptop> laptops = typeForFiveSeconds(30, 600);

    assertThat(laptops).allSatisfy(laptop -> assertThat(laptop.refusals).isEmpty());
    assertThat(laptops).allSatisfy(laptop -> assertThat(laptop.delays).isNotEmpty());
  }

  @Test
  void theTypistsOfAnOverwhelmedStoryAreSlowedAndAColleagueInAnotherIsNot() {
    List<Laptop> crowd =
        IntStream.range(0, 150)
            .mapToObj(i -> cluster.laptop("u" + i, cluster.servers.getFirst(), true))
            .toList();
    List<OpenStory> results = crowd.stream().map(laptop -> laptop.open("results")).toList();
    Laptop ana = cluster.laptop("ana", cluster.servers.getFirst(), true);
    OpenStory weather = ana.open("weather");
    cluster.pass(1_000);

    for (int turn = 0; turn < 150; turn++) {
      for (int i = turn % 10; i < results.size(); i += 10) {
        results.get(i).insert(0, "x");
      }
      weather.insert(0, "x");
      cluster.pass(10);
      node.onQueueingDelay(300);
    }

    assertThat(crowd).allSatisfy(laptop -> assertThat(laptop.delays).isNotEmpty());
    assertThat(ana.delays).isEmpty();
  }

  @Test
  void aLoadedNodeCommitsNoMoreOftenThanItsBeatAllows() {
    cluster.diskMillis = 0;
    List<OpenStory> stories =
        IntStream.range(0, 40)
            .mapToObj(i -> cluster.laptop("u" + i, cluster.servers.getFirst(), true).open("s" + i))
            .toList();
    long writesBefore = 0;
    for (int millis = 0; millis < 3_000; millis++) {
      writesBefore = millis == 2_500 ? node.meter(Meter.DISK_WRITES_TOTAL) : writesBefore;
      for (int i = millis % 3; i < stories.size(); i += 3) {
        stories.get(i).insert(0, "x");
      }
      cluster.pass(1);
    }

    assertThat(node.meter(Meter.BATCH_DELAY_MILLIS)).isGreaterThanOrEqualTo(8);
    assertThat(node.meter(Meter.DISK_WRITES_TOTAL) - writesBefore).isBetween(1L, 251L);
  }

  /// Each typist makes five keys a second.
  private List<Laptop> typeForFiveSeconds(int typists, int waitMillis) {
    List<Laptop> laptops =
        IntStream.range(0, typists)
            .mapToObj(i -> cluster.laptop("u" + i, cluster.servers.getFirst(), true))
            .toList();
    List<OpenStory> stories =
        IntStream.range(0, typists).mapToObj(i -> laptops.get(i).open("s" + i)).toList();
    for (int tick = 0; tick < 50; tick++) {
      for (int i = tick % 2; i < typists; i += 2) {
        stories.get(i).insert(0, "x");
      }
      for (int turn = 0; turn < 10; turn++) {
        cluster.pass(10);
        node.onQueueingDelay(waitMillis);
      }
    }
    return laptops;
  }
}
