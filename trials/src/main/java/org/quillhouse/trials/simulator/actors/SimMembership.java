package org.quillhouse.trials.simulator.actors;

import java.util.List;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.cluster.ShardStatus;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.SeededRandom;
import org.quillhouse.trials.simulator.world.SimProcess;

/// Stands for the membership thread of one incarnation of a node. It passes on the members and the
/// placements after a delay, writes back placements that the store has lost, and asks to join the
/// shards that the node has been assigned.
final class SimMembership {
  private static final int SHARDS_AT_ONCE = 32;

  /// Shards that cannot move must not keep the others waiting for ever.
  private static final int STEPS_PER_TURN = 12;

  /// How long a silent home is waited for before it is replaced. Zero is the riskiest setting.
  private static final long LOST_AFTER_MILLIS = 0;

  private final SimCluster cluster;
  private final SimPlacementStore placementStore;
  private final SeededRandom random;
  private final Member self;
  private final SimProcess process;
  private final Node node;
  private List<Member> toldMembers = List.of();
  private long toldRevision;
  private int idleAtRevision;
  private int steps;

  SimMembership(World world, Member self, SimProcess process, Node node) {
    this.cluster = world.cluster;
    this.placementStore = cluster.placementStore;
    this.random = world.random.fork();
    this.self = self;
    this.process = process;
    this.node = node;
  }

  void start() {
    process.after(random.nextLong(50, 300) * EventQueue.MILLI, this::step);
  }

  private void step() {
    start();
    if (!node.isReady()) {
      return;
    }
    if (placementStore.isDown()) {
      return;
    }
    if (!toldMembers.equals(cluster.members())) {
      toldMembers = cluster.members();
      node.setMembers(toldMembers);
    }
    if (cluster.revision() == 0) {
      return;
    }
    if (toldRevision != placementStore.revision()) {
      toldRevision = placementStore.revision();
      var news = List.copyOf(placementStore.entries().values());
      process.after(placementStore.delayMicros(), () -> news.forEach(node::learn));
    }
    if (++steps % STEPS_PER_TURN != 0 && cluster.revision() == idleAtRevision) {
      return;
    }
    List<ShardStatus> shards = node.shards();
    shards.forEach(shard -> writeBack(shard.placement()));
    int asked = 0;
    int firstShard = steps / STEPS_PER_TURN * SHARDS_AT_ONCE;
    for (int i = 0; i < cluster.shards.count() && asked < SHARDS_AT_ONCE; i++) {
      Placement placement = shards.get((firstShard + i) % cluster.shards.count()).placement();
      if (!placement.hasHome(self.name()) && cluster.assignment(placement.shard()).contains(self)) {
        asked++;
        placement.names().stream()
            .filter(home -> cluster.server(home).member.rack().equals(self.rack()))
            .forEach(home -> node.proposeJoin(placement.shard(), home, LOST_AFTER_MILLIS));
      }
    }
    idleAtRevision = asked == 0 ? cluster.revision() : 0;
  }

  private void writeBack(Placement known) {
    if (known.number() > 1 && known.hasHome(self.name())) {
      Placement held = placementStore.entries().get(known.shard());
      if (held == null || held.number() < known.number()) {
        placementStore.compareAndSet(known, known);
      }
    }
  }
}
