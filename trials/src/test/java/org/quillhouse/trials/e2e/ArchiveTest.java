package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.node.archive.ArchiveRoutes;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.signoff.item.SignOffKind;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.Shards;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.JsonNode;

/// An operator gets a story back with `quillhouse archive`.
class ArchiveTest {
  @TempDir Path dir;

  @Test
  @Tag("timed")
  void aVandalsEditsAreLeftOutAndEverybodyElsesGoOn() throws Exception {
    try (var cluster = LocalCluster.brief(3).start();
        var desk = new SignOffFixture(cluster, dir)) {
      Node n1 = cluster.node("n1");
      Story eves = desk.write("trial", "She is not guilty.", Map.of("slug", "TRIAL"));
      String release = desk.sign(n1, "trial", SignOffFixture.release(eves));
      Story mallorys = desk.laptopOf("mallory", "reporter").open("trial").join();
      mallorys.insert(0, "LISBON. ");
      mallorys.setField("slug", "JUNK");
      mallorys.delete(15, 19);
      mallorys.insert(mallorys.length(), " Junk junk.");
      eventually(() -> assertThat(eves.text()).isEqualTo("LISBON. She is guilty. Junk junk."));
      eves.insert(eves.length() - 6, " She wept.");
      SignOffFixture.awaitSaved(eves);

      assertThat(run(cluster, "history trial").orThrow()).containsPattern("19 +4  mallory");
      String honest = versionThatBegins("LISBON", run(cluster, "history trial --user mallory"));
      String archive = "archive trial --without mallory --after " + honest;
      String expected = "LISBON. She is not guilty. She wept.";
      assertThat(run(cluster, archive + " --dry-run").orThrow()).isEqualTo(expected);
      assertThat(run(cluster, archive + "0").stderr()).contains("has no version");
      assertThat(desk.get(n1, "/api/stories/trial/text").status()).isEqualTo(200);
      String next = run(cluster, archive).orThrow().strip();

      var mostShards = new Shards(Shards.MAX_COUNT);
      assertThat(mostShards.of(next))
          .as("its shard, after a restore with more of them")
          .isEqualTo(mostShards.of("trial"));
      assertThat(run(cluster, archive).orThrow().strip()).as("run again").isEqualTo(next);
      assertThat(run(cluster, "archive trial").stderr()).contains("--again");
      Story carried = desk.laptop.open(next).join();
      assertThat(carried.text()).isEqualTo(expected);
      assertThat(carried.fields()).isEqualTo(Map.of("slug", "TRIAL"));
      assertThat(cluster.text(n1, "trial").body()).contains("Junk");

      JsonNode update = SignOffFixture.approval("update", carried, 0, 36).put("follows", release);
      String updated = desk.sign(n1, next, update);
      assertThat(SignOffFixture.ids(desk.poll(n1))).containsExactlyInAnyOrder(release, updated);
      assertThat(desk.fetch(n1, "trial", updated, "text").body()).isEqualTo(expected);
      assertThat(desk.post(n1, desk.editorToken, "trial", SignOffFixture.release(eves)).status())
          .isEqualTo(403);

      String third = run(cluster, "archive trial --without mallory --again").orThrow().strip();
      var replaced = desk.get(n1, "/api/stories/" + next + "/text");
      assertThat(replaced.status()).isEqualTo(403);
      assertThat(replaced.body()).contains(third);
      assertThat(desk.signOffs(n1, third)).hasSize(2);

      // As if `--again` had been stopped after its first order, which closed `third`.
      String unwritten = run(cluster, "archive " + third).orThrow().strip();
      String last = run(cluster, "archive trial --without mallory --again").orThrow().strip();
      for (String closed : List.of(third, unwritten)) {
        assertThat(desk.get(n1, "/api/stories/" + closed + "/text").body())
            .contains("carries on as " + last + ".");
      }
    }
  }

