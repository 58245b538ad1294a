/// The faults of laptops: crashes, restored disks, offline work and hostile edits.
///
/// Start at [LaptopFaults]. These faults need no control over the nodes, so `faults load` can
/// inject most of them against a cluster on other machines. They test that runs stay whole (R1),
/// that a transaction is atomic (R3), and that an id is saved with only one content (R5).
package org.quillhouse.trials.faults.nemesis.laptop;
