package org.quillhouse.trials.simulator;

import java.util.List;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.ShardStatus;

/// Does for one node, for one life, what its membership thread does: passes on the members and the
/// register's placements, late; writes back what the register has lost; and asks to join the shards
/// that the node has been assigned.
final class Mover {
  private static final int SHARDS_AT_ONCE = 32;

  /// Shards that cannot move must not keep the others waiting for ever.
  private static final int STEPS_PER_TURN = 12;

  /// As impatient as a node can be told to be.
  private static final long LOST_AFTER_MILLIS = 0;

  private final Cluster cluster;
  private final Registry registry;
  private final Dice dice;
  private final Member self;
  private final Life life;
  private final Node node;
  private List<Member> toldMembers = List.of();
  private long toldRevision;
  private int restingAtRevision;
  private int steps;

  Mover(World world, Member self, Life life, Node node) {
    this.cluster = world.cluster;
    this.registry = cluster.registry;
    this.dice = world.dice.fork();
    this.self = self;
    this.life = life;
    this.node = node;
  }

  void start() {
    life.after(dice.nextLong(50, 300) * Timeline.MILLI, this::step);
  }

  private void step() {
    start();
    if (!node.isReady()) {
      return;
    }
    if (registry.isDown()) {
      return;
    }
    if (!toldMembers.equals(cluster.members())) {
      toldMembers = cluster.members();
      node.setMembers(toldMembers);
    }
    if (cluster.revision() == 0) {
      return;
    }
    if (toldRevision != registry.revision()) {
      toldRevision = registry.revision();
      var news = List.copyOf(registry.entries().values());
      life.after(registry.delayMicros(), () -> news.forEach(node::learn));
    }
    if (++steps % STEPS_PER_TURN != 0 && cluster.revision() == restingAtRevision) {
      return;
    }
    List<ShardStatus> shards = node.shards();
    shards.forEach(shard -> writeBack(shard.placement()));
    int asked = 0;
    int firstShard = steps / STEPS_PER_TURN * SHARDS_AT_ONCE;
    for (int i = 0; i < Shards.COUNT && asked < SHARDS_AT_ONCE; i++) {
      Placement placement = shards.get((firstShard + i) % Shards.COUNT).placement();
      if (!placement.hasHome(self.name()) && cluster.assignment(placement.shard()).contains(self)) {
        asked++;
        placement.names().stream()
            .filter(home -> cluster.server(home).member.rack().equals(self.rack()))
            .forEach(home -> node.proposeJoin(placement.shard(), home, LOST_AFTER_MILLIS));
      }
    }
    restingAtRevision = asked == 0 ? cluster.revision() : 0;
  }

  private void writeBack(Placement known) {
    if (known.number() > 1 && known.hasHome(self.name())) {
      Placement held = registry.entries().get(known.shard());
      if (held == null || held.number() < known.number()) {
        registry.compareAndSet(known, known);
      }
    }
  }
}
