package org.quillhouse.node.membership;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.membership.Roster.Standing;
import org.quillhouse.node.membership.ShardMover.Join;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.cluster.ShardStatus;

class ShardMoverTest {
  private static final Shards SHARDS = new Shards(256);
  private static final long WAIT_MILLIS = 60_000;

  /// Named for their racks and triples.
  private static final List<Member> FOUNDERS = members("a1", "a2", "b1", "b2", "c1");

  private final List<Placement> placements = new ArrayList<>(Placement.first(SHARDS, FOUNDERS));
  private final Absences absences;
  private Roster roster = rosterOf(FOUNDERS, Standing.SERVING);
  private List<Member> alive = FOUNDERS;
  private List<Member> notYetInHelix = List.of();

  ShardMoverTest(@TempDir Path data) {
    absences = new Absences(data, WAIT_MILLIS);
  }

  @Test
  void aWholeClusterHasNothingToMove() {
    for (Member member : FOUNDERS) {
      assertThat(step(new ShardMover(member, SHARDS, 0), member, 0)).isEmpty();
    }
  }

  @Test
  void aDeadNodeIsReplacedWithinItsRackAFewShardsAtATime() {
    alive = members("a2", "b1", "b2", "c1");
    var mover = new ShardMover(member("a2"), SHARDS, 0);

    assertThat(step(mover, member("a2"), 0))
        .hasSize(32)
        .allMatch(join -> join.replacing().equals("a1"));
    assertThat(step(new ShardMover(member("b1"), SHARDS, 0), member("b1"), 0)).isEmpty();
  }

  @Test
  void theFirstNodeBackAfterAShutdownGivesTheOthersTime() {
    alive = members("a2", "b1", "b2", "c1");
    var mover = new ShardMover(member("a2"), SHARDS, WAIT_MILLIS);

    assertThat(step(mover, member("a2"), WAIT_MILLIS - 1)).isEmpty();
    assertThat(step(mover, member("a2"), WAIT_MILLIS)).isNotEmpty();
  }

  @Test
  void sessionsThatKeepBreakingDoNotPutOffAReplacement() {
    alive = members("a2", "b1", "b2", "c1");
    miss("a1", true, 0, 40_000);
    miss("a1", false, 40_000, 50_000);
    miss("a1", true, 50_000, 65_000);
    var inSecondSession = new ShardMover(member("a2"), SHARDS, 50_000 + WAIT_MILLIS);
    assertThat(step(inSecondSession, member("a2"), 65_000)).isEmpty();

    miss("a1", true, 65_000, 75_000);

    assertThat(step(inSecondSession, member("a2"), 75_000)).isNotEmpty();
  }

  @Test
  void aNodeThatWasItselfCutOffOrPausedGivesTheOthersTime() {
    alive = members("a2", "b1", "b2", "c1");
    miss("a1", false, 0, 100_000);
    miss("a1", true, 200_000, 201_000);

    var mover = new ShardMover(member("a2"), SHARDS, 200_000 + WAIT_MILLIS);
    assertThat(step(mover, member("a2"), 201_000)).isEmpty();
  }

  @Test
  void aNodeThatAnsweredInBetweenIsGivenTheWholeWaitAgain() {
    miss("a1", true, 0, 100_000);
    absences.observe(List.of(), false, 100_000);
    miss("a1", true, 101_000, 110_000);

    assertThat(absences.longAbsent()).isEmpty();
  }

  @Test
  void aFounderThatHasNeverStartedKeepsItsShards() {
    alive = members("a2", "b1", "b2", "c1");
    roster = rosterOf(FOUNDERS, Standing.AWAITED).merge(rosterOf(alive, Standing.SERVING));

    assertThat(step(new ShardMover(member("a2"), SHARDS, 0), member("a2"), 0)).isEmpty();
  }

