/// A laptop's connection to a node, and failover to another node when that one fails or is slow.
///
/// Start at [Failover], which decides when to move. [NodeConnection] detects the failure, and
/// [NodeChooser] picks the next node. A wrong choice here costs time, never an edit (R8).
///
/// Tests: `LaptopFailsOverTest`.
package org.quillhouse.sync.laptop.connection;
