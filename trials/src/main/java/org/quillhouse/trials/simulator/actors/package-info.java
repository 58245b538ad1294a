/// The simulated servers and users. Start at [World].
package org.quillhouse.trials.simulator.actors;
