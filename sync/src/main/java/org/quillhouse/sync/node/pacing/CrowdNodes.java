package org.quillhouse.sync.node.pacing;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Function;

/// Chooses the nodes that should serve a story's audience: its homes, and as few more triples as
/// give each node at most [#LAPTOPS_A_NODE]. Every node that follows a story pays for each of its
/// keys, so that cost must follow the audience and not the size of the cluster.
///
/// Whole triples are taken because a crowd's standbys are on its nodes' fellow homes. All nodes
/// work out the same list, and a larger audience's list begins with a smaller one's.
public final class CrowdNodes {
  /// A broadcast to so many takes about 4 ms.
  public static final int LAPTOPS_A_NODE = 256;

  /// Triples are drawn with repeats. This many draws for each node miss one in 100,000.
  private static final int DRAWS_A_NODE = 4;

  private CrowdNodes() {}

  /// @param homesOf gives the [Placement#names] for any story's id
  public static List<String> of(
      String story, int laptops, int clusterSize, Function<String, List<String>> homesOf) {
    var nodes = new LinkedHashSet<>(homesOf.apply(story));
    int needed = Math.min(Math.ceilDiv(laptops, LAPTOPS_A_NODE), clusterSize);
    for (int draw = 0; nodes.size() < needed && draw < DRAWS_A_NODE * clusterSize; draw++) {
      nodes.addAll(homesOf.apply(draw + " " + story));
    }
    return List.copyOf(nodes);
  }
}
