/// A node's side of the replication protocol (R4 to R17), as state machines on one thread with no
/// I/O of their own. Start at [Node], which builds the subpackages' parts and is all that a server
/// calls. The other classes here serve its reads, sign-offs, backups and repairs.
///
/// The simulator runs whole nodes (`SimulationTest`). `BackupTest` and `SignOffTest` use real ones.
package org.quillhouse.sync.node;
