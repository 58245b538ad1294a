package org.quillhouse.cli.backup;

import java.time.Instant;

/// How up to date a backup is.
///
/// @param began it has all that was saved before this
/// @param rebuild the number of the cluster's last rebuild of shards
record BackupMoment(Instant began, long rebuild) {}
