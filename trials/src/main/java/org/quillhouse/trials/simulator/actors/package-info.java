/// The simulated servers and users. Each wraps the shipped `Node` or `LaptopMachine`, gives it a
/// simulated disk, and can crash and restart it. [HostileClient] and [ClonedLaptop] supply
/// equivocations (R5, R8), and [SimPlacementStore] stands for ZooKeeper (R13).
///
/// Read [World] first, then [SimServer] and [SimUser]. Every test in `simulator` uses them.
package org.quillhouse.trials.simulator.actors;
