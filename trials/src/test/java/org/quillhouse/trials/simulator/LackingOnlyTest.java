package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.PackedStories;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.text.Replica;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.world.SimSocket;

/// Versions go before bytes (R12): a home that has missed something of a long story is sent that,
/// and no more, however its link behaves. The judge counts the bytes on the wire.
class LackingOnlyTest implements SimSocket.Observer {
  private final UncheckedCluster cluster = new UncheckedCluster(3, 512 << 20);
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<String> texts = new ArrayList<>();
  private long rangeBytes;

  @ParameterizedTest
  @ValueSource(ints = {20_000, 400_000})
  void aMissedKeyCostsAKeyAndNotItsStory(int length) {
    write(6, length);
    Runnable mend = cluster.cutOff(third());
    write(6, 1);

    assertThat(healAndAwaitEqualDisks(mend)).isLessThan(5_000);

    assertThat(rangeBytes).isBetween(1L, 6 * 1_000L);
    assertEveryHomeHasTheTexts();
  }

  @Test
  void hundredsOfStoriesThatEachLackAKeyShareTheirRoundTripsAndFsyncs() {
    write(400, 6_000);
    Runnable mend = cluster.cutOff(third());
    write(400, 1);
    cluster.diskMillis = 40;
    cluster.delayBetweenServers(10);

    assertThat(healAndAwaitEqualDisks(mend)).isLessThan(5_000);

    assertThat(rangeBytes).isBetween(1L, 400 * 1_000L);
  }

  @Test
  void soDoMissedPagesAndTheHomesThatAreAheadAreSentNothing() {
    write(1, 600_000);
    Runnable mend = cluster.cutOff(third());
    write(1, 200_000);

    healAndAwaitEqualDisks(mend);

    // A letter packs into about two bytes.
    assertThat(rangeBytes).isBetween(300_000L, 600_000L);
    assertEveryHomeHasTheTexts();
  }

  @Test
  void whatHasComeIsKeptWhenEveryConnectionBreaksAgainAndAgain() {
    Runnable mend = cluster.cutOff(third());
    write(2, 900_000);
    cluster.observe((_, _) -> this);
    cluster.bulkReadMillis = 20;
    mend.run();

    for (int breaks = 0; breaks < 20 && !areDisksEqual(); breaks++) {
      long before = rangeBytes;
      cluster.millisUntil(() -> rangeBytes - before > 500_000 || areDisksEqual());
      List.copyOf(third().host.sockets).forEach(SimSocket::reset);
    }

    assertThat(areDisksEqual()).as("the copy has ended").isTrue();
    assertEveryHomeHasTheTexts();
  }

  @Test
  void aRangeMayTakeLongerThanAConnectionMayBeSilent() {
    write(1, 100_000);
    Runnable mend = cluster.cutOff(third());
    write(1, 1);
    cluster.bulkReadMillis = 7_000;

    assertThat(healAndAwaitEqualDisks(mend)).isLessThan(60_000);
  }

  /// Each story gets so many letters more, and has left memory by the end.
  private void write(int stories, int letters) {
    for (int i = 0; i < stories; i++) {
      Laptop laptop = cluster.laptop("writer-" + i, cluster.servers.getFirst(), true);
      OpenStory story = laptop.open("s" + i);
      story.insert(0, new String(random.ints(letters, '一', '龥').toArray(), 0, letters));
      cluster.millisUntil(() -> story.unsaved() == 0);
      texts.add(story.replica().text());
      laptop.machine.stop(() -> {});
    }
    texts.subList(0, texts.size() - stories).clear();
    cluster.pass(30_000);
  }

  private int healAndAwaitEqualDisks(Runnable mend) {
    cluster.observe((_, _) -> this);
    mend.run();
    int millis = cluster.millisUntil(this::areDisksEqual);
    cluster.pass(3_000);
    return millis;
  }

  private boolean areDisksEqual() {
    return IntStream.range(0, texts.size())
        .allMatch(i -> digestOn(third(), "s" + i) == digestOn(cluster.servers.getFirst(), "s" + i));
  }

  private static long digestOn(Server server, String story) {
    return PackedStories.digestOf(server.disk, UncheckedCluster.SHARDS, story);
  }

  /// A laptop that opens a story on the mended home is sent the pages that the copy has written.
  private void assertEveryHomeHasTheTexts() {
    assertThat(third().node.meter(Meter.STORIES_REPAIRED_TOTAL)).as("loaded to be copied").isZero();
    for (int i = 0; i < texts.size(); i++) {
      for (Server server : cluster.servers) {
        var entries = server.disk.read(DiskLayout.storyPrefix("s" + i));
        assertThat(Replica.load(DiskLayout.batches(entries.iterator())).text())
            .isEqualTo(texts.get(i));
      }
      assertThat(cluster.laptop("reader", third(), true).open("s" + i).replica().text())
          .isEqualTo(texts.get(i));
    }
    assertThat(third().node.meter(Meter.STORIES_UNREADABLE)).isZero();
  }

  private Server third() {
    return cluster.servers.getLast();
  }

  @Override
  public void onRequest(byte[] message) {}

  @Override
  public void onReply(byte[] message) {
    rangeBytes += ReplyCodec.decode(message) instanceof ClusterReply.Range ? message.length : 0;
  }
}
