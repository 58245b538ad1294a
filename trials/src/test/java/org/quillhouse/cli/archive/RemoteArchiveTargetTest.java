package org.quillhouse.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.sync.node.access.AccessPolicy;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.cluster.LocalCluster;

class RemoteArchiveTargetTest {
  /// A command decides what to write, and is paused while another writes all of it.
  @Test
  @Timeout(200)
  void writingWhatARivalHasWrittenMeanwhileEndsAndAddsNothing() throws Exception {
    try (var cluster = LocalCluster.brief(3).initOptions("--shards", "16").start();
        var admin = new AdminClient(new ClusterFolder(cluster.dir()))) {
      var target = new RemoteArchiveTarget(new ClusterFolder(cluster.dir()), admin);
      var author = new Author(AccessPolicy.ARCHIVE_USER, 7);
      var draft = new Replica();
      List<Edit> edits =
          List.of(draft.insert(author, 0, "guilty", 0), draft.insert(author, 0, "Not ", 0));
      target.write("verdict", edits.subList(0, 1));
      target.write("verdict", edits);

      target.write("verdict", edits);

      assertThat(TextSnapshot.of(target.read("verdict")).text()).isEqualTo("Not guilty");
    }
  }
}
