/// The means of a fault run: control of processes, network and disks, and the recording.
///
/// Start at [Machines]. [NetworkNamespaces] drops packets and [Volumes] cuts a disk's power. Both
/// need Linux, and a run that cannot use them prints what it did not test. [Recorder] owns the one
/// clock of the record. `FaultRunTest` covers this package.
package org.quillhouse.trials.faults.rig;
