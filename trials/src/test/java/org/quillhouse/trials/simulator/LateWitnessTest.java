package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.nodeOf;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import org.quillhouse.trials.simulator.ScriptedCluster.Rules;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// `a` was restored and has caught up since. Only a node that was away remembers its lost disk, and
/// that must not void the mark which `a` has earned, even after a reboot (R11).
@ParameterizedClass(name = "{0}")
@EnumSource(Rules.class)
class LateWitnessTest {
  private final ScriptedCluster scene;
  private final SimServer a;
  private final SimServer b;
  private final SimServer c;
  private final SimServer witness;

  LateWitnessTest(Rules rules) {
    scene = new ScriptedCluster(6, 1, rules);
    a = scene.a;
    b = scene.b;
    c = scene.c;
    witness = scene.spareBeside(b);
  }

  @Test
  void aLaterBlackoutNeedsNoOperator() {
    restoreBehindTheWitness();

    List.of(a, b, c).forEach(home -> home.crash(true));
    List.of(a, b, c).forEach(home -> home.durableState().markedAsRebooted());
    List.of(a, witness).forEach(SimServer::start);
    scene.pass(2_000);
    List.of(b, c).forEach(SimServer::start);
    scene.pass(3_000);

    assertThat(scene.read(b)).isEqualTo("guilty");
  }

  @Test
  void theOperatorsWordHoldsWhenAnotherDiskIsLost() {
    restoreBehindTheWitness();

    a.crash(true);
    a.durableState().markedAsRebooted();
    b.crash(true);
    a.start();
    scene.pass(2_000);
    nodeOf(a).trustCopy();
    scene.pass(2_000);
    witness.start();
    scene.pass(2_000);
    scene.restartWith(b, new DurableState());

    assertThat(scene.awaitInSync(b, 5_000)).isTrue();
    assertThat(scene.read(b)).isEqualTo("guilty");
  }

  private void restoreBehindTheWitness() {
    scene.offer(a, "guilty");
    scene.pass(2_000);
    scene.hangUp();
    scene.partition(List.of(a, witness));
    DurableState earlier = a.durableState().copy();
    a.crash(false);
    a.start();
    scene.pass(3_000);
    List.of(a, witness).forEach(server -> server.crash(true));
    scene.partition();
    scene.restartWith(a, earlier.markedAsCopied());
    assertThat(scene.awaitInSync(a, 5_000)).isTrue();
    scene.pass(1_000);
  }
}