  @Test
  @Tag("timed")
  void aKillThatWasRefusedUnderOneIdOfAStoryDoesNotGoOutUnderTheOther() {
    try (var cluster = LocalCluster.brief(3).start();
        var desk = new SignOffFixture(cluster, dir)) {
      Node n1 = cluster.node("n1");
      Story story = desk.write("toll", "Three dead.", Map.of());
      String release = desk.sign(n1, "toll", SignOffFixture.release(story));
      String next = run(cluster, "archive toll").orThrow().strip();
      JsonNode toHold = SignOffFixture.request("hold").put("follows", release);
      Instant heldAt = Instant.parse(toHold.get("signedAt").asString());
      String hold = SignOffRecord.keyOf("toll", "eve", heldAt, SignOffKind.HOLD, release, null, "");
      JsonNode kill = SignOffFixture.request("kill").put("follows", hold);
      var first = SignOffFixture.firstAnswer(() -> desk.post(n1, desk.editorToken, "toll", kill));
      assertThat(first.status()).isEqualTo(422);
      // What it follows now exists.
      assertThat(desk.sign(n1, next, toHold)).isEqualTo(hold);

      var second = SignOffFixture.firstAnswer(() -> desk.post(n1, desk.editorToken, next, kill));

      assertThat(second.status()).as("the same body, sent to the successor").isEqualTo(422);
      assertThat(SignOffFixture.ids(desk.poll(n1))).containsExactlyInAnyOrder(release, hold);
    }
  }

  @Test
  void aSuccessorThatWasReplacedWhileEmptyIsNotChosenAgain() {
    try (var cluster = LocalCluster.brief(3).initOptions("--shards", "16").start();
        var desk = new SignOffFixture(cluster, dir);
        var admin = new AdminClient(new ClusterFolder(cluster.dir()))) {
      desk.write("budget", "Taxes rise.", Map.of());
      // As if `archive` had been stopped after its order.
      var order = new ArchiveRoutes.Order("budget", "budget.5181", "budget");
      admin.order(ArchiveRoutes.PATH, order, 0, ArchiveRoutes.Outcome.class);
      String second = run(cluster, "archive budget --again").orThrow().strip();

      String third = run(cluster, "archive " + second).orThrow().strip();

      assertThat(desk.get(cluster.node("n1"), "/api/stories/" + third + "/text").body())
          .isEqualTo("Taxes rise.");
    }
  }

  @Test
  void anUnfinishedSuccessorTakesNobodyAndItsLineKeepsItsListAndItsItems() {
    try (var cluster = LocalCluster.brief(3).initOptions("--shards", "16").start();
        var desk = new SignOffFixture(cluster, dir);
        var admin = new AdminClient(new ClusterFolder(cluster.dir()))) {
      Node n1 = cluster.node("n1");
      Story story = desk.write("budget", "Taxes rise.", Map.of());
      String release = desk.sign(n1, "budget", SignOffFixture.release(story));
      story.setField("embargo", "2091-05-02T06:00:00Z");
      SignOffFixture.awaitSaved(story);
      String embargoed = desk.sign(n1, "budget", SignOffFixture.release(story));
      String second = run(cluster, "archive budget").orThrow().strip();
      var list = BodyPublishers.ofString("{\"users\":{\"eve\":\"manage\"}}");
      var restricting = cluster.request(n1, "/api/stories/" + second + "/access").PUT(list);
      assertThat(
              SignOffFixture.firstAnswer(() -> cluster.send(restricting, desk.editorToken).join())
                  .status())
          .isEqualTo(200);
      String outsider = cluster.token("otto", "reporter");

      // As if `archive` had been stopped after its order.
      var order = new ArchiveRoutes.Order(second, "budget.5181", second);
      admin.order(ArchiveRoutes.PATH, order, 0, ArchiveRoutes.Outcome.class);

      assertThat(desk.get(n1, "/api/stories/budget/sign-offs", outsider).status()).isEqualTo(404);
      // An editor who is not on the list gets the item that is out, to stop it, and no draft.
      String otherEditor = cluster.token("olga", "editor");
      assertThat(desk.get(n1, "/api/stories/budget/sign-offs", otherEditor).body())
          .contains(release)
          .doesNotContain(embargoed);
      assertThat(
              desk.get(n1, "/api/stories/budget/sign-offs/" + embargoed + "/text", otherEditor)
                  .status())
          .isEqualTo(404);
      assertThat(
              desk.get(n1, "/api/stories/budget/sign-offs/" + embargoed + "/text", desk.editorToken)
                  .status())
          .isEqualTo(200);
      var draft = cluster.request(n1, "/api/stories/budget.5181/text");
      assertThat(cluster.send(draft, desk.editorToken).join().status()).isEqualTo(503);
      draft.PUT(BodyPublishers.ofString("Too soon."));
      assertThat(cluster.send(draft, desk.editorToken).join().status()).isEqualTo(503);
      desk.sign(n1, "budget.5181", SignOffFixture.request("kill").put("follows", release));
      var late = new ArchiveRoutes.Order("budget", "budget.5181", "budget");
      assertThatThrownBy(() ->
              admin.order(
                  ArchiveRoutes.PATH,
                  late,
                  Instant.now().plusSeconds(2).toEpochMilli(),
                  ArchiveRoutes.Outcome.class))
          .hasMessageContaining("another successor");
    }
  }

