package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

final class WrongSecretTest {
  @Test
  void nodesRefuseAWrongClusterKeyAndServeEveryStoryOnceTheRightOneIsBack() throws Exception {
    try (var cluster = LocalCluster.brief(3).initOptions("--shards", "16").start()) {
      var eve = new ApiUser(cluster, cluster.node("n1"), cluster.token("eve", "editor"));
      eve.json("PUT", "/stories/verdict/text", "Not guilty");
      for (Node node : cluster.nodes()) {
        eventually(() -> assertThat(cluster.localText(node, "verdict").status()).isEqualTo(200));
      }
      cluster.nodes().forEach(cluster::stop);
      String right = Files.readString(cluster.dir().resolve("cluster.key"));
      // As releases before 0.3.0 left it.
      Files.delete(cluster.node("n2").data().resolve("digest-key"));

      giveNodes(cluster, "5".repeat(64));
      cluster.nodes().forEach(cluster::start);

      for (Node node : cluster.nodes()) {
        assertThat(cluster.process(node).waitFor(60, TimeUnit.SECONDS)).as("it stops").isTrue();
        assertThat(cluster.process(node).exitValue()).isEqualTo(1);
        assertThat(cluster.log(node))
            .content()
            .contains("stored under another secret", "cluster.key")
            .doesNotContain("DAMAGED");
        assertThat(cluster.inspect(node, "verdict")).contains("Not guilty");
      }

      giveNodes(cluster, right);
      // The file is only a short cut, so damage to it must not pass for a wrong secret.
      Files.writeString(cluster.node("n3").data().resolve("digest-key"), "7".repeat(16));
      cluster.nodes().forEach(cluster::start);
      cluster.awaitReady();

      for (Node node : cluster.nodes()) {
        eventually(
            () -> assertThat(cluster.localText(node, "verdict").body()).isEqualTo("Not guilty"));
        assertThat(cluster.log(node)).content().doesNotContain("DAMAGED");
      }

      Files.writeString(cluster.dir().resolve("cluster.key"), "5".repeat(64));
      Launcher.Result status = Launcher.run("status", "--dir", cluster.dir().toString());
      assertThat(status.status()).isEqualTo(1);
      assertThat(status.stderr()).contains("another cluster.key", "n1, n2, n3");
      assertThat(status.stdout()).doesNotContain("DOWN");
    }
  }

  private static void giveNodes(LocalCluster cluster, String secret) throws IOException {
    for (Node node : cluster.nodes()) {
      Path file = node.config().resolveSibling("cluster.key");
      Files.writeString(file, secret);
    }
  }
}
