package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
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
