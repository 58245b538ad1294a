package org.quillhouse.sync.node.cluster;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.quillhouse.sync.Network;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.env.PlacementStore;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.protocol.Reply;

/// This node's view of the cluster: its [Peers], and the [ShardTable] of who stores what. It knows
/// nothing of stories in memory or of accepted connections, and reaches them through its [Owner].
public final class Cluster {
  /// What the cluster needs from the rest of the node.
  public interface Owner {
    /// Sends to each node that has connected to this one, if its name passes `whom`.
    void tellNodes(Predicate<String> whom, Reply reply);

    void tellLaptops(Reply reply);

    /// Ends every connection that another node has made to this one.
    void closeNodes();

    /// Tells `done` whether this node's disk now has all that `peer` has of `stories`.
    ///
    /// @param complete whether this node had the shard already, so that it lacks little of each
    ///   story
    void copy(
        List<String> stories,
        String peer,
        boolean complete,
        BooleanSupplier isWanted,
        Consumer<Boolean> done);

    /// If this disk lacks many of the shard's stories, of which `source` has `quietStories`,
    /// fetches them in bulk. Tells `done`, perhaps at once, true if what is left should be copied
    /// one by one, and false if `source` has failed.
    void copyRanges(
        Shard shard,
        Peer source,
        int quietStories,
        BooleanSupplier isWanted,
        Consumer<Boolean> done);

    /// Has this node's disk say which steps of `stories` are saved, as their logs do not. Tells
    /// `done` false if one of them has a pledge in dispute.
    void recordSaved(List<String> stories, Consumer<Boolean> done);

    /// Whether more stories to copy would only queue.
    ///
    /// @param complete whether they are of a shard that is complete here
    boolean isCopyingBehind(boolean complete);
  }

  private final NodeContext context;
  private final Owner owner;
  private final Peers peers;
  private final ShardTable shards;
  private final RevertDetector revertDetector;
  private final ClusterTime clusterTime;
  private final Witnesses witnesses;

  public Cluster(
      NodeContext context,
      GroupCommit commit,
      Network network,
      PlacementStore placementStore,
      Owner owner) {
    this.context = context;
    this.owner = owner;
    clusterTime = new ClusterTime(context.clock(), context.freshness());
    witnesses = new Witnesses(context, commit, this);
    peers = new Peers(context, commit, network, this);
    shards = new ShardTable(context, commit, placementStore, this);
    revertDetector = new RevertDetector(context, commit, shards::onMachineMayBeReverted);
  }

  public RevertDetector revertDetector() {
    return revertDetector;
  }

  public ClusterTime clusterTime() {
    return clusterTime;
  }

  public Peers peers() {
    return peers;
  }

  public Witnesses witnesses() {
    return witnesses;
  }

  public ShardTable shards() {
    return shards;
  }

  public Peer peer(String name) {
    return peers.get(name);
  }

  public Shard shard(int index) {
    return shards.get(index);
  }

  /// Takes a placement from any source. The higher number wins (R13).
  public void learn(Placement placement) {
    if (context.isReady()) {
      shards.learn(placement);
    }
  }

  Owner owner() {
    return owner;
  }
}
