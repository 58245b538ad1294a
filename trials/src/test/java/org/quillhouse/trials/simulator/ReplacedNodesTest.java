package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Every node that Ana's laptop was given is replaced, which chance hardly ever brings about. The
/// simulator must excuse her laptop only if it cannot have heard of the new ones.
class ReplacedNodesTest {
  private static final String EXCUSE =
      "excused: a laptop was away while all its nodes were replaced";

  private final Timeline time = new Timeline(null);
  private final World world =
      new World(
          new Mix(
              3, 1, List.of("budget"), 0, 200, 5, List.of(Trouble.DEAD_NODE), 0, 0, 500, 500, 500),
          new Dice(1),
          time);
  private final Cluster cluster = world.cluster;
  private final Journalist ana = new Journalist(world, "laptop", "ana");

  @BeforeEach
  void typeAStory() {
    Simulation.silenceLogs();
    cluster.found(true);
    ana.start();
    time.runFor(3 * Timeline.SECOND);
    ana.stopWorking();
  }

  @Test
  void aLaptopThatWasConnectedFindsTheNewNodesEvenAfterARestart() {
    replaceEveryNode();
    ana.crash(true);
    ana.start();

    ana.askTheWayIfStranded();

    assertThat(world.sightings.counts()).doesNotContainKey(EXCUSE);
    assertThat(catchesUp()).isTrue();
  }

  @Test
  void aLaptopThatWasAwayMustBeGivenALivingNode() {
    ana.crash(true);
    replaceEveryNode();
    ana.start();
    assertThat(catchesUp()).isFalse();

    ana.askTheWayIfStranded();

    assertThat(world.sightings.counts()).containsKey(EXCUSE);
    assertThat(catchesUp()).isTrue();
  }

  private void replaceEveryNode() {
    for (Server founder : cluster.servers()) {
      cluster.add(founder.member.rack());
      cluster.evacuate(founder);
      assertThat(time.runUntil(() -> cluster.unrest().isEmpty(), 60 * Timeline.SECOND)).isTrue();
      founder.leaveForGood(false);
    }
    time.runFor(5 * Timeline.SECOND);
  }

  private boolean catchesUp() {
    time.runFor(Timeline.SECOND);
    ana.openAll();
    return time.runUntil(ana::hasCaughtUp, 10 * Timeline.SECOND);
  }
}
