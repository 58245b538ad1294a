package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.ClusterSecret;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.UserRole;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.JsonNode;

@Timeout(300)
class RevocationTest {
  private static final Duration CLOCK_ERROR = Duration.ofMillis(249);

  @TempDir Path scratch;

  /// ZooKeeper's members are n1 to n3, and two of them never start.
  @Test
  void aRevokedUserIsShutOutEverywhereWithNoZooKeeperAndStaysOut() throws InterruptedException {
    try (LocalCluster cluster = LocalCluster.brief(6).init();
        var users = new LaptopUsers(cluster, scratch.resolve("laptops"))) {
      List<Node> running = cluster.nodes().subList(2, 6);
      running.forEach(cluster::start);
      running.forEach(cluster::awaitReady);
      Node away = cluster.node("n6");
      Node elsewhere = cluster.node("n5");
      String story = storyHomedOn(cluster, running.subList(0, 3));
      String old = cluster.token("mallory", "reporter");
      users.startLaptop("mallory", elsewhere, story);
      users.startLaptop("ana", elsewhere, story);
      users.appendAndSave("mallory", story, "Before. ");
      cluster.kill(away);

      Launcher.Result revoked =
          Launcher.run("revoke", "mallory", "--dir", cluster.dir().toString());

      // For all that the others know, n1 and n2 are cut off together, and still saving.
      assertThat(revoked.status()).isOne();
      assertThat(revoked.stderr()).contains("stays in force", "n1, n2, n6");
      eventually(() -> assertThat(cluster.metric(elsewhere, "quillhouse_laptops")).isEqualTo(1));
      users.append("mallory", story, "After. ");
      users.appendAndSave("ana", story, "Ana goes on.");
      assertThat(LaptopUsers.savedText(cluster, elsewhere, story))
          .isEqualTo("Before. Ana goes on.");
      assertThat(firstAnswer(cluster, elsewhere, story, old)).isEqualTo(401);
      assertThat(firstAnswer(cluster, elsewhere, story, cluster.token("mallory", "reader")))
          .isEqualTo(200);

      cluster.start(away);
      assertThat(firstAnswer(cluster, away, story, old)).as("a node that was away").isEqualTo(401);

      // A node acts on the news before it has written it down.
      eventually(() -> assertThat(away.data().resolve("orders.json")).exists());
      cluster.kill(running);
      cluster.start(away);
      assertThat(firstAnswer(cluster, away, story, old)).as("a node on its own").isEqualTo(401);
    }
  }

  @Test
  void anOrderSucceedsOnlyOnceTwoHomesOfEveryShardHaveIt() throws InterruptedException {
    try (LocalCluster cluster = LocalCluster.brief(6).init();
        var users = new LaptopUsers(cluster, scratch.resolve("laptops"))) {
      List<Node> running = cluster.nodes().subList(2, 6);
      running.forEach(cluster::start);
      running.forEach(cluster::awaitReady);
      String story = storyHomedOn(cluster, running);
      users.startLaptop("ana", cluster.node("n5"), story);
      users.appendAndSave("ana", story, "Banned.");
      String desk = cluster.dir().toString();

      Launcher.Result first = Launcher.run("archive", story, "--dir", desk);

      assertThat(first.status()).isOne();
      assertThat(first.stderr()).contains("stays in force", "n1, n2");
      assertThat(LaptopUsers.savedText(cluster, cluster.node("n5"), first.stdout().strip()))
          .isEqualTo("Banned.");
      cluster.start(cluster.node("n2"));
      cluster.awaitReady(cluster.node("n2"));
      assertThat(Launcher.run("archive", story, "--dir", desk).orThrow()).isEqualTo(first.stdout());
      assertThat(Launcher.run("revoke", "ana", "--dir", desk).orThrow())
          .contains("when they are back: n1");
    }
  }

