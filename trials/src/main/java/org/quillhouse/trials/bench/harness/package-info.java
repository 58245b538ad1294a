/// What every cluster benchmark shares: its cluster, its checks and its report. Start at
/// [ClusterBenchmark].
package org.quillhouse.trials.bench.harness;
