package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.NOT_NOW;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// A witness of `a` dies in the rack of `c`, and then the rack of `b` is cut off, with the other
/// witness (R18). Or both witnesses die. Long searches of the simulator have met each.
class DeadWitnessTest {
  @ParameterizedTest(name = "{0} nodes, and {1} ms in between")
  @CsvSource({"6, 6000", "9, 2000"})
  void twoRacksAnswerOnceADeadWitnessHasBeenReplacedOrGivenUp(int nodes, int millis) {
    ScriptedCluster scene = cutAfterADeath(nodes, millis);

    assertThat(scene.read(scene.c)).isEqualTo("guilty");
  }

  @Test
  @KnownBug("the answer of two racks")
  void twoRacksOfThreeNodesAnswerThoughTheWitnessHasOnlyJustDied() {
    ScriptedCluster scene = cutAfterADeath(9, 400);

    assertThat(scene.read(scene.c)).as("the answer of two racks").isEqualTo("guilty");
  }

  @ParameterizedTest(name = "{0} nodes")
  @ValueSource(ints = {6, 9})
  void aShardThatWaitsForItsWitnessesGoesOnByItselfWhenTheRackIsBack(int nodes) {
    ScriptedCluster scene = cutAfterADeath(nodes, 400);
    assertThat(scene.read(scene.c)).isIn(NOT_NOW, "guilty");

    scene.partition();
    scene.pass(3_000);

    assertThat(scene.read(scene.c)).isEqualTo("guilty");
  }

  @Test
  void aMoveThatWaitsForTwoDeadWitnessesGoesOnWhenOneIsBackOnAnEmptyDisk() {
    var scene = new ScriptedCluster(9, 1);
    SimServer[] witnesses =
        scene.a.witnesses().stream().map(scene.world.cluster::server).toArray(SimServer[]::new);
    SimServer newcomer = scene.spareBeside(scene.c, witnesses);
    List.of(witnesses).forEach(it -> it.crash(true));
    scene.c.crash(true);
    scene.pass(2_000);
    scene.join(newcomer, scene.c);
    assertThat(scene.awaitInSync(newcomer, 7_000)).isFalse();

    scene.restartWith(witnesses[0], new DurableState());

    assertThat(scene.awaitInSync(newcomer, 5_000)).isTrue();
  }

  private static ScriptedCluster cutAfterADeath(int nodes, int millis) {
    var scene = new ScriptedCluster(nodes, 1);
    scene.a.witnesses().stream()
        .map(scene.world.cluster::server)
        .filter(it -> it.member.rack().equals(scene.c.member.rack()))
        .forEach(it -> it.crash(true));
    scene.pass(millis);
    List<SimServer> rack =
        scene.world.cluster.servers().stream()
            .filter(it -> it.member.rack().equals(scene.b.member.rack()))
            .toList();
    scene.partition(rack);
    scene.offer(scene.a, "guilty");
    scene.pass(5_000);
    return scene;
  }
}