  /// The node takes the requests before it can have heard, and learns as it reaches the others.
  @Test
  void aNodeThatWasAwayNeitherAnswersNorSignsForARevokedEditor() throws InterruptedException {
    try (LocalCluster cluster = LocalCluster.brief(3).start();
        var desk = new SignOffFixture(cluster, scratch.resolve("eve"))) {
      Node away = cluster.node("n3");
      List<Node> others = cluster.nodes().subList(0, 2);
      JsonNode release = SignOffFixture.release(desk.write("verdict", "Guilty.", Map.of()));
      cluster.kill(away);
      Launcher.run("revoke", "eve", "--dir", cluster.dir().toString()).orThrow();
      cluster.pause(others);
      cluster.start(away);
      cluster.awaitStarted(away);

      var read = cluster.send(cluster.request(away, "/api/stories/none/text"), desk.editorToken);
      var signing =
          CompletableFuture.supplyAsync(
              () -> desk.post(away, desk.editorToken, "verdict", release),
              Thread::startVirtualThread);
      Thread.sleep(300);
      cluster.resume(others);

      assertThat(List.of(read.join().status(), signing.join().status())).isSubsetOf(0, 401, 503);
      assertThat(desk.signOffs(away, "verdict")).isEmpty();
    }
  }

  @Test
  void aNodeThatWasAwayTakesNoOrderFromARevokedAdminAndGivesHerNoStory()
      throws InterruptedException {
    try (LocalCluster cluster = LocalCluster.brief(3).start()) {
      Node away = cluster.node("n3");
      List<Node> others = cluster.nodes().subList(0, 2);
      String old = cluster.token("mallory", "admin");
      String anas = cluster.token("ana", "reporter");
      cluster.kill(away);
      Launcher.run("revoke", "mallory", "--dir", cluster.dir().toString()).orThrow();
      cluster.pause(others);
      cluster.start(away);
      cluster.awaitStarted(away);

      var asked =
          Map.of(
                  "/api/revocations", "{\"user\":\"ana\"}",
                  "/api/backup/stories", "[{\"story\":\"verdict\",\"digest\":null,\"after\":null}]",
                  "/api/cluster/recover", "[]")
              .entrySet()
              .stream()
              .map(it ->
                  cluster.send(
                      cluster
                          .request(away, it.getKey())
                          .POST(BodyPublishers.ofString(it.getValue())),
                      old))
              .toList();
      Thread.sleep(300);
      cluster.resume(others);

      assertThat(asked).map(it -> it.join().status()).isSubsetOf(0, 401, 503);
      assertThat(firstAnswer(cluster, away, "verdict", anas)).isEqualTo(404);
    }
  }

  /// The revocation is on only the disk that was lost, and the one that is down.
  @Test
  void aPeerWithAnEmptyDiskDoesNotVouchForARevokedAdmin() {
    try (LocalCluster cluster = LocalCluster.brief(3).start()) {
      String old = cluster.token("mallory", "admin");
      String anas = cluster.token("ana", "reporter");
      Node away = revokeMalloryAndLeaveOnlyAnEmptyPeer(cluster);

      var order =
          cluster
              .request(away, "/api/revocations")
              .POST(BodyPublishers.ofString("{\"user\":\"ana\"}"));

      assertThat(cluster.send(order, old).join().status()).isIn(0, 503);
      assertThat(cluster.send(cluster.request(away, "/api/stories"), anas).join().status())
          .as("the user whom she tried to revoke")
          .isNotEqualTo(401);
    }
  }

  @Test
  void norDoesItForHerReads() {
    try (LocalCluster cluster = LocalCluster.brief(3).start()) {
      String old = cluster.token("mallory", "admin");
      Node away = revokeMalloryAndLeaveOnlyAnEmptyPeer(cluster);

      // A busy node may say "not now" at first.
      IntStream statuses =
          IntStream.range(0, 5)
              .map(_ -> cluster.send(cluster.request(away, "/api/archive"), old).join().status());

      assertThat(statuses.anyMatch(it -> it == 200))
          .as("a read on the word of an empty disk")
          .isFalse();
    }
  }

  @Test
  void norDoesTheNodeWithTheEmptyDiskGoByOneThatWasAway() {
    try (LocalCluster cluster = LocalCluster.brief(3).start()) {
      String old = cluster.token("mallory", "admin");
      revokeMalloryAndLeaveOnlyAnEmptyPeer(cluster);
      Node emptied = cluster.node("n2");

      assertThat(List.of("/api/archive", "/api/stories", "/api/revocations"))
          .map(path -> cluster.send(cluster.request(emptied, path), old).join().status())
          .isSubsetOf(0, 503);
    }
  }

