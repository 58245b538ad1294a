/// The benchmarks that run on a cluster, one class for each `quillhouse bench NAME`. Start at
/// [DeskBench]. Each is a `ClusterBenchmark`, and most are one `LoadRun` of some `LoadShape`.
///
/// Typing is open-loop, and is timed from when a key was due: to its acknowledgement (*saved*), and
/// to the moment that the last watcher has it in its text (*seen*). No time is printed until an
/// `AnswerCheck` has found every replica equal and nothing saved missing. `BenchmarksTest` checks
/// that they measure this, and can fail.
package org.quillhouse.trials.bench;
