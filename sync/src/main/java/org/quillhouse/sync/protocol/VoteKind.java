package org.quillhouse.sync.protocol;

/// How far a home binds itself by a [Vote] (R5). The order is part of the protocol.
public enum VoteKind {
  /// It is one of three that save the steps, or of two that let homes pledge them.
  PLAIN,

  /// The home gives the steps up only for others that are saved.
  PLEDGE,

  /// It is one of three, but leads to no pledge, since the home may yet cancel this script's write
  /// (R22).
  TENTATIVE,

  /// A plain vote for a write's cancellation, repeated once no snapshot can take it back (R18).
  WITNESSED
}