  @Test
  void aNodeWhoseOrdersAreDamagedDoesNotVouchForARevokedUser() throws IOException {
    try (LocalCluster cluster = LocalCluster.brief(3).start()) {
      Node damaged = cluster.node("n2");
      Node away = cluster.node("n3");
      String old = cluster.token("mallory", "admin");
      revokeMalloryAndDamageTheOnlyOrdersLeft(cluster);

      for (Node node : List.of(away, damaged)) {
        assertThat(List.of("/api/stories/none/text", "/api/stories", "/api/archive"))
            .map(path -> cluster.send(cluster.request(node, path), old).join().status())
            .isSubsetOf(0, 503);
      }
      cluster.start(cluster.node("n1"));
      assertThat(firstAnswer(cluster, damaged, "none", old)).isEqualTo(401);
      assertThat(firstAnswer(cluster, damaged, "none", cluster.adminToken())).isEqualTo(404);
    }
  }

  /// Nothing was put back from a backup, so the operator may give the word that `status` asks for.
  /// No running node knows of the revocation, so none can answer 401 until n1 is back.
  @Test
  void norDoesItOnceItsCopyIsTrusted() throws IOException {
    try (LocalCluster cluster = LocalCluster.brief(3).start()) {
      Node damaged = cluster.node("n2");
      String old = cluster.token("mallory", "admin");
      String[] trust = {"cluster", "recover", "--dir=" + cluster.dir(), "--trust-copy", "n2"};
      revokeMalloryAndDamageTheOnlyOrdersLeft(cluster);

      Launcher.Result first = Launcher.run(trust);
      cluster.kill(damaged);
      // As if it had written whole files again, from what n3 knows.
      GossipMap.write(damaged.data(), Map.of());
      cluster.restart(damaged);
      Launcher.Result afterRestart = Launcher.run(trust);

      for (Node node : List.of(damaged, cluster.node("n3"))) {
        assertThat(List.of("/api/stories/none/text", "/api/stories", "/api/archive"))
            .as("a revoked user's read after the operator's word")
            .map(path -> cluster.send(cluster.request(node, path), old).join().status())
            .isSubsetOf(0, 503);
      }
      assertThat(List.of(first, afterRestart))
          .allSatisfy(it -> assertThat(it.stderr()).contains("has lost its revocations"));
      cluster.start(cluster.node("n1"));
      assertThat(firstAnswer(cluster, damaged, "none", old)).isEqualTo(401);
      eventually(() -> assertThat(damaged.data().resolve("orders-lost")).doesNotExist());
      Launcher.run(trust).orThrow();
    }
  }

  /// Leaves n1 down, n2 with damaged orders, and n3, which has not heard of it.
  private static void revokeMalloryAndDamageTheOnlyOrdersLeft(LocalCluster cluster)
      throws IOException {
    Node damaged = cluster.node("n2");
    Node away = cluster.node("n3");
    cluster.kill(away);
    Launcher.run("revoke", "mallory", "--dir", cluster.dir().toString()).orThrow();
    cluster.kill(cluster.nodes().subList(0, 2));
    Files.writeString(damaged.data().resolve("orders.json"), "{");
    Files.writeString(damaged.data().resolve("orders-copy.json"), "{");
    cluster.start(damaged);
    cluster.start(away);
    eventually(() -> assertThat(cluster.isReady(away) && cluster.isReady(damaged)).isTrue());
  }

  /// Returns the node that has not heard of it.
  private static Node revokeMalloryAndLeaveOnlyAnEmptyPeer(LocalCluster cluster) {
    Node away = cluster.node("n3");
    Node emptied = cluster.node("n2");
    cluster.kill(away);
    Launcher.run("revoke", "mallory", "--dir", cluster.dir().toString()).orThrow();
    cluster.kill(cluster.nodes().subList(0, 2));
    cluster.wipe(emptied);
    cluster.start(emptied);
    cluster.start(away);
    eventually(() -> assertThat(cluster.isReady(away) && cluster.isReady(emptied)).isTrue());
    return away;
  }

