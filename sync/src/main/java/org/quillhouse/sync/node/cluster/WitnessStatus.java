package org.quillhouse.sync.node.cluster;

/// Whether a node could reboot while any one of its fellow homes is dead (R18).
public enum WitnessStatus {
  /// Each set of homes that it belongs to has a pair of witnesses outside it, or it needs none.
  READY,

  /// Some set lacks such a pair, though the running nodes could make one.
  PENDING,

  /// Some set can have none, since too few nodes run outside it.
  IMPOSSIBLE
}
