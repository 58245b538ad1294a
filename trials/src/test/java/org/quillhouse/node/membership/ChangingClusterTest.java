package org.quillhouse.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.zookeeper.KeeperException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.membership.zookeeper.ZooKeeperSession;
import org.quillhouse.node.membership.zookeeper.ZooKeeperSettings;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.Triples;
import org.quillhouse.sync.node.cluster.ShardStatus;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Folders;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import org.quillhouse.trials.cluster.PortBlock;

/// The life of one cluster of real processes, in which people type throughout. The tests run in
/// order and each builds on the last, since starting a cluster costs more than any of them. After
/// each, every shard has three fit homes and every word is on all of them.
///
/// It begins as n1 and n4 in rack r1, n2 in r2 and n3 in r3, with ZooKeeper in n1, n2 and n3.
///
/// It needs idle cores, since a node that stalls for seconds is rightly replaced.
@Tag("timed")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init")
class ChangingClusterTest {
  private static final int WAIT_SECONDS = 3;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static LocalCluster cluster;
  private static BackgroundTypists typists;
  private static PortBlock newPorts;
  private static boolean sound = true;

  @BeforeAll
  static void startAllButOne() throws Exception {
    newPorts = PortBlock.claim();
    cluster =
        LocalCluster.brief(4)
            .in(dir.resolve("cluster"))
            .initOptions("--replace-after", "" + WAIT_SECONDS)
            .init();
    nodes("n1", "n2", "n3").forEach(cluster::start);
    nodes("n1", "n2", "n3").forEach(cluster::awaitReady);
    ZooKeeperSettings.install(NodeConfig.read(cluster.node("n1").config()));
    awaitJoined("n1", "n2", "n3");
  }

  @BeforeEach
  void goOnOnlyFromASoundCluster() {
    Assumptions.assumeTrue(sound, "an earlier step left the cluster broken");
    sound = false;
  }

  @AfterEach
  void nothingIsLost() throws InterruptedException {
    awaitSettled();
    typists.assertNothingIsLost();
    sound = true;
  }

  @AfterAll
  static void stop() {
    cluster.close();
    newPorts.close();
    if (typists != null) {
      typists.close();
    }
  }

  @Test
  @Order(1)
  void nothingMovesHoweverLateAFounderStarts() throws InterruptedException {
    Thread.sleep(2_000L * WAIT_SECONDS);
    cluster.start(cluster.node("n4"));
    awaitJoined("n4");
    typists = new BackgroundTypists(cluster, dir.resolve("laptops"));

    assertThat(placements("n1")).allMatch(placement -> placement.number() == 1);
  }

  @Test
  @Order(2)
  void aNodeThatStaysDeadIsReplacedWithinItsRackAndGetsItsShareBackLater() throws Exception {
    cluster.kill(cluster.node("n4"));

    ProcessWaits.until("n1 to hold all of r1", () -> fitShards("n1") == Shards.DEFAULT.count());
    typists.assertNothingIsLost();

    // What a backup of ZooKeeper would hold now, for a later step.
    for (Node keeper : nodes("n1", "n2", "n3")) {
      cluster.pause(keeper);
      Folders.replace(backupOf(keeper), zooKeeperOf(keeper));
      cluster.resume(keeper);
    }
    cluster.start(cluster.node("n4"));
  }

  @Test
  @Order(3)
  void anAddedNodeCopiesItsShare() {
    String node = "n5,r2,127.0.0.1:" + newPorts.first();
    String config = run("add", "--node", node, "--no-wait").orThrow().strip();
    cluster.reload();
    assertThat(cluster.node("n5").config()).hasToString(config);

    cluster.start(cluster.node("n5"));
    Launcher.Result followed = run("add", "--node", node);

    long share = fitShards("n5");
    assertThat(share).isEqualTo(512);
    assertThat(followed.stderr()).contains("n5 has copied %d of its %d".formatted(share, share));
  }

  @Test
  @Order(4)
  void aRolledBackZooKeeperIsPutRight() {
    List<Placement> before = placements("n4");
    List<Node> zooKeeperHosts = nodes("n1", "n2", "n3");
    cluster.kill(zooKeeperHosts);
    zooKeeperHosts.forEach(keeper -> Folders.replace(zooKeeperOf(keeper), backupOf(keeper)));
    zooKeeperHosts.forEach(cluster::start);

    awaitJoined("n1", "n2", "n3", "n4", "n5");
    awaitSettled();
    ProcessWaits.until("ZooKeeper to catch up", () -> zooKeeperHolds("n1", placements("n4")));
    assertThat(placements("n4")).extracting(Placement::names).isEqualTo(namesOf(before));
  }

  @Test
  @Order(5)
  void aWipedZooKeeperIsRefilled() {
    List<Placement> before = placements("n4");
    List<Node> zooKeeperHosts = nodes("n1", "n2", "n3");
    cluster.kill(zooKeeperHosts);
    zooKeeperHosts.forEach(keeper -> Folders.delete(zooKeeperOf(keeper)));
    zooKeeperHosts.forEach(cluster::start);

    awaitJoined("n1", "n2", "n3", "n4", "n5");
    awaitSettled();
    ProcessWaits.until("ZooKeeper to be refilled", () -> zooKeeperHolds("n1", placements("n4")));
    assertThat(placements("n4")).extracting(Placement::names).isEqualTo(namesOf(before));
  }

  @Test
  @Order(6)
  void aRacksLastNodeCannotBeRetired() {
    Launcher.Result refused = run("retire", "n3");

    assertThat(refused.status()).isEqualTo(1);
    assertThat(refused.stderr()).contains("last node of rack r3").hasLineCount(1);
  }

