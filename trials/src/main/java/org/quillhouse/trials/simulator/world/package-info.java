/// Simulated time, randomness, processes and TCP. Nothing here decides whether an answer is right.
/// Every random draw comes from a [SeededRandom], and every delay from the one [EventQueue].
///
/// Read [EventQueue] first. [RunShape] and [FaultKind] say what one run contains. Every test in
/// `simulator` uses this package.
package org.quillhouse.trials.simulator.world;
