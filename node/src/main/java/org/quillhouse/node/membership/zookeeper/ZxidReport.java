package org.quillhouse.node.membership.zookeeper;

/// What one node knows of ZooKeeper's history, in ZooKeeper's own transaction numbers.
///
/// @param toldZxid how far ZooKeeper had got when it last answered this node
/// @param part what this node's member of ZooKeeper is doing
/// @param heldZxid how far that member's disk goes, or [#LOST]
/// @param copied whether that disk is a copy, which has not caught up with a leader since (R16)
public record ZxidReport(long toldZxid, Part part, long heldZxid, boolean copied) {
  /// The member has nothing, and may once have had something.
  static final long LOST = -1;

  public boolean serves() {
    return part == Part.SERVING;
  }

  boolean isIntact() {
    return heldZxid != LOST && !copied;
  }

  enum Part {
    /// This node has no member, or has not read its files yet.
    NONE,
    WAITING,
    VOTING,
    /// It has caught up with a leader, or is one.
    SERVING
  }
}
