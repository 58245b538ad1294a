package org.quillhouse.trials.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.search.StoryListing;
import org.quillhouse.node.search.index.SearchQuery;
import org.quillhouse.node.search.index.StorySummary;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Folders;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// The desk's list and search, on real processes with TLS: n1 and n4 in one rack, n2 and n3 in one
/// each. The tests run in order on the same stories.
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init")
class SearchTest {
  private static final List<String> BRIEFS =
      IntStream.range(0, 40).mapToObj(i -> "brief-" + i).toList();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static LocalCluster cluster;
  private static LaptopUsers users;
  private static String anasToken;

  @BeforeAll
  static void fileSomeStories() throws InterruptedException {
    cluster =
        LocalCluster.brief(4)
            .in(dir.resolve("cluster"))
            .tls()
            .initOptions("--replace-after", "15")
            .start();
    anasToken = cluster.token("ana", "reader");
    users = new LaptopUsers(cluster, dir.resolve("laptops"));
    users.startLaptop("ana", cluster.node("n2"), "verdict", "cafe");
    users.startLaptop("ben", cluster.node("n3"), BRIEFS.toArray(String[]::new));
    for (String brief : BRIEFS) {
      users.appendAndSave("ben", brief, "In brief.");
    }
    users.appendAndSave(
        "ana", "verdict", "The court sat all day. ".repeat(40) + "The jury found him not guilty.");
    users.appendAndSave("ana", "cafe", "Guilty pleasures, not sins, at a Zürich café. 東京都にも。");
  }

  @AfterAll
  static void stop() {
    users.close();
    cluster.close();
  }

  @Test
  @Order(1)
  void everyNodeListsAllStoriesAndTheLatestChangeComesFirst() throws InterruptedException {
    cluster.nodes().forEach(SearchTest::findsEveryBrief);

    for (String brief : BRIEFS.subList(0, 3)) {
      users.appendAndSave("ben", brief, " More.");

      eventually(() -> assertThat(ids("n1", "")).hasSize(BRIEFS.size() + 2).startsWith(brief));
    }
    assertThat(ids("n4", "limit=2")).hasSize(2);
  }

  @Test
  @Order(2)
  void mineAreTheStoriesThatIHaveEdited() {
    eventually(() -> assertThat(ids("n4", "mine=true")).containsOnly("cafe", "verdict"));
  }

  @Test
  @Order(3)
  void aSearchFindsAllItsWordsOrItsPhraseWhateverTheCaseAndAccents() {
    eventually(() -> assertThat(ids("n1", search("NOT guilty"))).containsOnly("cafe", "verdict"));
    assertThat(ids("n1", search("“not guilty”"))).containsOnly("verdict");
    assertThat(ids("n1", search("zurich CAFÉ"))).containsOnly("cafe");
    assertThat(ids("n1", search("東京"))).containsOnly("cafe");
    assertThat(ids("n1", search("京東"))).isEmpty();
    assertThat(ids("n1", search("\" *:* ) \\"))).isEmpty();
    assertThat(ids("n1", search("東".repeat(200)))).isEmpty();
    assertThat(ask("n1", search("jury")).stories().getFirst().excerpt())
        .startsWith("…")
        .contains("The jury found");
  }

  @Test
  @Order(4)
  void deletedWordsAreNoLongerFound() {
    users.laptops.call("ana", "delete", "story", "cafe", "at", 0, "count", "Guilty".length());

    eventually(() -> assertThat(ids("n2", search("guilty"))).containsOnly("verdict"));
  }

  @Test
  @Order(5)
  void aQuestionThatMakesNoSenseIsRefused() {
    for (String bad :
        List.of(
            "limit=0",
            "limit=201",
            "limit=many",
            "state=gone",
            "urgency=10",
            search("a".repeat(201)))) {
      assertThat(send("n1", bad).statusCode()).as(bad).isEqualTo(400);
    }
  }

  @Test
  @Order(6)
  void aRackThatHangsCostsNoStory() {
    List<Node> rack = List.of(cluster.node("n2"));
    cluster.pause(rack);
    try {
      findsEveryBrief(cluster.node("n1"));
      findsEveryBrief(cluster.node("n3"));
    } finally {
      cluster.resume(rack);
    }
  }

