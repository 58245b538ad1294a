package org.quillhouse.sync.node.cluster;

import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.DiskLayout.Fact;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.protocol.NewcomerStage;

/// An old home's record of how far a shard's newest home may have got (R13). That home reaches a
/// stage only once its two sources have it on disk, so any two old homes that lack it show that no
/// disk of the newcomer has. [Registration] is the newcomer's side. For the node's thread.
///
/// A record begins when a complete node takes the move. A disk that is lost, or may have missed
/// something, has none, and so rules nothing out.
final class NewcomerRecord {
  private final int shard;
  private final GroupCommit commit;
  private NewcomerStage stage;
  private boolean undoesUnusedMove;

  NewcomerRecord(int shard, NewcomerStage onDisk, GroupCommit commit) {
    this.shard = shard;
    this.stage = onDisk;
    this.commit = commit;
  }

  NewcomerStage stage() {
    return stage;
  }

  /// Whether the newest home has taken its slot straight back from a newcomer that had registered
  /// nothing here, and now never can.
  boolean undoesUnusedMove() {
    return undoesUnusedMove;
  }

  /// @param wasComplete whether this node was complete, and not restored, when it took `next`
  void onPlacement(Placement last, Placement next, boolean wasComplete) {
    if (next.newest().equals(last.newest()) && next.hasSameOrigin(last)) {
      return;
    }
    undoesUnusedMove = stage == NewcomerStage.JOINED && next.undoes(last);
    // Under a later number, this node may have seen the same move before and forgotten it.
    boolean isFirstSight = next.newest().since() == next.number();
    set(wasComplete && isFirstSight ? NewcomerStage.JOINED : NewcomerStage.COMPLETE);
  }

  void raiseTo(NewcomerStage reached) {
    if (stage.isBefore(reached)) {
      set(reached);
    }
  }

  void forget() {
    undoesUnusedMove = false;
    raiseTo(NewcomerStage.COMPLETE);
  }

  private void set(NewcomerStage next) {
    if (next != stage) {
      stage = next;
      commit.add(
          next == NewcomerStage.COMPLETE
              ? new Disk.Delete(DiskLayout.fact(Fact.NEWCOMER_STAGE, shard))
              : DiskLayout.newcomerStage(shard, next));
    }
  }
}
