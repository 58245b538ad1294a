package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.text.Replica;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.actors.OneArchiving;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// One home alone has a key when the story is archived, and then every machine loses power (R23).
class ArchivingInABlackoutTest {
  private static final OneArchiving ORDER = new OneArchiving("roll", "roll.1");

  private final UncheckedCluster cluster = new UncheckedCluster(6, 512 << 20);
  private final List<Server> homes =
      cluster.servers.stream().filter(it -> it.isHomeOf("roll")).toList();
  private final Laptop ben = cluster.laptop("ben", homes.get(1), true);
  private final OpenStory desk = ben.open("roll");

  ArchivingInABlackoutTest() {
    desk.insert(0, "Dead: 1");
    cluster.pass(5_000);
  }

  @Test
  void theKeyIsDroppedIfAllHomesReturn() {
    Runnable mend = archiveBesideALoneKey(ORDER);
    assertThat(savedText()).as("what `archive` reads").isEqualTo("Dead: 1");

    blackOut(mend, ORDER, List.of());
    cluster.pass(15_000);

    assertThat(savedText()).isEqualTo("Dead: 1");
  }

  @ParameterizedTest(name = "{0} power cuts")
  @ValueSource(ints = {1, 2})
  void theKeyIsDroppedThoughOneHomeStaysDead(int powerCuts) {
    Runnable mend = archiveBesideALoneKey(ORDER);
    assertThat(savedText()).as("what `archive` reads").isEqualTo("Dead: 1");

    for (int left = powerCuts; left > 1; left--) {
      blackOut(mend, ORDER, homes.subList(1, 3));
      cluster.pass(2_000);
    }
    blackOut(mend, ORDER, List.of(homes.getLast()));
    cluster.pass(15_000);

    assertThat(savedText()).as("the archived story").isEqualTo("Dead: 1");
  }

  /// `archive` reads two disks instead, if the story is too large to load.
  @Test
  void itIsDroppedThoughNoHomeWasAskedAboutTheStory() {
    String successor =
        IntStream.iterate(0, it -> it + 1)
            .mapToObj(it -> "roll." + it)
            .filter(it -> UncheckedCluster.SHARDS.of(it) == UncheckedCluster.SHARDS.of("roll"))
            .findFirst()
            .orElseThrow();
    var order = new OneArchiving("roll", successor, /* isFinished= */ false);
    Runnable mend = archiveBesideALoneKey(order);
    homes.getFirst().node.statements().append(successor, "text", _ -> {});
    cluster.pass(1_000);

    blackOut(mend, order, List.of(homes.getLast()));
    cluster.pass(15_000);

    assertThat(savedText()).isEqualTo("Dead: 1");
  }

  /// The snapshot has heard of the order since, and looks like a disk that had it all along.
  @Test
  void aKeyThatThreeVotesSavedIsKeptThoughASnapshotLacksIt() {
    Server restored = homes.getFirst();
    DurableState snapshot = restored.disk.copy();
    desk.insert(7, "3");
    cluster.millisUntil(() -> desk.unsaved() == 0);
    ben.machine.offline();
    cluster.servers.forEach(ArchivingInABlackoutTest::cutPower);

    Server alone = cluster.restart(restored, snapshot.markedAsRebooted());
    alone.node.setArchived(ORDER);
    cluster.pass(1_000);
    alone.node.read("roll", _ -> {});
    cluster.pass(1_000);
    blackOut(() -> {}, ORDER, List.of(homes.getLast()));
    cluster.pass(15_000);

    assertThat(savedText()).isEqualTo("Dead: 13");
  }

  /// Returns what lets the home that has the key reach the others again.
  private Runnable archiveBesideALoneKey(OneArchiving order) {
    Server unaware = homes.get(1);
    cluster.loneNodesTakeEdits = true;
    Runnable mend = cluster.cutOff(unaware);
    desk.insert(7, "3");
    cluster.pass(500);
    ben.machine.offline();
    cluster.servers.stream().filter(it -> it != unaware).forEach(it -> it.node.setArchived(order));
    return mend;
  }

  private void blackOut(Runnable meanwhile, OneArchiving order, List<Server> stayDead) {
    cluster.servers.forEach(ArchivingInABlackoutTest::cutPower);
    meanwhile.run();
    for (Server server : List.copyOf(cluster.servers)) {
      if (!stayDead.contains(server)) {
        cluster.restart(server).node.setArchived(order);
      }
    }
  }

  private static void cutPower(Server server) {
    server.process().end();
    server.host.onDeath(false);
    server.disk.markedAsRebooted();
  }

  private String savedText() {
    return Replica.load(cluster.savedBatches("roll")).text();
  }
}
