package org.quillhouse.sync.node.cluster;

import static org.quillhouse.text.edit.Preconditions.checkState;

import java.lang.System.Logger.Level;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.node.storage.NodeMetadata;

/// The [ReplicaState] of one shard on this node, and the *completion record* that keeps it across
/// restarts (R11). Each transition is logged with its reason. For the node's thread.
final class ReplicaLifeCycle {
  private static final System.Logger LOG = System.getLogger(ReplicaLifeCycle.class.getName());

  private final int shard;
  private final GroupCommit commit;
  private final Runnable onTransition;
  private ReplicaState state;

  /// The incarnation that last caught up with two sources. A record that was not earned so, such as
  /// that of `init`, has 0.
  private long completedIn;

  ReplicaLifeCycle(int shard, NodeMetadata metadata, GroupCommit commit, Runnable onTransition) {
    this.shard = shard;
    this.commit = commit;
    this.onTransition = onTransition;
    this.state = stateOnDisk(metadata, shard);
    this.completedIn = metadata.completedIn(shard);
  }

  ReplicaState state() {
    return state;
  }

  boolean wasCompletedAfter(long incarnation) {
    return state.isComplete() && completedIn > incarnation;
  }

  /// Changes the state in memory only.
  void become(ReplicaState next, String reason) {
    checkState(state.mayBecome(next), "a replica cannot go from " + state + " to " + next);
    if (next != state) {
      LOG.log(Level.DEBUG, "Shard {0} goes from {1} to {2}: {3}", shard, state, next, reason);
    }
    state = next;
    onTransition.run();
  }

  /// @param incarnation the one that has caught up with two sources, or 0
  void recordComplete(long incarnation) {
    completedIn = incarnation;
    commit.add(DiskLayout.complete(shard, incarnation));
  }

  /// Goes on as after an ordinary restart. The record stays as old as it was.
  void trust(String reason) {
    become(ReplicaState.CATCHING_UP, reason);
    recordComplete(completedIn);
  }

  void becomeRestored() {
    become(ReplicaState.RESTORED, "the data folder is a copy");
    completedIn = 0;
    commit.add(DiskLayout.restored(shard));
  }

  /// A reboot does not make the record older, so the late news of an earlier loss cannot void it.
  void becomeUnverified() {
    become(ReplicaState.UNVERIFIED, "the disk may be a snapshot");
    commit.add(DiskLayout.unverified(shard, completedIn));
  }

  /// Also undoes a record that is on its way to the disk.
  void becomePartial(String reason) {
    // An operator's `recover` holds until the replica is complete, or it is taken back.
    if (state != ReplicaState.RECOVERING) {
      become(ReplicaState.PARTIAL, reason);
    }
    commit.add(new Disk.Delete(DiskLayout.completionKey(shard)));
  }

  private static ReplicaState stateOnDisk(NodeMetadata metadata, int shard) {
    if (!metadata.isComplete(shard)) {
      return ReplicaState.PARTIAL;
    }
    return switch (metadata.trustOf(shard)) {
      case TRUSTED -> ReplicaState.CATCHING_UP;
      case RESTORED -> ReplicaState.RESTORED;
      case UNVERIFIED -> ReplicaState.UNVERIFIED;
    };
  }
}
