package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// A node must not lend, for building a text, the memory that a paste takes between two nodes.
class MemoryInTransitTest {
  private static final long HEAP_BYTES = 96L << 20;
  private static final int MEGABYTE = 1 << 20;
  private static final String PASTE = randomText();

  private final UncheckedCluster cluster = new UncheckedCluster(3, HEAP_BYTES);
  private final Server sender = cluster.servers.get(0);
  private final Server receiver = cluster.servers.get(1);
  private final Laptop ana = cluster.laptop("ana", sender, true);
  private final OpenStory story = ana.open("verdict");

  @Test
  void whatIsQueuedForAPeerIsNotLent() {
    story.insert(0, PASTE);
    cluster.millisUntil(() -> receiver.node.meter(Meter.UPLOADS_BYTES) > 0);
    Runnable mend = cluster.cutOff(receiver);
    cluster.pass(500);

    assertThatAMegabyteIsKeptBackUntil(sender, mend);
  }

  @Test
  void whatAPeerHasOfferedInPartIsNotLent() {
    story.insert(0, PASTE);
    cluster.millisUntil(() -> receiver.node.meter(Meter.UPLOADS_BYTES) > MEGABYTE);
    Runnable mend = cluster.cutOff(receiver);
    cluster.pass(500);

    assertThatAMegabyteIsKeptBackUntil(receiver, mend);
  }

  @Test
  void norIsWhatALaptopHasOfferedInPart() {
    story.insert(0, PASTE);
    cluster.millisUntil(() -> sender.node.meter(Meter.UPLOADS_BYTES) > 2 * MEGABYTE);
    ana.machine.offline();
    cluster.pass(500);

    assertThat(lendsAllButAMegabyte(sender))
        .as("whether the memory of a laptop's unfinished paste is lent")
        .isFalse();
  }

  @Test
  void aPeersOffersTakeNoMemoryThatIsLent() {
    assertThat(lendsAllButAMegabyte(receiver)).isTrue();

    story.insert(0, PASTE);

    cluster.millisUntil(() -> {
      assertThat(receiver.node.meter(Meter.UPLOADS_BYTES))
          .as("a peer's offers beside a loan")
          .isLessThan(2L * MEGABYTE);
      return story.unsaved() == 0;
    });
  }

  @Test
  void aPasteThatTheOtherHomesHaveSavedWaitsUntilTheLoanIsBack() {
    HeapBudget budget = receiver.node.heapBudget();
    long lentBytes = HEAP_BYTES / 4 * 3 - budget.storiesBytes() - MEGABYTE;
    assertThat(budget.tryBorrow(lentBytes)).isTrue();
    OpenStory copy = cluster.laptop("ben", receiver, true).open("verdict");

    story.insert(0, PASTE);
    cluster.millisUntil(() -> story.unsaved() == 0);
    cluster.pass(5_000);

    assertThat(budget.storiesBytes()).isLessThan(2L * MEGABYTE);
    budget.giveBack(lentBytes);
    assertThat(cluster.millisUntil(() -> copy.replica().length() > 0)).isLessThan(5_000);
  }

  /// Each fits in one offer, so none is ever unfinished.
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void soDoManySmallPastes(int lender) {
    HeapBudget budget = cluster.servers.get(lender).node.heapBudget();
    long lentBytes = HEAP_BYTES / 4 * 3 - budget.storiesBytes() - MEGABYTE;
    assertThat(budget.tryBorrow(lentBytes)).isTrue();
    OpenStory copy = cluster.laptop("ben", receiver, true).open("verdict");
    OpenStory other = cluster.laptop("cleo", cluster.servers.get(lender), true).open("weather");

    for (int paste = 0; paste < 1_500; paste++) {
      story.insert(0, "Not guilty".repeat(1_000));
    }
    cluster.pass(20_000);

    assertThat(budget.storiesBytes() + lentBytes).isLessThan(HEAP_BYTES / 16 * 13 + MEGABYTE);
    other.insert(0, "k");
    assertThat(cluster.millisUntil(() -> other.unsaved() == 0)).isLessThan(100);
    budget.giveBack(lentBytes);
    assertThat(cluster.millisUntil(() -> copy.replica().length() == 15_000_000)).isLessThan(5_000);
  }

  @Test
  void aSlowDisksQueueTakesNoMoreThanIsFree() {
    receiver.stallWritesFor(30_000);
    receiver.node.heapBudget().buffers().add("readers", HEAP_BYTES / 4);

    for (int user = 0; user < 5; user++) {
      OpenStory own = cluster.laptop("u" + user, sender, true).open("s" + user);
      for (int at = 0; at < PASTE.length(); at += 6_000) {
        own.insert(0, PASTE.substring(at, at + 6_000));
      }
    }

    for (int tick = 0; tick < 100; tick++) {
      cluster.pass(100);
      assertThat(receiver.node.heapBudget().countedBytes() - HeapBudget.BASE_BYTES)
          .isLessThan(HEAP_BYTES / 8 * 7);
    }
  }

  private void assertThatAMegabyteIsKeptBackUntil(Server server, Runnable mend) {
    assertThat(lendsAllButAMegabyte(server)).isFalse();
    mend.run();
    cluster.millisUntil(() -> story.unsaved() == 0);
    cluster.pass(10_000);
    assertThat(lendsAllButAMegabyte(server)).isTrue();
  }

  private static boolean lendsAllButAMegabyte(Server server) {
    HeapBudget budget = server.node.heapBudget();
    return budget.tryBorrow(HEAP_BYTES / 4 * 3 - budget.storiesBytes() - MEGABYTE);
  }

  /// It does not compress.
  private static String randomText() {
    var text = new StringBuilder();
    new SplittableRandom(1).ints(1_500_000, 0x20000, 0x30000).forEach(text::appendCodePoint);
    return text.toString();
  }
}
