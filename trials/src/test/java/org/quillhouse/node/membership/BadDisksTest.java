package org.quillhouse.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.helix.PropertyPathBuilder;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.membership.zookeeper.ZooKeeperFolder;
import org.quillhouse.node.membership.zookeeper.ZooKeeperSession;
import org.quillhouse.node.membership.zookeeper.ZooKeeperSettings;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Folders;
import org.quillhouse.trials.cluster.LaptopsDriver;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// What ZooKeeper and Helix make of disks that are lost, old or failing, on three real nodes. The
/// entries that the tests write are ones that no node could write back.
@SuppressWarnings("NullAway.Init")
final class BadDisksTest {
  /// Twice as long as two members take to elect a leader, when they are let.
  private static final long ELECTION_MILLIS = 8_000;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static LocalCluster cluster;

  private final Node witness = cluster.node("n1");
  private final Node forgetful = cluster.node("n2");
  private final Node behind = cluster.node("n3");

  @BeforeAll
  static void found() throws Exception {
    cluster = LocalCluster.brief(3).in(dir.resolve("cluster")).init();
    ZooKeeperSettings.install(NodeConfig.read(cluster.node("n1").config()));
    // A new cluster's ZooKeeper begins with any two.
    List<Node> two = cluster.nodes().subList(0, 2);
    two.forEach(cluster::start);
    awaitJoined(two);
  }