  /// It may be in sync again by the time that a command asks for its status.
  @Test
  void anEmptiedHomeDoesNotGiveItsDiskAsACopyUntilItIsRefilled() {
    try (var cluster = LocalCluster.brief(3).start()) {
      Node emptied = cluster.node("n3");
      Node away = cluster.node("n2");
      String edits = "/api/stories/verdict/edits";
      cluster.kill(List.of(away, emptied));
      cluster.wipe(emptied);
      cluster.start(emptied);
      cluster.awaitStarted(emptied);
      // A backup signs a token for each request. An admin's own is turned away sooner.
      var tokens = new Tokens(new ClusterFolder(cluster.dir()).secret(), InstantSource.system());
      URI url = cluster.request(emptied, edits).build().uri();

      eventually(() -> {
        String token = tokens.issueFor(url, "operator");
        var answer = cluster.send(cluster.request(emptied, edits), token).join();
        assertThat(answer.status()).isEqualTo(503);
        assertThat(answer.body()).contains("not in sync");
      });

      cluster.start(away);
      cluster.awaitReady();
      eventually(() -> assertThat(cluster.get(emptied, edits).join().status()).isEqualTo(200));
    }
  }

  @Test
  void bannedWordsAreForAdminsOnlyOnEveryNodeAndAfterARestore() throws Exception {
    Path backup = dir.resolve("backup");
    try (var cluster = LocalCluster.brief(3).start();
        var desk = new SignOffFixture(cluster, dir)) {
      Story story = desk.write("trial", "Witness Zebedee spoke.", Map.of());
      story.delete(8, 16);
      SignOffFixture.awaitSaved(story);
      Laptop onATrain = desk.laptopOf("rita", "reporter");
      Story ritas = onATrain.open("trial").join();
      onATrain.offline();
      ritas.insert(ritas.length(), " Unsent.");
      Node away = cluster.node("n3");
      cluster.kill(away);

      Launcher.Result archived = run(cluster, "archive trial");
      assertThat(archived.stderr()).contains("when they are back: n3");
      String next = archived.orThrow().strip();
      cluster.start(away);
      for (Node node : cluster.nodes().reversed()) {
        for (String form : List.of("text", "proof")) {
          var answer = desk.get(node, "/api/stories/trial/" + form, desk.editorToken);
          assertThat(answer.status()).isEqualTo(403);
          assertThat(answer.body()).contains(next);
        }
        eventually(() ->
            assertThat(desk.get(node, "/api/stories?q=witness").body())
                .contains('"' + next + '"')
                .doesNotContain("\"trial\""));
      }
      assertThat(desk.laptopOf("ben", "editor").open("trial"))
          .failsWithin(Duration.ofMinutes(1))
          .withThrowableThat()
          .withMessageContaining("carries on as " + next);
      assertThat(desk.laptopOf("root", "admin").open("trial").join().text())
          .isEqualTo("Witness spoke.");

      onATrain.online();
      eventually(() -> assertThat(ritas.whyClosed()).isPresent());
      onATrain.stop().join();
      Story kept = desk.laptopOf("rita", "reporter").open("trial").join();
      assertThat(kept.text()).isEqualTo("Witness spoke. Unsent.");
      assertThat(kept.unsaved()).isOne();
      run(cluster, "backup " + backup).orThrow();
    }
    try (var restored = LocalCluster.brief(3).init()) {
      restored.restore(backup).orThrow();
      restored.nodes().forEach(restored::start);

      try (var desk = new SignOffFixture(restored, dir.resolve("later"))) {
        assertThat(desk.get(restored.node("n2"), "/api/stories/trial/text").status())
            .isEqualTo(403);
      }
    }
  }

