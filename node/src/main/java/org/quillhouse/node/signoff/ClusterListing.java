package org.quillhouse.node.signoff;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.quillhouse.node.backup.BackupRoutes;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.NodeClient;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.signoff.feed.FeedRepair;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.Backups;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.cluster.ShardStatus;

/// Names the cluster's stories as a backup does, from two homes of each shard that are in sync. It
/// throws a 503 if any shard lacks those. For any thread but the core's.
record ClusterListing(CoreLoop core, Node node, NodeClient others) implements FeedRepair.Listing {
  private static final int SHARDS_A_REQUEST = 16;

  @Override
  public Collection<String> storiesWith(String prefix)
      throws InterruptedException, CoreBusyException {
    List<ShardStatus> shards = core.ask(node::shards);
    if (shards.isEmpty()) {
      throw HttpProblem.notNow("This node is starting.");
    }
    var stories = new TreeSet<String>();
    var byHomes =
        shards.stream()
            .map(ShardStatus::placement)
            .collect(groupingBy(it -> Set.copyOf(it.names())));
    for (List<Placement> group : byHomes.values()) {
      for (int from = 0; from < group.size(); from += SHARDS_A_REQUEST) {
        int to = Math.min(group.size(), from + SHARDS_A_REQUEST);
        for (Backups.Inventory inventory : inventoriesOf(group.subList(from, to), prefix)) {
          inventory.stories().forEach(it -> stories.add(it.story()));
        }
      }
    }
    return stories;
  }

  /// @param placements which all have the same homes
  private List<Backups.Inventory> inventoriesOf(List<Placement> placements, String prefix)
      throws InterruptedException, CoreBusyException {
    Placement first = placements.getFirst();
    List<Member> homes =
        core.ask(() ->
            node.members().stream()
                .filter(it -> first.hasHome(it.name()) && node.isReachable(it.name()))
                .toList());
    String numbers = placements.stream().map(it -> "" + it.shard()).collect(joining("-"));
    String path = BackupRoutes.SHARDS + numbers + "?unrepaired=true&prefix=" + prefix;
    var answers = new ArrayList<CompletableFuture<Optional<Backups.Inventory>>>();
    homes.forEach(home -> answers.add(others.get(home, path, Backups.Inventory.class)));
    long fingerprints = placements.stream().mapToLong(Placement::fingerprint).sum();
    List<Backups.Inventory> inventories =
        answers.stream()
            .flatMap(answer -> answer.join().stream())
            .filter(it -> it.placement() == fingerprints)
            .toList();
    if (inventories.size() < 2) {
      throw HttpProblem.notNow("Two homes do not answer for the shards " + numbers + ".");
    }
    return inventories;
  }
}
