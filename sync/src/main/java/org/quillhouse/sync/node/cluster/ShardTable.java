package org.quillhouse.sync.node.cluster;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.env.PlacementStore;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.DiskLayout.Fact;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.node.storage.NodeMetadata;
import org.quillhouse.sync.node.storage.ShardDigests;
import org.quillhouse.sync.protocol.DiskProgress;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.text.codec.MalformedException;

/// Every [Shard] as this node knows it. It also detects, from what peers remember, that the node's
/// own disk was rolled back (R11), which affects all shards at once.
public final class ShardTable {
  private static final System.Logger LOG = System.getLogger(ShardTable.class.getName());

  /// What this node knows of its own disk. It only ever moves down this list.
  private enum DiskState {
    /// As far as anybody knows, the node has never run on another, so it may be a fresh founder.
    ORIGINAL,
    /// It began empty, a peer has just shown that there was one before it, and that is not durable.
    RECORDING_REPLACEMENT,
    /// The node has lost a disk at some time.
    REPLACED,
    /// A peer has just shown the disk to be rolled back, and a restart would not know that yet.
    RECORDING_ROLLBACK,
    /// That is now on the disk, and the shards are being copied again.
    ROLLED_BACK
  }

  private final NodeContext context;
  private final GroupCommit commit;
  private final PlacementStore placementStore;
  private final Cluster cluster;
  private final List<Shard> shards = new ArrayList<>();
  private final List<Shard> own = new ArrayList<>();
  private final List<Shard> catchingUp = new ArrayList<>();
  private final DiskHistory diskHistory;

  private DiskState disk = DiskState.ORIGINAL;
  private boolean startedInRestoredFolder;

  ShardTable(
      NodeContext context, GroupCommit commit, PlacementStore placementStore, Cluster cluster) {
    this.context = context;
    this.commit = commit;
    this.placementStore = placementStore;
    this.cluster = cluster;
    diskHistory = new DiskHistory(commit);
  }

  /// Call it right after the new incarnation is begun, so that one write records both.
  public void restore(List<Placement> first, NodeMetadata metadata, List<ShardDigests> digests) {
    diskHistory.restore(metadata);
    disk = metadata.lostDisk() ? DiskState.REPLACED : DiskState.ORIGINAL;
    for (Placement placement : first) {
      int index = placement.shard();
      Placement latest = metadata.placement(index).orElse(placement);
      shards.add(
          new Shard(
              latest, metadata, digests.get(index), context, commit, placementStore, cluster));
    }
    startedInRestoredFolder = metadata.copiedFolder();
    if (startedInRestoredFolder) {
      shards.forEach(Shard::onFolderCopied);
      if (!metadata.progress().equals(DiskProgress.NONE)) {
        noteLostDisk(DiskState.REPLACED);
        if (!metadata.hasMarks()) {
          onRestoredFolderAccepted();
        }
      }
      commit.add(new Disk.Delete(DiskLayout.fact(Fact.COPIED_FOLDER)));
    }
  }

  /// @throws MalformedException if there is no such shard, which only a peer's message can cause
  public Shard get(int index) {
    if (!context.shards().contains(index)) {
      throw new MalformedException("shard " + index + ", of " + context.shards().count());
    }
    return shards.get(index);
  }

  public List<Shard> all() {
    return shards;
  }

  /// The placements that have changed since the first, which follows from the founders.
  public List<Placement> moved() {
    return shards.stream().map(Shard::placement).filter(each -> each.number() > 1).toList();
  }

  /// The shards that this node was a home of at the last tick. Anti-entropy reads this for each
  /// peer, so its work does not grow with the size of the cluster.
  List<Shard> own() {
    return own;
  }

  /// Those of them that it was not in sync for.
  List<Shard> catchingUp() {
    return catchingUp;
  }

  public void tick() {
    own.clear();
    catchingUp.clear();
    for (Shard shard : shards) {
      shard.tick();
      if (shard.isHome()) {
        own.add(shard);
        if (!shard.isInSync()) {
          catchingUp.add(shard);
        }
      }
    }
  }

  boolean hasLostDisk() {
    return disk != DiskState.ORIGINAL;
  }

  /// Whether the disk has been found to be replaced or rolled back, and that is not yet durable.
  public boolean isRecordingRollback() {
    return disk == DiskState.RECORDING_REPLACEMENT || disk == DiskState.RECORDING_ROLLBACK;
  }

  void learn(Placement placement) {
    Shard shard = get(placement.shard());
    if (placement.number() > shard.placement().number()) {
      // First, so that no peer gets a vote under a placement before it has heard of the placement.
      cluster.owner().tellNodes(new Reply.Moved(List.of(placement)));
      shard.adopt(placement);
    } else if (placement.number() == shard.placement().number()
        && !placement.equals(shard.placement())) {
      shard.moves.onRival(placement);
    }
  }

  /// Checks for a rollback, given that `peer` last knew this node's disk to be at `remembered`.
  public void checkDisk(String peer, DiskProgress remembered) {
    if (disk == DiskState.ORIGINAL && diskHistory.beginsAfter(remembered)) {
      onEarlierDiskRemembered(peer);
    }
    if (diskHistory.includes(remembered)) {
      return;
    }
    if (disk != DiskState.RECORDING_ROLLBACK && disk != DiskState.ROLLED_BACK) {
      LOG.log(Level.WARNING, "The disk is older than {0} remembers it, and will be refilled", peer);
      context.meters().count(Meter.OLD_DISKS_TOTAL);
      commit.after(() -> disk = DiskState.ROLLED_BACK);
      noteLostDisk(DiskState.RECORDING_ROLLBACK);
      // Peers forget what they believed of this node when their connection ends.
      cluster.owner().closeNodes();
      shards.forEach(Shard::onDiskFoundRolledBack);
    }
    if (remembered.incarnation() > commit.incarnation()) {
      // The clock has gone back as well, and the next start must not look like a rollback again.
      commit.beginIncarnation(DiskHistory.nextAfter(remembered.incarnation(), context), () -> {});
    }
    diskHistory.beginAgain();
  }

  /// The restored folder has no marks, or one of its shards has caught up with both other homes.
  /// The rest will too, so a peer that connects later and remembers more of the disk must not void
  /// them.
  void onRestoredFolderAccepted() {
    diskHistory.beginAgain();
  }

  /// A restored folder's first shard to catch up may be one that it had to copy whole. That counts
  /// too.
  void onShardCopied() {
    if (startedInRestoredFolder) {
      onRestoredFolderAccepted();
    }
  }

  /// The node is no fresh founder. But whatever this disk has finished copying stays complete, or a
  /// peer that connects late could void it just when another home has lost its disk.
  private void onEarlierDiskRemembered(String peer) {
    LOG.log(Level.WARNING, "{0} remembers an earlier disk, so this one will be refilled", peer);
    context.meters().count(Meter.OLD_DISKS_TOTAL);
    commit.after(() -> {
      if (disk == DiskState.RECORDING_REPLACEMENT) {
        disk = DiskState.REPLACED;
      }
    });
    noteLostDisk(DiskState.RECORDING_REPLACEMENT);
    cluster.owner().closeNodes();
    shards.stream()
        .filter(shard -> !shard.state().isComplete())
        .forEach(Shard::onDiskFoundRolledBack);
  }

  private void noteLostDisk(DiskState next) {
    disk = next;
    commit.add(DiskLayout.lostDisk());
  }
}
