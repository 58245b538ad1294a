package org.quillhouse.node.membership;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.cluster.ShardStatus;

/// `a1` is dead, and only `a2` can stand in for it. Each start of `a2` makes its [Absences] and its
/// [ShardMover] as [Membership] does. Nodes are named for their racks and triples.
class RestartingStandInTest {
  private static final Shards SHARDS = new Shards(16);
  private static final long WAIT_MILLIS = 60_000;
  private static final List<Member> FOUNDERS =
      Stream.of("a1", "a2", "b1", "c1")
          .map(name -> new Member(name, name.substring(0, 1), "http://" + name + ":7400"))
          .toList();
  private static final List<Member> ALIVE = FOUNDERS.subList(1, FOUNDERS.size());
  private static final Member STAND_IN = ALIVE.getFirst();

  private final Roster roster =
      new Roster(
          FOUNDERS.stream()
              .map(it ->
                  new Roster.Entry(it, Roster.Standing.SERVING, false, it.name().charAt(1) - '1'))
              .toList());
  private final Path data;
  private long nowMillis;

  RestartingStandInTest(@TempDir Path data) {
    this.data = data;
  }

  @Test
  void aStandInThatStaysUpReplacesADeadNode() {
    assertThat(asksToJoinInARunOf(WAIT_MILLIS + 1_000)).isTrue();
  }

  @Test
  void aStandInThatKeepsRestartingReplacesADeadNode() {
    assertThat(IntStream.range(0, 20).anyMatch(_ -> asksToJoinInARunOf(WAIT_MILLIS * 3 / 4)))
        .as("in 15 minutes, the stand-in asked for a shard of the dead node")
        .isTrue();
  }

  @Test
  void aNodeThatWasReachedBeforeARestartIsWaitedForAfresh() {
    assertThat(asksToJoinInARunOf(WAIT_MILLIS * 3 / 4)).isFalse();
    new Absences(data, WAIT_MILLIS).observe(List.of(), true, nowMillis);

    assertThat(asksToJoinInARunOf(WAIT_MILLIS * 3 / 4)).isFalse();
  }

  private boolean asksToJoinInARunOf(long millis) {
    var absences = new Absences(data, WAIT_MILLIS);
    var mover = new ShardMover(STAND_IN, SHARDS, nowMillis + WAIT_MILLIS);
    List<ShardStatus> shards =
        Placement.first(SHARDS, FOUNDERS).stream()
            .map(it -> new ShardStatus(it, it.hasHome(STAND_IN.name()), false, true, true))
            .toList();
    List<List<String>> assignment =
        roster.triples().among(ALIVE).homes(SHARDS).stream()
            .map(homes -> homes.stream().map(Member::name).toList())
            .toList();
    var reachable = ALIVE.stream().map(Member::name).collect(toSet());
    for (long endMillis = nowMillis + millis; nowMillis < endMillis; nowMillis += 1_000) {
      absences.observe(List.of("a1"), true, nowMillis);
      var view = new ShardMover.View(shards, reachable, absences.longAbsent());
      if (!mover.step(assignment, roster, view, nowMillis).isEmpty()) {
        return true;
      }
    }
    return false;
  }
}
