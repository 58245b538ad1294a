/// The faults that are done to nodes, disks and the network. Start at [Nemesis].
package org.quillhouse.trials.faults.nemesis;
