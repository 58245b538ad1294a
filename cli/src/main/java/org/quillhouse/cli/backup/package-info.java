/// Backing up a running cluster, and restoring into a new one.
///
/// Start at [BackupCommand]; [BackupFile] has the format. A backup lists each shard from two homes,
/// so it has every saved edit (R10). Tests: `BackupTest`.
package org.quillhouse.cli.backup;
