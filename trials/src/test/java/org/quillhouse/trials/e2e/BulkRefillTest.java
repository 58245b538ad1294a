package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.net.http.HttpRequest;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.search.index.SearchQuery;
import org.quillhouse.sync.Shards;
import org.quillhouse.trials.bench.fixture.TypedStories;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Ranges on real sockets, with TLS, and on real disks.
class BulkRefillTest {
  @Test
  void anEmptyDiskGetsEveryQuietStoryInRangesAndIndexesIt() {
    var stories = new TypedStories(1_500, 1);
    try (var cluster = LocalCluster.brief(3).tls().init()) {
      stories.putOn(cluster.nodes().subList(0, 2));
      Node emptied = cluster.nodes().getLast();
      cluster.wipe(emptied);

      cluster.nodes().forEach(cluster::start);

      eventually(() ->
          assertThat(cluster.metric(emptied, "quillhouse_shards_vouched"))
              .isEqualTo(Shards.DEFAULT.count()));
      assertThat(cluster.metric(emptied, "quillhouse_range_stories_total"))
          .isEqualTo(stories.size());
      eventually(() ->
          assertThat(searchOwnIndex(cluster, emptied, "").path("covered"))
              .hasSize(Shards.DEFAULT.count()));
      for (int index = 0; index < stories.size(); index += 100) {
        String id = stories.id(index);
        String text = stories.story(index).text();
        eventually(() -> assertThat(cluster.localText(emptied, id).body()).isEqualTo(text));
        eventually(() ->
            assertThat(searchOwnIndex(cluster, emptied, id).findValuesAsString("id"))
                .containsExactly(id));
      }
    }
  }

  private static JsonNode searchOwnIndex(LocalCluster cluster, Node node, String words) {
    int[] shards = IntStream.range(0, Shards.DEFAULT.count()).toArray();
    String body =
        JsonMapper.shared()
            .writeValueAsString(
                Map.of("question", new SearchQuery(words, "", null, 0, 5), "shards", shards));
    var request =
        cluster.request(node, "/api/desk/part").POST(HttpRequest.BodyPublishers.ofString(body));
    var answer = cluster.send(request, cluster.adminToken()).join();
    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
    return JsonMapper.shared().readTree(answer.body());
  }
}
