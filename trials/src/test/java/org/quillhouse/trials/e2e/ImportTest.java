package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.sync.PrivateIds;
import org.quillhouse.sync.node.memory.Residency;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// Whole stories go into real nodes, and come out again.
@Timeout(300)
class ImportTest {
  private static final LocalCluster cluster = LocalCluster.brief(3).start();
  private static final ApiUser robot = user("n1", "robot", "reporter");
  private static final ApiUser eve = user("n2", "eve", "editor");

  @TempDir Path folder;

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void anImportIsWholeKeepsItsDateUntilItIsEditedAndReachesNoCustomer() {
    String item = item("Dead: <b>12</b>", "'embargoedUntil':'2099-01-01T00:00:00Z','version':'2',");

    assertThat(robot.send("PUT", "/stories/old", item).body())
        .endsWith("\"dropped\":[\"version\"]}");
    assertThat(eve.send("PUT", "/stories/old", "\uFEFF" + item).status()).isEqualTo(200);
    assertThat(eve.send("PUT", "/stories/old", item("Dead: 13", "")).status()).isEqualTo(412);

    assertThat(eve.send("GET", "/stories/old/html", "").body())
        .isEqualTo("<p>Dead: <strong>12</strong></p>");
    assertThat(eve.json("/stories/old/fields").get("embargo").asString()).startsWith("2099");
    robot.setFields("old", "{}");
    eventually(() -> assertThat(eve.listed("before=2020-01-01")).contains("old"));
    assertThat(robot.listed("mine=true")).doesNotContain("old");
    assertThat(eve.json("/wire").get("items")).isEmpty();

    assertThat(robot.setFields("old", "{'state':'ready'}").get("state").asString())
        .isEqualTo("ready");
    eventually(() -> assertThat(eve.listed("state=ready&since=2020-01-01")).contains("old"));
  }

  @Test
  void aListByWireFollowsAStoryFromItsReleaseToItsSuccessorsKill() {
    // The shared cluster's feed stays empty.
    try (var own = LocalCluster.brief(3).start()) {
      var ed = new ApiUser(own, own.node("n2"), own.token("ed", "editor"));
      ed.send("PUT", "/stories/sent", item("Out", ""));
      eventually(() -> assertThat(ed.listed("wire=none")).contains("sent"));
      assertThat(ed.listed("wire=released")).isEmpty();

      String release = ed.sign("sent", "release", null);
      eventually(() -> assertThat(ed.listed("wire=released")).containsExactly("sent"));
      String successor = ApiUser.command(own, "archive", "sent").strip();
      eventually(() -> assertThat(ed.listed("wire=released")).containsExactly(successor));
      ed.sign(successor, "kill", release);

      eventually(() -> assertThat(ed.listed("wire=killed")).containsExactly(successor));
      eventually(() -> assertThat(ed.listed("wire=released")).isEmpty());
    }
  }

  @Test
  void importedStoriesDoNotLingerInAnyNodesMemoryAndAreWholeWhenTheyLoadAgain() {
    try (var own = LocalCluster.brief(3).start()) {
      var script = new ApiUser(own, own.node("n1"), own.token("script", "reporter"));
      for (int story = 0; story < 60; story++) {
        script.send("PUT", "/stories/s" + story, item("Dead: " + story, ""));
      }
      long endedNanos = System.nanoTime();

      // A node has up to 15 of the cluster's own stories in memory.
      eventually(() ->
          assertThat(own.nodes())
              .allMatch(node -> own.metric(node, "quillhouse_stories_loaded") < 30));

      assertThat(Duration.ofNanos(System.nanoTime() - endedNanos))
          .isLessThan(Duration.ofMillis(Residency.LINGER_MILLIS * 3 / 4));
      assertThat(own.nodes()).allMatch(node -> own.localText(node, "s9").body().equals("Dead: 9"));
    }
  }

  @Test
  void ofRacingImportsOfOneIdExactlyOneIsMade() {
    List<Integer> statuses =
        IntStream.range(0, 4)
            .mapToObj(it ->
                CompletableFuture.supplyAsync(
                    () ->
                        (it % 2 == 0 ? robot : eve)
                            .send("PUT", "/stories/race", item("Dead: " + it, ""))
                            .status(),
                    Thread::startVirtualThread))
            .toList()
            .stream()
            .map(CompletableFuture::join)
            .toList();

    // A repeat of the winner gets 200, if its first try got 503.
    assertThat(statuses).filteredOn(it -> it != 412).singleElement().isIn(200, 201);
    int winner = Math.max(statuses.indexOf(200), statuses.indexOf(201));
    assertThat(eve.send("GET", "/stories/race/text", "").body()).isEqualTo("Dead: " + winner);
  }

