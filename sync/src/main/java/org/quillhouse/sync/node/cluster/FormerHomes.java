package org.quillhouse.sync.node.cluster;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.quillhouse.sync.Placement;

/// Finds the nodes, other than its homes, that may have the only copy of an edit in a shard that is
/// to be rebuilt (R11). A node keeps a shard until all three homes have what it has (R14), and the
/// shard can move again before that.
public final class FormerHomes {
  private FormerHomes() {}

  /// Those that say that they store the shard, and those that say nothing and may have been homes.
  ///
  /// @param members every node that is not gone for good
  /// @param statusOf what a node says of this shard, if it answers
  public static List<String> of(
      Placement placement,
      Collection<String> members,
      Function<String, Optional<ShardStatus>> statusOf) {
    return members.stream()
        .filter(node -> !placement.hasHome(node))
        .filter(node ->
            statusOf.apply(node).map(ShardStatus::stored).orElse(mayHaveLeft(node, placement)))
        .sorted()
        .toList();
  }

  /// A placement names only the last node that left. After two moves, any other may have too.
  private static boolean mayHaveLeft(String node, Placement placement) {
    return node.equals(placement.replaced()) || placement.newest().since() > 2;
  }
}