  @Test
  @Order(7)
  void aRetiredNodeHandsOverEverythingAndStops() {
    Node leaving = cluster.node("n2");
    List<String> stories = List.of("live-0", "live-1", "archived-0", "archived-1");

    run("retire", "n2").orThrow();

    ProcessWaits.until("n2 to stop", () -> !cluster.isRunning(leaving));
    assertThat(cluster.process(leaving).exitValue()).isZero();
    assertThat(stories).allMatch(story -> cluster.inspect(leaving, story).isEmpty());
    cluster.reload();
    assertThat(cluster.nodes()).doesNotContain(leaving);
  }

  @Test
  @Order(8)
  void aDeadMemberOfZooKeeperIsReplaced() {
    cluster.kill(cluster.node("n1"));

    run("retire", "n1").orThrow();
    cluster.reload();

    // With the last of the first three gone too, only the two heirs can make a majority.
    cluster.kill(cluster.node("n3"));
    ProcessWaits.until("the heirs to serve", () -> zooKeeperHolds("n4", placements("n4")));
    cluster.start(cluster.node("n3"));
  }

  @Test
  @Order(9)
  void aRollingRestartCostsNobodyAnEdit() {
    for (Node node : cluster.nodes()) {
      cluster.stop(node);
      cluster.start(node);
      cluster.awaitReady(node);
    }
  }

  @Test
  @Order(10)
  void shardsThatLostTwoDisksSayNotNowUntilTheOperatorHasThemRebuilt() {
    List<Node> lost = nodes("n3", "n4");
    cluster.kill(lost);
    lost.forEach(cluster::wipe);
    assertThat(run("recover").stderr()).contains("until you start n3, n4");

    lost.forEach(cluster::start);
    lost.forEach(cluster::awaitReady);
    assertThat(cluster.text(cluster.node("n5"), "archived-0").status()).isEqualTo(503);

    assertThat(run("recover", "--keep-tokens").orThrow()).contains("Rebuilt 1024 shards");
    awaitJoined("n3", "n4", "n5");
  }

  private static Launcher.Result run(String command, String... arguments) {
    var start = Stream.of("cluster", command, "--dir", cluster.dir().toString());
    return Launcher.run(Stream.concat(start, Stream.of(arguments)).toArray(String[]::new));
  }

  private static List<Node> nodes(String... names) {
    return Stream.of(names).map(cluster::node).toList();
  }

  private static Optional<MembershipReport> report(String node) {
    var answer = cluster.get(cluster.node(node), ClusterRoutes.REPORT).join();
    return answer.status() == 200
        ? Optional.of(Json.MAPPER.readValue(answer.body(), MembershipReport.class))
        : Optional.empty();
  }

  private static List<ShardStatus> shards(String node) {
    return report(node).map(MembershipReport::shards).orElse(List.of());
  }

  private static List<Placement> placements(String node) {
    return shards(node).stream().map(ShardStatus::placement).toList();
  }

  private static List<List<String>> namesOf(List<Placement> placements) {
    return placements.stream().map(Placement::names).toList();
  }

  private static long fitShards(String node) {
    return shards(node).stream().filter(ShardStatus::fit).count();
  }

  private static void awaitJoined(String... nodes) {
    for (String node : nodes) {
      ProcessWaits.until(
          node + " to join", () -> report(node).filter(MembershipReport::joined).isPresent());
    }
  }

  /// Until every node is a fit home of exactly its share, and stores nothing else.
  private static void awaitSettled() {
    List<Member> members =
        cluster.nodes().stream().map(it -> new Member(it.name(), it.rack(), it.url())).toList();
    var numbers = new HashMap<Member, Integer>();
    for (Member member : members) {
      var config = NodeConfig.read(cluster.node(member.name()).config());
      numbers.put(member, config.triples().get(member.name()));
    }
    List<List<Member>> belongsOn = new Triples(numbers).homes(Shards.DEFAULT);
    for (Member member : members) {
      ProcessWaits.until(
          member.name() + " to hold just its share",
          () -> {
            List<ShardStatus> shards = shards(member.name());
            return !shards.isEmpty()
                && shards.stream().allMatch(it -> isRight(it, member, belongsOn));
          });
    }
  }

  private static boolean isRight(ShardStatus shard, Member member, List<List<Member>> belongsOn) {
    List<Member> homes = belongsOn.get(shard.placement().shard());
    return homes.stream().allMatch(home -> shard.placement().hasHome(home.name()))
        && (homes.contains(member) ? shard.fit() : !shard.stored());
  }

  private static boolean zooKeeperHolds(String keeper, List<Placement> placements)
      throws InterruptedException {
    var address =
        ZooKeeperSettings.clientAddress(NodeConfig.read(cluster.node(keeper).config()).self());
    Optional<ZooKeeperSession> opened = ZooKeeperSession.open(address, 10_000, () -> {});
    if (opened.isEmpty() || placements.isEmpty()) {
      opened.ifPresent(ZooKeeperSession::close);
      return false;
    }
    try (ZooKeeperSession session = opened.get()) {
      List<Placement> moved = placements.stream().filter(it -> it.number() > 1).toList();
      List<Placement> held = new ZooKeeperPlacements(session, () -> {}).news();
      return held.size() == moved.size() && held.containsAll(moved);
    } catch (KeeperException _) {
      return false;
    }
  }

  private static Path zooKeeperOf(Node node) {
    return node.data().resolve("zookeeper");
  }

  private static Path backupOf(Node node) {
    return dir.resolve("backup-" + node.name());
  }
}
