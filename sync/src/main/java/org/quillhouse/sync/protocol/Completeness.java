package org.quillhouse.sync.protocol;

/// What a node tells its peers that its replica of a shard can be trusted to hold (R11). The order
/// of the constants is part of the protocol.
public enum Completeness {
  /// Anything or nothing: the node is still copying, has lost its disk, or does not store the
  /// shard.
  PARTIAL,
  /// Nothing is missing from it, because the node is a founder that has never voted.
  FRESH,
  /// All that the node has ever voted for, and all that was saved before it joined.
  COMPLETE,
  /// What [#COMPLETE] promises, as of some earlier time: the data folder is a copy, of unknown age
  /// (R16).
  RESTORED,
  /// All that the node has ever voted for, but not what was saved before it joined: it was replaced
  /// while it was still copying.
  OWN_VOTES,
  /// What [#COMPLETE] promises, unless the disk was put back from a snapshot while its machine was
  /// off. Nothing says that it was (R16).
  UNVERIFIED
}