  @BeforeEach
  void startWhatIsDown() {
    cluster.nodes().stream().filter(node -> !cluster.isRunning(node)).forEach(cluster::start);
    awaitJoined(cluster.nodes());
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aWipedMemberDoesNotHelpOneThatLagsToForget() throws Exception {
    cluster.kill(behind);
    write("/before-the-wipe");
    cluster.kill(List.of(witness, forgetful));
    cluster.wipe(forgetful);

    assertKeptForTheWitness("/before-the-wipe");
  }

  @Test
  void norDoesOneThatWasRolledBack() throws Exception {
    Path folder = forgetful.data().resolve("zookeeper");
    cluster.kill(List.of(behind, forgetful));
    Folders.replace(dir.resolve("backup"), folder);
    cluster.start(forgetful);
    awaitJoined(List.of(forgetful));
    write("/before-the-rollback");
    cluster.kill(List.of(witness, forgetful));
    Folders.replace(folder, dir.resolve("backup"));
    // As after a snapshot of the device, so that only the nodes' memory can find it out.
    new ZooKeeperFolder(NodeConfig.read(forgetful.config())).renewSeal();

    assertKeptForTheWitness("/before-the-rollback");
  }

  @Test
  @Tag("timed")
  void aNodeWhoseDiskFailsHasLeftHelixByTheTimeItStops() throws Exception {
    assertLeavesHelix(Duration.ZERO);
  }

  /// Its own member fails with it, so ZooKeeper may first have to elect a leader.
  @Test
  @Tag("timed")
  void soItHasIfZooKeeperIsHeldUpForSomeSeconds() throws Exception {
    assertLeavesHelix(Duration.ofMillis(3_500));
  }

  private void assertLeavesHelix(Duration holdUp) throws Exception {
    Process failing = cluster.process(behind);
    String presence = PropertyPathBuilder.liveInstance(HelixLayout.CLUSTER, behind.name());
    try (var laptops = new LaptopsDriver(dir.resolve("laptops"), null, List.of(), _ -> {})) {
      String token = cluster.token("ana", "reporter");
      laptops.call("ana", "start", "token", token, "servers", List.of(witness.url()));
      laptops.call("ana", "open", "story", "budget");
      assertThat(exists(witness, presence)).isTrue();

      if (holdUp.isPositive()) {
        cluster.pause(forgetful);
      }
      Launcher.run(new ProcessBuilder("prlimit", "--fsize=1", "--pid=" + failing.pid())).orThrow();
      laptops.call("ana", "type", "story", "budget", "text", "Taxes rise.");

      if (holdUp.isPositive()) {
        Thread.sleep(holdUp);
        cluster.resume(forgetful);
      }

      ProcessWaits.until("the node to stop", () -> !failing.isAlive());
      assertThat(failing.exitValue()).isEqualTo(1);
      // Its session would have lasted ten seconds more.
      assertThat(exists(witness, presence)).isFalse();
    }
  }

  @Test
  void aWipedMemberRejoinsWhileTheOthersAreBeingWrittenTo() throws Exception {
    cluster.kill(forgetful);
    cluster.wipe(forgetful);
    var done = new AtomicBoolean();
    Question writeUntilDone =
        session -> {
          while (!done.get()) {
            session.update(
                "/busy-" + Thread.currentThread().threadId(),
                Integer.class,
                held -> held.orElse(0) + 1);
          }
          return true;
        };
    var writers = new ArrayList<Thread>();
    try {
      for (int i = 0; i < 4; i++) {
        writers.add(Thread.ofPlatform().daemon().start(() -> ask(witness, writeUntilDone)));
      }
      cluster.start(forgetful);
      assertThat(exists(forgetful, HelixLayout.FOUNDED)).isTrue();
    } finally {
      done.set(true);
      for (Thread writer : writers) {
        writer.join();
      }
    }
  }

  /// That is what a node meets on a member that lacks an entry which its leader has.
  @Test
  void aCompareAndSetThatAlwaysLosesGivesUp() {
    var tries = new AtomicInteger();
    Question givesUp =
        session -> {
          try {
            session.update(
                "/contested",
                Integer.class,
                _ -> {
                  assertThat(tries.incrementAndGet()).isLessThan(1_000);
                  overwrite(session, "/contested", tries.get());
                  return 0;
                });
            return false;
          } catch (KeeperException.BadVersionException _) {
            return true;
          }
        };

    assertThat(ask(witness, givesUp)).isTrue();
  }

  private static void overwrite(ZooKeeperSession session, String entry, int value) {
    try {
      session.update(entry, Integer.class, _ -> value);
    } catch (KeeperException _) {
      // The session has broken, which the caller's next request finds too.
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  /// Only the witness has `entry` now, so the other two must not make a ZooKeeper without it.
  private void assertKeptForTheWitness(String entry) throws Exception {
    List<Node> two = List.of(forgetful, behind);
    two.forEach(cluster::start);
    two.forEach(cluster::awaitReady);
    Thread.sleep(ELECTION_MILLIS);
    for (Node node : two) {
      assertThat(cluster.metric(node, "quillhouse_joined")).as(node.name() + " joined").isZero();
    }

    cluster.start(witness);
    awaitJoined(cluster.nodes());
    for (Node node : cluster.nodes()) {
      assertThat(exists(node, entry)).as(entry + " on " + node.name()).isTrue();
    }
  }

  private void write(String entry) {
    ask(witness, session -> session.tryCreate(entry, "", CreateMode.PERSISTENT));
  }

  private static boolean exists(Node keeper, String entry) {
    return ask(keeper, session -> session.exists(entry));
  }

  private interface Question {
    boolean put(ZooKeeperSession session) throws KeeperException, InterruptedException;
  }

  /// The first answer that the member gives.
  private static boolean ask(Node keeper, Question question) {
    var address = ZooKeeperSettings.clientAddress(NodeConfig.read(keeper.config()).self());
    var answer = new boolean[1];
    ProcessWaits.until(
        keeper.name() + "'s member to answer",
        () -> {
          Optional<ZooKeeperSession> opened = ZooKeeperSession.open(address, 4_000, () -> {});
          try (ZooKeeperSession session = opened.orElse(null)) {
            answer[0] = session != null && question.put(session);
            return session != null;
          } catch (KeeperException _) {
            return false;
          }
        });
    return answer[0];
  }

  private static void awaitJoined(List<Node> nodes) {
    for (Node node : nodes) {
      cluster.awaitReady(node);
      ProcessWaits.until(
          node.name() + " to join", () -> cluster.metric(node, "quillhouse_joined") == 1);
    }
  }
}
