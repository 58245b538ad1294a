package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.laptop.Story;
import org.quillhouse.node.http.OpenApi;
import org.quillhouse.sync.PrivateIds;
import org.quillhouse.sync.laptop.store.FolderIndex;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// Restricted stories on real nodes, with one rack down throughout.
@Timeout(300)
class RestrictedStoryTest {
  private static final String ANA_ALONE = "{\"users\":{\"ana\":\"manage\"}}";
  private static final LocalCluster cluster = LocalCluster.brief(3).start();
  private static final Node node = cluster.node("n1");

  private final ApiUser ana = user("ana", "editor");
  private final ApiUser mallory =
      new ApiUser(cluster, cluster.node("n2"), cluster.token("mallory", "editor"));
  private final ApiUser admin = user("root", "admin");

  @BeforeAll
  static void loseARack() {
    cluster.kill(cluster.node("n3"));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void anOutsiderGets404OnEveryPathAndTheAuditHasEverybodyElse() {
    ana.json("PUT", "/stories/bribes/text", "The minister took kickbacks.");
    String out = ana.sign("bribes", "release", null);
    ana.json("PATCH", "/stories/bribes/fields", "{'embargo':'2999-01-01T00:00:00Z'}");
    String embargoed = ana.sign("bribes", "release", null);
    eventually(() -> assertThat(mallory.listed("q=kickbacks")).containsExactly("bribes"));
    String token =
        command("token", "--user", "gus", "--role", "reporter", "--group", "investigations")
            .strip();
    var gus = new ApiUser(cluster, node, token);

    ana.json(
        "PUT",
        "/stories/bribes/access",
        "{'users':{'ana':'manage'},'groups':{'investigations':'read'}}");

    assertThat(mallory.json("/stories?q=kickbacks&count=true").get("count").asInt()).isZero();
    assertThat(mallory.listed("q=kickbacks")).isEmpty();
    assertThat(mallory.listed("")).doesNotContain("bribes");
    for (String path :
        List.of(
            "text",
            "html",
            "headline",
            "fields",
            "proof",
            "homes",
            "access",
            "sign-offs/" + embargoed + "/html",
            "sign-offs/" + embargoed + "/text")) {
      assertThat(mallory.status("/stories/bribes/" + path)).as(path).isEqualTo(404);
    }
    for (String write : List.of("PUT text", "PATCH text", "PATCH fields", "DELETE access")) {
      String[] words = write.split(" ", 2);
      assertThat(mallory.send(words[0], "/stories/bribes/" + words[1], "{}").status())
          .as(write)
          .isEqualTo(404);
      assertThat(gus.send(words[0], "/stories/bribes/" + words[1], "{}").status())
          .as(write)
          .isEqualTo(403);
    }
    assertThat(mallory.json("/stories/bribes/sign-offs").get("signOffs").findValuesAsString("id"))
        .containsExactly(out);
    ObjectNode update = SignOffFixture.request("update").put("follows", out);
    update.putObject("words").put("version", "").put("from", 0).put("to", 0).put("sha256", "");
    for (ObjectNode signOff :
        List.of(update, SignOffFixture.request("kill").put("follows", embargoed))) {
      assertThat(
              Stream.of(mallory, gus)
                  .map(it ->
                      it.send("POST", "/stories/bribes/sign-offs", signOff.toString()).status()))
          .containsExactly(404, 403);
    }
    assertThat(user("customer", "wire").status("/stories/bribes/sign-offs/" + out + "/text"))
        .isEqualTo(200);
    eventually(() -> assertThat(gus.listed("q=kickbacks")).containsExactly("bribes"));

    assertThat(admin.status("/stories/bribes/text?copy=local")).isEqualTo(200);
    assertThat(
            command("audit", "--story", "bribes")
                .lines()
                .map(JsonMapper.shared()::readTree)
                .map(it -> it.get("user").asString() + " " + it.get("action").asString()))
        .contains("ana change", "ana read", "ana share", "ana sign-off", "gus read", "root read")
        .filteredOn(it -> it.startsWith("mallory"))
        .as("her one list of the items that are out")
        .containsExactly("mallory read");

    ana.share("bribes", "");
    assertThat(mallory.status("/stories/bribes/text")).isEqualTo(200);
  }

  @Test
  void aReporterRestrictsOnlyAStoryThatIsTheirsAlone() {
    ApiUser rui = user("rui", "reporter");
    ana.json("PUT", "/stories/hers/text", "Hers.");
    rui.json("PATCH", "/stories/hers/fields", "{'slug':'x'}");
    rui.json("PUT", "/stories/sent/text", "Sent.");
    ana.sign("sent", "release", null);
    rui.json("PUT", "/stories/his/text", "His.");
    rui.json("PATCH", "/stories/his/fields", "{'embargo':'2999-01-01T00:00:00Z'}");

    assertThat(
            Stream.of("hers", "sent", "his")
                .map(it ->
                    rui.send(
                            "PUT", "/stories/" + it + "/access", "{\"users\":{\"rui\":\"manage\"}}")
                        .status()))
        .containsExactly(403, 403, 200);
  }

  @Test
  void anOutsiderStopsWhatIsOutOrWhatSheSignedAndSeesNothingElse() {
    ana.json("PUT", "/stories/libel/text", "He took it.");
    String out = ana.sign("libel", "release", null);
    ana.json("PATCH", "/stories/libel/fields", "{'embargo':'2999-01-01T00:00:00Z'}");
    String hers = mallory.sign("libel", "release", null);
    ana.share("libel", ANA_ALONE);
    ana.json("PATCH", "/stories/libel/fields", "{'slug':'SECRET'}");
    String update = ana.sign("libel", "update", out);

    assertThat(mallory.json("/stories/libel/sign-offs").toString())
        .contains(out, hers)
        .doesNotContain(update, "SECRET");
    assertThat(command("audit", "--story", "libel").lines())
        .anyMatch(it -> it.contains("mallory") && it.contains("sign-offs"));
    mallory.sign("libel", "kill", out);
    mallory.sign("libel", "hold", hers);

    assertThat(ana.json("/stories/libel/sign-offs").get("items").findValuesAsString("state"))
        .containsExactly("killed", "held");
  }

  /// It goes by the description, so it covers a new route too.
  @Test
  void everyRouteOfAStoryRefusesAnOutsiderAndAuditsWhatItShows() {
    ana.json("PUT", "/stories/walked/text", "Secret.");
    ana.json("PATCH", "/stories/walked/fields", "{'embargo':'2999-01-01T00:00:00Z'}");
    String id = ana.sign("walked", "release", null);
    ana.share("walked", ANA_ALONE);
    String kill = SignOffFixture.request("kill").put("follows", id).toString();
    var read = new ArrayList<String>();

    OpenApi.source()
        .get("paths")
        .forEachEntry((pattern, operations) -> {
          if (pattern.startsWith("/api/stories/{story}")) {
            String path =
                pattern.substring("/api".length()).replace("{story}", "walked").replace("{id}", id);
            for (String method : operations.propertyNames()) {
              assertThat(
                      mallory
                          .send(
                              method.toUpperCase(Locale.ROOT),
                              path,
                              method.equals("get") ? "" : kill)
                          .status())
                  .as(method + path)
                  .isEqualTo(path.matches(".*/(audit|edits)") ? 403 : 404);
            }
            if (operations.has("get") && !path.matches(".*/(access|homes|audit)")) {
              assertThat(admin.status(path)).as(path).isEqualTo(200);
              String part = path.replace("walked", "story").replaceAll(".*/", "");
              read.add((path.contains(id) ? "signed " : "") + part);
            }
          }
        });
    user("other-root", "admin").json("PATCH", "/stories/walked/fields", "{}");

    assertThat(
            admin
                .json("/stories/walked/audit")
                .get("entries")
                .valueStream()
                .map(it -> it.get("user").asString() + " " + it.get("detail").asString()))
        .containsAll(read.stream().map(it -> "root " + it).toList())
        .contains("root sign-offs", "other-root fields");
  }

  @Test
  void aRemovedUsersLaptopErasesItsCopy(@TempDir Path dir) {
    try (var desk = new SignOffFixture(cluster, dir)) {
      ana.json("PUT", "/stories/source/text", "Her name is Vera.");
      Story copy = desk.laptop.open("source").join();
      Path file = dir.resolve("eve").resolve(FolderIndex.fileOf("source"));
      eventually(() -> assertThat(file).exists());

      ana.json("PUT", "/stories/source/access", "{'users':{'ana':'manage'}}");

      eventually(() -> assertThat(file).doesNotExist());
      assertThatThrownBy(copy::text).hasMessageContaining("no access");
      assertThatThrownBy(() -> desk.laptop.open("source").join()).hasMessageContaining("no access");
    }
  }

  @Test
  void aPrivateStoryIsClosedFromItsFirstKey(@TempDir Path dir) {
    String id = "private-" + PrivateIds.ownerTagOf("eve") + "-notes";
    try (var desk = new SignOffFixture(cluster, dir)) {
      assertThat(mallory.send("PUT", "/stories/" + id + "/text", "Mine").status()).isEqualTo(404);

      desk.write(id, "A tip.", Map.of());

      assertThat(mallory.status("/stories/" + id + "/text")).isEqualTo(404);
      eventually(() -> assertThat(user("eve", "editor").listed("q=tip")).containsExactly(id));
      assertThat(mallory.listed("q=tip")).isEmpty();
    }
  }

  @Test
  void anArchivedStorysSuccessorHasItsList(@TempDir Path dir) {
    ana.json("PUT", "/stories/ruined/text", "Secret.");
    ana.json("PUT", "/stories/ruined/access", "{'users':{'ana':'manage'}}");

    command("archive", "ruined");

    String successor = "/stories/" + successorOf("ruined");
    assertThat(ana.send("GET", successor + "/text", "").body()).isEqualTo("Secret.");
    assertThat(mallory.status(successor + "/text")).isEqualTo(404);
    assertThat(mallory.status(successor + "/sign-offs")).isEqualTo(404);

    assertThat(ana.status("/stories/ruined/text")).isEqualTo(403);
    assertThat(ana.send("DELETE", "/stories/ruined/access", "").status()).isEqualTo(403);
    assertThat(mallory.send("PUT", "/stories/ruined/text", "Mine").status()).isEqualTo(404);
    for (String path : List.of("text", "html", "headline", "fields", "proof", "sign-offs/1/text")) {
      assertThat(mallory.send("GET", "/stories/ruined/" + path, "").body())
          .isEqualTo(mallory.send("GET", "/stories/unused/" + path, "").body());
    }
    try (var desk = new SignOffFixture(cluster, dir)) {
      assertThatThrownBy(() -> desk.laptop.open("ruined").join()).hasMessageContaining("no access");
    }
  }

  @Test
  void aSignOffThatNeverWentOutIsUnknownToOutsiders() {
    ana.json("PUT", "/stories/merger/text", "Acme buys Globex.");
    String out = ana.sign("merger", "release", null);
    ana.json("PATCH", "/stories/merger/fields", "{'embargo':'2999-01-01T00:00:00Z'}");
    String waiting = ana.sign("merger", "release", null);
    String withdrawn = ana.sign("merger", "release", null);
    ana.sign("merger", "kill", withdrawn);
    ana.sign("merger", "kill", out);
    ana.json("PUT", "/stories/merger/access", "{'users':{'ana':'manage'}}");

    for (ApiUser outsider : List.of(mallory, user("customer", "wire"), user("rob", "reader"))) {
      assertThat(
              Stream.of(waiting, withdrawn, out)
                  .map(it -> outsider.status("/stories/merger/sign-offs/" + it + "/text")))
          .containsExactly(404, 404, 410);
    }
  }

  @Test
  void aGrantThatWasHeldUpDoesNotUndoALaterRemoval() {
    Node third = cluster.node("n3");
    String path = "/stories/safe/access";
    ana.json("PUT", "/stories/safe/text", "Secret.");
    String oldTag = ana.send("GET", path, "").headers().firstValue("ETag").orElseThrow();
    cluster.start(third);
    try {
      new ApiUser(cluster, third, ana.token()).json(path);
      cluster.pause(third);
      var heldUp = cluster.send(cluster.request(third, "/api" + path).DELETE(), ana.token());
      ana.json("PUT", path, "{'users':{'ana':'manage'}}");
      cluster.resume(third);

      assertThat(heldUp.join().status()).isNotEqualTo(200);
    } finally {
      cluster.kill(third);
    }
    assertThat(statusIfMatch(oldTag, "DELETE", path, "")).isEqualTo(412);
    assertThat(mallory.status("/stories/safe/text")).isEqualTo(404);
  }

  @Test
  void norDoesOneThatArrivesAfterItsCallerHasHungUp() throws IOException {
    String path = "/stories/sealed/access";
    ana.json("PUT", path, ANA_ALONE);

    // Without its second home, the node cannot act before it sees the connection end.
    cluster.pause(mallory.node());
    try (var socket =
        new Socket(InetAddress.getLoopbackAddress(), URI.create(node.url()).getPort())) {
      String request =
          "DELETE /api"
              + path
              + " HTTP/1.1\r\nHost: desk\r\nAuthorization: Bearer "
              + ana.token()
              + "\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      socket.shutdownOutput();
      socket.getInputStream().readAllBytes();
    } finally {
      cluster.resume(mallory.node());
    }
    ana.json("PUT", "/stories/sealed-later/access", ANA_ALONE);

    assertThat(mallory.status(path)).isEqualTo(404);
  }

  @Test
  void puttingTheSameListWithItsTagStopsAGrantThatIsStillOnItsWay() {
    String path = "/stories/fenced/access";
    String tag = ana.send("PUT", path, ANA_ALONE).headers().firstValue("ETag").orElseThrow();

    assertThat(statusIfMatch(tag, "PUT", path, ANA_ALONE)).isEqualTo(200);

    assertThat(statusIfMatch(tag, "DELETE", path, "")).isEqualTo(412);
  }

  @Test
  void aGrantWithNoTagThatAProxyHeldUpDoesNotUndoALaterRemoval() {
    String path = "/stories/relayed/access";
    String grant = "{\"users\":{\"ana\":\"manage\",\"mallory\":\"read\"}}";
    ana.json("PUT", path, grant);
    ana.share("relayed", ANA_ALONE);

    assertThat(ana.send("PUT", path, grant).status()).isEqualTo(428);

    assertThat(mallory.status(path)).as("after the copy that a proxy had held").isEqualTo(404);
  }

  @Test
  void aRemovalWithNoTagThatAProxyHeldUpDoesNotUndoALaterGrant() {
    String path = "/stories/regranted/access";
    ana.json("PUT", path, ANA_ALONE);
    ana.share("regranted", "{'users':{'ana':'manage','mallory':'read'}}");

    assertThat(ana.send("PUT", path, ANA_ALONE).status()).isEqualTo(428);

    assertThat(mallory.status(path)).as("after the removal that a proxy had held").isEqualTo(200);
  }

  @Test
  void aPatchWithNoTagThatAProxyHeldUpDoesNotUndoALaterDesk() {
    String path = "/stories/moved/fields";
    ana.json("PUT", "/stories/moved/text", "Two nil.");
    ana.json("PATCH", path, "{'desk':'politics'}");
    ana.setFields("moved", "{'desk':'sport'}");

    assertThat(ana.send("PATCH", path, "{\"desk\":\"politics\"}").status()).isEqualTo(428);

    assertThat(ana.json(path).toString())
        .as("after the PATCH that a proxy had held")
        .contains("sport");
  }

  @Test
  void anIdThatHasOnlyAListHasNoFields() {
    ana.json("PUT", "/stories/reserved/access", ANA_ALONE);

    assertThat(ana.status("/stories/reserved/text")).isEqualTo(404);
    assertThat(ana.status("/stories/reserved/fields"))
        .as("the fields of an id with only a list")
        .isEqualTo(404);
    assertThat(ana.send("PATCH", "/stories/reserved/fields", "{\"desk\":\"sport\"}").status())
        .isEqualTo(404);
    assertThat(ana.status("/stories/reserved/text")).isEqualTo(404);
  }

  @Test
  void aPatchCanBeCalledOffWithNoEmbargoInForce() {
    String path = "/stories/called-off/fields";
    ana.json("PUT", "/stories/called-off/text", "Two nil.");
    String tag = ana.send("GET", path, "").headers().firstValue("ETag").orElseThrow();
    assertThat(statusIfMatch(tag, "PATCH", path, "{\"embargo\":\"\"}")).isEqualTo(200);

    assertThat(statusIfMatch(tag, "PATCH", path, "{\"urgency\":\"1\"}"))
        .as("the PATCH that was called off")
        .isEqualTo(412);
  }

  @Test
  void ofTwoChangesOfOneListThroughTwoNodesExactlyOneIsMade() {
    String path = "/stories/contested/access";
    ana.json("PUT", path, ANA_ALONE);
    String tag = ana.send("GET", path, "").headers().firstValue("ETag").orElseThrow();

    var answers = new TreeMap<String, CompletableFuture<Integer>>();
    for (Node through : List.of(node, mallory.node())) {
      String guest = "guest-of-" + through.name();
      String list = "{\"users\":{\"ana\":\"manage\",\"" + guest + "\":\"read\"}}";
      answers.put(
          guest,
          CompletableFuture.supplyAsync(
              () -> statusIfMatch(through, tag, "PUT", path, list), Thread::startVirtualThread));
    }

    answers.values().removeIf(it -> it.join() == 412);
    assertThat(answers.values()).map(CompletableFuture::join).containsExactly(200);
    assertThat(ana.json(path).get("users").propertyNames())
        .containsExactlyInAnyOrder("ana", answers.firstKey());
  }

  @Test
  void openingAnOpenStoryWithItsTagStopsARestrictionThatIsStillOnItsWay() {
    String path = "/stories/unfenced/access";
    String tag = ana.send("GET", path, "").headers().firstValue("ETag").orElseThrow();

    assertThat(statusIfMatch(tag, "DELETE", path, "")).isEqualTo(200);

    assertThat(statusIfMatch(tag, "PUT", path, ANA_ALONE)).isEqualTo(412);
    assertThat(ana.send("PUT", path, ANA_ALONE).status()).isEqualTo(428);
  }

  private int statusIfMatch(String tag, String method, String path, String body) {
    return statusIfMatch(node, tag, method, path, body);
  }

  private int statusIfMatch(Node through, String tag, String method, String path, String body) {
    var request =
        cluster
            .request(through, "/api" + path)
            .method(method, BodyPublishers.ofString(body))
            .header("If-Match", tag);
    return SignOffFixture.firstAnswer(() -> cluster.send(request.copy(), ana.token()).join())
        .status();
  }

  @Test
  void aNodeThatMissedARemovalDoesNotNameTheHomes() {
    Node absent = cluster.node("n3");
    List<Node> informed = List.of(node, cluster.node("n2"));
    ana.json("PUT", "/stories/vault/text", "Secret.");
    ana.json("PUT", "/stories/vault/access", "{'users':{'ana':'manage'}}");

    informed.forEach(cluster::pause);
    try {
      cluster.start(absent);
      String path = "/api/stories/vault/homes";
      eventually(() -> assertThat(cluster.get(absent, path).join().status()).isEqualTo(200));
      assertThat(cluster.send(cluster.request(absent, path), mallory.token()).join().status())
          .isEqualTo(503);
    } finally {
      cluster.kill(absent);
      informed.forEach(cluster::resume);
    }
  }

  @Test
  void aSuccessorsListGovernsItsSignOffsUnderTheArchivedIdToo() {
    ana.json("PUT", "/stories/spoilt/text", "Rates rise.");
    command("archive", "spoilt");
    String successor = successorOf("spoilt");
    ana.json("PUT", "/stories/" + successor + "/access", "{'users':{'ana':'manage'}}");
    ana.json("PATCH", "/stories/" + successor + "/fields", "{'embargo':'2999-01-01T00:00:00Z'}");

    String embargoed = ana.sign(successor, "release", null);

    assertThat(mallory.status("/stories/spoilt/sign-offs/" + embargoed + "/text")).isEqualTo(404);
    assertThat(mallory.status("/stories/spoilt/sign-offs")).isEqualTo(404);
    assertThat(admin.status("/stories/spoilt/sign-offs/" + embargoed + "/text")).isEqualTo(200);
    assertThat(command("audit", "--story", successor).lines())
        .anyMatch(it -> it.contains("root") && it.contains("signed text"));
  }

  @Test
  void archivingAgainKeepsTheListOfTheSuccessorThatItReplaces() {
    ana.json("PUT", "/stories/twice/text", "Secret.");
    String first = command("archive", "twice").strip();
    ana.json("PUT", "/stories/" + first + "/access", "{'users':{'ana':'manage'}}");
    mallory.send(
        "PUT", "/stories/twice/access", "{'users':{'mallory':'manage'}}".replace('\'', '"'));

    String second = "/stories/" + command("archive", "twice", "--again").strip();

    assertThat(ana.send("GET", second + "/text", "").body()).isEqualTo("Secret.");
    assertThat(mallory.status(second + "/text")).isEqualTo(404);
  }

  private String successorOf(String story) {
    return admin
        .json("/archive")
        .valueStream()
        .filter(it -> it.get("story").asString().equals(story))
        .findAny()
        .orElseThrow()
        .get("successor")
        .asString();
  }

  private static ApiUser user(String name, String role) {
    return new ApiUser(cluster, node, cluster.token(name, role));
  }

  private static String command(String... words) {
    return ApiUser.command(cluster, words);
  }
}
