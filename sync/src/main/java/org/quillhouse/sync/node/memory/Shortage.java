package org.quillhouse.sync.node.memory;

/// Why a story is kept out of a node's memory.
public enum Shortage {
  /// Its turn will come, and a laptop that moved to another node would lose its place.
  AWAITS_TURN,
  /// This node's heap can never hold it, or evicting others has not made room.
  NO_ROOM
}
