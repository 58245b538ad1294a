package org.quillhouse.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.Node;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.actors.World;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.RunShape;
import org.quillhouse.trials.simulator.world.SeededRandom;

/// A shard's newest home is dead. It may still have been copying, so the core waits for it, and
/// counts that wait from its own start. [Membership#propose] drives simulated nodes here.
class LongAbsentNewcomerTest {
  private static final String STORY = "verdict";
  private static final Shards SHARDS = new Shards(256);
  private static final int SHARD = SHARDS.of(STORY);
  private static final Duration WAIT = Duration.ofMinutes(5);

  private final World world =
      new World(
          new RunShape(9, SHARDS, 1, List.of(STORY), 0, 20, 10, List.of(), 0, 0, 500, 500, 500),
          new SeededRandom(1),
          new EventQueue(null));

  @Test
  void aStandInThatHasRestartedDoesNotWaitForItAgain() {
    world.cluster.found(true);
    world.time.runFor(2 * EventQueue.SECOND);
    SimServer first = world.cluster.server(world.cluster.placementOf(STORY).names().getFirst());
    List<SimServer> spares =
        world.cluster.servers().stream()
            .filter(it -> it != first && it.member.rack().equals(first.member.rack()))
            .toList();
    SimServer newest = spares.getFirst();
    SimServer standIn = spares.getLast();
    assertThat(replaces(newest, first, Set.of())).isTrue();
    newest.crash(true);
    standIn.crash(false);
    standIn.start();

    assertThat(replaces(standIn, newest, Set.of())).as("before the wait is over").isFalse();
    assertThat(replaces(standIn, newest, Set.of(newest.name()))).as("and after").isTrue();
  }

  /// Asks for ten seconds.
  private boolean replaces(SimServer asker, SimServer home, Set<String> longAbsent) {
    var member = new Member(home.name(), home.member.rack(), "http://127.0.0.1:7400");
    Roster roster = new Roster(List.of()).with(member, Roster.Standing.SERVING);
    for (int step = 0; step < 50; step++) {
      world.time.runFor(200 * EventQueue.MILLI);
      Node node = asker.node().orElseThrow();
      var view = new ShardMover.View(node.shards(), Set.of(), longAbsent);
      Membership.propose(node, new ShardMover.Join(SHARD, home.name()), roster, view, WAIT);
    }
    return world.cluster.placementOf(STORY).hasHome(asker.name());
  }
}
