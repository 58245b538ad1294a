package org.quillhouse.node.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.quillhouse.sync.node.cluster.WitnessStatus;

/// Finds what would keep the cluster from replacing whichever node died next.
///
/// That node may host ZooKeeper, so all three members must be serving. Any running node may be the
/// one to take its shards, so all must be in Helix. It may die in a power cut, after which its
/// fellow homes need their witnesses (R18). The rule asks what works, and not why anything failed,
/// so it covers causes that nobody has thought of. A rack with only one node is the operator's
/// choice, and no obstacle.
final class HealingObstacles {
  private static final int ZOOKEEPER_HOSTS = 3;

  private HealingObstacles() {}

  /// One sentence for each. `views` has the nodes that answered, by name.
  static List<String> in(Map<String, NodeStatus> views) {
    var hosts = new TreeSet<String>();
    views.values().forEach(view -> hosts.addAll(view.membership().zooKeeperHosts()));
    var obstacles = new ArrayList<String>();
    if (!views.isEmpty() && hosts.size() < ZOOKEEPER_HOSTS) {
      obstacles.add(
          "ZooKeeper runs only in %s. Add or start a node in the rack that it has left."
              .formatted(String.join(" and ", hosts)));
    }
    for (String host : hosts) {
      NodeStatus view = views.get(host);
      if (view == null) {
        obstacles.add(host + " hosts ZooKeeper, and does not answer. Start it, or retire it.");
      } else if (!view.membership().zooKeeperServes()) {
        obstacles.add(host + "'s member of ZooKeeper is not serving. If that lasts, read its log.");
      }
    }
    List<String> outside =
        views.values().stream()
            .filter(view -> !view.membership().joined())
            .map(NodeStatus::node)
            .sorted()
            .toList();
    if (!outside.isEmpty()) {
      obstacles.add("Not joined through ZooKeeper: " + String.join(", ", outside) + ".");
    }
    List<String> unwitnessed = NodeStatus.namesWith(WitnessStatus.PENDING, views.values());
    if (!unwitnessed.isEmpty()) {
      obstacles.add(
          "Waiting for witnesses, without which a power cut could stop their shards: "
              + String.join(", ", unwitnessed)
              + ".");
    }
    return obstacles;
  }
}
