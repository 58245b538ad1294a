package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.http.OpenApi;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import org.quillhouse.trials.faults.history.Sha256;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// What integrators and Prometheus are told about a node is true of a running one.
@Timeout(300)
class OpenApiTest {
  private static final JsonMapper JSON = JsonMapper.shared();
  private static final LocalCluster cluster = LocalCluster.brief(3).start();
  private static final Node node = cluster.node("n1");
  private static final JsonNode api =
      JSON.readTree(cluster.get(node, "/openapi.json").join().body());

  @TempDir Path scratch;

  private final Set<String> called = new TreeSet<>();
  private String token = cluster.adminToken();
  private String signOff = "none";

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void everyRouteIsDescribedInOpenapiYamlAndNothingElseIs() {
    assertThat(operationsOf(OpenApi.source())).isEqualTo(operationsOf(api));
    api.findValuesAsString("$ref")
        .forEach(ref -> assertThat(api.at(ref.substring(1)).isObject()).as(ref).isTrue());
  }

  @Test
  void everyOperationAnswersAsDescribed() throws InterruptedException {
    try (var users = new LaptopUsers(cluster, scratch.resolve("laptops"))) {
      users.startLaptop("ana", node, "verdict");
      users.appendAndSave("ana", "verdict", "Guilty.");
    }
    String version = call("get /api/stories/{story}/proof", "", 200).get("version").asString();
    var words = Map.of("version", version, "from", 0, "to", 7, "sha256", Sha256.of("Guilty."));
    var release = Map.of("kind", "release", "signedAt", Instant.now().toString(), "words", words);
    signOff = call("post /api/stories/{story}/sign-offs", release, 200).get("id").asString();
    eventually(() -> assertThat(call("get /api/stories", "", 200).get("stories")).isNotEmpty());
    call("put /api/stories/{story}/text", "Not guilty.", 428);
    var changes = List.of(Map.of("at", 0, "deleted", 1, "inserted", "Not g"));
    call("patch /api/stories/{story}/text", Map.of("version", version, "changes", changes), 200);
    call("put /api/stories/{story}/text", "Not guilty.", 200);
    var nothing = Map.of("suggestion", "none", "version", version);
    call("post /api/stories/{story}/acceptances", nothing, 404);
    call("put /api/stories/{story}", "{\"slugline\":\"VERDICT\"}", 412);
    call("put /api/stories/{story}/headline", "Verdict", 200);
    call("put /api/stories/{story}/access", "{\"users\":{\"ana\":\"read\"}}", 200);
    call("delete /api/stories/{story}/access", "", 428);
    new ApiUser(cluster, node, token).share("verdict", "");
    call("delete /api/stories/{story}/access", "", 200);
    call("patch /api/stories/{story}/fields", Map.of("desk", "courts"), 200);
    call("put /api/topics", "[{\"code\":\"15000000\",\"name\":\"sport\",\"broader\":\"\"}]", 200);
    call("put /api/topics", "[]", 428);
    var bought = Map.of("desks", List.of(), "languages", List.of(), "subjects", List.of());
    call(
        "post /api/customers",
        Map.of("name", "times", "purchase", bought, "push", "", "format", "ninjs"),
        200);
    ApiUser.command(
        cluster, "customer", "set", "gazette", "--subject", "15000000", "--desk", "Sport");
    var admin = new ApiUser(cluster, node, token);
    assertThat(admin.json("/reach?desk=sport&subject=15000000").toString())
        .isEqualTo("{\"customers\":2,\"reached\":2,\"unbought\":[]}");
    assertThat(admin.json("/reach?desk=sprot&language=").toString())
        .isEqualTo("{\"customers\":2,\"reached\":1,\"unbought\":[\"desk\"]}");
    call("post /api/provider", Map.of("name", "The Agency"), 200);
    call("post /api/provider", Map.of("name", "A name that a proxy held up"), 428);
    ApiUser.command(cluster, "provider", "The New Agency");
    assertThat(call("get /api/provider", "", 200).get("name").asString())
        .isEqualTo("The New Agency");
    call("post /api/delivery/progress", Map.of("groups", List.of()), 200);
    call("post /api/delivery/turn", Map.of("deliverer", 1, "ticket", 0, "lagSeconds", 0), 200);
    call(
        "post /api/delivery/permits",
        Map.of("story", "verdict", "id", "none", "deliverer", 1, "memory", 1, "ready", List.of()),
        200);
    call("get /api/wire", "", 200);
    JsonNode place = call("get /api/delivery/feed", "", 200).get("place");
    call("post /api/delivery/restored-place", place, 200);
    var nothingNoted = Map.of("noted", List.of(), "tag", "");
    call("post /api/delivery/proposal", nothingNoted, 200);
    call("post /api/delivery/confirmation", nothingNoted, 200);
    call("post /api/revocations", Map.of("user", "mallory"), 200);
    call("post /api/archive/freeze", Map.of("story", "unused"), 200);
    call("post /api/archive/finish", Map.of("successor", "unused"), 409);
    call("post /api/archive", Map.of("story", "verdict", "successor", "verdict"), 400);
    call("post /api/cluster/roster", call("get /api/cluster/roster", "", 200), 200);
    call("post /api/cluster/reserve-roster", call("get /api/cluster/roster", "", 200), 200);
    call("post /api/cluster/recover", List.of(), 200);
    call("post /api/cluster/stop-recovery", Map.of(), 200);
    call("post /api/cluster/trust-copy", Map.of(), 200);
    call("post /api/backup/stories", List.of(), 200);
    call(
        "post /api/backup/changes",
        Map.of("after", Map.of("run", 0, "writes", 0), "shards", List.of(0), "lagMillis", 0),
        200);
    call("get /api/backup/lag", "", 200);
    call("get /api/backup/orders", "", 200);
    call("get /api/cluster/keys", "", 200);
    call("post /api/purge/plan", Map.of("story", "verdict"), 409);
    call("post /api/purge/audit", Map.of("story", "verdict", "audit", List.of()), 409);
    call("post /api/purge", Map.of("story", "verdict"), 409);
    call(
        "post /api/cluster/keys",
        Map.of("signing", "0123abcd", "dropped", List.of(), "mustBindAll", false),
        403);
    call("post /api/purge/progress", Map.of("story", "verdict"), 200);
    call("post /api/purge/followed", Map.of("story", "verdict"), 409);
    call("post /api/purge/repeat", Map.of("archivings", List.of(), "purges", Map.of()), 200);
    call("post /api/backup/lag", Map.of("expected", false), 200);
    call("post /api/cluster/void-tokens", Map.of("all", false), 400);
    var lists = Map.of("tags", Map.of("verdict", ""), "ignoredUsers", List.of());
    call("post /api/desk/list-proposals", lists, 200);
    call("post /api/desk/list-confirmations", lists, 200);
    call("post /api/desk/part", Map.of(), 400);
    call("post /api/desk/has-list", Map.of("story", "verdict", "recordId", 1), 200);
    String back = "https://desk.example/sign-in";
    call("post /sign-in/begin", Map.of("redirectUri", back), 404);
    call(
        "post /sign-in/finish",
        Map.of("redirectUri", back, "code", "c", "verifier", "v".repeat(43)),
        404);
    call("get /assets/{file}", "", 404);
    call("get /api/archive/files/{file}", "", 404);
    for (String operation : operationsOf(api)) {
      if (operation.startsWith("get ") && !called.contains(operation)) {
        call(operation, "", 200);
      }
    }
    assertThat(called).isEqualTo(operationsOf(api));
  }

