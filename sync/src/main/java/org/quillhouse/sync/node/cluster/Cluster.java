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

    /// If this disk lacks many of the shard's stories, of which `source` has `stories`, fetches the
    /// whole shard. Tells `done`, perhaps at once, true if what is left should be fetched by name,
    /// and false if `source` has failed.
    void copyShard(
        Shard shard, Peer source, int stories, BooleanSupplier isWanted, Consumer<Boolean> done);

    /// Gets onto this disk what `source` has of `stories`, as far as that needs no loading.
    void fetch(
        Shard shard,
        Peer source,
        List<String> stories,
        BooleanSupplier isWanted,
        Consumer<Fetched> done);

    /// Loads `stories`, and tells `done` whether this disk now has all that `peer` has of them,
    /// with its pledges.
    void loadAndCopy(
        List<String> stories, String peer, BooleanSupplier isWanted, Consumer<Boolean> done);

    /// Has this node's disk say which steps of `stories` are saved, as their logs do not. Tells
    /// `done` false if one of them has a pledge in dispute.
    void recordSaved(List<String> stories, Consumer<Boolean> done);

    /// Whether more stories to load would only queue.
    boolean isLoadingBehind();
  }

  /// What came of [Owner#fetch].
  ///
  /// @param isSound false if the source failed to give some story
  /// @param toLoad the stories that can be copied only in memory
  public record Fetched(boolean isSound, List<String> toLoad) {}

  private final NodeContext context;
  private final Owner owner;
  private final Peers peers;
  private final ShardTable shards;
  private final RevertDetector revertDetector;
  private final ClusterTime clusterTime;
  private final Witnesses witnesses;
  private final HeadStart headStart;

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
    headStart = new HeadStart(context, this);
    revertDetector = new RevertDetector(context, commit, shards::onMachineMayBeReverted);
  }

  public RevertDetector revertDetector() {
    return revertDetector;
  }

  public ClusterTime clusterTime() {
    return clusterTime;
  }

  public HeadStart headStart() {
    return headStart;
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
