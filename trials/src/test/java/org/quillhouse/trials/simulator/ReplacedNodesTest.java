package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quillhouse.trials.simulator.actors.SimCluster;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.actors.SimUser;
import org.quillhouse.trials.simulator.actors.World;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.FaultKind;
import org.quillhouse.trials.simulator.world.RunShape;
import org.quillhouse.trials.simulator.world.SeededRandom;

/// Every node that Ana's laptop was given is replaced, which chance hardly ever brings about. The
/// simulator may give her laptop an address only if it cannot have heard of the new ones.
class ReplacedNodesTest {
  private static final String WAITED =
      "waited: a laptop whose nodes were all replaced, for an address";

  private final EventQueue time = new EventQueue(null);
  private final World world =
      new World(
          new RunShape(
              3,
              ScriptedWorld.SHARDS,
              1,
              List.of("budget"),
              0,
              200,
              5,
              List.of(FaultKind.DEAD_NODE),
              0,
              0,
              500,
              500,
              500),
          new SeededRandom(1),
          time);
  private final SimCluster cluster = world.cluster;
  private final SimUser ana = new SimUser(world, "laptop", "ana");

  @BeforeEach
  void typeAStory() {
    Simulation.silenceLogs();
    cluster.found(true);
    ana.start();
    time.runFor(3 * EventQueue.SECOND);
    ana.stopWorking();
  }

  @Test
  void aLaptopThatWasConnectedFindsTheNewNodesEvenAfterARestart() {
    replaceEveryNode();
    ana.crash(true);
    ana.start();

    ana.reconfigureIfStranded();

    assertThat(world.coverage.counts()).doesNotContainKey(WAITED);
    assertThat(catchesUp()).isTrue();
  }

  @Test
  void aLaptopThatWasAwayMustBeGivenALivingNode() {
    ana.crash(true);
    replaceEveryNode();
    ana.start();
    assertThat(catchesUp()).isFalse();

    ana.reconfigureIfStranded();

    assertThat(world.coverage.counts()).containsKey(WAITED);
    assertThat(catchesUp()).isTrue();
  }

  private void replaceEveryNode() {
    for (SimServer founder : cluster.servers()) {
      cluster.add(founder.member.rack());
      cluster.evacuate(founder);
      assertThat(time.runUntil(() -> cluster.unsettledReason().isEmpty(), 60 * EventQueue.SECOND))
          .isTrue();
      founder.leaveForGood(false);
    }
    time.runFor(5 * EventQueue.SECOND);
  }

  private boolean catchesUp() {
    time.runFor(EventQueue.SECOND);
    ana.openAll();
    return time.runUntil(ana::hasCaughtUp, 10 * EventQueue.SECOND);
  }
}
