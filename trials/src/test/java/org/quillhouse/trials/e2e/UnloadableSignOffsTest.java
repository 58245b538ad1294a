package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;
import static org.quillhouse.trials.e2e.SignOffFixture.ids;
import static org.quillhouse.trials.e2e.SignOffFixture.release;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.disk.DataFolder;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.sync.node.Backups;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// The nodes start just after a rebuild, with less heap than one story's sign-offs need. The feed
/// has lost those.
final class UnloadableSignOffsTest {
  private static final String STATEMENT =
      """
      {"format":1,"story":"live","by":"ana","signedAt":"2031-05-01T12:00:00Z","kind":"release",\
      "revision":1,"words":{"version":"AA","from":0,"to":0,"sha256":"00"},\
      "fields":{"byline":"’%s"},"reason":""}\
      """
          .formatted("x".repeat(60_000));
  private static final SignOffRecord HEAVY = SignOffRecord.decode(STATEMENT);

  @Test
  @Tag("timed")
  void oneStoryThatDoesNotLoadKeepsOnlyItselfOffTheWire(@TempDir Path dir) throws IOException {
    try (var cluster = LocalCluster.brief(3).init()) {
      for (Node node : cluster.nodes()) {
        fill(NodeConfig.read(node.config()));
        cluster.start(node, List.of(Launcher.QUICK_START, "-Xmx80m"));
      }
      cluster.awaitReady();
      Node first = cluster.nodes().getFirst();
      try (var desk = new SignOffFixture(cluster, dir)) {
        String flash = desk.sign(first, "flash", release(desk.write("flash", "Out", Map.of())));
        assertThat(ids(desk.poll(first))).containsExactly(flash);
        assertThat(cluster.get(first, "/api/stories/live/sign-offs").join().body())
            .contains("could not be checked");

        cluster.kill(cluster.nodes());
        cluster.nodes().forEach(cluster::start);

        eventually(() -> assertThat(ids(desk.poll(first))).contains(HEAVY.id()));
        assertThat(ids(desk.signOffs(first, "live"))).containsExactly(HEAVY.id());
      }
    }
  }

  private static void fill(NodeConfig config) throws IOException {
    var author = new Author("(sign-off)", 1);

    List<byte[]> batches =
        IntStream.range(0, 400)
            .mapToObj(i -> Batch.encode(List.of(new Edit.SignOff(author, i, null, STATEMENT))))
            .toList();
    DataFolder.prepare(
        config,
        Backups.entriesOf(
            config.shards(), SignOffs.storedAs("live"), batches, config.secret().checksumKey()));
    GossipMap.write(config.data(), Map.of("rebuilt", new GossipMap.Entry(1, "n1")));
  }
}
