package org.quillhouse.cli.backup;

import java.time.Instant;

/// How up to date a backup is.
///
/// @param began it has all that was saved before this
/// @param rebuild the number of the cluster's last rebuild of shards
/// @param partly the same as `began`, or the later moment of those shards that went on answering
record BackupMoment(Instant began, long rebuild, Instant partly) {
  BackupMoment(Instant began, long rebuild) {
    this(began, rebuild, began);
  }

  /// Whether some shards were left behind, so that the others may refer to what those lack.
  boolean isUneven() {
    return !partly.equals(began);
  }
}
