package org.quillhouse.sync.node.cluster;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.Founding;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.env.PlacementStore;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.DiskLayout.Fact;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.node.storage.NodeMetadata;
import org.quillhouse.sync.node.storage.ShardDigests;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.DiskProgress;
import org.quillhouse.text.codec.MalformedException;

/// Every [Shard] as this node knows it. It also detects, from what peers remember, that the node's
/// own disk was replaced or rolled back (R11).
public final class ShardTable {
  private static final System.Logger LOG = System.getLogger(ShardTable.class.getName());

  private final NodeContext context;
  private final GroupCommit commit;
  private final PlacementStore placementStore;
  private final Cluster cluster;
  private final List<Shard> shards = new ArrayList<>();
  private final List<Shard> own = new ArrayList<>();
  private final List<Shard> catchingUp = new ArrayList<>();
  private final Set<String> partners = new HashSet<>();
  private final DiskHistory diskHistory;

  /// Whether the node is known to have run on another disk, so that it is no fresh founder.
  private boolean hasLostDisk;

  private boolean mayFound;
  private int rollbacksBeingRecorded;
  private List<String> awaitedAtFirstStart = List.of();

  ShardTable(
      NodeContext context, GroupCommit commit, PlacementStore placementStore, Cluster cluster) {
    this.context = context;
    this.commit = commit;
    this.placementStore = placementStore;
    this.cluster = cluster;
    diskHistory = new DiskHistory(commit);
  }