  @Test
  void aMailOrNinjsThatIsSentAsATextIsRefusedByName() {
    assertThat(robot.send("PUT", "/stories/mail/text", "From: a\r\nSubject: Toll\r\n\r\n12").body())
        .contains("an e-mail");
    assertThat(robot.send("PUT", "/stories/mail/text", item("12", "")).body())
        .contains("a story in ninjs");
    assertThat(robot.send("PUT", "/stories/mail", "<contentSet/>").body()).contains("XML");
    assertThat(robot.status("/stories/mail")).isEqualTo(404);
  }

  @Test
  void aFolderIsImportedAgainAfterAFailureAndItsExportKeepsAListAndASpike() throws IOException {
    Path in = Files.createDirectory(folder.resolve("in"));
    String list = "{\\'users\\':{\\'script\\':\\'read\\'},\\'groups\\':{}}";
    Files.writeString(in.resolve("secret.json"), item("Source", own("access", list)));
    Files.writeString(in.resolve("spiked.json"), item("Wrong", own("state", "spiked")));
    Files.writeString(in.resolve("wire.json"), "<?xml version=\"1.0\"?><newsItem/>");

    var first = Launcher.run("import", in.toString(), "--dir", cluster.dir().toString());
    Files.writeString(in.resolve("wire.json"), item("Wire", ""));
    String second = ApiUser.command(cluster, "import", in.toString());

    assertThat(first.status()).isEqualTo(1);
    assertThat(first.toString())
        .contains("wire.json: This is XML", "2 created, 0 there already, 1 failed");
    assertThat(second).contains("1 created, 2 there already, 0 failed");
    assertThat(eve.status("/stories/secret")).isEqualTo(404);

    var script = user("n3", "script", "reader");
    eventually(() -> assertThat(script.listed("")).contains("secret", "wire"));
    eventually(() -> assertThat(script.listed("state=spiked")).contains("spiked"));
    Path out = folder.resolve("out");
    ApiUser.command(cluster, "export", out.toString());
    assertThat(out.resolve("secret.json")).content().contains("quillhouse:access", "<p>Source</p>");
    assertThat(out.resolve("spiked.json")).content().contains("\"spiked\"", "2019-05-01T06:00:00Z");
  }

  @Test
  void privateStoriesComeBackSharedOpenedOrPrivateAsTheyWere() throws IOException {
    try (var own = LocalCluster.brief(3).start()) {
      var ed = new ApiUser(own, own.node("n1"), own.token("ed", "editor"));
      var ben = new ApiUser(own, own.node("n2"), own.token("ben", "reporter"));
      var cy = new ApiUser(own, own.node("n3"), own.token("cy", "reporter"));
      String id = "private-" + PrivateIds.ownerTagOf("ed") + "-";
      for (String name : List.of("shared", "opened", "kept")) {
        ed.send("PUT", "/stories/" + id + name, item("Source", ""));
      }
      ed.share(id + "shared", "{'users':{'ed':'manage','ben':'write'}}");
      ed.share(id + "opened", "");
      eventually(() -> assertThat(ed.listed("")).hasSize(3));
      Path out = folder.resolve("out");
      ApiUser.command(own, "export", out.toString(), "--user", "ed");
      for (String name : List.of("shared", "opened", "kept")) {
        Files.move(out.resolve(id + name + ".json"), out.resolve(id + name + "2.json"));
      }
      Files.copy(out.resolve(id + "kept2.json"), out.resolve("renamed.json"));

      assertThat(ApiUser.command(own, "import", out.toString())).contains("4 created");

      List<String> copies = List.of(id + "shared2", id + "opened2", id + "kept2", "renamed");
      assertThat(copies).map(it -> ed.status("/stories/" + it)).containsOnly(200);
      assertThat(copies)
          .map(it -> ben.status("/stories/" + it))
          .containsExactly(200, 200, 404, 404);
      assertThat(copies).map(it -> cy.status("/stories/" + it)).containsExactly(404, 200, 404, 404);

      // The admin's lists have only the opened ones.
      Files.writeString(out.resolve("mine.json"), item("Another agency", ""));
      ApiUser.command(own, "export", out.toString());
      assertThat(out.resolve("renamed.json")).doesNotExist();
      assertThat(out.resolve("left-over/renamed.json")).exists();
      assertThat(out.resolve("mine.json")).exists();
    }
  }

  private static String own(String name, String value) {
    return "'descriptions':[{'role':'quillhouse:%s','value':'%s'}],".formatted(name, value);
  }

  private static String item(String html, String more) {
    return "{%s'uri':'urn:other:1','versionCreated':'2019-05-01T06:00:00Z','headlines':[{'value':'Toll'}],'bodies':[{'contentType':'text/html','value':'%s'}]}"
        .formatted(more, html)
        .replace('\'', '"');
  }

  private static ApiUser user(String node, String name, String role) {
    return new ApiUser(cluster, cluster.node(node), cluster.token(name, role));
  }
}
