package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;

class ShardCountTest {
  @Test
  void aNodeThatIsConfiguredWithAnotherNumberOfShardsIsTurnedAway() throws Exception {
    try (var cluster = LocalCluster.brief(3).initOptions("--shards", "64").start()) {
      Node odd = cluster.node("n3");
      assertThat(cluster.metric(odd, "quillhouse_shards")).isEqualTo(64);
      cluster.kill(odd);
      String config = Files.readString(odd.config());
      Files.writeString(odd.config(), config.replaceFirst("(\"shards\"\\s*:\\s*)64", "$1128"));
      // Its own data folder would have stopped it from starting.
      cluster.wipe(odd);

      cluster.start(odd);

      eventually(() ->
          assertThat(cluster.log(odd))
              .content()
              .contains("this node is configured with 64 shards, not 128"));
      assertThat(cluster.metric(odd, "quillhouse_peers_reachable")).isZero();
      assertThat(cluster.metric(odd, "quillhouse_shards_vouched")).isZero();
    }
  }
}
