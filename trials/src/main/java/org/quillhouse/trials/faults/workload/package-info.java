/// The load of a fault run: journalists who type, programs that read over HTTP, and sign-offs, feed
/// polls, puts and revocations.
///
/// Start at [Workload], which starts, pauses and kills them. Each [Journalist] drives a real
/// laptop, and requests and replies are recorded for the checker. `FaultRunTest` runs the load at a
/// small size.
package org.quillhouse.trials.faults.workload;
