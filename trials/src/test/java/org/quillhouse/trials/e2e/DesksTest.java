package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.JsonNode;

/// The desks' fields, and the lists that go by them, on real nodes.
@Timeout(300)
class DesksTest {
  private static final LocalCluster cluster = LocalCluster.brief(3).start();

  private final ApiUser ana = user("ana", 0);

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void anEditorWaitsForHandInsAndIsToldOfARestrictedOneOnlyIfItNamesThem() {
    var eve = new ApiUser(cluster, ana.node(), cluster.token("eve", "editor"));
    var mallory = new ApiUser(cluster, eve.node(), cluster.token("mallory", "editor"));
    String queue = "/ready?desk=Chess&unlike=";
    String empty = queue + eve.json(queue).get("digest");
    write("gambit", "{'desk':'chess'}");
    write("endgame", "{'desk':'chess'}");
    eve.json("PUT", "/stories/gambit/access", "{'users':{'eve':'manage'}}");
    var outsiders =
        CompletableFuture.supplyAsync(
            () -> firstHandIns(mallory, empty), Thread::startVirtualThread);
    var members =
        CompletableFuture.supplyAsync(() -> firstHandIns(eve, empty), Thread::startVirtualThread);

    try (var desk = new SignOffFixture(cluster, cluster.dir().resolve("chess"))) {
      desk.write("gambit", ".", Map.of("state", "ready"));
      assertThat(members.join()).containsExactly("gambit");
      desk.write("endgame", ".", Map.of("state", "ready"));
      assertThat(outsiders.join()).containsExactly("endgame");
      Stream.of("gambit", "endgame").forEach(it -> desk.write(it, ".", Map.of("state", "")));
    }
  }

  private static List<String> firstHandIns(ApiUser user, String path) {
    return Stream.generate(() -> user.json(path).get("stories").findValuesAsString("id"))
        .filter(it -> !it.isEmpty())
        .findFirst()
        .orElseThrow();
  }

  @Test
  void aDesksStoriesAreCountedAndPagedThroughOnAnyNodes() {
    var sport = new ArrayList<String>();
    for (int i = 0; i < 21; i++) {
      write("match-" + i, i % 3 == 0 ? "{'desk':'World'}" : "{'desk':'Sport'}");
      if (i % 3 != 0) {
        sport.add("match-" + i);
      }
    }

    eventually(() -> {
      var listed = new ArrayList<String>();
      String cursor = "";
      for (int pages = 0; pages < 4; pages++) {
        JsonNode page =
            user("ana", pages % 3).json("/stories?desk=sport&limit=4&count=true&cursor=" + cursor);
        assertThat(page.get("partial").asBoolean()).isFalse();
        assertThat(page.get("count").asInt()).isEqualTo(14);
        assertThat(page.get("cursor").isNull()).isEqualTo(pages == 3);
        listed.addAll(page.get("stories").findValuesAsString("id"));
        cursor = page.get("cursor").asString("");
      }
      assertThat(listed).containsExactlyInAnyOrderElementsOf(sport);
    });
    assertThat(ana.listed("desk=sport&before=2001-01-01")).isEmpty();
    assertThat(
            Stream.of("cursor=x", "order=oldest", "since=monday", "subject=sport", "dsek=sport")
                .map(it -> ana.status("/stories?" + it)))
        .containsOnly(400);
  }

  @Test
  void aSubjectFindsItsNarrowerTopicsAndALanguageItsRegions(@TempDir Path dir) throws IOException {
    Path topics =
        Files.writeString(
            dir.resolve("topics.json"),
            """
            {"conceptSet":[{"uri":"x/15000000","prefLabel":{"en":"sport","en":"sport"}},
              {"uri":"x/20001065","prefLabel":{"en":"soccer"},"broader":["x/15000000"]}]}\
            """);
    Launcher.run("topics", topics.toString(), "--dir", cluster.dir().toString()).orThrow();

    write("final", "{'subjects':['medtop:20001065'],'language':'pt-BR'}");
    write("vote", "{'subjects':['11000000'],'language':'pt'}");

    eventually(
        () -> assertThat(ana.listed("subject=15000000&language=pt")).containsExactly("final"));
    assertThat(ana.setFields("final", "{'subjects':[]}").get("subjects")).isEmpty();
    eventually(() -> assertThat(ana.listed("subject=15000000")).isEmpty());
  }

  @Test
  void onlyAnEditorShortensAnEmbargo() {
    write("rates", "{'embargo':'2998-01-01T00:00:00Z'}");
    new ApiUser(cluster, cluster.node("n1"), cluster.token("rob", "reporter"))
        .setFields("rates", "{'embargo':'2999-01-01T00:00:00Z'}");

    assertThat(ana.send("PATCH", "/stories/rates/fields", "{\"embargo\":null}").status())
        .isEqualTo(403);
    var eve = new ApiUser(cluster, ana.node(), cluster.token("eve", "editor"));
    String tag = tagOfRates(eve);
    assertThat(clearRates(ana, tag)).isEqualTo(403);
    assertThat(eve.send("PATCH", "/stories/rates/fields", "{\"embargo\":null}").status())
        .isEqualTo(428);
    assertThat(clearRates(eve, "*")).isEqualTo(428);
    assertThat(clearRates(eve, tag)).isEqualTo(200);
    assertThat(clearRates(eve, tag)).as("a repeat").isEqualTo(200);
    assertThat(eve.json("/stories/rates/fields").get("embargo").asString()).isEmpty();

    eve.setFields("rates", "{'embargo':'2999-01-01T00:00:00Z'}");
    assertThat(clearRates(eve, tag)).as("a try that was held up").isEqualTo(412);
    assertThat(eve.json("/stories/rates/fields").get("embargo").asString()).startsWith("2999");
  }

  private static String tagOfRates(ApiUser user) {
    return user.send("GET", "/stories/rates/fields", "").headers().firstValue("ETag").orElseThrow();
  }

  private static int clearRates(ApiUser user, String tag) {
    return SignOffFixture.firstAnswer(() ->
            cluster
                .send(
                    cluster
                        .request(user.node(), "/api/stories/rates/fields")
                        .header("If-Match", tag)
                        .method("PATCH", BodyPublishers.ofString("{\"embargo\":null}")),
                    user.token())
                .join())
        .status();
  }

  private void write(String id, String fields) {
    ana.json("PUT", "/stories/" + id + "/text", "Words.");
    ana.json("PATCH", "/stories/" + id + "/fields", fields);
  }

  private static ApiUser user(String name, int node) {
    return new ApiUser(cluster, cluster.nodes().get(node), cluster.token(name, "reporter"));
  }
}
