/// A laptop's connection to a node, its standby connection to another, and failover between them.
///
/// Start at [Failover], which decides when to move. [NodeConnection] keeps the evidence, which
/// [Deadlines] judges. [Watches] uses the standby. [NodeChooser] and [StandbyChooser] pick the
/// nodes, and [Dials] reaches them. A wrong choice here costs time, never an edit (R8).
///
/// Tests: `LaptopStandbyTest` and `LaptopFailsOverTest`.
package org.quillhouse.sync.laptop.connection;
