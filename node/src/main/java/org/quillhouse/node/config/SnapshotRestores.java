package org.quillhouse.node.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/// When a node's disk may have been put back from a snapshot, which the node cannot see. After any
/// such time its shards wait for both of their other homes (R16).
public enum SnapshotRestores {
  /// Never, on the operator's word. It keeps shards available after a reboot while another home is
  /// down; how much waiting that saves was not measured. It is not the default because a snapshot
  /// that is restored anyway can give old text. Choose it only if no disk is ever put back. See
  /// journal/bugs/disks/a-restored-snapshot-gave-old-text.md.
  NEVER,

  /// While the machine was off or the file system was not mounted. This is the default.
  OFFLINE,

  /// At any time, so every start waits. It also covers a disk that is put back with neither a
  /// reboot nor a new mount that the node can see. It is not the default because an ordinary
  /// restart then stops shards while another home is down; for how long was not measured. Choose it
  /// if you restore snapshots in that way. See
  /// journal/bugs/disks/a-restored-snapshot-gave-old-text.md.
  LIVE;

  /// The setting was once a boolean. `init` wrote `false` by default, so that is nobody's word.
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static SnapshotRestores of(Object setting) {
    return switch (setting.toString()) {
      case "never" -> NEVER;
      case "offline", "false" -> OFFLINE;
      case "live", "true" -> LIVE;
      default -> throw new IllegalArgumentException("restoresSnapshots is never, offline or live");
    };
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
