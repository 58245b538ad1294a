package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.SignOffFixture.awaitSaved;
import static org.quillhouse.trials.e2e.SignOffFixture.release;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.laptop.Story;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// Stories whose characters take a sixth of a node's heap.
final class LongPastTest {
  private static final String STORY = "live";

  @Test
  void oneThatIsMostlyDeletedIsReadAndSignedOff(@TempDir Path scratch) {
    try (var cluster =
            LocalCluster.brief(3)
                .jvmOptions(Launcher.QUICK_START, "-Xmx128m")
                .initOptions("--shards", "16")
                .start();
        var desk = new SignOffFixture(cluster, scratch)) {
      for (int paste = 0; paste < 14; paste++) {
        Story story = desk.write(STORY, "😀".repeat(500_000), Map.of());
        story.delete(0, story.length());
        awaitSaved(story);
      }
      Story story = desk.write(STORY, "“Not guilty”", Map.of());
      Node node = cluster.node("n1");

      assertThat(LaptopUsers.savedText(cluster, node, STORY)).isEqualTo("“Not guilty”");
      String id = desk.sign(node, STORY, release(story));
      assertThat(desk.fetch(node, STORY, id, "text").body()).contains("“Not guilty”");
    }
  }

  @Test
  void oneThatIsAllVisibleCanBeRead(@TempDir Path scratch) {
    try (var cluster =
            LocalCluster.brief(3)
                .jvmOptions(Launcher.QUICK_START, "-Xmx128m")
                .initOptions("--shards", "16")
                .start();
        var desk = new SignOffFixture(cluster, scratch)) {
      String paste = "“guilty”, ".repeat(100_000);
      for (int i = 0; i < 11; i++) {
        desk.write(STORY, paste, Map.of());
      }

      String text = LaptopUsers.savedText(cluster, cluster.node("n1"), STORY);

      assertThat(text.equals(paste.repeat(11))).isTrue();
    }
  }
}