  @Test
  void everyOperationNeedsTheRoleThatItSays() {
    List<String> roles = List.of("wire", "reader", "reporter", "editor", "admin");
    for (String operation : operationsOf(api)) {
      int least = roles.indexOf(roleFor(operation));
      assertThat(least >= 0).as(operation).isEqualTo(operation.contains(" /api/"));
      if (least >= 0) {
        token = "";
        send(operation, "", 401);
        for (String role : roles) {
          token = cluster.token("a-" + role, role);
          int status = send(operation, "").statusCode();
          assertThat(status).as("%s as %s", operation, role).isNotEqualTo(401);
          assertThat(status == 403)
              .as("%s is forbidden to %s", operation, role)
              .isEqualTo(roles.indexOf(role) < least);
        }
      }
    }
  }

  @Test
  void noOperationParsesMoreThanItHasRoomFor() {
    String nested = "{\"x\":[" + "[[]],".repeat(1_200_000) + "0]}";
    for (String operation : operationsOf(api)) {
      if (describe(operation).at("/requestBody/content").has("application/json")) {
        String[] parts = operation.split(" ", 2);
        var request =
            cluster
                .request(node, parts[1].replace("{story}", "nested"))
                .expectContinue(true)
                .method(parts[0].toUpperCase(Locale.ROOT), BodyPublishers.ofString(nested));
        int status =
            SignOffFixture.firstAnswer(() -> cluster.send(request.copy(), token).join()).status();
        // A PATCH borrows the room, and these two orders read no body.
        if (!operation.matches("patch .*/text|.*/(trust-copy|stop-recovery)")) {
          assertThat(status).as(operation).isEqualTo(413);
        }
      }
    }
  }

