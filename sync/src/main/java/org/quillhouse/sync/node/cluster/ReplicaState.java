package org.quillhouse.sync.node.cluster;

/// How far this node's replica of one shard can be trusted, which decides whether the node may vote
/// or answer for it (R11). [Shard] makes the transitions, and [#mayBecome] lists them all.
///
/// ```text
/// empty disk, or joins ──> PARTIAL, RETURNING or RECOVERING ── copies from two sources ──┐
///                                                                                        v
/// copied folder ──> RESTORED ──> CATCHING_UP ── catches up with the other homes ──> IN_SYNC
///                                     ^
/// restart ────────────────────────────┘
/// ```
///
/// A replica goes back to [#PARTIAL] if its disk turns out to be rolled back, or the node leaves
/// the shard. The last three states have a mark on disk, so they are *complete*.
enum ReplicaState {
  /// It may lack anything. As a home, it must copy from two sources that have lost nothing.
  PARTIAL,

  /// Partial, but this node has taken its slot straight back from a successor and still has all
  /// that it had when it left. So the successor is a source even if that never finished copying.
  RETURNING,

  /// Partial, and an operator has said that whatever the other two homes have is all there is.
  RECOVERING,

  /// It was complete at some unknown time, since the data folder is a copy (R16). It must catch up
  /// with both other homes, however long one of them is silent.
  RESTORED,

  /// It has all that this node has voted for, and has yet to fetch what it missed while down.
  CATCHING_UP,

  /// Its votes and reports count.
  IN_SYNC;

  boolean isComplete() {
    return switch (this) {
      case PARTIAL, RETURNING, RECOVERING -> false;
      case RESTORED, CATCHING_UP, IN_SYNC -> true;
    };
  }

  boolean mayBecome(ReplicaState next) {
    return next == this
        || switch (next) {
          case PARTIAL -> true;
          case RETURNING -> this == PARTIAL;
          case RECOVERING -> !isComplete();
          case RESTORED -> this == CATCHING_UP;
          case CATCHING_UP -> this == RESTORED;
          case IN_SYNC -> this != RESTORED;
        };
  }
}
