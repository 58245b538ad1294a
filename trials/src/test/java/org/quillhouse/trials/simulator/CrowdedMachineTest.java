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
      node.onCpuDemand(100, 100);
    }
    return laptops;
  }
}
