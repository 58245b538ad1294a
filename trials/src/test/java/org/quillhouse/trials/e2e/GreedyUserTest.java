package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.trials.attacks.Attack;
import org.quillhouse.trials.attacks.Attacker;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// One user takes all that he can of real nodes, which are small so that it is soon done. After
/// each attack, and while he still holds what he got, a newcomer connects, starts a story and
/// saves.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class GreedyUserTest {
  private static final String BUSY = "verdict";
  private static final List<String> FEW_FILES =
      List.of("sh", "-c", "ulimit -n 2560 && exec \"$@\"", "sh");

  private final LocalCluster cluster =
      LocalCluster.of(3)
          .jvmOptions(Launcher.QUICK_START, "-Xmx128m")
          .wrapper(_ -> FEW_FILES)
          .start();
  private final Node target = cluster.node("n1");
  private final LaptopUsers users = new LaptopUsers(cluster, cluster.dir().resolve("laptops"));
  private final List<AutoCloseable> held = new ArrayList<>();
  private int newcomers;

  @AfterEach
  void aNewcomerIsServed() throws Exception {
    try {
      for (Node node : cluster.nodes()) {
        assertThat(cluster.isRunning(node)).as(Files.readString(cluster.log(node))).isTrue();
      }
      String name = "ana" + newcomers++;
      // A laptop would hide a refusal by trying again.
      RawSocket.reading(target, cluster.token(name, "reporter"), name).close();
      users.startLaptop(name, target, name);
      users.appendAndSave(name, name, "Guilty");
      assertThat(cluster.text(target, name).body()).isEqualTo("Guilty");
      users.laptops.call(name, "stop");
    } finally {
      for (AutoCloseable each : held) {
        each.close();
      }
      held.clear();
    }
    for (String limit :
        List.of(
            "connections",
            "links",
            "kept_bytes",
            "held_bytes",
            "queued_bytes",
            "unfinished_bytes")) {
      eventually(() -> assertThat(quota("used", limit)).as("%s is given back", limit).isZero());
    }
  }

  @AfterAll
  void stop() {
    users.close();
    cluster.close();
  }

  @Test
  void idleConnectionsLeaveRoomForOthers() {
    assertThat(attack(Attack.ALL_CONNECTIONS, target).refusals())
        .containsOnlyKeys("this user has too many connections to this node");
  }

  @Test
  void halfSentFramesLeaveMemoryForOthers() {
    attack(Attack.HALF_FRAMES, target);

    assertThat(cluster.metric(target, "quillhouse_unfinished_bytes")).isLessThan(32 << 20);
  }

  @Test
  void othersAreShownOnlyAFewOfAUsersWindows() throws IOException {
    attack(Attack.PRESENCE_FLOOD, target);

    try (var watcher =
        RawSocket.reading(cluster.node("n2"), cluster.token("ben", "reader"), BUSY)) {
      watcher.send(new Request.Here(RawSocket.SUBSCRIPTION_ID, new byte[1]));
      assertThat(watcher.await(Reply.Presences.class).presences()).hasSizeBetween(1, 16);
    }
  }

  @Test
  void emptyStoriesOpenedThroughEveryNodeLeaveRoomForOthers() {
    var attackers = cluster.nodes().stream().map(it -> attacker(Attack.EMPTY_STORIES, it)).toList();
    attackers.parallelStream().forEach(Attack.EMPTY_STORIES::carryOut);

    for (Attacker attacker : attackers) {
      assertThat(attacker.refusals())
          .containsOnlyKeys("this user's open stories take too much of this node's memory");
    }
  }

  @Test
  void aStreamOfLongProofsLeavesPlacesForOthers() throws IOException, InterruptedException {
    users.startLaptop("eve", target, "flash");
    users.appendAndSave("eve", "flash", "Rates rise.");
    users.laptops.call("eve", "stop");

    assertThat(attack(Attack.LONG_PROOFS, target).refusals()).isNotEmpty();

    // A client of its own, or the other user's requests would go over the attacker's connections.
    try (var other = HttpClient.newBuilder().sslContext(cluster.http().sslContext()).build()) {
      var request =
          cluster
              .request(target, "/api/stories/flash/proof")
              .header("Authorization", "Bearer " + cluster.adminToken())
              .build();
      for (int i = 0; i < 10; i++) {
        assertThat(other.send(request, BodyHandlers.discarding()).statusCode()).isEqualTo(200);
      }
    }
  }

  @Test
  void madeUpVersionsAreKeptOnlyWithinAQuota() {
    assertThat(attack(Attack.KEPT_VERSIONS, target).refusals())
        .containsKey("this user is opening too much at once");
  }

  @Test
  void editsThatAreNeverReadAreQueuedOnlyWithinAQuota() {
    double before = cluster.metric(target, "quillhouse_slow_readers_total");

    attack(Attack.UNREAD_EDITS, target);

    eventually(() ->
        assertThat(cluster.metric(target, "quillhouse_slow_readers_total")).isGreaterThan(before));
  }

  @Test
  void tinyOffersThatContradictLongFieldsAreRefusedCheaply() throws IOException {
    // A user who has a node alone is not charged for its time.
    held.add(RawSocket.reading(target, cluster.token("ben", "reader"), BUSY));

    Map<String, Integer> refusals = attack(Attack.TINY_CONTRADICTIONS, target).refusals();

    // Had each cost what the fields weigh, the user would have been cut off for the core's time.
    assertThat(refusals).isEqualTo(Map.of("a step has other content", 1_500));
  }

  @Test
  void unauthenticatedCallersCannotFillTheHeapThroughZooKeepersPort() throws IOException {
    eventually(() -> assertThat(cluster.metric(target, "quillhouse_joined")).isOne());
    for (int announced = (1 << 20) - 1; announced > 60_000; announced /= 2) {
      for (int i = 0; i < 200; i++) {
        var caller = new RawSocket(target, 2);
        held.add(caller);
        caller.write(ByteBuffer.allocate(4).putInt(announced).array());
      }
    }
  }

  private Attacker attack(Attack attack, Node node) {
    Attacker attacker = attacker(attack, node);
    attack.carryOut(attacker);
    return attacker;
  }

  private Attacker attacker(Attack attack, Node node) {
    var attacker = new Attacker(cluster, node, attack.toString(), BUSY, Duration.ofSeconds(90));
    held.add(attacker);
    return attacker;
  }

  private double quota(String figure, String limit) {
    return cluster.metric(target, "quillhouse_quota_" + figure + "{limit=\"" + limit + "\"");
  }
}
