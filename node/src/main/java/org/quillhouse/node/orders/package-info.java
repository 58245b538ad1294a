/// How admins' *orders* reach every node: revocations, archivings and rebuilds. They are kept in
/// the gossip map, outside the stories, and count once they are on disks in two racks (R9).
///
/// Start at [AdminWriteQuorum]. Tests: `RevocationTest` and `AfterRecoverTest`.
package org.quillhouse.node.orders;
