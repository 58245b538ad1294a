package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.NOT_NOW;
import static org.quillhouse.trials.simulator.ScriptedCluster.nodeOf;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;
import org.quillhouse.trials.simulator.world.EventQueue;

/// R18 where a node belongs to several sets of homes, so that a witness for one is a home of
/// another.
class UnevenLayoutTest {
  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8, 9})
  void aPowerCutMayCostAnyOneOfSoManyFounders(int nodes) {
    for (int lost = 0; lost < nodes; lost++) {
      assertEveryShardOutlivesAPowerCut(new ScriptedCluster(nodes, 1), lost);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 9})
  void soItMayAfterOneNodeWasAddedAndAnotherRetired(int nodes) {
    for (int lost = 0; lost < nodes; lost++) {
      var scene = new ScriptedCluster(nodes, 1);
      var cluster = scene.world.cluster;
      cluster.add(scene.a.member.rack());
      cluster.evacuate(scene.a);
      assertThat(
              scene.world.time.runUntil(
                  () -> cluster.unsettledReason().isEmpty(), 60 * EventQueue.SECOND))
          .isTrue();
      scene.a.leaveForGood(false);
      scene.pass(6_000);

      assertEveryShardOutlivesAPowerCut(scene, lost);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void andWhileAStandInHasAShardOfANodeThatIsBack(int lost) {
    var scene = new ScriptedCluster(6, 1);
    standInForC(scene);

    assertEveryShardOutlivesAPowerCut(scene, lost);
  }

  /// The power fails after each of the newcomer's writes.
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void andAtEachStageOfAMove(int lost) {
    for (int writes = 0; writes < 12; writes++) {
      var scene = new ScriptedCluster(6, 1);
      var cluster = scene.world.cluster;
      SimServer standIn = standInForC(scene);
      String next =
          IntStream.iterate(0, i -> i + 1)
              .mapToObj(i -> "story-" + i)
              .filter(id -> cluster.placementOf(id).hasHome(scene.c.name()))
              .findFirst()
              .orElseThrow();
      ScriptedWorld.join(scene.world, next, standIn, scene.c);
      long until = nodeOf(standIn).meter(Meter.DISK_WRITES_TOTAL) + writes;
      scene.passUntil(() ->
          nodeOf(standIn).meter(Meter.DISK_WRITES_TOTAL) >= until
              || !nodeOf(scene.c).shards().get(ScriptedWorld.SHARDS.of(next)).stored());

      assertEveryShardOutlivesAPowerCut(scene, lost);
    }
  }

  /// The stand-in's other pair is `a` and `b`. If their note were enough, the pair that was cut off
  /// would clear a snapshot.
  @Test
  void aPledgeWaitsForEveryPairThatCouldClearItsNode() {
    var scene = new ScriptedCluster(6, 1);
    SimServer standIn = standInForC(scene);
    DurableState snapshot = standIn.durableState().copy();
    scene.partition(List.of(scene.a, standIn, scene.c));
    Author author = scene.offer(standIn, "guilty");
    scene.pass(1_000);
    assertThat(scene.isOnDisk(standIn, author)).isTrue();
    List.of(scene.a, scene.c, standIn).forEach(server -> server.crash(true));
    scene.pass(3_000);
    scene.partition();

    scene.restartWith(standIn, snapshot.markedAsRebooted());
    scene.pass(5_000);

    assertThat(scene.isSaved(author)).isFalse();
    assertThat(scene.read(scene.b)).isNotEqualTo(NOT_NOW);
  }

  private static SimServer standInForC(ScriptedCluster scene) {
    SimServer standIn = scene.spareBeside(scene.c);
    scene.join(standIn, scene.c);
    assertThat(scene.awaitInSync(standIn, 5_000)).isTrue();
    scene.pass(3_000);
    return standIn;
  }

  private static void assertEveryShardOutlivesAPowerCut(ScriptedCluster scene, int lost) {
    var living = new ArrayList<>(scene.world.cluster.servers());
    SimServer dead = living.remove(lost);
    dead.crash(true);
    scene.reboot(living);
    scene.pass(4_000);

    var views = living.stream().map(server -> nodeOf(server).shards()).toList();
    assertThat(
            IntStream.range(0, ScriptedWorld.SHARDS.count())
                .filter(shard -> views.stream().filter(it -> it.get(shard).vouches()).count() < 2))
        .as("shards that have stopped without %s", dead)
        .isEmpty();
  }
}
