package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.JsonNode;

@Timeout(300)
class PagingTest {
  @Test
  void aPageFromAHomeThatWasRefilledSinceTheLastSaysPartial() {
    try (var cluster = LocalCluster.brief(3).initOptions("--shards", "16").start()) {
      Node node = cluster.node("n1");
      var ana = new ApiUser(cluster, node, cluster.token("ana", "editor"));
      ana.json("PUT", "/stories/first/text", "One.");
      ana.json("PUT", "/stories/second/text", "Two.");
      String rest = restOfAWholeWalk(ana);

      // One after another, so that it does not matter which of them had answered.
      for (Node each : cluster.nodes()) {
        cluster.kill(each);
        if (each.equals(node)) {
          cluster.wipe(each);
        }
        cluster.start(each);
        eventually(() ->
            assertThat(Launcher.run("status", "--dir", cluster.dir().toString()).status())
                .isZero());
      }
      restOfAWholeWalk(ana);

      assertThat(ana.json(rest).get("partial").asBoolean()).isTrue();
    }
  }

  private static String restOfAWholeWalk(ApiUser ana) {
    var rest = new AtomicReference<>("");
    eventually(() -> {
      JsonNode first = ana.json("/stories?limit=1");
      assertThat(first.get("partial").asBoolean() || first.get("cursor").isNull()).isFalse();
      rest.set("/stories?cursor=" + first.get("cursor").asString());
      assertThat(ana.json(rest.toString()).get("partial").asBoolean()).isFalse();
    });
    return rest.toString();
  }
}
