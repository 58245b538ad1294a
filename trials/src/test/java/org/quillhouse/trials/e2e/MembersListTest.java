package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.search.SearchService;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.JsonNode;

/// Promise 25 for a user who may read a story both before and after its access list changes.
class MembersListTest {
  private static final List<String> STORIES = List.of("budget", "merger", "verdict");

  @Test
  void aWholeListHasAStoryOnceWhileItIsRestrictedAndOpened() throws InterruptedException {
    try (var cluster = LocalCluster.brief(3).initOptions("--shards", "16").start()) {
      var eve = new ApiUser(cluster, cluster.node("n1"), cluster.token("eve", "editor"));
      for (String story : STORIES) {
        eventually(() -> {
          var put = cluster.putOver(eve.node(), "/api/stories/" + story + "/text", "Lemon prices");
          assertThat(cluster.send(put, eve.token()).join().status()).isEqualTo(200);
        });
      }
      // A whole list may lack a story that is younger than this.
      Thread.sleep(SearchService.MAX_AGE);

      int whole = 0;
      for (int change = 0; whole < 30; change++) {
        assertThat(change).as("changes before 30 lists were whole").isLessThan(600);
        eve.share(STORIES.get(change % 3), change % 2 == 0 ? "{'users':{'eve':'manage'}}" : "");

        // With another limit each time, no answer is shared from before the change.
        JsonNode list = eve.json("/stories?count=true&limit=" + (3 + change % 100));

        if (!list.get("partial").asBoolean()) {
          whole++;
          assertThat(list.get("stories").findValuesAsString("id"))
              .containsExactlyInAnyOrderElementsOf(STORIES);
          assertThat(list.get("count").asInt()).isEqualTo(3);
        }
      }
    }
  }
}
