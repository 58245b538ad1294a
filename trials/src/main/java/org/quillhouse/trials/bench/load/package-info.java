/// The typists of a benchmark, and the times that they record. Start at [LoadRun].
package org.quillhouse.trials.bench.load;
