/// The faults that are injected into nodes, disks and the network.
///
/// Start at [Nemesis], which does the simple ones itself and has a class for each of the others.
/// Every fault stays within what `docs/promises.md` covers, and is healed before its round ends.
/// `FaultRunTest` runs a few of them, and `quillhouse faults` runs all.
package org.quillhouse.trials.faults.nemesis;
