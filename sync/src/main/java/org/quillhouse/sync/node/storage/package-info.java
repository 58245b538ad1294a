/// What a node keeps on its disk: the keys, the digests that anti-entropy compares (R12), and the
/// [GroupCommit] through which every write goes (R4). Start at [DiskLayout].
///
/// `DiskLayoutTest` pins the format. `SimulationTest` and `CrashTest` crash nodes during writes.
package org.quillhouse.sync.node.storage;