  /// Call it right after the new incarnation is begun, so that one write records both.
  public void restore(
      List<Placement> first, Founding founding, NodeMetadata metadata, List<ShardDigests> digests) {
    mayFound = founding.isRecentAt(context.clock().epochMillis());
    boolean hasRun = !metadata.progress().equals(DiskProgress.NONE);
    diskHistory.restore(metadata);
    hasLostDisk = metadata.lostDisk();
    for (Placement placement : first) {
      int index = placement.shard();
      Placement latest = metadata.placement(index).orElse(placement);
      shards.add(
          new Shard(
              latest, metadata, digests.get(index), context, commit, placementStore, cluster));
    }
    if (metadata.copiedFolder() || metadata.unverifiedFolder()) {
      // The folders that `init` and `restore` write are all meant to be copied to their machines.
      shards.forEach(shard -> shard.recovery().onFolderMayBeOld(hasRun && metadata.copiedFolder()));
      if (hasRun) {
        noteLostDisk();
      }
      commit.add(new Disk.Delete(DiskLayout.fact(Fact.COPIED_FOLDER)));
      commit.add(new Disk.Delete(DiskLayout.fact(Fact.UNVERIFIED_FOLDER)));
    }
    if (!hasRun && !mayFound) {
      noteLostDisk();
      shards.forEach(shard -> shard.recovery().onFirstStartTooLate());
    }
    shards.forEach(Shard::onStart);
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

  /// Whether this node may have lost its disk, and not yet have copied any shard from the others.
  public boolean mayKnowNothing() {
    return all().stream().anyMatch(Shard::isHome)
        && all().stream().noneMatch(Shard::hasKeptItsDisk);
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

  /// Whether `node` was among the [Shard#partners] of any of [#own]. Most peers are not, and a node
  /// that has just started is too slow to ask that of every shard for every peer.
  boolean isPartner(String node) {
    return partners.contains(node);
  }

  /// The other homes of every shard in which `home` may take this node for a source.
  List<String> homesBeside(String home) {
    return shards.stream()
        .filter(shard -> shard.isStored() && shard.slotOf(home) >= 0)
        .flatMap(shard -> shard.otherHomes().stream())
        .distinct()
        .toList();
  }

  public void tick() {
    own.clear();
    catchingUp.clear();
    partners.clear();
    for (Shard shard : shards) {
      shard.tick();
      if (shard.isHome()) {
        own.add(shard);
        partners.addAll(shard.partners());
        if (!shard.isInSync()) {
          catchingUp.add(shard);
        }
      }
    }
    reviewFirstStart();
  }

  /// The absent members that keep this founder's empty disk from counting as its first (R11).
  public List<String> awaitedAtFirstStart() {
    return awaitedAtFirstStart;
  }

  /// Whether this founder has no shard, and nobody remembers an earlier disk of its, but the
  /// [Founding] is too long ago for that to pass for a first start.
  public boolean isLateFounder() {
    return !mayFound
        && lastLostIncarnation() == 0
        && !own.isEmpty()
        && own.stream()
            .allMatch(it -> !it.isComplete() && it.placement().since(context.name()) == 1);
  }

  private void reviewFirstStart() {
    boolean mayBeFirst =
        !hasLostDisk
            && catchingUp.stream()
                .anyMatch(it -> !it.isComplete() && it.placement().since(context.name()) == 1);
    List<String> awaited = mayBeFirst ? cluster.peers().absent() : List.of();
    if (!awaited.isEmpty() && !awaited.equals(awaitedAtFirstStart)) {
      LOG.log(
          Level.WARNING,
          "This node began with no data, and cannot tell a first start from a lost disk until"
              + " every node answers. It waits for {0}",
          String.join(", ", awaited));
    }
    awaitedAtFirstStart = awaited;
  }

  boolean hasLostDisk() {
    return hasLostDisk;
  }

  public long lastLostIncarnation() {
    return diskHistory.lastLost();
  }

  /// Whether the disk has been found to be replaced or rolled back, and that is not yet durable.
  public boolean isRecordingRollback() {
    return rollbacksBeingRecorded > 0;
  }

  void learn(Placement placement) {
    Shard shard = get(placement.shard());
    if (placement.number() > shard.placement().number()) {
      // First, so that no peer gets a vote under a placement before it has heard of the placement.
      cluster.owner().tellNodes(_ -> true, new ClusterReply.Moved(List.of(placement)));
      shard.adopt(placement);
    } else if (placement.number() == shard.placement().number()
        && !placement.equals(shard.placement())) {
      shard.moves.onRival(placement);
    }
  }

  /// Checks for a rollback, given that `peer` last knew this node's disk to be at `remembered`.
  ///
  /// If this disk has not been through that, another has run in its place, and may have voted. That
  /// voids whatever this disk claims from then or earlier. A shard that it has copied since stays
  /// complete, since that rests on two sources. Otherwise a peer that connects late could void it
  /// just when another home has lost its disk.
  public void checkDisk(String peer, DiskProgress remembered) {
    if (diskHistory.includes(remembered, cluster.peer(peer).toldProgress())) {
      if (commit.trail().hasForgotten(remembered) && cluster.witnesses().mayClear(peer)) {
        // This disk may never have been there, and its first heartbeat would replace that memory.
        cluster.witnesses().dismiss();
        withholdProgressUntilDurable();
      }
      return;
    }
    long lost = remembered.incarnation();
    List<Shard> voided = shards.stream().filter(shard -> shard.recovery().predates(lost)).toList();
    if (!hasLostDisk || !voided.isEmpty()) {
      LOG.log(Level.WARNING, "The disk is older than {0} remembers it, and will be refilled", peer);
      context.meters().count(Meter.OLD_DISKS_TOTAL);
      withholdProgressUntilDurable();
      noteLostDisk();
      // Peers forget what they believed of this node when their connection ends.
      cluster.owner().closeNodes();
      voided.forEach(shard -> shard.recovery().onDiskFoundRolledBack(lost));
    }
    if (lost >= commit.incarnation()) {
      // The clock has gone back as well, or the machine has with its memory. What this node does
      // from now on must not look like a part of what was lost.
      commit.beginIncarnation(DiskHistory.nextAfter(lost, context), () -> {});
    }
    diskHistory.accountFor(lost);
    cluster.peers().onOwnDiskWentBack();
  }

  /// A story is being taken off this disk, which is to its shard what a lost disk is. So the node
  /// goes on as a new incarnation, and nobody counts its earlier votes any more (R15).
  public void onStoryLost(Shard shard) {
    goOnAsNewIncarnation(shard.recovery()::onStoryLost);
  }

  /// Disk and memory may both be from an earlier time, and so lack what this node voted for (R16).
  void onMachineMayBeReverted() {
    cluster.witnesses().dismiss();
    cluster.peers().onOwnDiskWentBack();
    goOnAsNewIncarnation(() -> shards.forEach(shard -> shard.recovery().onMachineMayBeReverted()));
  }

  private void goOnAsNewIncarnation(Runnable voidClaims) {
    rollbacksBeingRecorded++;
    noteLostDisk();
    cluster.owner().closeNodes();
    voidClaims.run();
    diskHistory.endIncarnation();
    commit.beginIncarnation(
        DiskHistory.nextAfter(commit.incarnation(), context), () -> rollbacksBeingRecorded--);
  }

  private void withholdProgressUntilDurable() {
    rollbacksBeingRecorded++;
    commit.after(() -> rollbacksBeingRecorded--);
  }

  private void noteLostDisk() {
    hasLostDisk = true;
    commit.add(DiskLayout.lostDisk());
  }
}
