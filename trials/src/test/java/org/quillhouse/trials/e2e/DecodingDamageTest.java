package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.HistoryReader;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.disk.DataFolder;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.feature.StatementLog;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.ShardDigests;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.cluster.LocalCluster;

/// Some stories' entries decode, but do not match their digests. All three disks are damaged alike,
/// so that no repair can end the scene.
@Timeout(240)
final class DecodingDamageTest {
  private final LocalCluster cluster = LocalCluster.brief(3).start();
  private final ApiUser eve =
      new ApiUser(cluster, cluster.node("n1"), cluster.token("eve", "editor"));

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aListGoesByNoDamagedSignOffsOrAccessRecordsAndStillHasTheOtherStories() {
    Stream.of("libel", "secret", "sound")
        .forEach(it -> eve.json("PUT", "/stories/" + it + "/text", "The " + it));
    eve.sign("libel", "kill", eve.sign("libel", "release", null));
    eve.share("secret", "{'users':{'eve':'manage'}}");
    String signOffs = SignOffs.storedAs("libel");
    awaitNoLogsOf(List.of("libel", "secret", "sound", signOffs, AccessRecord.copiesOf("secret")));

    damage(
        new Disk.DeleteRange(DiskLayout.storyPrefix(signOffs), lastKeyOf(signOffs)),
        adding(
            AccessRecord.copiesOf("secret"),
            AccessRecord.FOR_UNREADABLE_LIST.asCopy(StatementLog.USER)));

    eventually(() -> assertThat(isPartial("sound")).isFalse());
    assertThat(Stream.of("libel", "secret").filter(this::isPartial))
        .containsExactly("libel", "secret");
    eventually(() -> assertThat(eve.listed("")).containsExactly("sound"));
  }

  @Test
  void aCommandThatReadsTheDisksTakesNoDamagedWords() {
    // A load would find the damage first. Nothing loads a story that no digest names.
    damage(adding("verdict", new Replica().insert(new Author("ana", 2), 0, "Not ", 1)));

    try (var admin = new AdminClient(new ClusterFolder(cluster.dir()))) {
      eventually(() ->
          assertThatThrownBy(() -> new HistoryReader(admin).savedOnDisks("verdict"))
              .hasMessageContaining("verdict is damaged"));
    }
  }

  /// A node loads each story that has a log soon after its start. It would find the damage before
  /// any list did, and then call all of that shard partial.
  private void awaitNoLogsOf(List<String> stories) {
    for (var node : cluster.nodes()) {
      Shards shards = NodeConfig.read(node.config()).shards();
      eventually(() ->
          assertThat(
                  DataFolder.inspect(
                          node.data(),
                          DiskLayout.allDigestsPrefix(),
                          entries -> ShardDigests.sum(shards, entries))
                      .orElseThrow())
              .flatMap(ShardDigests::unsettled)
              .doesNotContainAnyElementsOf(stories));
    }
  }

  private void damage(Disk.Change... changes) {
    cluster.nodes().forEach(cluster::stop);
    cluster
        .nodes()
        .forEach(it -> DataFolder.prepare(NodeConfig.read(it.config()), List.of(changes)));
    cluster.nodes().forEach(cluster::start);
    cluster.awaitReady();
  }

  private boolean isPartial(String word) {
    return eve.json("/stories?q=" + word).get("partial").asBoolean();
  }

  private static Disk.Change adding(String story, Edit edit) {
    return new Disk.Put(lastKeyOf(story), Batch.encode(List.of(edit)));
  }

  private static byte[] lastKeyOf(String story) {
    return DiskLayout.batch(story, DiskLayout.Section.LOG, 1_000);
  }
}