  @Test
  void aNodeThatIsAloneShowsARevokedAdminNothing() {
    try (LocalCluster cluster = LocalCluster.brief(3).start()) {
      Node away = cluster.node("n3");
      String old = cluster.token("mallory", "admin");
      String anas = cluster.token("ana", "admin");
      String text = "/api/stories/verdict/text";
      var put = cluster.request(away, text).PUT(BodyPublishers.ofString("Guilty."));
      SignOffFixture.firstAnswer(() -> cluster.send(put.copy(), old).join());
      cluster.kill(away);
      Launcher.run("revoke", "mallory", "--dir", cluster.dir().toString()).orThrow();
      cluster.kill(cluster.nodes().subList(0, 2));
      cluster.start(away);
      cluster.awaitStarted(away);

      assertThat(List.of("/api/stories/verdict/edits", "/api/archive", "/api/revocations"))
          .map(path -> cluster.send(cluster.request(away, path), old).join().status())
          .as("what is mended")
          .doesNotContain(200);
      var local = cluster.request(away, text + "?copy=local");
      assertThat(SignOffFixture.firstAnswer(() -> cluster.localText(away, "verdict")).status())
          .as("what the holder of the cluster's key gets")
          .isIn(200, 404);
      assertThat(List.of(old, anas))
          .map(token -> cluster.send(local.copy(), token).join().status())
          .as("the node's own copy, while it cannot tell who is revoked")
          .containsOnly(503);

      cluster.nodes().subList(0, 2).forEach(cluster::start);
      cluster.awaitReady();
      assertThat(SignOffFixture.firstAnswer(() -> cluster.send(local.copy(), old).join()).status())
          .isEqualTo(401);
      assertThat(SignOffFixture.firstAnswer(() -> cluster.send(local.copy(), anas).join()).status())
          .as("what an admin who is not revoked must get")
          .isIn(200, 404);
    }
  }

  @Test
  void aNodeThatWasAwayTakesNoEditsFromARevokedUser() throws InterruptedException {
    try (LocalCluster cluster = LocalCluster.brief(3).start();
        var users = new LaptopUsers(cluster, scratch.resolve("laptops"))) {
      Node away = cluster.node("n3");
      List<Node> others = cluster.nodes().subList(0, 2);
      users.startLaptop("mallory", away, "verdict");
      users.appendAndSave("mallory", "verdict", "Guilty.");
      users.agreedText("verdict", List.of("mallory"));
      cluster.kill(away);
      Launcher.run("revoke", "mallory", "--dir", cluster.dir().toString()).orThrow();
      users.append("mallory", "verdict", " Junk.");
      cluster.pause(others);
      cluster.start(away);
      eventually(() -> assertThat(cluster.metric(away, "quillhouse_offers_total")).isPositive());
      cluster.resume(others);

      eventually(() ->
          assertThat(LaptopUsers.savedText(cluster, away, "verdict"))
              .isEqualTo(cluster.localText(away, "verdict").body()));
      assertThat(LaptopUsers.savedText(cluster, away, "verdict"))
          .as("what was typed after the revocation")
          .isEqualTo("Guilty.");
    }
  }

  /// A token tells only its second, so clocks matter when a revocation comes at the end of one.
  @Test
  void tokensFromBeforeARevocationAreVoidAndLaterOnesGoodThoughClocksDiffer()
      throws InterruptedException {
    try (LocalCluster cluster = LocalCluster.brief(3).start()) {
      Node node = cluster.node("n1");
      ClusterSecret secret = new ClusterFolder(cluster.dir()).secret();
      var ahead = new Tokens(secret, InstantSource.offset(InstantSource.system(), CLOCK_ERROR));
      var behind =
          new Tokens(secret, InstantSource.offset(InstantSource.system(), CLOCK_ERROR.negated()));
      for (String user : List.of("mallory", "trudy", "oscar")) {
        Thread.sleep(Math.floorMod(780 - System.currentTimeMillis(), 1000));
        String before = ahead.issue(user, UserRole.READER, Duration.ofHours(1));
        var order = BodyPublishers.ofString("{\"user\":\"" + user + "\"}");
        SignOffFixture.json(
            SignOffFixture.firstAnswer(() ->
                cluster
                    .send(
                        cluster.request(node, "/api/revocations").POST(order), cluster.adminToken())
                    .join()));
        String after = behind.issue(user, UserRole.READER, Duration.ofHours(1));

        assertThat(firstAnswer(cluster, node, "none", before)).isEqualTo(401);
        assertThat(firstAnswer(cluster, node, "none", after)).isEqualTo(404);
      }
    }
  }

