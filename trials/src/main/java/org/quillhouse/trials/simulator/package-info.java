/// Runs the shipped nodes and laptops in a world made from one seed, and checks the promises.
///
/// [Simulation] is the place to start reading. Each run is one thread, and shares nothing.
///
/// | Part | Classes |
/// | --- | --- |
/// | Time and chance | `EventQueue`, `SimProcess`, `SeededRandom`, `RunShape` |
/// | Hardware | `SimNetwork`, `SimSocket`, `DurableState`, `SimDisk`, `SimLaptopFolder` |
/// | The cluster | `SimCluster`, `SimServer`, `SimPlacementStore` |
/// | People | `SimUser`, `LaptopOracle`, `HostileClient`, [FaultInjector] |
/// | Checks | `Oracle`, `ReferenceText`, `DiskContents`, `MessageTap`, [FinalChecks] |
package org.quillhouse.trials.simulator;
