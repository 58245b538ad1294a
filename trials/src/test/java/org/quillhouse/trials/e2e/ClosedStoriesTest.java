package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.access.ListConfirmationRoutes;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// After a restore or a rebuild, stories that were ever restricted wait for `quillhouse confirm`
/// (R21). `AccessAfterLossTest` has what laptops bring back.
@Timeout(400)
class ClosedStoriesTest {
  private static final String MEMBERS = "{'users':{'ana':'manage','ben':'write'}}";

  @TempDir Path dir;

  @Test
  void afterARestoreMembersWaitOutsidersLearnNothingAndItemsCanStillBeKilled() {
    Path backup = dir.resolve("backup");
    String release;
    String successor;
    try (var old = small().in(dir.resolve("old")).start()) {
      ApiUser ana = editor(old, "ana");
      for (String story : List.of("secret", "reopened", "plain", "rates")) {
        ana.json("PUT", "/stories/" + story + "/text", "A source says so.");
      }
      List.of("secret", "reopened", "rates").parallelStream().forEach(it -> ana.share(it, MEMBERS));
      ana.share("reopened", "");
      release = ana.sign("secret", "release", null);
      successor = ApiUser.command(old, "archive", "rates").strip();
      ApiUser.command(old, "backup", backup.toString());
    }

    try (var cluster = restoredFrom(backup)) {
      ApiUser ben = editor(cluster, "ben");
      ApiUser otto = editor(cluster, "otto");
      var root = new ApiUser(cluster, cluster.node("n2"), cluster.token("root", "admin"));
      assertThat(root.status("/stories/secret/text")).isEqualTo(200);
      for (String story : List.of("secret", "rates", successor)) {
        for (String part : List.of("text", "access", "fields")) {
          assertWaits(ben, "/stories/" + story + "/" + part);
          assertThat(otto.status("/stories/" + story + "/" + part)).isEqualTo(404);
        }
      }
      assertWaits(otto, "/stories/reopened/text");
      awaitListed(ben, "plain");
      ben.sign("secret", "kill", otto.sign("secret", "hold", release));
      eventually(() -> assertThat(statusOf(cluster)).contains("access lists of 3 stories"));
      eventually(() ->
          assertThat(cluster.metric(cluster.node("n1"), "quillhouse_lists_waiting")).isEqualTo(3));

      Launcher.Result declined = Launcher.run("confirm", "--dir=" + cluster.dir());
      assertThat(declined.status()).isOne();
      assertThat(declined.stdout())
          .contains("secret: ana (manage), ben (write)", "reopened: open to all staff")
          .contains(successor + ": ana (manage), ben (write)")
          .doesNotContain("plain", "rates:");
      assertWaits(ben, "/stories/secret/text");

      assertThat(cluster.confirm()).contains("Confirmed the access lists of 3 stories.");
      assertThat(ben.status("/stories/secret/text")).isEqualTo(200);
      assertThat(ben.status("/stories/rates/text")).as("an archived story").isEqualTo(403);
      assertThat(root.json("/stories/rates").toString())
          .as("its export, whose list nobody has confirmed")
          .contains("A source says so.", "\\\"users\\\":{}");
      assertThat(otto.status("/stories/secret/text")).isEqualTo(404);
      awaitListed(ben, "plain", "reopened", "secret", successor);
      awaitListed(otto, "plain", "reopened");
      eventually(() -> assertThat(statusOf(cluster)).doesNotContain("access list"));
      assertThat(cluster.confirm()).contains("Nothing waits");

      String next = ApiUser.command(cluster, "archive", "secret").strip();
      assertThat(ben.status("/stories/" + next + "/text")).isEqualTo(200);
      assertThat(otto.status("/stories/" + next + "/text")).isEqualTo(404);
    }
  }

