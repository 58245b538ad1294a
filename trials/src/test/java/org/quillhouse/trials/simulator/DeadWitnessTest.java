package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.NOT_NOW;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// A witness of `a` dies in the rack of `c`, and then the rack of `b` is cut off, with the other of
/// its pair (R18). Or both die. Long searches of the simulator have met each.
class DeadWitnessTest {
  @ParameterizedTest(name = "{0} nodes, and {1} ms in between")
  @CsvSource({"6, 6000", "9, 2000"})
  void twoRacksAnswerOnceADeadWitnessHasBeenReplacedOrGivenUp(int nodes, int millis) {
    ScriptedCluster scene = cutAfterADeath(nodes, millis);

    assertThat(scene.read(scene.c)).isEqualTo("guilty");
  }

  @ParameterizedTest(name = "{0} nodes, and {1} ms in between")
  @CsvSource({"9, 0", "9, 400", "30, 0", "30, 400"})
  void twoRacksOfThreeOrMoreNodesAnswerThoughTheWitnessHasOnlyJustDied(int nodes, int millis) {
    ScriptedCluster scene = cutAfterADeath(nodes, millis);

    assertThat(scene.read(scene.c)).as("the answer of two racks").isEqualTo("guilty");
  }

  @ParameterizedTest(name = "pair {0}")
  @ValueSource(ints = {0, 1, 2})
  void twoHomesSaveThoughBothWitnessesOfAPairDieWithTheThird(int pair) {
    var scene = new ScriptedCluster(12, 1);
    witnessesOf(scene, scene.a).subList(2 * pair, 2 * pair + 2).forEach(it -> it.crash(true));
    scene.b.crash(true);

    Author author = scene.offer(scene.a, "guilty");
    scene.pass(1_000);

    assertThat(scene.isSaved(author)).isTrue();
  }

  @Test
  void aPowerCutMayCostAHomeAndAWitness() {
    var scene = new ScriptedCluster(12, 1);
    Author author = scene.offer(scene.a, "guilty");
    scene.passUntil(() -> scene.isSaved(author));
    List<SimServer> dead = List.of(scene.c, witnessesOf(scene, scene.a).getFirst());

    dead.forEach(it -> it.crash(true));
    scene.reboot(scene.world.cluster.servers().stream().filter(it -> !dead.contains(it)).toList());
    scene.pass(5_000);

    assertThat(scene.read(scene.b)).isEqualTo("guilty");
  }

  /// Only one node in each of two pairs has noted the pledges. One stays dead, or both do.
  @ParameterizedTest(name = "{0} dead")
  @ValueSource(ints = {1, 2})
  void aSnapshotIsNotClearedByThePairsThatMissedAPledge(int dead) {
    var scene = new ScriptedCluster(12, 1);
    DurableState snapshot = scene.a.durableState().copy();
    List<SimServer> informed =
        witnessesOf(scene, scene.a).stream()
            .filter(witnessesOf(scene, scene.c)::contains)
            .limit(2)
            .toList();
    scene.partition(List.of(scene.a, scene.c, informed.getFirst()));
    Author author = scene.offer(scene.a, "guilty");
    scene.pass(1_000);
    assertThat(scene.isSaved(author)).isFalse();
    scene.partition(List.of(scene.a, scene.c, informed.getFirst(), informed.getLast()));
    scene.passUntil(() -> scene.isSaved(author));
    scene.hangUp();
    List.of(scene.a, scene.c).forEach(it -> it.crash(true));
    informed.subList(0, dead).forEach(it -> it.crash(true));
    scene.pass(3_000);
    scene.partition();

    scene.restartWith(scene.a, snapshot.markedAsRebooted());
    scene.pass(10_000);

    assertThat(scene.read(scene.b)).isEqualTo(NOT_NOW);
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
  void aMoveThatWaitsForDeadWitnessesGoesOnWhenOneIsBackOnAnEmptyDisk() {
    var scene = new ScriptedCluster(12, 1);
    SimServer[] witnesses = witnessesOf(scene, scene.a).subList(0, 4).toArray(SimServer[]::new);
    SimServer newcomer = scene.spareBeside(scene.c, witnesses);
    List.of(witnesses).forEach(it -> it.crash(true));
    scene.c.crash(true);
    scene.pass(2_000);
    scene.join(newcomer, scene.c);
    assertThat(scene.awaitInSync(newcomer, 7_000)).isFalse();

    scene.restartWith(witnesses[0], new DurableState());

    assertThat(scene.awaitInSync(newcomer, 5_000)).isTrue();
  }

  private static List<SimServer> witnessesOf(ScriptedCluster scene, SimServer home) {
    return home.witnesses().stream().map(scene.world.cluster::server).toList();
  }

  private static ScriptedCluster cutAfterADeath(int nodes, int millis) {
    var scene = new ScriptedCluster(nodes, 1);
    witnessesOf(scene, scene.a).stream()
        .filter(it -> it.member.rack().equals(scene.c.member.rack()))
        .limit(1)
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
