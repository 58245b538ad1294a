package org.quillhouse.sync.node.pacing;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.IntFunction;

/// Chooses the nodes that should serve a story's audience. Every node that follows a story pays for
/// each of its keys, so their number follows the audience, and not the size of the cluster.
///
/// They are the story's homes, and then the homes of the next shards. Whole triples are taken
/// because a crowd's standbys are on the rest of each node's triple, which must follow the story
/// anyway. All nodes work out the same list, and a larger audience's begins with a smaller one's.
public final class CrowdNodes {
  /// Following a story that 150 people type in costs a node about as much as writing it to so many.
  public static final int LAPTOPS_A_NODE = 110;

  /// Fewer would save little, and would leave three nodes to check fifty backlogs that come at
  /// once.
  public static final int LEAST_NODES = 9;

  /// A story is a *crowd* from so many laptops on all nodes together.
  public static final int CROWD_LAPTOPS = 256;

  private CrowdNodes() {}

  /// O(shards) in a cluster that is too small to leave any node out.
  ///
  /// @param homesOf gives a shard's homes, by its index
  public static List<String> of(
      int laptops, int shard, int shards, IntFunction<List<String>> homesOf) {
    int needed = Math.max(LEAST_NODES, Math.ceilDiv(laptops, LAPTOPS_A_NODE));
    var nodes = new LinkedHashSet<String>();
    for (int next = 0; next < shards && nodes.size() < needed; next++) {
      nodes.addAll(homesOf.apply((shard + next) % shards));
    }
    return List.copyOf(nodes);
  }
}
