/// A laptop's connection to a node, its standby connection to another, and failover between them.
///
/// Start at [FailoverState], whose states [Failover] moves between. [NodeConnection] keeps the
/// evidence, which [Deadlines] judges. [Watches] uses the standby. [NodeChooser] and
/// [StandbySearch] pick the nodes, and [Dials] reaches them. A wrong choice here costs time, never
/// an edit (R8).
///
/// Tests: `FailoverCasesTest`, whose cases the browser replays too, `LaptopStandbyTest` and
/// `LaptopFailsOverTest`.
package org.quillhouse.sync.laptop.connection;
