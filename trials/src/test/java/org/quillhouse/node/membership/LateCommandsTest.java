package org.quillhouse.node.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.config.Json;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.node.cluster.ShardStatus;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// A request of `quillhouse cluster` reaches its node after the command has given it up.
@SuppressWarnings("NullAway.Init")
final class LateCommandsTest {
  /// How long a command waits for an answer.
  private static final long TIMEOUT_MILLIS = 5_000;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @Test
  void aLateRecoveryDoesNotGiveUpADiskThatTheOperatorHasFoundSince() throws Exception {
    try (var cluster = start(3);
        var proxy = new HoldingProxy(cluster, ClusterRoutes.RECOVER, dir.resolve("proxy"))) {
      List<Node> lost = List.of(cluster.node("n1"), cluster.node("n2"));
      cluster.kill(lost);
      lost.forEach(cluster::wipe);
      lost.forEach(cluster::start);
      lost.forEach(cluster::awaitReady);
      giveUp(proxy, "recover", "--keep-tokens");

      List<Integer> statuses = proxy.deliver();

      Thread.sleep(3_000);
      for (Node node : lost) {
        assertThat(report(cluster, node).shards()).as("rebuilt").noneMatch(ShardStatus::fit);
      }
      assertThat(statuses).containsOnly(409);
    }
  }

  @Test
  void aCopyIsNotTrustedAfterTheCommandHasFailed() throws Exception {
    try (var cluster = start(3);
        var proxy = new HoldingProxy(cluster, ClusterRoutes.TRUST_COPY, dir.resolve("proxy"))) {
      Node copy = cluster.node("n1");
      cluster.kill(List.of(copy, cluster.node("n3")));
      Files.delete(copy.data().resolve("store/seal"));
      cluster.start(copy);
      ProcessWaits.until(
          "n1 to answer", () -> cluster.get(copy, ClusterRoutes.REPORT).join().status() == 200);
      assertThat(Launcher.run(command(proxy.dir(), "recover", "--trust-copy", "n1")).status())
          .isOne();

      List<Integer> statuses = proxy.deliver();

      assertThat(report(cluster, copy).shards()).as("in doubt").allMatch(ShardStatus::copied);
      assertThat(statuses).containsExactly(409);
    }
  }

  @Test
  void aRetirementThatNoNodeTookInTimeRetiresNobody() throws Exception {
    try (var cluster = start(4);
        var proxy = new HoldingProxy(cluster, ClusterRoutes.ROSTER, dir.resolve("proxy"))) {
      giveUp(proxy, "retire", "n1");

      List<Integer> statuses = proxy.deliver();

      for (Node node : cluster.nodes()) {
        assertThat(report(cluster, node).roster().staying()).map(Member::name).contains("n1");
      }
      assertThat(statuses).containsOnly(409);
    }
  }

  /// For all that the second command can know, n3 is beyond a cut, and has taken the first's
  /// change.
  @Test
  void aRetirementThatOnlyASilentNodeMayHaveTakenKeepsItsSuccessorInTheRack() throws Exception {
    try (var cluster = start(4);
        var proxy = new HoldingProxy(cluster, ClusterRoutes.ROSTER, dir.resolve("proxy"))) {
      giveUp(proxy, "retire", "n1");
      cluster.kill(cluster.node("n3"));

      Process second = Launcher.start(command(cluster.dir(), "retire", "n4"));
      Callable<List<Member>> staying = () -> report(cluster, cluster.node("n2")).roster().staying();
      try {
        ProcessWaits.until("it to decide", () -> !second.isAlive() || staying.call().size() < 4);
        assertThat(staying.call()).map(Member::name).contains("n4");
        assertThat(second.errorReader(UTF_8).readAllAsString()).contains("began to retire n1");
      } finally {
        Launcher.kill(second);
      }
    }
  }

  private LocalCluster start(int nodes) {
    return LocalCluster.brief(nodes)
        .in(dir.resolve("cluster"))
        .initOptions("--shards", "16")
        .start();
  }

  /// Kills the command once it has sent a request, and waits until it would have timed out.
  private static void giveUp(HoldingProxy proxy, String... arguments) throws InterruptedException {
    Process command = Launcher.start(command(proxy.dir(), arguments));
    try {
      ProcessWaits.until("the command's request", () -> proxy.heldRequests() > 0);
    } finally {
      Launcher.kill(command);
    }
    Thread.sleep(TIMEOUT_MILLIS);
  }

  private static ProcessBuilder command(Path folder, String... arguments) {
    var all = new ArrayList<>(List.of(arguments));
    all.addFirst("cluster");
    all.add("--dir=" + folder);
    return Launcher.quillhouse(List.of(Launcher.QUICK_START), all);
  }

  private static MembershipReport report(LocalCluster cluster, Node node) {
    String body = cluster.get(node, ClusterRoutes.REPORT).join().body();
    return Json.MAPPER.readValue(body, MembershipReport.class);
  }
}
