package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.SignOffFixture.firstAnswer;
import static org.quillhouse.trials.e2e.SignOffFixture.release;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.disk.BulkLoader;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.Backups;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;

/// Eve has taken her half of one hour's embargoes. Thousands of sign-offs would take minutes, so
/// the schedule is put on the disks, as a restore would put it.
class FullEmbargoHourTest {
  private static final Instant EMBARGO = Instant.parse("2099-05-01T06:00:00Z");

  @Test
  void aNodeRefusesHerNextOneAndTakesAColleagues(@TempDir Path scratch) {
    try (var cluster = LocalCluster.brief(3).initOptions("--shards", "16").init()) {
      cluster.nodes().forEach(FullEmbargoHourTest::fillTheHour);
      cluster.nodes().forEach(cluster::start);
      cluster.awaitReady();
      try (var desk = new SignOffFixture(cluster, scratch)) {
        Node node = cluster.node("n1");
        var request =
            release(desk.write("budget", "Taxes rise.", Map.of("embargo", EMBARGO.toString())));

        Answer hers = firstAnswer(() -> desk.post(node, desk.editorToken, "budget", request));

        assertThat(hers.body()).contains("too many embargoes");
        assertThat(hers.status()).isEqualTo(422);
        assertThat(desk.signOffs(node, "budget")).isEmpty();
        String colleague = cluster.token("ben", "editor");
        assertThat(firstAnswer(() -> desk.post(node, colleague, "budget", request)).status())
            .isEqualTo(200);
      }
    }
  }

  private static void fillTheHour(Node node) {
    var notes = new ArrayList<Edit>();
    for (int i = 0; i < 10_000; i++) {
      String note =
          """
          {"due":{"epochMillis":%d,"id":"%064d"},"story":"%0128d","by":"eve"}\
          """
              .formatted(EMBARGO.toEpochMilli(), i, i);
      notes.add(new Edit.SignOff(new Author("(sign-off)", 1), i, null, note));
    }
    String hour = Names.INTERNAL + "embargo." + Duration.between(Instant.EPOCH, EMBARGO).toHours();
    NodeConfig config = NodeConfig.read(node.config());
    try (var disk = new BulkLoader(config)) {
      disk.add(DiskLayout.noStories());
      disk.add(
          Backups.entriesOf(
              config.shards(), hour, List.of(Batch.encode(notes)), config.secret().checksumKey()));
      disk.flush();
    }
  }
}
