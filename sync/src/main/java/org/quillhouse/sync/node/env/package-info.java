/// What a node is handed from outside: its settings, clock, randomness, disk and network. They are
/// real in a server and simulated in the simulator. Start at [NodePorts].
///
/// [NodeContext] shares them among the node's parts, and stops all timers and callbacks after a
/// disk failure (R4). `SimulationTest` runs nodes on the simulated ports.
package org.quillhouse.sync.node.env;
