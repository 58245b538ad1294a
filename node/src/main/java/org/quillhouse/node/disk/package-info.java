/// A node's data folder, and the RocksDB store in it.
///
/// Start at [RocksDisk], which the core calls, and [DataFolder] for the files. A failed write stops
/// the node (R4), and a copied folder is detected (R16). Tests: `RocksDiskTest`,
/// `FolderCopyDetectorTest` and `CrashTest`.
package org.quillhouse.node.disk;
