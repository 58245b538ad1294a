package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.quillhouse.sync.Shards;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.actors.World;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.RunShape;
import org.quillhouse.trials.simulator.world.SeededRandom;

/// A world for a test that scripts its own faults.
final class ScriptedWorld {
  static final Shards SHARDS = new Shards(256);

  private ScriptedWorld() {}

  /// Nine nodes and one story, where nothing goes wrong by chance.
  static World calm(String story, EventQueue time) {
    var shape =
        new RunShape(9, SHARDS, 1, List.of(story), 0, 20, 10, List.of(), 0, 0, 500, 500, 500);
    return new World(shape, new SeededRandom(1), time);
  }

  /// Has `newcomer` ask for the place of `leaving`, and returns just as the placement store grants
  /// it.
  static void join(World world, String story, SimServer newcomer, SimServer leaving) {
    int shard = SHARDS.of(story);
    int before = world.cluster.highestGranted(shard);
    // In steps that are shorter than the news of the grant takes to reach anybody.
    for (int step = 0; world.cluster.highestGranted(shard) == before; step++) {
      assertThat(step).as("steps until the grant").isLessThan(20_000);
      newcomer.node().orElseThrow().proposeJoin(shard, leaving.name(), 0);
      world.time.runFor(100);
    }
  }
}
