package org.quillhouse.node.membership;

import static java.util.Comparator.comparingInt;

import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.cluster.ShardStatus;

/// What one node tells an operator's command about the cluster.
///
/// @param reserved all that commands have ever reserved there, whether or not they handed it out
/// @param joined whether it is in Helix now, which takes a working ZooKeeper
/// @param shards by shard number
public record MembershipReport(
    Roster roster, Roster reserved, boolean joined, List<ShardStatus> shards) {
  /// The newest placement of each shard among `reports`, of which there must be at least one.
  public static List<Placement> newestPlacements(Collection<MembershipReport> reports) {
    return IntStream.range(0, reports.iterator().next().shards().size())
        .mapToObj(shard ->
            reports.stream()
                .map(report -> report.shards().get(shard).placement())
                .max(comparingInt(Placement::number))
                .orElseThrow())
        .toList();
  }

  /// Whether `node`, whose report this is, has all of the shard as a home under `placement`.
  public boolean isComplete(String node, Placement placement) {
    ShardStatus shard = shards.get(placement.shard());
    return shard.fit() && !shard.copied() && shard.placement().since(node) == placement.since(node);
  }
}
