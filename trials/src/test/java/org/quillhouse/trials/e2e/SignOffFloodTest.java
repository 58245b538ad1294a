package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.SignOffFixture.firstAnswer;
import static org.quillhouse.trials.e2e.SignOffFixture.ids;
import static org.quillhouse.trials.e2e.SignOffFixture.release;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.laptop.Story;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;

/// An editor who signs one story off again and again, with the heaviest fields.
@Timeout(300)
class SignOffFloodTest {
  /// With heaps of 128 MB, about 90 are taken, and 560 could not be loaded.
  private static final int MOST_SIGN_OFFS = 150;

  @Test
  void theStoryIsRefusedLongBeforeItStopsTheFeedAndCanStillBeKilled(@TempDir Path scratch) {
    try (var cluster = LocalCluster.brief(3).jvmOptions("-Xmx128m").start();
        var desk = new SignOffFixture(cluster, scratch)) {
      Node node = cluster.node("n1");
      String heavy = "x".repeat(16_000);
      Story story =
          desk.write(
              "live", "Polls close.", Map.of("slug", heavy, "byline", heavy, "dateline", heavy));
      String first = desk.sign(node, "live", release(story));

      Answer answer;
      int signOffs = 1;
      do {
        var request = release(story);
        answer = firstAnswer(() -> desk.post(node, desk.editorToken, "live", request));
      } while (answer.status() == 200 && ++signOffs < MOST_SIGN_OFFS);

      assertThat(answer.status()).isEqualTo(422);
      assertThat(answer.body()).contains("so many sign-offs");
      String kill =
          desk.sign(
              node,
              "live",
              SignOffFixture.request("kill").put("follows", first).put("reason", "Wrong"));
      assertThat(ids(desk.signOffs(node, "live"))).contains(kill);
    }
  }
}
