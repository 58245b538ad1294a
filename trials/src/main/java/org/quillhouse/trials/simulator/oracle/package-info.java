/// The simulator's checks. They know all that was typed and all that is on each disk, and throw a
/// `Violation` at the first wrong answer: text in the wrong order (R2), a gap on a disk (R4), an
/// edit called saved too soon (R5), or a stale read (R10).
///
/// Read [Oracle] first. `PlantedBugsTest` shows that these checks catch real bugs.
package org.quillhouse.trials.simulator.oracle;
