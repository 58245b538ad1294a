package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.text.Replica;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.actors.OneArchiving;

/// One home alone has a key when the story is archived, and then every machine loses power (R23).
class ArchivingInABlackoutTest {
  private static final OneArchiving ORDER = new OneArchiving("roll", "roll.1");

  private final UncheckedCluster cluster = new UncheckedCluster(6, 512 << 20);

  @Test
  void theKeyIsDroppedIfAllHomesReturn() {
    assertThat(textAfterABlackout(/* losesAHome= */ false)).isEqualTo("Dead: 1");
  }

  @Test
  @KnownBug("the archived story")
  void theKeyIsDroppedThoughOneHomeStaysDead() {
    assertThat(textAfterABlackout(/* losesAHome= */ true))
        .as("the archived story")
        .isEqualTo("Dead: 1");
  }

  private String textAfterABlackout(boolean losesAHome) {
    List<Server> homes = cluster.servers.stream().filter(it -> it.isHomeOf("roll")).toList();
    Server unaware = homes.get(1);
    Laptop ben = cluster.laptop("ben", unaware, true);
    OpenStory desk = ben.open("roll");
    desk.insert(0, "Dead: 1");
    cluster.pass(5_000);
    cluster.loneNodesTakeEdits = true;
    Runnable mend = cluster.cutOff(unaware);
    desk.insert(7, "3");
    cluster.pass(500);
    ben.machine.offline();
    cluster.servers.stream().filter(it -> it != unaware).forEach(it -> it.node.setArchived(ORDER));
    assertThat(savedText()).as("what `archive` reads").isEqualTo("Dead: 1");

    for (Server server : cluster.servers) {
      server.process().end();
      server.host.onDeath(false);
      server.disk.markedAsRebooted();
    }
    mend.run();
    for (Server server : List.copyOf(cluster.servers)) {
      if (!losesAHome || server != homes.getLast()) {
        cluster.restart(server).node.setArchived(ORDER);
      }
    }
    cluster.pass(15_000);
    return savedText();
  }

  private String savedText() {
    return Replica.load(cluster.savedBatches("roll")).text();
  }
}
