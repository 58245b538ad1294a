/// Real nodes and laptops as processes, driven from the outside as an operator's script would.
///
/// Start at [LocalCluster], which starts, kills and pauses nodes on this machine. [LaptopsDriver]
/// does the typing, and [Launcher] makes sure that no process outlives the JVM. The tests in `e2e`,
/// the fault runs and the benchmarks are all built on these.
package org.quillhouse.trials.cluster;
