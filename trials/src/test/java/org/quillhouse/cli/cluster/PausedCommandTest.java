package org.quillhouse.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.membership.Roster;
import org.quillhouse.node.membership.Roster.Standing;
import org.quillhouse.sync.Member;
import org.quillhouse.trials.cluster.LocalCluster;

/// The steps of `cluster retire`, on real nodes, with a clock that the test moves.
final class PausedCommandTest {
  @Test
  void aCommandThatWasPausedHandsOutNothingUntilItHasLookedAgain() {
    var nowMillis = new AtomicLong();
    try (var cluster = LocalCluster.brief(4).initOptions("--shards", "16").start();
        var nodes =
            new RunningNodes(
                new ClusterFolder(cluster.dir()), () -> Instant.ofEpochMilli(nowMillis.get()))) {
      ClusterSnapshot before = nodes.snapshot();
      Member n4 = before.roster().find("n4").orElseThrow().member();
      Roster decided = before.roster().with(n4, Standing.RETIRING);

      nowMillis.addAndGet(20_000);

      assertThat(nodes.tell(decided, before)).as("handed out after the pause").isFalse();
      ClusterSnapshot after = nodes.snapshot();
      assertThat(after.roster().staying()).contains(n4);
      assertThat(nodes.tell(decided, after)).isTrue();
    }
  }
}
