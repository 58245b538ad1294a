package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.trials.simulator.actors.SimServer;

/// A node drops a story when it becomes a home of it, or ceases to be one.
class ReadDuringMoveTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReadThatIsWaitingWhenItsNodeJoinsOrLeavesIsAnswered(boolean joins) {
    var cluster = new ScriptedCluster(6, 1);
    SimServer newcomer = cluster.spareBeside(cluster.a);
    SimServer asked = joins ? newcomer : cluster.a;
    cluster.offer(cluster.a, "Guilty.");
    cluster.pass(500);
    cluster.join(newcomer, cluster.a);
    cluster.mute(cluster.b, asked);
    cluster.mute(cluster.c, asked);
    var answers = new ArrayList<ReadResult<List<byte[]>>>();
    asked.read(ScriptedCluster.STORY, answers::add);

    cluster.pass(300);
    cluster.mend(cluster.b, asked);
    cluster.mend(cluster.c, asked);
    cluster.pass(3_000);

    assertThat(answers).singleElement().isInstanceOf(ReadResult.Found.class);
  }
}
