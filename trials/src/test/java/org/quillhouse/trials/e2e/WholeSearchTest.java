package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.search.StoryListing;
import org.quillhouse.node.search.index.SearchQuery;
import org.quillhouse.node.search.index.StorySummary;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.Shards;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.json.JsonMapper;

/// An answer that does not say `partial` lacks nothing that was saved 3 s before it was asked for.
/// That holds however slow the machine is.
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init")
class WholeSearchTest {
  private static final Duration LAG = Duration.ofSeconds(3);
  private static final String PART_PATH = "/api/desk/part";

  private static LocalCluster cluster;
  private static Node n1;

  @BeforeAll
  static void start() {
    cluster = LocalCluster.brief(3).initOptions("--shards", "16").start();
    n1 = cluster.node("n1");
    eventually(() -> assertThat(ask(n1, "").partial()).isFalse());
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  @Order(1)
  void aCorrectionIsFoundWithinThreeSeconds() throws InterruptedException {
    for (String story : List.of("ann", "bob", "cyd")) {
      put(story, "Guilty");
      eventually(() -> assertThat(ids(ask(n1, "q=guilty+" + story))).containsExactly(story));

      put(story, "Acquitted");
      Thread.sleep(LAG);

      assertThat(firstWholeAnswer("q=acquitted+" + story)).containsExactly(story);
    }
  }

  @Test
  @Order(2)
  void anArchivedStoryDoesNotUseUpTheLimit() {
    put("kept", "Zurich");
    put("ruined", "Zurich");
    eventually(() -> assertThat(ids(ask(n1, "q=zurich"))).containsExactly("ruined", "kept"));
    String successor =
        IntStream.iterate(2, number -> number + 1)
            .mapToObj(number -> "ruined." + number)
            .filter(id -> Shards.positionOf(id) == Shards.positionOf("ruined"))
            .findFirst()
            .orElseThrow();
    String order = "{\"story\": \"ruined\", \"successor\": \"" + successor + "\"}";
    eventually(() -> assertThat(send(n1, "POST", "/api/archive", order).status()).isEqualTo(200));

    eventually(() -> assertThat(firstWholeAnswer("q=zurich&limit=1")).containsExactly("kept"));
  }

  @Test
  @Order(3)
  void aHomeThatMissedAStoryAndCanAskOnlyAnEmptyOneSaysPartial() throws InterruptedException {
    Node emptied = cluster.node("n2");
    Node absent = cluster.node("n3");
    eventually(() -> assertThat(ask(absent, "").partial()).isFalse());
    List<Node> others = List.of(n1, emptied);
    eventually(
        () -> assertThat(others).allMatch(it -> links(it, absent) > 0 && links(absent, it) > 0));
    cluster.pause(absent);
    eventually(() -> assertThat(cluster.metric(n1, "quillhouse_peers_reachable")).isEqualTo(1));
    // Until the others have hung up on it, so that the story is not waiting in its sockets.
    eventually(() -> assertThat(others).allMatch(it -> links(it, absent) + links(absent, it) == 0));
    put("verdict", "Guilty");
    cluster.kill(List.of(n1, emptied));
    cluster.wipe(emptied);
    cluster.start(emptied);
    cluster.resume(absent);
    eventually(() -> assertThat(cluster.isReady(absent) && cluster.isReady(emptied)).isTrue());
    Thread.sleep(LAG);

    String question =
        """
        {"question": %s, "shards": %s}\
        """
            .formatted(
                JsonMapper.shared().writeValueAsString(new SearchQuery("", "", null, 0, 50)),
                IntStream.range(0, 16).boxed().toList());
    var request =
        cluster.request(absent, PART_PATH).POST(HttpRequest.BodyPublishers.ofString(question));
    // Nodes ask each other with a token for that one request.
    var tokens = new Tokens(new ClusterFolder(cluster.dir()).secret(), InstantSource.system());
    URI url = request.build().uri();
    Answer part =
        SignOffFixture.firstAnswer(
            () -> cluster.send(request.copy(), tokens.issueFor(url, "n1")).join());

    assertThat(part.body()).contains("\"covered\":[]");
    // It could have missed a revocation just as well.
    assertThat(send(absent, "POST", PART_PATH, question).status()).isEqualTo(503);
    assertThat(cluster.get(absent, "/api/stories").join().status()).isEqualTo(503);
  }

  private static long links(Node from, Node to) {
    int peerPort = cluster.request(to, "/").build().uri().getPort() + 1;
    return Connections.accepted(cluster.process(to), peerPort, cluster.process(from));
  }

  private static void put(String story, String text) {
    String path = "/api/stories/" + story + "/text";
    eventually(() ->
        assertThat(
                cluster.send(cluster.putOver(n1, path, text), cluster.adminToken()).join().status())
            .isEqualTo(200));
  }

  private static List<String> firstWholeAnswer(String parameters) {
    var answer = new AtomicReference<StoryListing>();
    eventually(() -> assertThat(answer.updateAndGet(_ -> ask(n1, parameters)).partial()).isFalse());
    return ids(Objects.requireNonNull(answer.get()));
  }

  private static List<String> ids(StoryListing result) {
    return result.stories().stream().map(StorySummary::id).toList();
  }

  private static StoryListing ask(Node node, String parameters) {
    Answer answer = cluster.get(node, "/api/stories?" + parameters).join();
    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
    return JsonMapper.shared().readValue(answer.body(), StoryListing.class);
  }

  private static Answer send(Node node, String method, String path, String body) {
    var request =
        cluster.request(node, path).method(method, HttpRequest.BodyPublishers.ofString(body));
    return cluster.send(request, cluster.adminToken()).join();
  }
}
