package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;

/// The audit of stories that are not restricted. `RestrictedStoryTest` has the others.
@Timeout(300)
class AuditTest {
  private static final LocalCluster cluster = LocalCluster.brief(3).start();
  private static final Node node = cluster.node("n1");

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aCommentIsAChangeAndSoIsAStepWithNoTime() throws IOException {
    user("ana", "editor").json("PUT", "/stories/probe/text", "Twelve died.");

    annotate("rui", "{\"comment\":\"start\",\"at\":1000000,\"text\":\"Who says?\"}");
    annotate("ben", "anything else");

    assertThat(auditOf("probe"))
        .contains("rui change 1970-01-01T00:16:40Z")
        .anyMatch(it -> it.startsWith("ben change 20"));
  }

  @Test
  void openingAnUnusedIdIsAuditedOnlyOnceThereIsSomethingToSee() throws IOException {
    try (var crawler = RawSocket.reading(node, cluster.token("crawler", "reader"), "flash");
        var _ = RawSocket.reading(node, cluster.token("watcher", "reader"), "flash")) {
      crawler.send(new Request.Close(RawSocket.SUBSCRIPTION_ID));
      crawler.send(new Request.Open(2, "another", Version.EMPTY));
      crawler.await(Reply.Live.class);

      user("ana", "editor").json("PUT", "/stories/flash/text", "Rates rise.");

      assertThat(auditOf("flash"))
          .anyMatch(it -> it.startsWith("watcher open"))
          .noneMatch(it -> it.startsWith("crawler"));
    }
  }

  @Test
  void aReadOutlastsAnOrderlyStopOfEveryNode() {
    user("ana", "editor").json("PUT", "/stories/rates/text", "Rates fall.");
    assertThat(user("leaker", "reader").status("/stories/rates/text")).isEqualTo(200);

    cluster.nodes().reversed().forEach(cluster::stop);
    cluster.nodes().forEach(cluster::start);
    cluster.awaitReady();

    eventually(() -> assertThat(auditOf("rates")).anyMatch(it -> it.startsWith("leaker read")));
  }

  @Test
  void aReadAndAnOpenOutlastACrashOfEveryNode() throws IOException {
    user("ana", "editor").json("PUT", "/stories/bribes/text", "He took them.");
    try (var _ = RawSocket.reading(node, cluster.token("looker", "reader"), "bribes")) {
      assertThat(user("leaker", "reader").status("/stories/bribes/text")).isEqualTo(200);
      cluster.kill(cluster.nodes());
    }
    cluster.nodes().forEach(cluster::start);
    cluster.awaitReady();

    eventually(() ->
        assertThat(auditOf("bribes"))
            .anyMatch(it -> it.startsWith("leaker read"))
            .anyMatch(it -> it.startsWith("looker open")));
  }

  private static void annotate(String user, String body) throws IOException {
    try (var laptop = RawSocket.reading(node, cluster.token(user, "reporter"), "probe")) {
      var edit = new Edit.Annotation(new Author(user, 1), 0, null, false, body);
      var offer = new Request.Offer(RawSocket.SUBSCRIPTION_ID, true, Batch.encode(List.of(edit)));
      laptop.send(offer);
      assertThat(laptop.awaitSavedOrForked("probe", offer)).isTrue();
    }
  }

  private static List<String> auditOf(String story) {
    return user("root", "admin")
        .json("/stories/" + story + "/audit")
        .get("entries")
        .valueStream()
        .map(it ->
            String.join(
                " ",
                it.get("user").asString(),
                it.get("action").asString(),
                it.get("at").asString()))
        .toList();
  }

  private static ApiUser user(String name, String role) {
    return new ApiUser(cluster, node, cluster.token(name, role));
  }
}