  @Test
  void aStoryThatNoNodeCanLoadIsReadFromTheDisks() throws Exception {
    try (var cluster = LocalCluster.brief(3).start()) {
      try (var desk = new SignOffFixture(cluster, dir)) {
        desk.write("results", "Turnout 61%.", Map.of());
        Story story = desk.laptopOf("mallory", "reporter").open("results").join();
        for (int i = 0; i < 6; i++) {
          story.insert(0, LaptopUsers.key(i).repeat(3_000_000));
          SignOffFixture.awaitSaved(story);
        }
      }
      // Two homes can save a paste. One that lacked it would keep the shard from coming into sync,
      // which is the open bug that UnloadableAfterRestartTest shows.
      for (Node home : cluster.nodes()) {
        eventually(() -> {
          String copy = cluster.localText(home, "results").body();
          assertThat(copy.codePoints().count()).isEqualTo(18_000_012);
          assertThat(cluster.metric(home, "quillhouse_unwritten_bytes")).isZero();
        });
      }
      cluster.kill(cluster.nodes());
      cluster.nodes().forEach(node -> cluster.start(node, List.of("-Xmx80m")));
      cluster.awaitReady();
      assertThat(cluster.text(cluster.node("n1"), "results").status()).isEqualTo(503);
      eventually(() ->
          assertThat(run(cluster, "status").stdout())
              .containsPattern(
                  "the story results is too large to load, and needs a heap of about [12]\\d\\d MB"));
      assertThat(cluster.log(cluster.node("n1")))
          .content()
          .contains("The heap of 80 MB is below the 384 MB");

      String next = run(cluster, "archive results --without mallory").orThrow().strip();

      assertThat(cluster.text(cluster.node("n1"), next).body()).isEqualTo("Turnout 61%.");

      Path backup = dir.resolve("backup");
      run(cluster, "backup " + backup).orThrow();
      try (var restored = LocalCluster.brief(3).init()) {
        restored.restore(backup).orThrow();
        assertThat(
                restored.inspect(restored.node("n1"), "results").orElseThrow().codePoints().count())
            .isEqualTo(18_000_012);
      }
    }
  }

  private static String versionThatBegins(String words, Launcher.Result listing) {
    String line =
        listing.orThrow().lines().filter(it -> it.contains(words)).findFirst().orElseThrow();
    return line.substring(0, line.indexOf(' '));
  }

  private static Launcher.Result run(LocalCluster cluster, String command) {
    var arguments = new ArrayList<>(List.of(command.split(" ")));
    arguments.add("--dir=" + cluster.dir());
    return Launcher.run(arguments.toArray(String[]::new));
  }
}
