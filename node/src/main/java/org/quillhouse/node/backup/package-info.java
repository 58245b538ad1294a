/// The HTTP routes from which `quillhouse backup` reads a running node's stories.
///
/// Start at [BackupRoutes]. A node lists a shard only while it is in sync (R11). Tests:
/// `BackupTest`.
package org.quillhouse.node.backup;
