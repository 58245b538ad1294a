package org.quillhouse.trials.e2e;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;
import static org.quillhouse.trials.e2e.SignOffFixture.firstAnswer;
import static org.quillhouse.trials.e2e.SignOffFixture.json;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.DoubleSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.quillhouse.node.config.Json;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Side;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LaptopsDriver;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import org.quillhouse.trials.faults.history.Sha256;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Limits that an operator has set very low, as a real laptop meets them; and what other accounts
/// on the same machine can get.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class UserLimitsTest {
  private final LocalCluster cluster = LocalCluster.brief(3).init();
  private final Node strict = cluster.node("n1");
  private final Node slow = cluster.node("n2");
  private final List<JsonNode> events = new CopyOnWriteArrayList<>();
  private final Path laptopsDir = cluster.dir().resolve("laptops");
  private final LaptopsDriver laptops =
      new LaptopsDriver(laptopsDir, null, List.of(Launcher.QUICK_START), events::add);

  @BeforeAll
  void start() throws IOException {
    setLimits(strict, Map.of("connections", 4, "links", 4, "written_bytes_per_day", 50_000));
    setLimits(slow, Map.of("core_millis_per_second", 2));
    cluster.nodes().forEach(cluster::start);
    cluster.awaitReady();
  }

  @AfterAll
  void stop() {
    laptops.close();
    cluster.close();
  }

  @Test
  void aLaptopOverItsConnectionLimitSaysWhyAndSavesOnceThereIsRoom() throws Exception {
    String token = cluster.token("ana", "reporter");
    long edit;
    try (var _ = RawSocket.signedIn(strict, token);
        var _ = RawSocket.signedIn(strict, token)) {
      laptops.call(
          "ana",
          "start",
          "token",
          token,
          "servers",
          List.of(strict.url()),
          "only",
          true,
          "offline",
          true);
      laptops.call("ana", "open", "story", "verdict");
      edit = type("ana", "verdict", "Guilty");
      laptops.call("ana", "online");
      awaitRefusal("ana", "verdict", "this user has too many connections to this node");
    }
    laptops.awaitSaved("ana", "verdict", edit);
    laptops.call("ana", "stop");
    assertThat(cluster.log(strict)).content().contains("\"ana\" has reached the limit connections");
  }

  @Test
  void aStandbyGivesUpAUsersLastConnection() throws IOException {
    String token = cluster.token("eve", "reporter");
    try (var _ = RawSocket.signedIn(strict, token);
        var standby = RawSocket.signedIn(strict, token)) {
      standby.send(new Request.Watch(RawSocket.SUBSCRIPTION_ID, "verdict", "n1"));

      assertThat(standby.await(Reply.Rejected.class).retryable()).isTrue();
    }
  }

  @Test
  void aStoryTooManySaysWhyAndOpensOnceAnotherIsClosed() throws IOException {
    startLaptop("ben", "one");
    CompletableFuture<JsonNode> third;
    try (var _ = RawSocket.reading(strict, cluster.token("ben", "reporter"), "two")) {
      third = laptops.send("ben", "open", "story", "three");
      awaitRefusal("ben", "three", "this user has too many stories open on this node");
      assertThat(third).isNotDone();
    }

    assertThat(third.join().has("length")).isTrue();
    laptops.call("ben", "stop");
  }

  @Test
  void refusedSignOffsCountAsWritingAndAKillStillGoesOut() {
    String token = cluster.token("forger", "editor");
    ObjectNode release = releaseOfLetters("toll", 10);
    String id = json(firstAnswer(() -> signOff(token, "toll", release))).get("id").asString();

    assertReachesADaysWriting(
        422, i -> signOff(token, "toll", SignOffFixture.request("kill").put("follows", "x" + i)));

    ObjectNode kill = SignOffFixture.request("kill").put("follows", id);
    assertThat(firstAnswer(() -> signOff(token, "toll", kill)).status()).isEqualTo(200);
  }

  @Test
  void signedWordsCountAsWriting() {
    String token = cluster.token("signer", "editor");
    ObjectNode release = releaseOfLetters("speech", 20_000);

    assertReachesADaysWriting(200, i -> signOff(token, "speech", release.put("reason", "" + i)));
  }

  /// It takes 13 sign-offs to reach the limit if only their one letter and their 4 KB count.
  @Test
  void soDoTheFieldsAndTheReasonOfASignOff() {
    String token = cluster.token("annotator", "editor");
    ObjectNode release = releaseOfLetters("letter", 1);
    String long12Kb = "\1".repeat(1_998);
    var taken = new AtomicInteger();

    assertReachesADaysWriting(
        200,
        i -> {
          taken.set(i);
          return signOff(token, "letter", release.put("reason", long12Kb + i));
        });

    assertThat(taken).as("sign-offs of 12 KB that were taken").hasValueLessThan(6);
  }

  /// Writes such a story, through the node that has no limits set.
  private ObjectNode releaseOfLetters(String story, int length) {
    String token = cluster.token("writer", "editor");
    Node node = cluster.node("n3");
    String text = "x".repeat(length);
    var put =
        cluster.request(node, "/api/stories/" + story + "/text").PUT(BodyPublishers.ofString(text));
    firstAnswer(() -> cluster.send(put.copy(), token).join());
    var proof = cluster.request(node, "/api/stories/" + story + "/proof");
    ObjectNode release = SignOffFixture.request("release");
    release
        .putObject("words")
        .put("from", 0)
        .put("to", length)
        .put("sha256", Sha256.of(text))
        .set(
            "version",
            json(firstAnswer(() -> cluster.send(proof.copy(), token).join())).get("version"));
    return release;
  }

  private Answer signOff(String token, String story, ObjectNode body) {
    var post =
        cluster
            .request(strict, "/api/stories/" + story + "/sign-offs")
            .POST(BodyPublishers.ofString(body.toString()));
    return cluster.send(post, token).join();
  }

  /// Within 20 requests, each of which gets `status` until then.
  private static void assertReachesADaysWriting(int status, IntFunction<Answer> request) {
    for (int i = 0; i < 20; i++) {
      int number = i;
      var answer = new AtomicReference<>(new Answer(0, ""));
      eventually(() ->
          assertThat(answer.updateAndGet(_ -> request.apply(number)))
              .matches(it -> it.status() == status || it.body().contains("allows in a day")));
      if (Objects.requireNonNull(answer.get()).status() == 503) {
        return;
      }
    }
    throw new AssertionError("the limit was not reached");
  }

  @Test
  void pastADaysWritingEditsWaitOnTheLaptopAndOthersWriteOn() throws Exception {
    startLaptop("feed", "results");
    startLaptop("cleo", "results");
    laptops.awaitSaved("feed", "results", type("feed", "results", "x".repeat(50_500)));

    type("feed", "results", "more");

    awaitRefusal("feed", "results", "this user has written more than a node allows in a day");
    laptops.awaitSaved("cleo", "results", type("cleo", "results", "Final"));
    assertThat(laptops.call("feed", "digest", "story", "results").get("unsaved").asLong()).isOne();
    List.of("feed", "cleo").forEach(name -> laptops.call(name, "stop"));
  }

  @Test
  void whatIsPutOverHttpCountsTowardsItsUsersDay() {
    assertThat(put("script", "x".repeat(50_500)).status()).isEqualTo(200);

    Answer tooMuch = put("script", "Final");

    assertThat(tooMuch.status()).isEqualTo(503);
    assertThat(tooMuch.body()).contains("this user has written more than a node allows in a day");
    // More puts than the user may have connections, so each must have closed its own.
    for (int i = 0; i < 5; i++) {
      assertThat(put("another-script", "Count " + i).status()).isEqualTo(200);
    }
  }

  @Test
  void aScriptPastItsShareOfAStoryIsRefusedAndHoldsUpNoOther() throws IOException {
    try (var small = clusterWith(Map.of("bytes_per_story", 20_000))) {
      BiFunction<String, String, Integer> put =
          (role, text) -> {
            var request = small.putOver(small.node("n1"), "/api/stories/full/text", text);
            return firstAnswer(() -> small.send(request.copy(), small.token(role, role)).join())
                .status();
          };

      assertThat(put.apply("reporter", "x".repeat(100_000))).isEqualTo(403);
      int taken = 0;
      while (put.apply("reporter", "Count " + (taken + 1)) == 200) {
        taken++;
      }

      assertThat(put.apply("reporter", "Count")).isEqualTo(403);
      assertThat(small.text(small.node("n1"), "full").body()).isEqualTo("Count " + taken);
      assertThat(put.apply("editor", "Final")).isEqualTo(200);
    }
  }

  @Test
  void aPutThatIsLargerThanItsUsersBurstGoesOnFromWhereItWasRefused() throws IOException {
    try (var small = clusterWith(Map.of("weight_per_second", 100_000))) {
      var put = small.putOver(small.node("n1"), "/api/stories/long/text", "x".repeat(1_100_000));

      Answer answer = firstAnswer(() -> small.send(put.copy(), small.adminToken()).join());

      assertThat(answer.status()).isEqualTo(200);
    }
  }

  @Test
  void anAdminsImportsAreNotWeighedAndAReportersAre() throws IOException {
    try (var small = clusterWith(Map.of("weight_per_second", 20_000))) {
      Node node = small.node("n1");
      String story = "{'bodies':[{'value':'" + "x".repeat(40_000) + "'}]}";
      DoubleSupplier refusals =
          () -> small.metric(node, "quillhouse_quota_refusals_total{limit=\"weight_per_second\"");
      var root = new ApiUser(small, node, small.adminToken());
      var ana = new ApiUser(small, node, small.token("ana", "reporter"));

      for (int number = 0; number < 20; number++) {
        assertThat(root.send("PUT", "/stories/old" + number, story.replace('\'', '"')).status())
            .isEqualTo(201);
      }
      assertThat(refusals.getAsDouble()).isZero();

      for (int number = 0; number < 20 && refusals.getAsDouble() == 0; number++) {
        ana.send("PUT", "/stories/own" + number, story.replace('\'', '"'));
      }
      assertThat(refusals.getAsDouble()).isPositive();
    }
  }

  private static LocalCluster clusterWith(Map<String, Integer> limits) throws IOException {
    LocalCluster limited = LocalCluster.brief(3).init();
    for (Node node : limited.nodes()) {
      setLimits(node, limits);
      limited.start(node);
    }
    limited.awaitReady();
    return limited;
  }

  private Answer put(String user, String text) {
    var request = cluster.putOver(strict, "/api/stories/scripted/text", text);
    return cluster.send(request, cluster.token(user, "reporter")).join();
  }

  @Test
  void theCoresTimeIsChargedEvenForOffersThatWriteNothing() throws IOException {
    String refusals = "quillhouse_quota_refusals_total{limit=\"core_millis_per_second\"";
    try (var _ = RawSocket.signedIn(slow, cluster.token("dara", "reader"))) {
      // A cold node can spend a user's whole budget on opening, so each try has a new user.
      for (int tries = 1; ; tries++) {
        String user = "mallory" + tries;
        var edit =
            new Edit.Insert(new Author(user, 1), 0, null, null, Side.RIGHT, "x".repeat(100_000));
        var offer = new Request.Offer(RawSocket.SUBSCRIPTION_ID, true, Batch.pack(List.of(edit)));
        boolean isSaved = false;
        try (var raw = RawSocket.reading(slow, cluster.token(user, "reporter"), "again" + tries)) {
          raw.send(offer);
          raw.await(Reply.Saved.class);
          isSaved = true;
          var before = cluster.metric(slow, refusals);
          // Within what a user may send, by weight.
          for (int i = 0; i < 70; i++) {
            raw.send(offer);
          }
          eventually(() -> assertThat(cluster.metric(slow, refusals)).isGreaterThan(before));
          return;
        } catch (AssertionError e) {
          if (isSaved || tries == 10 || !e.toString().contains("causing more work")) {
            throw e;
          }
        }
      }
    }
  }

  @Test
  void foldersThatHoldStoriesAreForTheirOwnerAlone() throws IOException {
    startLaptop("eve");
    laptops.call("eve", "stop");

    for (Path folder : List.of(strict.data(), laptopsDir.resolve("eve"))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder)))
          .isEqualTo("rwx------");
    }
  }

  @Test
  void whoeverListensOnADeadNodesPortGetsNoAdminsToken() throws IOException {
    Node dead = cluster.node("n3");
    cluster.kill(dead);
    String stolen;
    try (var port =
        new ServerSocket(URI.create(dead.url()).getPort(), 8, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> Launcher.run("status", "--dir", cluster.dir().toString()));
      try (Socket caller = port.accept()) {
        stolen =
            new BufferedReader(new InputStreamReader(caller.getInputStream(), US_ASCII))
                .lines()
                .filter(line -> line.startsWith("Authorization: Bearer "))
                .map(line -> line.substring(line.lastIndexOf(' ') + 1))
                .findFirst()
                .orElseThrow();
      }
    } finally {
      cluster.start(dead);
      cluster.awaitReady();
    }

    assertThat(cluster.send(cluster.request(strict, "/api/status"), stolen).join().status())
        .isEqualTo(401);
    assertThat(cluster.send(cluster.request(dead, "/api/backup/shards/0"), stolen).join().status())
        .isEqualTo(401);
  }

  private void startLaptop(String name, String... stories) {
    String token = cluster.token(name, "reporter");
    laptops.call(name, "start", "token", token, "servers", List.of(strict.url()), "only", true);
    for (String story : stories) {
      laptops.call(name, "open", "story", story);
    }
  }

  private long type(String name, String story, String text) {
    return laptops.call(name, "type", "story", story, "at", -1, "text", text).get("edit").asLong();
  }

  private void awaitRefusal(String laptop, String story, String reason) {
    eventually(() ->
        assertThat(events)
            .anyMatch(event ->
                event.path("laptop").asString().equals(laptop)
                    && event.path("story").asString("").equals(story)
                    && event.path("retryable").asBoolean(false)
                    && event.path("reason").asString("").equals(reason)));
  }

  private static void setLimits(Node node, Map<String, Integer> limits) throws IOException {
    var config = (ObjectNode) Json.MAPPER.readTree(node.config());
    config.set("limits", Json.MAPPER.valueToTree(limits));
    Files.writeString(node.config(), Json.pretty(config));
  }

  @Test
  void accessListsCountAmongADaysWrites() {
    String token = cluster.token("lister", "reporter");
    var users = new HashMap<>(Map.of("lister", "manage"));
    IntStream.range(0, 199).forEach(it -> users.put("x".repeat(120) + it, "read"));
    String list = Json.MAPPER.writeValueAsString(Map.of("users", users));
    var lister = new ApiUser(cluster, strict, token);
    lister.json("PUT", "/stories/listed-0/access", list);

    assertThat(IntStream.range(1, 5))
        .map(it -> cluster.request(strict, "/api/stories/listed-" + it + "/access"))
        .map(it -> cluster.send(it.PUT(BodyPublishers.ofString(list)), token).join().body())
        .last()
        .asString()
        .contains("in a day");
  }
}
