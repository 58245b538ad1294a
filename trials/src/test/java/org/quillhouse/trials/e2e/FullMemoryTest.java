package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;

/// Nodes with small heaps, and big stories that together would fill one twice over.
class FullMemoryTest {
  private static final int CHARACTERS = 1_500_000;
  private static final String TEXT = LaptopUsers.key(0).repeat(CHARACTERS);
  private static final List<String> STORIES =
      IntStream.range(0, 40).mapToObj(i -> "archive" + i).toList();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @Test
  void bigStoriesTakeTurnsAndNoNodeDies() throws Exception {
    try (var cluster = LocalCluster.of(4).jvmOptions("-Xmx96m").in(dir.resolve("cluster")).start();
        var users = new LaptopUsers(cluster, dir.resolve("laptops"))) {
      Node first = cluster.nodes().getFirst();
      for (String story : STORIES) {
        users.startLaptop(story, first, story);
        users.appendAndSave(story, story, TEXT);
        users.laptops.call(story, "stop");
      }

      openAllAtOnce(users, first);
      assertThat(cluster.nodes()).allMatch(cluster::isRunning);

      Node wiped = cluster.nodes().get(1);
      cluster.kill(wiped);
      cluster.wipe(wiped);
      cluster.restart(wiped);
      eventually(() ->
          assertThat(cluster.metric(wiped, "quillhouse_shards_vouched"))
              .isPositive()
              .isEqualTo(cluster.metric(wiped, "quillhouse_shards_home")));
      assertThat(LaptopUsers.savedText(cluster, wiped, STORIES.getLast()).equals(TEXT)).isTrue();
      assertThat(cluster.nodes()).allMatch(cluster::isRunning);
    }
  }

  /// Each reader leaves once it has the story, which makes room for another.
  private static void openAllAtOnce(LaptopUsers users, Node node) throws Exception {
    STORIES.forEach(story -> users.startLaptop("reader-" + story, node));
    var lengths = STORIES.stream().map(story -> read(users, "reader-" + story, story)).toList();

    users.startLaptop("ana", node, "brief");
    users.appendAndSave("ana", "brief", "Work goes on.");

    for (var length : lengths) {
      assertThat(length.get(3, TimeUnit.MINUTES)).isEqualTo(CHARACTERS);
    }
  }

  private static CompletableFuture<Integer> read(LaptopUsers users, String reader, String story) {
    var opened = users.laptops.send(reader, "open", "story", story);
    return users
        .laptops
        .send(reader, "stop")
        .thenCombine(opened, (_, reply) -> reply.get("length").asInt());
  }
}
