package org.quillhouse.sync.node.cluster;

/// How far this node's replica of one shard can be trusted, which decides whether the node may vote
/// or answer for it (R11). [ReplicaLifeCycle] makes the transitions, and [#mayBecome] lists them
/// all.
///
/// ```text
/// empty disk, or joins ──> PARTIAL, RETURNING or RECOVERING ── copies from two sources ──┐
///                                                                                        v
/// copied folder ──> RESTORED ──> CATCHING_UP ── catches up with the other homes ──> IN_SYNC
/// reboot ──> UNVERIFIED ──────────────^
/// restart ────────────────────────────┘
/// ```
///
/// A replica goes back to [#PARTIAL] if its disk turns out to be rolled back, or the node leaves
/// the shard, and to [#UNVERIFIED] if its machine may have been reverted. The last four states have
/// a completion record on disk, so they are *complete*.
enum ReplicaState {
  /// It may lack anything. As a home, it must copy from two sources that have lost nothing.
  PARTIAL,

  /// Partial, but this node has taken its slot straight back from a successor and still has all
  /// that it had when it left. So the successor is a source even if that never finished copying.
  RETURNING,

  /// Partial, and an operator has said that whatever the other two homes and the former ones have
  /// is all there is.
  RECOVERING,

  /// It was complete at some unknown time, since the data folder is a copy (R16). It must catch up
  /// with both other homes, however long one of them is silent, and neither may be restored too.
  RESTORED,

  /// It is probably current, but a snapshot of the disk would look the same (R16). It must catch up
  /// with both other homes too, but may rely on any that is complete.
  UNVERIFIED,

  /// It has all that this node has voted for, and has yet to fetch what it missed while down.
  CATCHING_UP,

  /// Its votes and reports count.
  IN_SYNC;

  boolean isComplete() {
    return switch (this) {
      case PARTIAL, RETURNING, RECOVERING -> false;
      case RESTORED, UNVERIFIED, CATCHING_UP, IN_SYNC -> true;
    };
  }

  /// Whether it is complete, and may nonetheless lack edits that this node voted for.
  boolean mayBeOld() {
    return this == RESTORED || this == UNVERIFIED;
  }

  boolean mayBecome(ReplicaState next) {
    return next == this
        || switch (next) {
          case PARTIAL -> true;
          case RETURNING -> this == PARTIAL;
          case RECOVERING -> !isComplete();
          case RESTORED, UNVERIFIED -> isComplete();
          case CATCHING_UP -> mayBeOld() || this == RETURNING;
          case IN_SYNC -> !mayBeOld();
        };
  }
}
