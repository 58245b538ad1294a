/// The machines, network and disks of a fault run, and its recorder. Start at [Machines].
package org.quillhouse.trials.faults.rig;
