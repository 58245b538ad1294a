package org.quillhouse.sync.node.cluster;

/// This disk's last request to become a home of one shard (R13).
///
/// @param number that of the placement which it asked for, or 0 in [#NONE]
/// @param incarnation the one that asked
/// @param wasEmpty whether the disk then had nothing of the shard
record JoinRequest(int number, long incarnation, boolean wasEmpty, Certainty certainty) {
  static final JoinRequest NONE = new JoinRequest(0, 0, false, Certainty.SURE);

  /// Whether the disk that asked has all that this node has voted for since.
  enum Certainty {
    SURE,
    /// It may be a snapshot (R16), so it counts as any other disk until the old homes have
    /// answered.
    IN_DOUBT,
    /// It may be a snapshot, but the node has been nothing more than a newcomer since.
    NEVER_COMPLETE
  }

  boolean exists() {
    return number != 0;
  }

  boolean isSure() {
    return certainty == Certainty.SURE;
  }

  JoinRequest with(Certainty next) {
    return new JoinRequest(number, incarnation, wasEmpty, next);
  }
}