  /// An acceptance has the story's version, which passes 64 KB after 1,400 writes by a robot.
  @Test
  void aReportersLongAcceptanceIsReadLikeAShortOne() {
    var ana = new ApiUser(cluster, node, cluster.token("ana", "reporter"));
    ana.json("PUT", "/stories/count/text", "Counted: 1400.");
    String version =
        new ApiUser(cluster, node, token).json("/stories/count/proof").get("version").asString();
    String body =
        "{\"suggestion\":\"none\",%s\"version\":\"%s\"}".formatted(" ".repeat(500_000), version);

    assertThat(ana.send("POST", "/stories/count/acceptances", body).body())
        .contains("There is no such suggestion.");
  }

  /// A new route has to be named here before a customer can reach it.
  @Test
  void aCustomerIsGivenTheFeedAndItsItemsAndNothingElse() {
    assertThat(operationsOf(api).stream().filter(it -> roleFor(it).equals("wire")))
        .containsExactlyInAnyOrder(
            "get /api/wire",
            "get /api/stories/{story}/sign-offs/{id}/newsml",
            "get /api/stories/{story}/sign-offs/{id}/text",
            "get /api/stories/{story}/sign-offs/{id}/html",
            "get /api/stories/{story}/sign-offs/{id}/ninjs");
  }

  @Test
  void everyAlertIsAboutMetricsThatANodeHasAndIsExplained() throws IOException {
    String rules = Files.readString(Launcher.root().resolve("deploy/alerts.yml"));
    String manual = Files.readString(Launcher.root().resolve("docs/operate/running.md"));
    String metrics = cluster.get(node, "/metrics").join().body();

    assertThat(matches("\\b((?:quillhouse|process|jvm)_\\w+)", rules))
        .isNotEmpty()
        .isSubsetOf(matches("(?m)^(\\w+)[ {]", metrics));
    assertThat(matches("alert: (\\w+)", rules))
        .isNotEmpty()
        .isSubsetOf(matches("`(\\w+)`", manual));
  }

