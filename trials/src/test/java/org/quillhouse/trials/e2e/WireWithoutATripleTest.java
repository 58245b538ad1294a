package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.SignOffFixture.ids;
import static org.quillhouse.trials.e2e.SignOffFixture.json;
import static org.quillhouse.trials.e2e.SignOffFixture.release;
import static org.quillhouse.trials.e2e.SignOffFixture.request;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.laptop.Story;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.JsonNode;

/// The triple that has the feed's current volume dies, and the desk goes on with the other.
final class WireWithoutATripleTest {
  @Test
  @Tag("timed")
  void itsStoriesAreKilledAndReleasedMeanwhileAndARestoreHoldsTheEmbargoedOnes(@TempDir Path dir) {
    String backup = dir.resolve("backup").toString();
    var out = new ArrayList<String>();
    String id;
    try (var cluster = LocalCluster.brief(6).start();
        var desk = new SignOffFixture(cluster, dir)) {
      List<Node> harmed = AfterRecoverTest.homesOfTheFeed(cluster);
      List<Node> spared = cluster.nodes().stream().filter(it -> !harmed.contains(it)).toList();
      Node node = spared.getFirst();
      id = AfterRecoverTest.storiesOn(cluster, node).findFirst().orElseThrow();
      Story story = desk.write(id, "Nine dead", Map.of());
      out.add(desk.sign(node, id, release(story)));
      String cursor = json(desk.get(node, "/api/wire")).get("cursor").asString();

      cluster.kill(harmed);
      out.add(desk.sign(node, id, request("kill").put("follows", out.getFirst())));
      out.add(desk.sign(spared.get(1), id, release(story)));

      JsonNode page = json(desk.get(spared.getLast(), "/api/wire?cursor=" + cursor));
      assertThat(ids(page.get("items").valueStream().toList()))
          .containsOnly(out.get(1), out.get(2));
      assertThat(page.get("delayed").asInt()).isPositive();

      harmed.forEach(cluster::start);
      cluster.awaitReady();
      assertThat(ids(desk.poll(harmed.getFirst()))).hasSameElementsAs(out);
      desk.sign(node, id, release(desk.write(id, ".", Map.of("embargo", "2999-01-01T00:00:00Z"))));
      Launcher.run("backup", backup, "--dir", cluster.dir().toString()).orThrow();
    }

    assertThat(restore(backup, dir.resolve("held"), id, out))
        .contains(id + ": version 1 by eve, embargoed until 2999", "\"state\":\"held\"");
    assertThat(restore(backup, dir.resolve("moved"), id, out, "--keep-embargoes"))
        .contains("\"state\":\"embargoed\"")
        .doesNotContain("held");
  }

  /// Returns what the command printed, and then the story's list of sign-offs.
  private static String restore(
      String backup, Path laptops, String story, List<String> out, String... options) {
    String before = Instant.now().toString();
    try (var cluster = LocalCluster.brief(3).initOptions("--shards", "16").init()) {
      String printed = cluster.restore(Path.of(backup), options).orThrow();
      cluster.nodes().forEach(cluster::start);
      cluster.awaitReady();
      cluster.confirm();
      try (var desk = new SignOffFixture(cluster, laptops)) {
        Node node = cluster.nodes().getFirst();
        assertThat(ids(desk.poll(node))).hasSameElementsAs(out);
        var old = release(desk.laptop.open(story).join()).put("signedAt", before);
        assertThat(
                SignOffFixture.firstAnswer(() -> desk.post(node, desk.editorToken, story, old))
                    .status())
            .isEqualTo(410);
        return printed + desk.get(node, "/api/stories/" + story + "/sign-offs").body();
      }
    }
  }
}
