package org.quillhouse.node.membership;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.Triples;
import org.quillhouse.sync.node.cluster.ShardStatus;

/// Compares Helix's assignment with the placements, and picks the shards that this node should ask
/// to join, at most an eighth of them at once. It remembers only which shards have a turn now, so
/// no lost or repeated event can leave it wrong. Each ZooKeeper session has its own, on the
/// membership thread. A step looks at every shard once.
final class ShardMover {
  /// A shard that is being copied has only two complete replicas, so only one in this many is let
  /// into that state at once.
  private static final int SHARE_AT_ONCE = 8;

  /// A shard that cannot move must not keep the others waiting: these end its turn.
  private static final long ASKING_MILLIS = 3_000;

  private static final long COPYING_MILLIS = 300_000;

  record Join(int shard, String replacing) {}

  /// What the node knew at one moment.
  ///
  /// @param longAbsent the nodes that this one has itself missed for the whole of Helix's wait
  record View(List<ShardStatus> shards, Set<String> reachable, Set<String> longAbsent) {}

  private final Member self;
  private final Shards shards;
  private final long standInFromMillis;
  private final Map<Integer, Long> turnStartMillis = new TreeMap<>();
  private int lastTurn;

  /// Founders that have yet to reach ZooKeeper. Helix's wait for one can run out before it starts.
  private final Set<String> lateFounders = new HashSet<>();

  /// Where each shard would belong if every node of `triples` were alive.
  private List<List<Member>> belongsOn = List.of();

  private Triples triples = new Triples(Map.of());

  /// @param standInFromMillis until then this node takes only shards that would be its own if every
  ///   node were alive, and those of nodes that are long absent. After a night's shutdown, or the
  ///   loss of a rack, Helix's wait has run out for everybody, and the first node back would
  ///   otherwise take all that its rack holds.
  ShardMover(Member self, Shards shards, long standInFromMillis) {
    this.self = self;
    this.shards = shards;
    this.standInFromMillis = standInFromMillis;
  }

  List<Join> step(List<List<String>> assignment, Roster roster, View view, long nowMillis) {
    turnStartMillis
        .entrySet()
        .removeIf(turn -> isOver(view.shards().get(turn.getKey()), nowMillis - turn.getValue()));
    if (belongsOn.isEmpty() || !triples.equals(roster.triples())) {
      triples = roster.triples();
      belongsOn = triples.homes(shards);
    }
    lateFounders.removeIf(name -> assignment.stream().anyMatch(homes -> homes.contains(name)));
    roster.entries().stream()
        .filter(entry -> entry.standing() == Roster.Standing.AWAITED)
        .forEach(entry -> lateFounders.add(entry.member().name()));
    var joins = new ArrayList<Join>();
    int first = lastTurn + 1;
    for (int i = 0; i < assignment.size(); i++) {
      int shard = (first + i) % shards.count();
      boolean hasTurn = turnStartMillis.containsKey(shard);
      if (hasTurn || turnStartMillis.size() < shards.count() / SHARE_AT_ONCE) {
        Optional<String> leaving = leaving(shard, assignment.get(shard), roster, view, nowMillis);
        if (leaving.isPresent()) {
          joins.add(new Join(shard, leaving.get()));
          if (!hasTurn) {
            turnStartMillis.put(shard, nowMillis);
            lastTurn = shard;
          }
        }
      }
    }
    return joins;
  }

  boolean isBusy() {
    return !turnStartMillis.isEmpty();
  }

  private boolean isOver(ShardStatus shard, long turnMillis) {
    boolean joined = shard.placement().hasHome(self.name());
    return shard.fit() || turnMillis > (joined ? COPYING_MILLIS : ASKING_MILLIS);
  }

  /// The home whose place this node should take now, if any.
  private Optional<String> leaving(
      int shard, List<String> assigned, Roster roster, View view, long nowMillis) {
    Placement placement = view.shards().get(shard).placement();
    if (!assigned.contains(self.name()) || placement.hasHome(self.name())) {
      return Optional.empty();
    }
    boolean standsIn = !belongsOn.get(shard).contains(self);
    if (!triples.numbers().containsKey(self)) {
      return Optional.empty();
    }
    List<String> homes = placement.names();
    if (homes.stream().anyMatch(home -> roster.find(home).isEmpty())) {
      // Without every home's rack, this node might put two copies in its own.
      return Optional.empty();
    }
    return homes.stream()
        .filter(home -> roster.find(home).orElseThrow().member().rack().equals(self.rack()))
        .findAny()
        .or(() ->
            homes.stream()
                .filter(home -> !assigned.contains(home))
                .min(Comparator.comparing(view.reachable()::contains)))
        .filter(home -> !standsIn || needsStandIn(home, roster, view))
        .filter(
            home -> !(standsIn && mustWaitFor(home, nowMillis)) || view.longAbsent().contains(home))
        .filter(
            home -> homes.stream().allMatch(h -> h.equals(home) || view.reachable().contains(h)));
  }

  private boolean mustWaitFor(String home, long nowMillis) {
    return nowMillis < standInFromMillis || lateFounders.contains(home);
  }

  /// A node that answers is doing its job, even if it has not reached ZooKeeper yet.
  private static boolean needsStandIn(String home, Roster roster, View view) {
    return roster.is(home, Roster.Standing.SERVING)
        ? !view.reachable().contains(home)
        : !roster.is(home, Roster.Standing.AWAITED);
  }
}
