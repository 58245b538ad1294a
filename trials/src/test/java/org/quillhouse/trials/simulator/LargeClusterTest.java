package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// In a cluster of 30, most pairs of nodes have nothing to do with each other.
class LargeClusterTest {
  private static final int NODES = 30;

  private final ScriptedCluster scene = new ScriptedCluster(NODES, 1);

  @Test
  void anIdleNodeSendsEachOtherAFewMessagesASecond() {
    long before = scene.world.network.messagesSent();
    scene.pass(4_000);

    long each = (scene.world.network.messagesSent() - before) / 4 / NODES / (NODES - 1);
    assertThat(each).as("10 if every peer is pinged five times a second").isLessThan(4);
  }

  @Test
  void witnessesTellANodeThatItsDiskWasRolledBackByAThirdOfASecond() {
    DurableState backup = scene.a.durableState().copy();
    scene.b.crash(true);
    scene.offer(scene.a, "stop press");
    scene.pass(300);
    scene.c.crash(true);

    scene.restartWith(scene.a, backup);
    scene.b.start();
    scene.pass(3_000);

    assertThat(scene.read(scene.b)).isEqualTo(ScriptedCluster.NOT_NOW);
  }
}
