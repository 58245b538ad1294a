package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.search.StoryListing;
import org.quillhouse.node.search.index.StorySummary;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.json.JsonMapper;

/// Real nodes with a story whose history would take the indexer over a sixth of their heap.
final class LargeStorySearchTest {
  private static final String STORY = "transcript";

  @Test
  void itsLastWordsAreFound() throws Exception {
    try (var cluster =
            LocalCluster.brief(3)
                .jvmOptions(Launcher.QUICK_START, "-Xmx128m")
                .initOptions("--shards", "16")
                .start();
        var users = new LaptopUsers(cluster, cluster.dir().resolve("laptops"))) {
      Node node = cluster.node("n1");
      users.startLaptop("ana", node, STORY);
      for (int day = 0; day < 6; day++) {
        users.appendAndSave("ana", STORY, ("Order" + " ".repeat(95)).repeat(10_000));
      }
      users.appendAndSave("ana", STORY, "Acquitted.");
      // Promise 25 lets a new story be missing for so long. No index is open before a question.
      Thread.sleep(3_000);

      var answer = new AtomicReference<String>();
      eventually(() -> {
        answer.set(cluster.get(node, "/api/stories?q=acquitted").join().body());
        assertThat(answer.get()).contains("\"partial\":false");
      });

      assertThat(JsonMapper.shared().readValue(answer.get(), StoryListing.class).stories())
          .extracting(StorySummary::id)
          .containsExactly(STORY);
    }
  }
}
