package org.quillhouse.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.config.Json;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.node.cluster.WitnessStatus;

final class ClusterStatusTest {
  private static final List<String> HOMES = List.of("a", "b", "c");
  private static final List<Member> MEMBERS =
      HOMES.stream().map(name -> new Member(name, name, "http://" + name + ":7400")).toList();

  @Test
  void aNodeThatCannotReadZooKeepersDataStopsAnUpgradeThoughItHasItsCopies() {
    var views = new HashMap<String, NodeStatus>();
    HOMES.forEach(name -> views.put(name, inSync(name, "")));
    assertThat(ClusterStatus.of(MEMBERS, views).isHealthy()).isTrue();

    views.put("c", inSync("c", "it is in format 9"));

    ClusterStatus status = ClusterStatus.of(MEMBERS, views);
    assertThat(status.isHealthy()).isFalse();
    assertThat(status.table()).contains("it is in format 9", "CANNOT READ ZOOKEEPER'S DATA");
  }

  @Test
  void whatWaitsForAnAdminOnAnyNodeIsNamedOnceWithTheCommand() {
    var joined = new MembershipStatus(true, HOMES, true, "");
    var views = new HashMap<>(Map.of("a", inSync("a", "")));
    assertThat(ClusterStatus.of(MEMBERS, views).table()).doesNotContain("confirm");

    for (String name : List.of("b", "c")) {
      views.put(name, inSync(name, joined, WitnessStatus.READY, false, List.of("Words wait.")));
    }

    assertThat(ClusterStatus.of(MEMBERS, views).table())
        .containsOnlyOnce("Words wait.")
        .contains("quillhouse confirm");
  }

  @Test
  void aNodeThatIsNotInHelixFailsTheStatus() {
    assertFails(new MembershipStatus(false, HOMES, true, ""), "Not joined through ZooKeeper: c.");
  }

  @Test
  void soDoesAMemberOfZooKeeperThatHasNotCaughtUpThoughTheOtherTwoServe() {
    assertFails(new MembershipStatus(true, HOMES, false, ""), "c's member of ZooKeeper is not");
  }

  @Test
  void soDoesADeadHostOfZooKeeperWhoseShardsHaveMoved() {
    assertFails(
        new MembershipStatus(true, List.of("a", "b", "dead"), true, ""), "dead hosts ZooKeeper");
  }

  @Test
  void soDoesAZooKeeperOfTwoMembers() {
    var views = new HashMap<String, NodeStatus>();
    var two = new MembershipStatus(true, List.of("a", "b"), true, "");
    HOMES.forEach(name -> views.put(name, inSync(name, two)));

    ClusterStatus status = ClusterStatus.of(MEMBERS, views);
    assertThat(status.isHealthy()).isFalse();
    assertThat(status.table()).contains("ZooKeeper runs only in a and b");
  }

  @Test
  void aHomeThatHasNotCaughtUpSinceAPauseIsNoCopy() {
    ClusterStatus status = withC(WitnessStatus.READY, true);

    assertThat(status.isHealthy()).isFalse();
    assertThat(status.table()).contains("1 lack c");
  }

  @Test
  void witnessesThatCouldBeChosenAndAreNotFailTheStatus() {
    ClusterStatus status = withC(WitnessStatus.PENDING, false);

    assertThat(status.isHealthy()).isFalse();
    assertThat(status.table()).contains("Waiting for witnesses");
  }

  @Test
  void witnessesThatCannotBeChosenAreOnlyMentioned() {
    ClusterStatus status = withC(WitnessStatus.IMPOSSIBLE, false);

    assertThat(status.isHealthy()).isTrue();
    assertThat(status.table()).contains("some shards have none on c.");
  }

  @Test
  void aNodeOfTheLastReleaseIsUnderstood() {
    String json =
        Json.MAPPER
            .writeValueAsString(inSync("c", ""))
            .replaceAll("\"(witnesses|mayLag)\":[^,]*,", "");

    NodeStatus c = Json.readAnswer(json.getBytes(UTF_8), NodeStatus.class);

    var views = Map.of("a", inSync("a", ""), "b", inSync("b", ""), "c", c);
    assertThat(c.witnesses()).isNull();
    assertThat(ClusterStatus.of(MEMBERS, views).isHealthy()).isTrue();
  }

  private static void assertFails(MembershipStatus ofC, String because) {
    ClusterStatus status =
        ClusterStatus.of(
            MEMBERS, Map.of("a", inSync("a", ""), "b", inSync("b", ""), "c", inSync("c", ofC)));
    assertThat(status.isHealthy()).isFalse();
    assertThat(status.table()).contains("have three copies", "MIGHT NOT BE REPLACED", because);
  }

  private static NodeStatus inSync(String name, String zooKeeperMismatch) {
    return inSync(name, new MembershipStatus(true, HOMES, true, zooKeeperMismatch));
  }

  private static NodeStatus inSync(String name, MembershipStatus membership) {
    return inSync(name, membership, WitnessStatus.READY, false);
  }

  private static ClusterStatus withC(WitnessStatus witnesses, boolean mayLag) {
    NodeStatus c = inSync("c", new MembershipStatus(true, HOMES, true, ""), witnesses, mayLag);
    return ClusterStatus.of(MEMBERS, Map.of("a", inSync("a", ""), "b", inSync("b", ""), "c", c));
  }

  private static NodeStatus inSync(
      String name, MembershipStatus membership, WitnessStatus witnesses, boolean mayLag) {
    return inSync(name, membership, witnesses, mayLag, List.of());
  }

  private static NodeStatus inSync(
      String name,
      MembershipStatus membership,
      WitnessStatus witnesses,
      boolean mayLag,
      List<String> awaitsConfirm) {
    var shard = new NodeStatus.Shard(0, 1, HOMES, true, false, true, mayLag, true);
    return new NodeStatus(
        name,
        "0.1.0",
        Formats.NODE_PROTOCOL,
        true,
        0,
        0,
        MEMBERS,
        List.of(),
        List.of(),
        membership,
        witnesses,
        "",
        awaitsConfirm,
        List.of(shard),
        List.of());
  }
}
