package org.quillhouse.sync.node.cluster;

import java.util.List;
import org.quillhouse.sync.node.cluster.JoinRequest.Certainty;

/// What a lost or old disk takes from one shard's replica (R15, R16), and what an operator's
/// `cluster recover` gives back (R11). For the node's thread.
public final class ShardRecovery {
  private final Shard shard;
  private final ReplicaLifeCycle lifeCycle;
  private final Joining joining;

  /// The [FormerHomes] that the operator last named.
  private List<String> namedFormerHomes = List.of();

  /// Whether only an operator's [#recover] keeps this replica from being `RESTORED`.
  private boolean isUnverifiedByOrder;

  ShardRecovery(Shard shard, ReplicaLifeCycle lifeCycle, Joining joining) {
    this.shard = shard;
    this.lifeCycle = lifeCycle;
    this.joining = joining;
  }

  /// An operator has stated that what the three homes and `formerHomes` have now is all there is.
  public void recover(List<String> formerHomes) {
    if (shard.isHome() && !shard.state().isComplete()) {
      boolean gainsASource =
          shard.isRecovering()
              ? !namedFormerHomes.containsAll(formerHomes)
              : shard.placement().replaced() != null || !formerHomes.isEmpty();
      namedFormerHomes = List.copyOf(formerHomes);
      lifeCycle.become(ReplicaState.RECOVERING, "an operator is recovering it");
      if (gainsASource) {
        shard.forgetProofs();
      }
    } else if (shard.isRecovering()) {
      lifeCycle.become(ReplicaState.PARTIAL, "this node is no longer a home");
    } else if (shard.isHome() && shard.state() == ReplicaState.RESTORED) {
      lifeCycle.become(ReplicaState.UNVERIFIED, "an operator is recovering it");
      isUnverifiedByOrder = true;
    }
    shard.moves.overruleRival();
  }

  /// Takes [#recover] back as a restart would, unless the replica has been rebuilt.
  public void stop() {
    String reason = "the operator has stopped the recovery";
    if (shard.isRecovering()) {
      lifeCycle.become(ReplicaState.PARTIAL, reason);
      lifeCycle.becomePartial(reason);
      shard.startOver();
    } else if (isUnverifiedByOrder) {
      lifeCycle.become(ReplicaState.RESTORED, reason);
      shard.startOver();
    }
  }

  /// Whether [#recover] would have this home settle for less than it now waits for.
  boolean wouldRebuild() {
    ReplicaState state = shard.state();
    return shard.isHome()
        && (state.isComplete() ? state == ReplicaState.RESTORED : !shard.isRecovering());
  }

  /// An operator has stated that this folder is current, as after an ordinary restart.
  public void trustFolder() {
    if (shard.state().mayBeOld()) {
      lifeCycle.trust("an operator trusts the folder");
    } else if (!joining.request().isSure()) {
      joining.setCertainty(Certainty.SURE);
      shard.forgetProofs();
    }
  }

  List<String> namedFormerHomes() {
    return namedFormerHomes;
  }

  void onTransition() {
    isUnverifiedByOrder &= shard.state() == ReplicaState.UNVERIFIED;
  }

  /// The folder may be from any earlier time, and so lack edits that this node voted for (R16).
  ///
  /// @param isRestored whether it is known to be a copy of a folder in which the node has run
  void onFolderMayBeOld(boolean isRestored) {
    ReplicaState state = shard.state();
    if (isRestored || !joining.request().wasEmpty() || state.isComplete()) {
      joining.forgetRequest();
    } else {
      joining.doubt();
    }
    if (isRestored) {
      shard.newcomerRecord.forget();
      shard.cover.forget();
    }
    if (!state.isComplete() || state == ReplicaState.RESTORED) {
      return;
    }
    if (isRestored) {
      lifeCycle.becomeRestored();
    } else {
      lifeCycle.becomeUnverified();
    }
  }

  /// The record that `init` or `restore` wrote may be from before the cluster's whole life.
  void onFirstStartTooLate() {
    if (shard.state().isComplete()) {
      lifeCycle.becomePartial("the folder was installed again, or prepared over a week ago");
    }
  }

  /// Like [#onFolderMayBeOld] while the node runs, so that what it has in memory is in doubt too.
  void onMachineMayBeReverted() {
    if (!shard.state().isComplete()) {
      shard.newcomerRecord.forget();
      lifeCycle.becomePartial("the machine may have been reverted");
    }
    onFolderMayBeOld(false);
    shard.startOver();
  }

  /// Whether this disk has anything of the shard that it did not earn after the incarnation `lost`.
  boolean predates(long lost) {
    JoinRequest request = joining.request();
    return (request.exists() && request.incarnation() <= lost) || hasReplicaFrom(lost);
  }

  /// The incarnation `lost` ran on another disk, and may have voted for edits that this one lacks.
  void onDiskFoundRolledBack(long lost) {
    if (joining.request().incarnation() <= lost) {
      joining.forgetRequest();
    }
    if (hasReplicaFrom(lost)) {
      shard.newcomerRecord.forget();
      lifeCycle.becomePartial("the disk is older than a peer remembers it");
      shard.startOver();
    }
  }

  /// One of its stories has been moved aside, with whatever this node had voted for in it.
  void onStoryLost() {
    shard.newcomerRecord.forget();
    joining.forgetRequest();
    lifeCycle.becomePartial("a story did not load");
    shard.startOver();
  }

  private boolean hasReplicaFrom(long incarnation) {
    return shard.isStored() && !lifeCycle.wasCompletedAfter(incarnation);
  }
}
