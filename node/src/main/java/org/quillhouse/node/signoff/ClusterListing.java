package org.quillhouse.node.signoff;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.quillhouse.node.backup.BackupRoutes;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.NodeClient;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.signoff.feed.FeedRepair;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.Backups;
import org.quillhouse.sync.node.cluster.ShardStatus;
import org.quillhouse.sync.node.feature.ClusterView;
import org.quillhouse.sync.protocol.ClusterReply.StoryDigest;

/// Names the cluster's stories as a backup does, from two homes of each shard that are in sync. It
/// throws a 503 if any shard lacks those. For any thread but the core's.
record ClusterListing(CoreLoop core, ClusterView node, NodeClient others) {
  private static final int SHARDS_A_REQUEST = 16;

  /// @param listed the shards that are done. It adds to them, so a retry goes on where this failed.
  void addStoriesWith(String prefix, Set<Integer> listed, Set<String> stories)
      throws InterruptedException, CoreBusyException {
    for (List<Placement> group : groupsOf(it -> !listed.contains(it.placement().shard()))) {
      for (Backups.Inventory inventory : inventoriesOf(group, prefix).values()) {
        inventory.stories().forEach(it -> stories.add(it.story()));
      }
      group.forEach(it -> listed.add(it.shard()));
    }
  }

  /// Throws a 503 unless every read finds all that this node's disk has of the wire. That is so for
  /// a story that another home has just as this one does, and for a shard that has been handed
  /// over.
  ///
  /// @param checked the shards of which that is known already. It adds to them.
  void checkOwnDiskIsSaved(String self, Set<Integer> checked)
      throws InterruptedException, CoreBusyException {
    for (List<Placement> group :
        groupsOf(it -> it.stored() && !checked.contains(it.placement().shard()))) {
      Map<String, Backups.Inventory> inventories = inventoriesOf(group, Names.INTERNAL);
      Backups.Inventory own = inventories.remove(self);
      var elsewhere = new HashSet<StoryDigest>();
      inventories.values().forEach(it -> elsewhere.addAll(it.stories()));
      if (own == null
          || !own.stories().stream()
              .filter(it -> FeedRepair.isOfTheWire(it.story()))
              .allMatch(elsewhere::contains)) {
        throw HttpProblem.notNow("The homes are still copying from this disk.");
      }
      group.forEach(it -> checked.add(it.shard()));
    }
  }

  /// The shards of each group have the same homes, and are few enough for one request.
  private List<List<Placement>> groupsOf(Predicate<ShardStatus> isWanted)
      throws InterruptedException, CoreBusyException {
    List<ShardStatus> shards = core.ask(() -> node.isReady() ? node.shards() : List.of());
    if (shards.isEmpty()) {
      throw HttpProblem.notNow("This node is starting.");
    }
    return shards.stream()
        .filter(isWanted)
        .map(ShardStatus::placement)
        .collect(groupingBy(it -> Set.copyOf(it.names())))
        .values()
        .stream()
        .flatMap(same -> same.stream().gather(Gatherers.windowFixed(SHARDS_A_REQUEST)))
        .toList();
  }

  /// By the name of the home.
  ///
  /// @param placements which all have the same homes
  private Map<String, Backups.Inventory> inventoriesOf(List<Placement> placements, String prefix)
      throws InterruptedException, CoreBusyException {
    Placement first = placements.getFirst();
    List<Member> homes =
        core.ask(() ->
            node.members().stream()
                .filter(it -> first.hasHome(it.name()) && node.isReachable(it.name()))
                .toList());
    String numbers = placements.stream().map(it -> "" + it.shard()).collect(joining("-"));
    String path = BackupRoutes.SHARDS + numbers + "?unrepaired=true&prefix=" + prefix;
    var answers = new HashMap<String, CompletableFuture<Optional<Backups.Inventory>>>();
    homes.forEach(
        home -> answers.put(home.name(), others.get(home, path, Backups.Inventory.class)));
    long fingerprints = placements.stream().mapToLong(Placement::fingerprint).sum();
    var inventories = new HashMap<String, Backups.Inventory>();
    answers.forEach((home, answer) ->
        answer
            .join()
            .filter(it -> it.placement() == fingerprints)
            .ifPresent(it -> inventories.put(home, it)));
    if (inventories.size() < 2) {
      throw HttpProblem.notNow("Two homes do not answer for the shards " + numbers + ".");
    }
    return inventories;
  }
}
