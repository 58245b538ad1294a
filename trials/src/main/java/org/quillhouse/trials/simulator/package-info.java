/// Deterministic simulation: runs the shipped nodes and laptops on a simulated clock, network and
/// disks, injects faults drawn from one seed, and checks every answer. Each run has one thread and
/// shares nothing, so its seed replays it exactly.
///
/// Read [Simulation] first. It uses `actors` (servers and users), `oracle` (the right answers) and
/// `world` (time, randomness and the network). `SimulationTest` runs a range of seeds. The other
/// tests of this package script rare faults by hand, for R5, R8 and R11 to R16.
package org.quillhouse.trials.simulator;