  /// The command gives up on the paused node, whose socket keeps the request until it goes on.
  @Test
  void aRevocationThatAPausedNodeHandlesLateVoidsNoLaterToken() throws InterruptedException {
    try (LocalCluster cluster = LocalCluster.brief(3).start()) {
      Node paused = cluster.node("n1");
      cluster.pause(List.of(paused));
      String old = cluster.token("ana", "reporter");
      Launcher.run("revoke", "ana", "--dir", cluster.dir().toString()).orThrow();
      String later = cluster.token("ana", "reporter");

      cluster.resume(List.of(paused));
      // This takes over a second, and comes after the request that waited.
      Launcher.run("revoke", "ana2", "--dir", cluster.dir().toString());

      for (Node node : cluster.nodes()) {
        assertThat(firstAnswer(cluster, node, "none", old)).isEqualTo(401);
        assertThat(firstAnswer(cluster, node, "none", later)).isEqualTo(404);
      }
    }
  }

  /// As when a node is paused between telling the time and taking the order.
  @Test
  void anOrderThatArrivesLateUndoesNothingThatCameAfterIt() throws InterruptedException {
    try (LocalCluster cluster = LocalCluster.brief(3).start()) {
      Node node = cluster.node("n1");
      long before = System.currentTimeMillis() - 10_000;
      String later = cluster.token("ana", "reporter");
      List<String> successors =
          IntStream.iterate(2, i -> i + 1)
              .mapToObj(i -> "s." + i)
              .filter(id -> Shards.positionOf(id) == Shards.positionOf("s"))
              .limit(2)
              .toList();
      String archiving = "{\"story\":\"s\",\"successor\":\"%s\"}";
      assertThat(order(cluster, "/api/archive", archiving.formatted(successors.get(1))))
          .isEqualTo(200);

      assertThat(order(cluster, "/api/revocations?at=" + before, "{\"user\":\"ana\"}"))
          .isEqualTo(200);
      assertThat(firstAnswer(cluster, node, "none", later)).isEqualTo(404);
      assertThat(
              order(cluster, "/api/archive?at=" + before, archiving.formatted(successors.get(0))))
          .isEqualTo(409);
    }
  }

  private static int order(LocalCluster cluster, String path, String json) {
    var post = cluster.request(cluster.node("n1"), path).POST(BodyPublishers.ofString(json));
    return SignOffFixture.firstAnswer(() -> cluster.send(post.copy(), cluster.adminToken()).join())
        .status();
  }

  /// A story with two of its homes among `nodes`.
  private static String storyHomedOn(LocalCluster cluster, List<Node> nodes) {
    for (int number = 0; ; number++) {
      if (cluster.homes("story" + number).stream().filter(nodes::contains).count() >= 2) {
        return "story" + number;
      }
    }
  }

  /// The status of the first answer to a read that is not "not now".
  private static int firstAnswer(LocalCluster cluster, Node node, String story, String token) {
    var read =
        cluster
            .request(node, "/api/stories/" + story + "/text")
            .header("Authorization", "Bearer " + token)
            .build();
    var status = new int[1];
    eventually(() -> {
      status[0] =
          cluster
              .http()
              .sendAsync(read, BodyHandlers.discarding())
              .handle((answer, _) -> answer == null ? 0 : answer.statusCode())
              .join();
      assertThat(status[0]).isNotIn(0, 503);
    });
    return status[0];
  }
}
