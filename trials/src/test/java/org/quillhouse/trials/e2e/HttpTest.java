package org.quillhouse.trials.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// What scripts and browsers rely on over HTTP. With four nodes, each story has one that is no
/// home.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class HttpTest {
  private static final String TEXT = "Embargoed: rates rise ↑ 🗞";

  private final LocalCluster cluster = LocalCluster.brief(4).start();
  private final Node n1 = cluster.node("n1");
  private final String admin = cluster.adminToken();
  private final String reader = cluster.token("rea", "reader");
  private final String editor = cluster.token("edi", "editor");

  @BeforeAll
  void writeAStory(@TempDir Path dir) throws InterruptedException {
    try (var users = new LaptopUsers(cluster, dir.resolve("laptops"))) {
      users.startLaptop("ana", n1, "rates");
      users.appendAndSave("ana", "rates", TEXT);
    }
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void everyNodeServesTheSavedTextToAReader() throws Exception {
    for (Node node : cluster.nodes()) {
      assertThat(LaptopUsers.savedText(cluster, node, "rates")).isEqualTo(TEXT);
      assertThat(LaptopUsers.firstAnswer(cluster, node, "unwritten").status()).isEqualTo(404);
    }
    HttpResponse<String> response = get(n1, "/api/stories/rates/text", reader);
    assertThat(response.body()).isEqualTo(TEXT);
    assertThat(header(response, "Content-Type")).isEqualTo("text/plain; charset=utf-8");
    assertThat(header(response, "Cache-Control")).isEqualTo("no-store");
  }

  @Test
  void aStoryHasAHomeInEachRackAndOnlyTheyHoldIt() throws Exception {
    List<Node> homes = cluster.homes("rates");

    assertThat(homes).map(Node::rack).containsExactlyInAnyOrder("r1", "r2", "r3");
    for (Node node : cluster.nodes()) {
      assertThat(get(node, "/api/stories/rates/homes", reader).body())
          .isEqualTo(
              "{\"homes\":[\"%s\",\"%s\",\"%s\"]}"
                  .formatted(homes.stream().map(Node::name).toArray()));
      if (homes.contains(node)) {
        eventually(() -> assertThat(cluster.localText(node, "rates").body()).isEqualTo(TEXT));
      }
      assertProblem(get(node, "/api/stories/unwritten/text?copy=local", admin), 404);
    }
  }

  @Test
  void theApiWantsATokenThenARoleThenAValidId() throws Exception {
    for (String path : List.of("/api/stories/rates/text", "/api/stories/-/homes", "/api/other")) {
      assertProblem(send(cluster.request(n1, path)), 401);
      assertProblem(get(n1, path, editor + "x"), 401);
    }
    assertThat(header(send(cluster.request(n1, "/api/status")), "WWW-Authenticate"))
        .isEqualTo("Bearer");
    assertProblem(get(n1, "/api/stories/rates/text?copy=local", editor), 403);
    assertProblem(get(n1, "/api/status", editor), 403);
    for (String id : List.of("", "-a", ".hidden", "a%2Fb", "a%20b", "%C3%A9", "a".repeat(129))) {
      assertProblem(get(n1, "/api/stories/" + id + "/text", reader), 400);
      assertProblem(get(n1, "/api/stories/" + id + "/homes", reader), 400);
    }
    assertProblem(get(n1, "/api/stories/rates/text?copy=other", admin), 400);
    assertProblem(get(n1, "/api/other", admin), 404);
    assertProblem(send(cluster.request(n1, "/ready").DELETE()), 405);
  }

  @Test
  void notNowIs503WithRetryAfter() throws Exception {
    List<Node> frozen = List.of(cluster.node("n2"), cluster.node("n3"));
    frozen.forEach(cluster::pause);
    try {
      HttpResponse<String> response = get(n1, "/api/stories/rates/text", reader);

      assertProblem(response, 503);
      assertThat(header(response, "Retry-After")).matches("[0-9]+");
      eventually(() -> assertThat(cluster.get(n1, "/ready").join().status()).isEqualTo(503));
    } finally {
      frozen.forEach(cluster::resume);
    }
    cluster.nodes().forEach(node -> LaptopUsers.savedText(cluster, node, "rates"));
    cluster.awaitReady();
  }

  @Test
  void theEditorIsServedWithItsFilesAndNothingElseIs() throws Exception {
    HttpResponse<String> page = send(cluster.request(n1, "/"));

    assertThat(header(page, "Content-Type")).startsWith("text/html");
    assertThat(header(page, "Content-Security-Policy")).contains("default-src 'none'");
    assertThat(send(cluster.request(n1, "/stories/rates")).body()).isEqualTo(page.body());
    for (var asset : Pattern.compile("/assets/[^\"]+").matcher(page.body()).results().toList()) {
      assertThat(send(cluster.request(n1, asset.group())).statusCode()).isEqualTo(200);
    }
    var lost = send(cluster.request(n1, "/nowhere").header("Accept", "text/html"));
    assertThat(lost.statusCode()).isEqualTo(404);
    assertThat(lost.body()).isEqualTo(page.body());
    assertProblem(send(cluster.request(n1, "/assets/absent.js")), 404);
    assertProblem(send(cluster.request(n1, "/assets/..%2Findex.html")), 400);
    assertProblem(send(cluster.request(n1, "/assets/../../META-INF/MANIFEST.MF")), 404);
  }

  @Test
  void theEditorsScriptIsGzippedForThoseWhoAcceptThat() throws Exception {
    String page = send(cluster.request(n1, "/")).body();
    String path =
        Pattern.compile("/assets/[^\"]+\\.js").matcher(page).results().toList().getFirst().group();
    HttpRequest accepting =
        cluster.request(n1, path).header("Accept-Encoding", "br, gzip;q=0.8").build();

    HttpResponse<String> plain =
        send(cluster.request(n1, path).header("Accept-Encoding", "gzip;q=0"));
    try (var client = HttpClient.newHttpClient()) {
      var packed = client.send(accepting, HttpResponse.BodyHandlers.ofInputStream());

      assertThat(packed.headers().firstValue("Content-Encoding")).contains("gzip");
      assertThat(new GZIPInputStream(packed.body())).hasBinaryContent(plain.body().getBytes(UTF_8));
    }
    assertThat(header(plain, "Vary")).isEqualTo("Accept-Encoding");
  }

  @Test
  void metricsAndLogsTellNothingOfStoriesOrTokens() throws Exception {
    String metrics = send(cluster.request(n1, "/metrics")).body();

    for (Meter meter : Meter.values()) {
      assertThat(metrics).contains("\nquillhouse_" + meter.name().toLowerCase(Locale.ROOT) + " ");
    }
    assertThat(cluster.metric(n1, "quillhouse_save_seconds_count")).isPositive();
    assertThat(metrics).contains("jvm_memory_used_bytes").doesNotContain("Embargoed", "rates");
    assertThat(cluster.log(n1))
        .content(UTF_8)
        .contains("is ready")
        .doesNotContain("Embargoed", "eyJ");
  }

  private HttpResponse<String> get(Node node, String path, String token)
      throws IOException, InterruptedException {
    return send(cluster.request(node, path).header("Authorization", "Bearer " + token));
  }

  private HttpResponse<String> send(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return cluster.http().send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private static String header(HttpResponse<String> response, String name) {
    return response.headers().firstValue(name).orElse("");
  }

  private static void assertProblem(HttpResponse<String> response, int status) {
    assertThat(response.statusCode())
        .as("%s: %s", response.uri(), response.body())
        .isEqualTo(status);
    assertThat(header(response, "Content-Type")).isEqualTo("application/problem+json");
    JsonNode problem = JsonMapper.shared().readTree(response.body());
    assertThat(problem.get("status").asInt()).isEqualTo(status);
    assertThat(problem.propertyNames()).contains("type", "title", "detail");
  }
}
