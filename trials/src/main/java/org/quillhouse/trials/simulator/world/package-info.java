/// Simulated time, chance, processes and network. Start at [EventQueue].
package org.quillhouse.trials.simulator.world;
