package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.config.Json;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.node.ObjectNode;

/// Founders start without the data folders that `init` wrote, or long after it.
final class FirstStartTest {
  private static final String CAUSE = "cannot tell a first start from a lost disk";

  @Test
  void statusAndTheLogNameTheFounderThatAllWaitFor() {
    try (var cluster = LocalCluster.brief(4).initOptions("--shards", "16").init()) {
      List<Node> prompt = cluster.nodes().subList(0, 3);
      Node first = prompt.getFirst();
      cluster.nodes().forEach(cluster::wipe);
      prompt.forEach(cluster::start);
      prompt.forEach(cluster::awaitListening);

      eventually(() -> assertThat(status(cluster)).contains(CAUSE + ": start n4"));
      eventually(() -> assertThat(cluster.log(first)).content().contains(CAUSE, "waits for n4"));
      assertThat(cluster.text(first, "verdict").status()).isEqualTo(503);

      cluster.start(cluster.node("n4"));

      eventually(
          () -> assertThat(status(cluster)).contains("have three copies").doesNotContain(CAUSE));
      eventually(() -> assertThat(cluster.text(first, "verdict").status()).isEqualTo(404));
    }
  }

  @Test
  void aFirstStartOverAWeekAfterInitWaitsForClusterRecoverAndStatusSaysSo() throws IOException {
    try (var cluster = LocalCluster.brief(3).initOptions("--shards", "16").init()) {
      Node first = cluster.nodes().getFirst();
      for (Node node : cluster.nodes()) {
        var config = (ObjectNode) Json.readPublished(node.config());
        if (node.equals(first)) {
          // As releases before 0.4.0 wrote it.
          config.remove("foundedAt");
        } else {
          config.put("foundedAt", Instant.now().minus(Duration.ofDays(8)).toString());
        }
        Files.writeString(node.config(), config.toString());
      }
      cluster.wipe(cluster.node("n3"));
      cluster.nodes().forEach(cluster::start);
      cluster.nodes().forEach(cluster::awaitListening);

      eventually(() ->
          assertThat(status(cluster).lines().filter(it -> it.contains("over a week after init")))
              .hasSize(3)
              .allMatch(it -> it.contains("quillhouse cluster recover")));
      assertThat(cluster.text(first, "verdict").status()).isEqualTo(503);

      var recovery =
          Launcher.run("cluster", "recover", "--keep-tokens", "--dir", cluster.dir().toString());

      assertThat(recovery.status()).as(recovery.stderr()).isZero();
      eventually(
          () -> assertThat(status(cluster)).contains("have three copies").doesNotContain("week"));
      eventually(() -> assertThat(cluster.text(first, "verdict").status()).isEqualTo(404));
    }
  }

  @Test
  void foundersThatAreInstalledAgainFromTheOperatorsFolderFoundNoSecondCluster(@TempDir Path dir) {
    try (var cluster = LocalCluster.brief(3).initOptions("--shards", "16").init()) {
      Node first = cluster.nodes().getFirst();
      cluster.nodes().forEach(it -> cluster.copyData(it, dir.resolve(it.name())));
      cluster.nodes().forEach(cluster::start);
      cluster.awaitReady();
      new ApiUser(cluster, first, cluster.token("eve", "editor"))
          .json("PUT", "/stories/verdict/text", "Not guilty.");
      eventually(() -> assertThat(status(cluster)).contains("have three copies"));

      for (boolean hasDataOfInit : List.of(true, false)) {
        cluster.kill(cluster.nodes());
        cluster.nodes().forEach(cluster::wipe);
        if (hasDataOfInit) {
          cluster.nodes().forEach(it -> cluster.restoreData(it, dir.resolve(it.name())));
        }
        cluster.nodes().forEach(cluster::start);
        cluster.nodes().forEach(cluster::awaitListening);

        eventually(() ->
            assertThat(status(cluster).lines().filter(it -> it.contains("was installed again")))
                .hasSize(3));
        assertThat(cluster.text(first, "verdict").status()).isEqualTo(503);
      }
    }
  }

  @Test
  void aStatusLeavesTheFirstStartOfAFounderThatHasNotRun() {
    try (var cluster = LocalCluster.brief(3).initOptions("--shards", "16").init()) {
      List<Node> prompt = cluster.nodes().subList(0, 2);
      prompt.forEach(cluster::start);
      prompt.forEach(cluster::awaitListening);
      eventually(() -> {
        status(cluster);
        assertThat(prompt.getFirst().config().resolveSibling("has-run")).exists();
      });

      assertThat(cluster.node("n3").config().resolveSibling("has-run")).doesNotExist();
    }
  }

  private static String status(LocalCluster cluster) {
    return Launcher.run("status", "--dir", cluster.dir().toString()).stdout();
  }
}
