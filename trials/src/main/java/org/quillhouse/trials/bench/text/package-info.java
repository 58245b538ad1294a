/// `quillhouse bench text`, which measures the CRDT alone, with no network or disk.
///
/// Start at [TextBench]. [BenchCases] makes the inputs, and [CaseTiming] runs each in a new JVM and
/// checks its text. [BigStory] is the story of two million characters that the cluster benchmarks
/// type too.
package org.quillhouse.trials.bench.text;
