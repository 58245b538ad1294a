package org.quillhouse.trials.bench;

import org.quillhouse.trials.bench.harness.BenchOptions;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.load.LoadRun;
import org.quillhouse.trials.bench.load.LoadShape;
import org.quillhouse.trials.bench.load.RunLatencies;
import org.quillhouse.trials.bench.load.RunLatencies.Targets;
import picocli.CommandLine.Command;

/// `quillhouse bench desk`: save and delivery latency under the agency's usual full load.
@Command(
    name = "desk",
    description = {
      "4,200 laptops: hot with 1,200 watchers, and 2,000 typists over 20,000 stories.",
      "The 1,350 copies of the big story need about 24 GB of heap, or several parts."
    })
public final class DeskBench extends ClusterBenchmark {
  @Override
  public void run(Testbed testbed, Measurements measurements) {
    RunLatencies latencies = LoadRun.run(testbed, LoadShape.desk().scaled(options.scale()));
    boolean areReal = options.laptops == BenchOptions.Laptops.REAL;
    Targets hot = areReal ? new Targets(25.0, null, 60.0) : new Targets(15.0, null, 35.0);
    latencies.addAgainst(measurements, "hot story: ", true, hot);
    latencies.addAgainst(measurements, "other stories: ", false, hot);
    measurements.atMost("refusals", "", latencies.refusals(), 0.0);
    latencies.addCosts(measurements, "", 2_048.0);
    if (areReal) {
      measurements.holdTo("CPU, all nodes", 6);
    }
  }
}
