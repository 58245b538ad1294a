package org.quillhouse.trials.simulator.actors;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.quillhouse.trials.simulator.oracle.Oracle;
import org.quillhouse.trials.simulator.world.Coverage;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.RunShape;
import org.quillhouse.trials.simulator.world.SeededRandom;
import org.quillhouse.trials.simulator.world.SimHost;
import org.quillhouse.trials.simulator.world.SimNetwork;

/// What all the parts of one run share: its shape, randomness, time, network, cluster and oracle.
public final class World {
  public final RunShape shape;
  public final SeededRandom random;
  public final EventQueue time;
  public final SimNetwork network;
  public final Coverage coverage = new Coverage();
  public final List<ClonedLaptop> clones = new ArrayList<>();
  public final SimSignOffClient signOffs = new SimSignOffClient(this);
  public final SimLedgerClient ledgers = new SimLedgerClient(this);
  public final Oracle oracle;
  public final SimCluster cluster;

  /// Whether new connections between nodes get a `VoteTap`, which decodes each message again.
  public boolean checksVotes;

  /// Whether each failure waits until the cluster has recovered from the last.
  public boolean hasOneFailureAtATime;

  /// Runs whenever a node's disk may have changed.
  public Consumer<SimServer> afterDiskWrite = _ -> {};

  public World(RunShape shape, SeededRandom random, EventQueue time) {
    this.shape = shape;
    this.random = random;
    this.time = time;
    network = new SimNetwork(time, random.fork());
    oracle = new Oracle(shape, coverage);
    cluster = new SimCluster(this);
  }

  SimHost newLaptop(String name) {
    int bytesPerMilli = random.scaled(shape.pasteCharacters() > 50_000 ? 5_000 : 500, 50_000);
    return new SimHost(name, true, random.scaled(100, shape.laptopMicros()), bytesPerMilli);
  }
}
