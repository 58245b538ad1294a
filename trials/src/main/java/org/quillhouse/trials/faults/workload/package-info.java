/// The people and programs at work during a fault run. Start at [Workload].
package org.quillhouse.trials.faults.workload;
