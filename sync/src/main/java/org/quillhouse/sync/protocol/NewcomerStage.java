package org.quillhouse.sync.protocol;

/// How far a shard's newest home may have got, on any disk, as far as one of the three old homes
/// knows (R13). The order of the constants is part of the protocol and of the data folder.
public enum NewcomerStage {
  /// It has cast no vote.
  JOINED,
  /// It may have voted, but only provisionally.
  VOTING,
  /// It may have done anything that a home does. A node that has no record says this.
  COMPLETE;

  public boolean isBefore(NewcomerStage other) {
    return compareTo(other) < 0;
  }
}
