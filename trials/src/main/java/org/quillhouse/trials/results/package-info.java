/// Generates `docs/performance.md` and its plots from the results in `trials/results`.
///
/// Start at [PerformancePage], which fills in a hand-written template. [Series] reads the runs of
/// one load, [Tables] and [Plots] present them, and [LineChart] draws. `PerformancePageTest` fails
/// when the page is out of date.
package org.quillhouse.trials.results;
