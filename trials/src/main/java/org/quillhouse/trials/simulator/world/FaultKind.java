package org.quillhouse.trials.simulator.world;

/// What can go wrong. Each seed allows only some of these, since many at once hide each other.
public enum FaultKind {
  PACKET_LOSS,
  RESET,
  ISOLATED_NODE,
  ISOLATED_RACK,
  PARTIAL_CUT,
  ONE_WAY_CUT,
  /// A one-way cut that comes and goes.
  FLAPPING_CUT,
  /// Megabytes seem to be queued on every connection to one machine.
  CLOGGED_LINE,
  NODE_CRASH,
  CRASH_AFTER_WRITE,
  /// Most nodes crash at once.
  BLACKOUT,
  NODE_PAUSE,
  /// A node finds a queue in front of it, and sheds load.
  BUSY_NODE,
  /// Other stories leave a node little or no memory.
  FULL_MEMORY,
  CLOCK_JUMP,
  SLOW_DISK,
  STUCK_DISK,
  FULL_DISK,
  /// One fsync fails, and its write may or may not be there after the restart.
  FAILED_FSYNC,
  CORRUPT_DISK,
  WIPED_DISK,
  /// A disk is rolled back to an earlier copy.
  OLD_DISK,
  /// A disk is replaced, and later the original is put back.
  ORIGINAL_DISK_RETURNS,
  /// A disk is lost while one node is cut off, so that node does not hear of it.
  LOSS_UNSEEN,
  /// The home that is being replaced loses its disk before the others hear of the move.
  LOSS_DURING_MOVE,
  /// Only two homes have some saved edits. One loses its disk while the other is cut off.
  LONE_WITNESS,
  /// Two homes lose their disks together, each wiped or put back from a copy or a snapshot.
  TWO_DISKS_LOST,
  /// Every node loses power. One stays dead, or comes back with an empty disk or a snapshot.
  COSTLY_POWER_CUT,
  /// A home reboots while another is being refilled, which is slow.
  REBOOT_DURING_REFILL,
  DEAD_NODE,
  NEW_NODE,
  RETIRED_NODE,
  MOVED_SHARD,
  /// The placement store (ZooKeeper) is unavailable.
  REGISTER_DOWN,
  /// The placement store loses its data after every write.
  REGISTER_WIPED,
  /// The placement store is restored from a backup.
  REGISTER_OLD,
  LAPTOP_CRASH,
  LAPTOP_CRASH_AFTER_SAVE,
  LAPTOP_RESTART,
  LAPTOP_PAUSE,
  LAPTOP_CUT,
  LAPTOP_OFFLINE,
  LAPTOP_LOST,
  LAPTOP_RESTORED,
  TOKEN_REVOKED,
  /// An equivocation: a hostile client sends different contents under one id.
  FORGERY,
  /// An equivocation that splits the homes two to one, after which the two fail.
  SPLIT_VOTE,
  CLONED_LAPTOP,
  SIGN_OFF,
  FLOOD,
  COSTLY_EDITS,
  /// A client subscribes and never reads from its socket.
  DEAF_READER
}
