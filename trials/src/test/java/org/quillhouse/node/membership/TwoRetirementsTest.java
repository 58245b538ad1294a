package org.quillhouse.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.membership.Roster.Standing;
import org.quillhouse.sync.Member;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import org.quillhouse.trials.cluster.PortBlock;

/// Both nodes of rack r1 are retired at the same time, as when their machine is given up. They are
/// n1, which hosts ZooKeeper, and n4. A third, n5, has been added there and not started.
@SuppressWarnings("NullAway.Init")
final class TwoRetirementsTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  private final PortBlock newPorts = PortBlock.claim();
  private LocalCluster cluster;

  @BeforeEach
  void found() {
    cluster =
        LocalCluster.brief(4).in(dir.resolve("cluster")).initOptions("--shards", "16").start();
    awaitStatusPasses();
    operate("cluster", "add", "--node", "n5,r1,127.0.0.1:" + newPorts.first(), "--no-wait")
        .orThrow();
    cluster.reload();
  }

  @AfterEach
  void stop() {
    cluster.close();
    newPorts.close();
  }

  @Test
  void oneOfTheTwoCommandsFindsThatItWouldRetireTheLastNode() throws IOException {
    var commands = new ArrayList<CompletableFuture<Launcher.Result>>();
    // A silent n5 makes each look at the cluster take seconds, so both see it as it was before.
    try (var _ = new ServerSocket(newPorts.first(), 50, InetAddress.getLoopbackAddress())) {
      for (String name : List.of("n1", "n4")) {
        commands.add(
            CompletableFuture.supplyAsync(
                () -> operate("cluster", "retire", name), Thread.ofPlatform().daemon()::start));
      }
      ProcessWaits.until("a node to be retiring", () -> rosterOf("n2").staying().size() < 4);
    }
    ProcessWaits.until(
        "both commands to end", () -> commands.stream().allMatch(CompletableFuture::isDone));

    assertThat(commands.stream().map(CompletableFuture::join))
        .satisfiesExactlyInAnyOrder(
            retired -> assertThat(retired.status()).isZero(),
            refused -> assertThat(refused.stderr()).contains("last node of rack r1"));
    awaitStatusPasses();
  }

  /// To the command, n1 and n3 might be beyond a cut, where another command is retiring n4.
  @Test
  void aCommandThatReachesOnlyHalfOfTheNodesRetiresNobody() {
    cluster.kill(List.of(cluster.node("n1"), cluster.node("n3")));

    var command =
        CompletableFuture.supplyAsync(
            () -> operate("cluster", "retire", "n1"), Thread.ofPlatform().daemon()::start);
    ProcessWaits.until(
        "the command to decide", () -> command.isDone() || rosterOf("n2").staying().size() < 4);

    assertThat(rosterOf("n2").staying()).extracting(Member::name).contains("n1");
    assertThat(command.join().stderr()).contains("only 2 of 4 nodes answer");
  }

  @Test
  void aHostOfZooKeeperIsNotRetiredWhileAnotherIsDead() {
    cluster.kill(cluster.node("n3"));

    var command =
        CompletableFuture.supplyAsync(
            () -> operate("cluster", "retire", "n1"), Thread.ofPlatform().daemon()::start);

    ProcessWaits.until(
        "the command to decide", () -> command.isDone() || rosterOf("n2").staying().size() < 4);
    assertThat(rosterOf("n2").zooKeeperHosts()).extracting(Member::name).contains("n1");
    assertThat(command.join().stderr()).contains("ZooKeeper would stop", "n3 does not answer");
  }

  /// As when a command was paused for longer than its reservation.
  @Test
  void ifBothGotThroughTheRacksNextNodeTakesOverZooKeeper() {
    Roster before = rosterOf("n2");
    Member n1 = before.find("n1").orElseThrow().member();
    Member n4 = before.find("n4").orElseThrow().member();
    tell(
        "n2", before.withZooKeeperHost(n4).with(n1, Standing.RETIRING).with(n4, Standing.RETIRING));
    ProcessWaits.until(
        "status to say so",
        () -> operate("status").stdout().contains("ZooKeeper runs only in n2 and n3"));

    cluster.start(cluster.node("n5"));

    awaitStatusPasses();
    assertThat(rosterOf("n2").zooKeeperHosts())
        .extracting(Member::name)
        .containsExactly("n2", "n3", "n5");
  }

  private void awaitStatusPasses() {
    ProcessWaits.until("status to pass", () -> operate("status").status() == 0);
  }

  private Roster rosterOf(String node) {
    String body = cluster.get(cluster.node(node), ClusterRoutes.ROSTER).join().body();
    return Json.MAPPER.readValue(body, Roster.class);
  }

  private void tell(String node, Roster roster) {
    var body = HttpRequest.BodyPublishers.ofString(Json.MAPPER.writeValueAsString(roster));
    var request = cluster.request(cluster.node(node), ClusterRoutes.ROSTER).POST(body);
    assertThat(cluster.send(request, cluster.adminToken()).join().status()).isEqualTo(200);
  }

  private Launcher.Result operate(String... command) {
    var arguments = new ArrayList<>(List.of(command));
    arguments.add("--dir=" + cluster.dir());
    return Launcher.run(arguments.toArray(String[]::new));
  }
}
