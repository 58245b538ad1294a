package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.access.AccessLevel;
import org.quillhouse.sync.node.access.AccessList;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.text.history.History;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// A change of a story's list that only a cut-off node has.
class GivenUpListTest {
  private final UncheckedCluster cluster = new UncheckedCluster(3, 64 << 20);

  @Test
  @KnownBug("the lists in force once its node is back")
  void itDoesNotNarrowALaterOne() {
    Server first = cluster.servers.getFirst();
    cluster.laptop("ana", first, true).open("leak").insert(0, "Sources say");
    cluster.pass(500);
    Runnable mend = cluster.cutOff(first);
    assertThat(handOver(first, "bob")).isFalse();
    assertThat(handOver(cluster.servers.getLast(), "carol")).isTrue();

    mend.run();
    cluster.pass(10_000);

    assertThat(
            StoryAccess.in("leak", History.of(cluster.savedBatches("leak")), LossStamp.NONE)
                .lists())
        .as("the lists in force once its node is back")
        .isEqualTo(managedBy("carol"));
  }

  /// Says whether it is saved within five seconds.
  private boolean handOver(Server server, String user) {
    var answers = new ArrayList<Boolean>();
    var record = StoryAccess.OPEN.next(cluster.random.nextLong(), "ana", 0, managedBy(user));
    server.node.statements().add("leak", record.asEdit(), answers::add);
    cluster.pass(5_000);
    return answers.contains(true);
  }

  private static List<AccessList> managedBy(String user) {
    return List.of(new AccessList(Map.of(user, AccessLevel.MANAGE), Map.of()));
  }
}