  @Test
  @Order(7)
  void withShardsOutOfReachTheAnswerSaysThatItIsPartial() {
    List<Node> others = Stream.of("n2", "n3", "n4").map(cluster::node).toList();
    List<Node> dead = List.of(cluster.node("n2"), cluster.node("n4"));
    // A lone home cannot know that a story has not been restricted meanwhile.
    List<String> readable =
        BRIEFS.stream().filter(it -> !cluster.homes(it).containsAll(dead)).toList();
    assertThat(readable).isNotEmpty().hasSizeLessThan(BRIEFS.size());
    cluster.kill(dead);

    eventually(() -> assertThat(ask("n1", "").partial()).isTrue());
    eventually(() -> {
      StoryListing result = ask("n1", search("brief"));
      assertThat(result.partial()).isTrue();
      assertThat(result.stories()).extracting(StorySummary::id).hasSameElementsAs(readable);
    });
    cluster.kill(cluster.node("n3"));
    eventually(() -> assertThat(send("n1", search("brief")).statusCode()).isEqualTo(503));
    others.forEach(cluster::start);
    cluster.awaitReady();
  }

  @Test
  @Order(8)
  void indexesThatAreLostOrDamagedAreBuiltAgain() throws IOException {
    cluster.kill(cluster.nodes());
    for (Node node : cluster.nodes()) {
      Path index = node.data().resolve("index");
      Folders.delete(index);
      if (!node.name().equals("n1")) {
        Files.writeString(Files.createDirectories(index).resolve("segments_9"), "garbage");
      }
    }
    cluster.nodes().forEach(cluster::start);
    cluster.awaitReady();

    findsEveryBrief(cluster.node("n1"));
    eventually(() -> assertThat(ids("n3", search("\"not guilty\""))).containsOnly("verdict"));
  }

  @Test
  @Order(9)
  void aShardThatMovesIsFoundOnItsNewHome() {
    cluster.kill(cluster.node("n4"));
    eventually(() ->
        assertThat(cluster.metric(cluster.node("n1"), "quillhouse_shards_vouched"))
            .isEqualTo(1024));
    cluster.kill(cluster.node("n2"));

    // Asked directly, so that no other home can make up for what it lacks.
    var first = new AtomicReference<JsonNode>();
    eventually(
        () -> assertThat(first.updateAndGet(_ -> partOf("n1")).path("covered")).hasSize(1024));
    assertThat(Objects.requireNonNull(first.get()).findValuesAsString("id"))
        .hasSameElementsAs(BRIEFS);
  }

  @Test
  @Order(10)
  void aNodeThatIsAloneCannotKnowWhatIsNewAndSaysSo() {
    cluster.kill(cluster.node("n3"));

    eventually(() -> assertThat(send("n1", "").statusCode()).isEqualTo(503));
    assertThat(send("n1", search("jury")).body()).doesNotContain("jury");
  }

  private static JsonNode partOf(String node) {
    String body =
        """
        {"question": %s, "shards": %s}\
        """
            .formatted(
                JsonMapper.shared()
                    .writeValueAsString(new SearchQuery("in brief", "", null, 0, 200)),
                IntStream.range(0, 1024).boxed().toList());
    var request =
        cluster
            .request(cluster.node(node), "/api/desk/part")
            .header("Authorization", "Bearer " + cluster.adminToken())
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    return JsonMapper.shared()
        .readTree(
            cluster.http().sendAsync(request, HttpResponse.BodyHandlers.ofString()).join().body());
  }

  /// Until an answer has them all, each answer must say that it is partial.
  private static void findsEveryBrief(Node node) {
    var first = new AtomicReference<List<String>>();
    eventually(() -> first.set(ids(node.name(), search("in brief"))));
    assertThat(first.get()).hasSameElementsAs(BRIEFS);
    eventually(() -> assertThat(ids(node.name(), "")).containsAll(BRIEFS));
  }

  private static List<String> ids(String node, String parameters) {
    StoryListing result = ask(node, parameters);
    assertThat(result.partial()).as("partial").isFalse();
    return result.stories().stream().map(StorySummary::id).toList();
  }

  private static StoryListing ask(String node, String parameters) {
    HttpResponse<String> answer = send(node, parameters);
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    return JsonMapper.shared().readValue(answer.body(), StoryListing.class);
  }

  private static HttpResponse<String> send(String node, String parameters) {
    var request =
        cluster
            .request(cluster.node(node), "/api/stories?" + parameters)
            .header("Authorization", "Bearer " + anasToken)
            .build();
    return cluster.http().sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
  }

  private static String search(String words) {
    return "q=" + URLEncoder.encode(words, UTF_8);
  }
}
