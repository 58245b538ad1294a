/// Generates `docs/performance.md` and its plot from the results in `trials/results`.
///
/// Start at [PerformancePage], which fills in a hand-written template. A [Series] holds each [Run]
/// of one load, and a [Sample] is one figure over those runs. `PerformancePageTest` fails when the
/// page is out of date.
package org.quillhouse.trials.results;
