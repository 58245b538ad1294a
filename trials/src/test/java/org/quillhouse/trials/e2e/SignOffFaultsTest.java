package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;
import static org.quillhouse.trials.e2e.SignOffFixture.ids;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.laptop.Story;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.JsonNode;

/// Editors sign off without pause while each node in turn is killed and comes back with no disk.
/// With four nodes, each is a home of some of the feed and a guest of the rest.
final class SignOffFaultsTest {
  private static final int EDITORS = 8;
  private static final int BETWEEN_FAULTS = 70;
  private static final long PAUSE_NANOS = 100_000_000;

  private final AtomicBoolean working = new AtomicBoolean(true);
  private final AtomicInteger interrupted = new AtomicInteger();
  private final Set<String> acknowledged = ConcurrentHashMap.newKeySet();

  @Test
  @Tag("timed")
  void aWireSystemMissesNothingWhileNodesDieInMidRequestAndLoseTheirDisks(@TempDir Path dir) {
    try (var cluster = LocalCluster.brief(4).start();
        var desk = new SignOffFixture(cluster, dir)) {
      List<Node> nodes = cluster.nodes();
      var editors = new ArrayList<CompletableFuture<?>>();
      for (int i = 0; i < EDITORS; i++) {
        Story story = desk.write("story-" + i, "Result " + i, Map.of());
        boolean retries = i % 2 == 0;
        editors.add(
            CompletableFuture.runAsync(
                () -> keepSigning(desk, nodes, story, retries), Thread::startVirtualThread));
      }

      var received = new HashSet<String>();
      for (int turn = 0; turn < nodes.size(); turn++) {
        Node victim = nodes.get(turn);
        awaitMoreSignOffs();
        pollAndCheck(desk, victim, received);
        cluster.kill(victim);
        awaitMoreSignOffs();
        cluster.wipe(victim);
        cluster.start(victim);
        cluster.awaitReady(victim);
        pollAndCheck(desk, victim, received);
        // Two disks of one shard lost at once is outside the promises.
        eventually(() ->
            assertThat(cluster.metric(victim, "quillhouse_shards_vouched"))
                .isPositive()
                .isEqualTo(cluster.metric(victim, "quillhouse_shards_home")));
      }
      working.set(false);
      editors.forEach(CompletableFuture::join);

      pollAndCheck(desk, nodes.getFirst(), received);
      var inStories = new ArrayList<String>();
      for (int i = 0; i < EDITORS; i++) {
        List<JsonNode> signOffs = desk.signOffs(nodes.get(i % nodes.size()), "story-" + i);
        assertThat(signOffs.stream().map(each -> each.get("reason"))).doesNotHaveDuplicates();
        inStories.addAll(ids(signOffs));
      }
      assertThat(received).containsExactlyInAnyOrderElementsOf(inStories);
      assertThat(interrupted).hasPositiveValue();
    } finally {
      working.set(false);
    }
  }

  /// After a failure, an editor either sends the same request to the next node or walks away.
  private void keepSigning(SignOffFixture desk, List<Node> nodes, Story story, boolean retries) {
    int take = 0;
    JsonNode request = SignOffFixture.release(story).put("reason", "take 0");
    for (int attempt = 0; working.get(); attempt++) {
      Answer answer =
          desk.post(nodes.get(attempt % nodes.size()), desk.editorToken, story.id(), request);
      boolean failed = answer.status() == 0 || answer.status() == 503;
      if (failed) {
        interrupted.incrementAndGet();
      } else {
        acknowledged.add(SignOffFixture.json(answer).get("id").asString());
      }
      if (!failed || !retries) {
        request = SignOffFixture.release(story).put("reason", "take " + ++take);
      }
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }

  private void pollAndCheck(SignOffFixture desk, Node node, Set<String> received) {
    var before = new HashSet<>(acknowledged);
    received.addAll(ids(desk.poll(node)));
    before.removeAll(received);
    assertThat(before).as("acknowledged before the poll on %s, and missed", node.name()).isEmpty();
  }

  private void awaitMoreSignOffs() {
    int wanted = acknowledged.size() + BETWEEN_FAULTS;
    eventually(() -> assertThat(acknowledged.size()).isGreaterThanOrEqualTo(wanted));
  }
}
