package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.LaptopOptions;
import org.quillhouse.laptop.LaptopPool;
import org.quillhouse.laptop.Story;
import org.quillhouse.node.config.ClusterFile;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.membership.zookeeper.ZooKeeperSession;
import org.quillhouse.node.membership.zookeeper.ZooKeeperSettings;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// Somebody has stolen a node's folder, and an operator replaces the key while the desk works.
@Timeout(400)
final class KeysTest {
  @TempDir Path dir;

  @Test
  void theOldKeyOpensNothingAfterTheDropAndNoSaveCursorOrPushFailsMeanwhile() throws IOException {
    Path followed = dir.resolve("followed");
    try (var herald = PushReceiver.start();
        var site = LostSiteTest.small().start();
        var before = new SignOffFixture(site, dir.resolve("before"))) {
      Node n1 = site.node("n1");
      Node n3 = site.node("n3");
      Path keysOfN3 = n3.config().resolveSibling("cluster.key");
      String stolen = Files.readString(keysOfN3);
      ApiUser.command(site, "customer", "set", "herald", "--push", herald.url());
      List<Process> services =
          List.of(PushReceiver.delivererOf(site), LostSiteTest.follow(site, followed));
      try {
        Story count = before.write("count", "0", Map.of());
        var sent =
            new ArrayList<>(List.of(before.sign(n1, "count", SignOffFixture.release(count))));
        String cursor =
            new ApiUser(site, n1, before.wireToken).json("/wire").get("cursor").asString();

        ApiUser.command(site, "keys", "add");
        String added = Files.readString(keysOfN3);
        Files.writeString(keysOfN3, stolen);
        eventually(() -> assertThat(site.metric(n3, "quillhouse_keys")).isOne());
        var folder = new ClusterFolder(site.dir());
        ClusterFile whole = folder.clusterFile();
        folder.write(new ClusterFile(whole.nodes().subList(0, 2), whole.ca()));
        assertThat(keys(site, "use").stderr())
            .as("from a folder that does not list n3")
            .contains("nothing was changed", ": n3.");
        folder.write(whole);
        assertThat(keys(site, "drop").stderr()).contains("run `keys use` first");
        Files.writeString(keysOfN3, added);
        ApiUser.command(site, "keys", "use");
        count.insert(1, "1");
        SignOffFixture.awaitSaved(count);
        sent.add(before.sign(n1, "count", SignOffFixture.release(count)));
        assertThat(status(site)).containsPattern("Still on an old key: .*customer, eve");

        var now = new ApiUser(site, n1, tokenFor(site, "eve", "editor"));
        var customer = new ApiUser(site, n1, tokenFor(site, "customer", "wire"));
        try (var pool = new LaptopPool()) {
          var refusals = new ConcurrentLinkedQueue<String>();
          Laptop ana =
              pool.start(
                      dir.resolve("ana"),
                      LaptopOptions.of(tokenFor(site, "ana", "reporter"), site.urls()),
                      new LaptopListener() {
                        @Override
                        public void onRefused(String story, boolean retryable, String reason) {
                          refusals.add(reason);
                        }
                      })
                  .join();
          Story typed = ana.open("typed").join();
          var drop =
              CompletableFuture.supplyAsync(() -> keys(site, "drop"), Thread::startVirtualThread);
          do {
            typed.insert(typed.length(), "x");
            typed.saved().join();
          } while (!drop.isDone());
          assertThat(drop.join().orThrow()).contains("No running node takes any key but");
          assertThat(drop.join().stderr()).containsPattern("need a new token: .*eve");
          assertThat(now.send("GET", "/stories/typed/text", "").body()).isEqualTo(typed.text());
          assertThat(refusals).isEmpty();
        }

        assertThat(count.isLive()).as("a socket that the old key had opened").isFalse();
        for (Node node : site.nodes()) {
          assertThat(new ApiUser(site, node, site.adminToken()).status("/stories/count/text"))
              .isEqualTo(401);
          eventually(() -> assertThat(site.metric(node, "quillhouse_joined")).isOne());
        }
        sent.add(now.sign("count", "release", null));
        eventually(() -> assertThat(herald.ids()).containsExactlyInAnyOrderElementsOf(sent));
        assertThat(
                customer
                    .json("/wire?cursor=" + cursor)
                    .get("items")
                    .valueStream()
                    .map(it -> it.get("id").asString()))
            .containsExactlyInAnyOrderElementsOf(sent.subList(1, 3));
        assertThat(site.metric(n1, "quillhouse_customer_token_expiry_seconds"))
            .isGreaterThan((double) Instant.now().getEpochSecond());

        String dropped = Files.readString(keysOfN3);
        Files.writeString(keysOfN3, stolen);
        NodeConfig thief = NodeConfig.read(n3.config());
        ZooKeeperSettings.install(thief);
        assertThat(opensZooKeeperOf(n1)).isFalse();
        eventually(() -> assertThat(site.log(n3)).content().contains("has other keys"));
        assertThat(site.metric(n3, "quillhouse_peers_reachable")).isZero();
        Files.writeString(keysOfN3, dropped);
        thief.secret().reread();
        eventually(() -> assertThat(opensZooKeeperOf(n1)).isTrue());
        eventually(() ->
            assertThat(status(site))
                .contains("All 16 shards have three copies")
                .doesNotContain("old key"));

        String revoked = tokenFor(site, "former", "wire");
        ApiUser.command(site, "revoke", "former");
        LostSiteTest.awaitFollower(site);
        services.forEach(Launcher::kill);
        site.kill(site.nodes());
        assertThatARestoreKeepsOnly(
            customer.token(), List.of(revoked, before.wireToken, now.token()), followed);
      } finally {
        services.forEach(Launcher::kill);
      }
    }
  }

