/// The load generator of the benchmarks: real laptops that type, and the times that they record.
///
/// Start at [LoadRun]. A [Typist] keeps to its schedule however slow the system is, and each key is
/// timed from when it was due, which avoids coordinated omission. [RunLatencies] joins the times of
/// all parts. `BenchmarksTest` covers this package.
package org.quillhouse.trials.bench.load;
