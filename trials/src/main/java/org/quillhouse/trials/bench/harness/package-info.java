/// What every cluster benchmark shares: its options, its cluster, its checks and its report.
///
/// Start at [ClusterBenchmark]. A benchmark gets a [Testbed] and fills in [Measurements]. Its
/// laptops may be spread over several processes, called *parts*, which a [Barrier] keeps in step.
/// Part 1 leads, and prints the report. `BenchmarksTest` covers this package.
package org.quillhouse.trials.bench.harness;