  @Test
  void aNodeThatWasSilentObeysBeforeItServes() throws IOException {
    try (var site = LostSiteTest.small().start()) {
      Node n3 = site.node("n3");
      Path keysOfN3 = n3.config().resolveSibling("cluster.key");
      var thief = new ApiUser(site, n3, site.adminToken());
      thief.json("PUT", "/stories/inquiry/text", "The source is the clerk.");

      String first = Files.readString(keysOfN3);
      site.pause(n3);
      ApiUser.command(site, "keys", "add");
      ApiUser.command(site, "keys", "use");
      String both = Files.readString(keysOfN3);
      Files.writeString(keysOfN3, first);
      site.resume(n3);

      var eve = new ApiUser(site, n3, tokenFor(site, "eve", "editor"));
      assertThat(statusOf(eve, "/api/stories/inquiry/text")).as("a new token").isEqualTo(503);
      eventually(() -> assertThat(site.get(n3, "/ready").join().body()).contains("lacks the key"));
      assertThat(Launcher.run("status", "--dir=" + site.dir()).stderr())
          .contains("another cluster.key", "n3");
      Files.writeString(keysOfN3, both);
      eventually(() -> assertThat(site.isReady(n3)).isTrue());

      site.pause(n3);
      ApiUser.command(site, "keys", "drop");
      Files.writeString(keysOfN3, both);
      site.resume(n3);

      for (String path : List.of("/stories/inquiry/text", "/names", "/reach", "/topics")) {
        assertThat(thief.status(path)).as("the old key at %s", path).isEqualTo(401);
      }
      assertThat(eve.status("/stories/inquiry/text")).isEqualTo(200);
      eventually(() -> assertThat(status(site)).contains("its file still has dropped keys"));
    }
  }

  @Test
  void aNodeThatMissedARevocationAnswersOnNoRoute() {
    try (var site = LostSiteTest.small().start()) {
      Node n3 = site.node("n3");
      var guy = new ApiUser(site, n3, tokenFor(site, "guy", "editor"));
      assertThat(guy.status("/topics")).isEqualTo(200);
      site.kill(n3);
      ApiUser.command(site, "revoke", "guy");
      site.kill(List.of(site.node("n1"), site.node("n2")));
      site.start(n3);
      eventually(() -> assertThat(statusOf(guy, "/api/me")).isEqualTo(200));

      for (String path : List.of("/api/names", "/api/reach?desk=sport", "/api/topics")) {
        assertThat(statusOf(guy, path)).as(path).isEqualTo(503);
      }
    }
  }

  private static int statusOf(ApiUser user, String path) {
    return user.cluster()
        .send(user.cluster().request(user.node(), path), user.token())
        .join()
        .status();
  }

  private static void assertThatARestoreKeepsOnly(String kept, List<String> others, Path backup) {
    try (var restored = LostSiteTest.small().init()) {
      restored.restore(backup, "--keep-customers-tokens").orThrow();
      restored.nodes().forEach(restored::start);
      restored.awaitReady();
      Node node = restored.node("n1");
      assertThat(new ApiUser(restored, node, kept).status("/wire")).isEqualTo(200);
      others.forEach(
          it -> assertThat(new ApiUser(restored, node, it).status("/wire")).isEqualTo(401));
    }
  }

  private static boolean opensZooKeeperOf(Node host) {
    var address = ZooKeeperSettings.clientAddress(NodeConfig.read(host.config()).self());
    try (var session = ZooKeeperSession.open(address, 4_000, () -> {}).orElse(null)) {
      return session != null;
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String tokenFor(LocalCluster site, String user, String role) {
    return ApiUser.command(site, "token", "--user", user, "--role", role).strip();
  }

  private static String status(LocalCluster site) {
    return Launcher.run("status", "--dir=" + site.dir()).stdout();
  }

  private static Launcher.Result keys(LocalCluster site, String step) {
    return Launcher.run("keys", step, "--dir=" + site.dir());
  }
}
