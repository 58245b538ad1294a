package org.quillhouse.node.config;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/// When a node's disk may have been put back from a snapshot, which the node cannot see. After any
/// such time its shards wait for both of their other homes (R16).
public enum SnapshotRestores {
  /// Never, on the operator's word.
  NEVER,

  /// While the machine was off or the file system was not mounted. This is the default.
  OFFLINE,

  /// At any time, so every start waits.
  LIVE;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