  @Test
  void aNodeThatAnswersKeepsItsShardsBeforeItHasReachedZooKeeper() {
    alive = members("a2", "b1", "b2", "c1");
    notYetInHelix = members("a1");

    assertThat(step(new ShardMover(member("a2"), SHARDS, 0), member("a2"), 0)).isEmpty();
  }

  /// Helix's wait for it ran out before it started.
  @Test
  void aLateFounderThatStallsBeforeItHasReachedZooKeeperIsGivenTheWholeWait() {
    alive = members("a2", "b1", "b2", "c1");
    roster = rosterOf(FOUNDERS, Standing.AWAITED).merge(rosterOf(alive, Standing.SERVING));
    var mover = new ShardMover(member("a2"), SHARDS, 0);
    miss("a1", true, 0, 100_000);
    assertThat(step(mover, member("a2"), 100_000)).isEmpty();
    absences.observe(List.of(), true, 100_000);
    roster = rosterOf(FOUNDERS, Standing.SERVING);

    miss("a1", true, 101_000, 160_000);
    assertThat(step(mover, member("a2"), 160_000)).isEmpty();

    miss("a1", true, 160_000, 165_000);
    assertThat(step(mover, member("a2"), 165_000)).isNotEmpty();
  }

  @Test
  void shardsThatCannotMoveDoNotKeepTheOthersWaiting() {
    alive = members("a2", "b1", "b2", "c1");
    var mover = new ShardMover(member("a2"), SHARDS, 0);
    var asked = new HashSet<Integer>();

    for (long millis = 0; millis < 20_000; millis += 200) {
      step(mover, member("a2"), millis).forEach(join -> asked.add(join.shard()));
    }

    assertThat(asked).hasSize((int) placements.stream().filter(p -> p.hasHome("a1")).count());
  }

  @Test
  void nodesAddedAtOnceInOldAndNewRacksSettleWithoutEverSharingARack() {
    alive = members("a1", "a2", "a3", "b1", "b2", "c1", "c2", "d1", "e1");
    roster = rosterOf(alive, Standing.SERVING);

    for (int round = 0; round < 30; round++) {
      for (Member member : alive) {
        for (Join join : step(new ShardMover(member, SHARDS, WAIT_MILLIS), member, 0)) {
          Placement next = placements.get(join.shard()).replace(join.replacing(), member.name());
          assertThat(next.names().stream().map(name -> name.charAt(0))).doesNotHaveDuplicates();
          placements.set(join.shard(), next);
        }
      }
    }

    for (Placement placement : placements) {
      assertThat(placement.names()).hasSameElementsAs(assignment().get(placement.shard()));
    }
  }

  private void miss(String name, boolean isJoined, long fromMillis, long toMillis) {
    for (long millis = fromMillis; millis < toMillis; millis += 1_000) {
      absences.observe(List.of(name), isJoined, millis);
    }
  }

  private List<Join> step(ShardMover mover, Member self, long nowMillis) {
    List<ShardStatus> shards =
        placements.stream()
            .map(it -> new ShardStatus(it, it.hasHome(self.name()), false, true, true))
            .toList();
    var reachable = Stream.concat(alive.stream(), notYetInHelix.stream());
    var view =
        new ShardMover.View(
            shards, reachable.map(Member::name).collect(toSet()), absences.longAbsent());

    return mover.step(assignment(), roster, view, nowMillis);
  }

  private List<List<String>> assignment() {
    return roster.triples().among(alive).homes(SHARDS).stream()
        .map(homes -> homes.stream().map(Member::name).toList())
        .toList();
  }

  private static Roster rosterOf(List<Member> members, Standing standing) {
    return new Roster(
        members.stream().map(it -> new Roster.Entry(it, standing, false, tripleOf(it))).toList());
  }

  private static int tripleOf(Member member) {
    return member.name().charAt(1) - '1';
  }

  private static List<Member> members(String... names) {
    return Stream.of(names).map(ShardMoverTest::member).toList();
  }

  private static Member member(String name) {
    return new Member(name, name.substring(0, 1), "http://" + name + ":7400");
  }
}