  @Test
  void eachQueryOfTheDashboardNamesOnlyMetricsThatANodeHas() throws IOException {
    List<String> queries =
        JSON.readTree(Files.readString(Launcher.root().resolve("deploy/dashboard.json")))
            .findValuesAsString("expr");
    var known =
        new ArrayList<>(matches("(?m)^(\\w+)[ {]", cluster.get(node, "/metrics").join().body()));
    known.add("up");

    assertThat(queries)
        .isNotEmpty()
        .allSatisfy(query ->
            assertThat(matches("\\b(up|(?:quillhouse|process|jvm)_\\w+)\\b", query))
                .isNotEmpty()
                .isSubsetOf(known));
  }

  private JsonNode call(String operation, Object body, int status) {
    if (operation.matches("(post|patch) .*")) {
      JsonNode schema = describe(operation).at("/requestBody/content/application~1json/schema");
      check(operation, schema, JSON.valueToTree(body));
    }
    called.add(operation);
    return send(operation, body, status);
  }

  private JsonNode send(String operation, Object body, int status) {
    HttpResponse<String> answer = send(operation, body);
    assertThat(answer.statusCode()).as("%s: %s", operation, answer.body()).isEqualTo(status);
    return checkAnswer(operation, answer);
  }

  /// Asks until the answer is not "not now", and checks every answer against the description.
  private HttpResponse<String> send(String operation, Object body) {
    String[] parts = operation.split(" ", 2);
    String path =
        parts[1].replace("{story}", "verdict").replace("{id}", signOff).replaceAll("\\{.*}", "7");
    var request =
        cluster
            .request(node, path)
            .header("Authorization", "Bearer " + token)
            .method(
                parts[0].toUpperCase(Locale.ROOT),
                switch (parts[0]) {
                  case "get" -> BodyPublishers.noBody();
                  case "put" -> BodyPublishers.ofString((String) body);
                  default -> BodyPublishers.ofString(JSON.writeValueAsString(body));
                })
            .build();
    HttpResponse<String> answer;
    do {
      answer = cluster.http().sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
      checkAnswer(operation, answer);
    } while (answer.statusCode() == 503 && !Thread.currentThread().isInterrupted());
    return answer;
  }

  private static String roleFor(String operation) {
    return describe(operation).at("/security/0/token/0").asString("");
  }

  private static JsonNode checkAnswer(String operation, HttpResponse<String> answer) {
    JsonNode response = describe(operation).path("responses").path("" + answer.statusCode());
    if (response.has("$ref")) {
      response = api.at(response.get("$ref").asString().substring(1));
    }
    String type = answer.headers().firstValue("Content-Type").orElseThrow().replaceAll(";.*", "");
    assertThat(response.path("content").propertyNames())
        .as("%s answers %d: %s", operation, answer.statusCode(), answer.body())
        .containsAnyOf(type, "*/*");
    if (!type.endsWith("json")) {
      return JSON.missingNode();
    }
    JsonNode json = JSON.readTree(answer.body());
    check(operation, response.path("content").path(type).path("schema"), json);
    return json;
  }

  /// Stricter than the description, which leaves room for new properties: none may go undescribed.
  private static void check(String operation, JsonNode schema, JsonNode value) {
    var whole = (ObjectNode) schema.deepCopy();
    JsonNode components = api.get("components").deepCopy();
    components
        .findParents("properties")
        .forEach(it -> ((ObjectNode) it).put("additionalProperties", false));
    whole.set("components", components);
    var registry = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
    assertThat(registry.getSchema(whole).validate(value)).as(operation).isEmpty();
  }

  private static JsonNode describe(String operation) {
    String[] parts = operation.split(" ", 2);
    return api.path("paths").path(parts[1]).path(parts[0]);
  }

  private static Set<String> operationsOf(JsonNode document) {
    var operations = new TreeSet<String>();
    document
        .get("paths")
        .forEachEntry(
            (path, it) -> it.propertyNames().forEach(how -> operations.add(how + " " + path)));
    return operations;
  }

  private static List<String> matches(String pattern, String text) {
    return Pattern.compile(pattern)
        .matcher(text)
        .results()
        .map(it -> it.group(1))
        .distinct()
        .toList();
  }
}