  @Test
  void oneCommandConfirmsManyListsWithANodeDownAndASecondRestoreClosesThemAgain() {
    Path backup = dir.resolve("backup");
    Path later = dir.resolve("later");
    int count = Integer.getInteger("closed.stories", 2 * ListConfirmationRoutes.MAX_STORIES + 1);
    try (var old = small().in(dir.resolve("old")).start()) {
      try (var threads = Executors.newFixedThreadPool(3 * 24)) {
        String token = old.token("ana", "editor");
        IntStream.range(0, count)
            .forEach(i ->
                threads.execute(() ->
                    new ApiUser(old, old.nodes().get(i % 3), token)
                        .json("PUT", "/stories/s" + i + "/access", MEMBERS)));
      }
      ApiUser.command(old, "backup", backup.toString());
    }

    try (var cluster = small().in(dir.resolve("first")).init()) {
      cluster.restore(backup).orThrow();
      cluster.nodes().forEach(cluster::start);
      cluster.awaitReady();
      eventually(() -> assertThat(statusOf(cluster)).contains("of " + count + " stories"));
      cluster.kill(cluster.node("n3"));

      assertThat(cluster.confirm()).contains("Confirmed the access lists of " + count);

      assertThat(editor(cluster, "ben").json("/stories/s7/access").get("yours").asString())
          .isEqualTo("write");
      ApiUser.command(cluster, "backup", later.toString());
    }

    try (var cluster = restoredFrom(later)) {
      assertWaits(editor(cluster, "ben"), "/stories/s7/access");
    }
  }

  @Test
  void aRebuildThatLostARemovalKeepsTheRemovedUserOutUntilAnAdminSetsTheList() {
    try (var cluster = small().start()) {
      ApiUser ana = editor(cluster, "ana");
      ApiUser ben = editor(cluster, "ben");
      ana.json("PUT", "/stories/secret/text", "A source says so.");
      ana.share("secret", MEMBERS);
      Node survivor = cluster.node("n3");
      eventually(
          () -> assertThat(new ApiUser(cluster, survivor, ben.token()).listed("")).hasSize(1));
      cluster.kill(survivor);
      ana.share("secret", "{'users':{'ana':'manage'}}");
      List<Node> lost = cluster.nodes().subList(0, 2);
      cluster.kill(lost);
      lost.forEach(cluster::wipe);
      cluster.nodes().forEach(cluster::start);
      cluster.nodes().forEach(cluster::awaitReady);
      ApiUser.command(cluster, "cluster", "recover", "--keep-tokens");

      for (Node node : cluster.nodes()) {
        assertWaits(
            new ApiUser(cluster, node, cluster.token("ben", "editor")), "/stories/secret/text");
      }
      eventually(() -> assertThat(statusOf(cluster)).contains("access list of 1 story"));

      var root = new ApiUser(cluster, survivor, cluster.token("root", "admin"));
      root.share("secret", "{'users':{'ana':'manage'}}");
      assertThat(editor(cluster, "ana").status("/stories/secret/text")).isEqualTo(200);
      assertThat(editor(cluster, "ben").status("/stories/secret/text")).isEqualTo(404);
      assertThat(cluster.confirm()).doesNotContain("secret");
    }
  }

  /// The first answers may be another kind of "not now", but none may be anything else.
  private static void assertWaits(ApiUser user, String path) {
    LocalCluster cluster = user.cluster();
    eventually(() -> {
      var answer = cluster.send(cluster.request(user.node(), "/api" + path), user.token()).join();
      if (answer.status() != 503 && answer.status() != 0) {
        throw new IllegalStateException(path + " got " + answer);
      }
      assertThat(answer.body()).contains("waits for an admin to run `quillhouse confirm`");
    });
  }

  private static void awaitListed(ApiUser user, String... stories) {
    eventually(() -> {
      var page = user.json("/stories?count=true");
      assertThat(page.get("partial").asBoolean()).isFalse();
      assertThat(page.get("stories").findValuesAsString("id")).containsExactlyInAnyOrder(stories);
      assertThat(page.get("count").asInt()).isEqualTo(stories.length);
    });
  }

  private static String statusOf(LocalCluster cluster) {
    return Launcher.run("status", "--dir=" + cluster.dir()).stdout();
  }

  private static LocalCluster restoredFrom(Path backup) {
    LocalCluster cluster = small().init();
    try {
      cluster.restore(backup).orThrow();
      cluster.nodes().forEach(cluster::start);
      cluster.awaitReady();
      return cluster;
    } catch (RuntimeException | AssertionError e) {
      cluster.close();
      throw e;
    }
  }

  private static LocalCluster.Options small() {
    return LocalCluster.brief(3).initOptions("--shards", "16");
  }

  private static ApiUser editor(LocalCluster cluster, String name) {
    return new ApiUser(cluster, cluster.node("n1"), cluster.token(name, "editor"));
  }
}
